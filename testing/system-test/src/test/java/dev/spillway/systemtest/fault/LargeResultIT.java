package dev.spillway.systemtest.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.systemtest.TestCluster;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URLConnection;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One window's result is larger than the 384 MiB heap of a node. */
class LargeResultIT {
  private static final long HEAP_BYTES = 384 << 20;
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir Path directory;

  @Test
  void httpServesAWindowWhoseJsonExceedsTheHeap() throws Exception {
    int rowCount = 50_000;
    List<Socket> stalledReaders = new ArrayList<>();
    try (FaultRun run = new FaultRun(directory, 1)) {
      TestCluster cluster = run.getCluster();
      run.getCluster().setSetting("cluster.key-groups", 3);
      WideView.addWithColumns(run, "LPAD(content, 10000, '-') AS padded");
      run.startSeeds();
      String path = WideView.publishWindow(run, rowCount, _ -> "x");
      for (int index = 0; index < 200; index++) {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getHttpPort(0));
        stalledReaders.add(socket);
        socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));
      }

      List<Integer> expectedIds = IntStream.range(0, rowCount).boxed().toList();
      runConcurrently(
          4, _ -> () -> assertThat(readSortedIds(cluster, path)).isEqualTo(expectedIds));
      assertSelection(cluster.getJson(0, path + "&key.id=49999"), 1, "49999");
      assertSelection(cluster.getJson(0, path + "&limit=0"), rowCount);
      assertSelection(
          cluster.getJson(0, path + "&order_by=-id&limit=2"), rowCount, "49999", "49998");
      HttpResponse<String> refusal = cluster.send(cluster.createRequest(0, path + "&order_by=id"));
      assertThat(refusal.statusCode()).isEqualTo(422);
      assertThat(refusal.body()).contains("sort_too_large");
      run.assertNoExit();
    } finally {
      for (Socket socket : stalledReaders) {
        socket.close();
      }
    }
  }

  @Test
  void resultThatExceedsTheHeapIsReplicatedRepairedAndFetched() throws Exception {
    int rowCount = 13_500;
    try (FaultRun run = new FaultRun(directory, 3)) {
      WideView.addRankedWithIncompressibleColumns(run);
      run.start();
      WideView.publishWindow(run, rowCount, WideView::createRandomContent);

      long retainedBytes = getRetainedBytes(run.getCluster());
      int nodeId = run.getLeaderId();
      run.killNodes(List.of(nodeId));
      Path dataDirectory = run.getCluster().getDataDirectory(nodeId);
      long lostBytes = sumResultFileBytes(dataDirectory);
      DiskDamage.deleteFiles(dataDirectory);
      run.startNodes(List.of(nodeId));
      run.awaitRecovery("the loss of a disk");
      long repairedBytes = sumResultFileBytes(dataDirectory);
      // The lost files can also hold a standby's discarded copy of the result.
      System.out.printf(
          "%d bytes of results retained, %d lost, %d repaired%n",
          retainedBytes, lostBytes, repairedBytes);
      assertThat(repairedBytes).isGreaterThan(HEAP_BYTES).isGreaterThanOrEqualTo(retainedBytes);

      int readerCount = 200;
      runConcurrently(
          readerCount,
          index ->
              () -> {
                assertFetchedIds(
                    run.getCluster().getKafkaPort(nodeId),
                    index * rowCount / readerCount,
                    (index + 1) * rowCount / readerCount);
                return null;
              });
      run.assertExact();
    }
  }

  private static long getRetainedBytes(TestCluster cluster) throws Exception {
    return cluster
        .getJson(0, "/v1/retention")
        .path("streams")
        .valueStream()
        .filter(stream -> stream.path("stream").asText().equals("wide"))
        .mapToLong(stream -> stream.path("retained_bytes").asLong())
        .findFirst()
        .orElseThrow();
  }

  private static long sumResultFileBytes(Path dataDirectory) throws IOException {
    try (Stream<Path> paths = Files.list(dataDirectory.resolve("chunks"))) {
      return paths
          .map(Path::toFile)
          .filter(file -> file.getName().startsWith("result-"))
          .mapToLong(File::length)
          .sum();
    }
  }

  /** Rows are ranked by id, so each one's id is its offset. */
  private static void assertFetchedIds(int port, long startOffset, long endOffset)
      throws IOException {
    try (FetchConnection connection = new FetchConnection(port)) {
      for (long offset = startOffset; offset < endOffset; ) {
        connection.sendRequest(new TopicPartition("wide", 0), offset);
        for (var record : FetchResponse.recordsOrFail(connection.receiveResponse()).records()) {
          if (record.offset() >= offset && offset < endOffset) {
            assertThat(record.offset()).isEqualTo(offset);
            assertThat(JSON.readTree(Utils.toArray(record.value())).path("id").asLong())
                .isEqualTo(offset++);
          }
        }
      }
    }
  }

  private static List<Integer> readSortedIds(TestCluster cluster, String path) throws IOException {
    URLConnection connection = cluster.getHttpUri(0).resolve(path).toURL().openConnection();
    connection.setReadTimeout((int) TestCluster.TIMEOUT.toMillis());
    List<Integer> ids = new ArrayList<>();
    try (JsonParser parser = JSON.createParser(connection.getInputStream())) {
      while (parser.nextValue() != null) {
        if ("id".equals(parser.currentName())) {
          ids.add(parser.getIntValue());
        }
      }
    }
    return ids.stream().sorted().toList();
  }

  private static void assertSelection(JsonNode response, int matchedCount, String... expectedIds) {
    assertThat(response.findValue("row_count").asInt()).isEqualTo(matchedCount);
    assertThat(response.findValuesAsText("id")).containsExactly(expectedIds);
  }

  private static void runConcurrently(int taskCount, IntFunction<Callable<Object>> taskFactory)
      throws Exception {
    try (ExecutorService threads = Executors.newFixedThreadPool(taskCount)) {
      for (Future<Object> outcome :
          threads.invokeAll(IntStream.range(0, taskCount).mapToObj(taskFactory).toList())) {
        outcome.get();
      }
    }
  }
}
