package dev.spillway.systemtest.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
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
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.Supplier;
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
  private static final String SCRIPT =
      """
      CREATE TABLE documents (id INT, content STRING, arrival AS PROCTIME());
      CREATE VIEW wide AS SELECT window_start, id, %s
      FROM TABLE(TUMBLE(TABLE documents, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, id, content;
      """;

  @TempDir Path directory;

  @Test
  void httpServesAWindowWhoseJsonExceedsTheHeap() throws Exception {
    int rowCount = 50_000;
    List<Socket> stalledReaders = new ArrayList<>();
    try (FaultRun run = new FaultRun(directory, 1)) {
      TestCluster cluster = run.getCluster();
      run.getCluster().setSetting("cluster.key-groups", 3);
      run.addSql(SCRIPT.formatted("LPAD(content, 10000, '-') AS padded"));
      run.startSeeds();
      String path = publishWindow(run, rowCount, () -> "x");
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
    int columnCount = 128;
    try (FaultRun run = new FaultRun(directory, 3)) {
      run.getCluster().setSetting("cluster.key-groups", 1);
      // Each column replaces a third of the characters differently, so columns do not compress each
      // other.
      run.addSql(
          SCRIPT.formatted(
              IntStream.range(0, columnCount)
                  .mapToObj(index -> "REPLACE(content, ' ', '%02x') AS c%d".formatted(index, index))
                  .collect(joining(","))));
      run.start();
      SplittableRandom random = new SplittableRandom(1);
      publishWindow(run, rowCount, () -> createContent(random));

      int nodeId = run.getLeaderId();
      run.killNodes(List.of(nodeId));
      Path dataDirectory = run.getCluster().getDataDirectory(nodeId);
      long lostBytes = sumResultFileBytes(dataDirectory);
      DiskDamage.deleteFiles(dataDirectory);
      run.startNodes(List.of(nodeId));
      run.awaitRecovery("the loss of a disk");
      long repairedBytes = sumResultFileBytes(dataDirectory);
      System.out.printf("repaired %d of %d bytes of results%n", repairedBytes, lostBytes);
      assertThat(repairedBytes).isGreaterThan(HEAP_BYTES).isGreaterThan(lostBytes * 99 / 100);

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

  private static long sumResultFileBytes(Path dataDirectory) throws IOException {
    try (Stream<Path> paths = Files.list(dataDirectory.resolve("chunks"))) {
      return paths
          .map(Path::toFile)
          .filter(file -> file.getName().startsWith("result-"))
          .mapToLong(File::length)
          .sum();
    }
  }

  private static String createContent(SplittableRandom random) {
    return random
        .ints(400, 0, 78)
        .mapToObj(
            value -> value >= 52 ? " " : Character.toString((value < 26 ? 'a' : 'A') + value % 26))
        .collect(joining());
  }

  /** Rows are in key order, so each one's id is its offset. */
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

  /** Sends one batch, waits for the receipt of its window, and returns the window's path. */
  private static String publishWindow(FaultRun run, int rowCount, Supplier<String> content)
      throws Exception {
    TestCluster cluster = run.getCluster();
    String events =
        IntStream.range(0, rowCount)
            .mapToObj(id -> "{\"id\":" + id + ",\"content\":\"" + content.get() + "\"}\n")
            .collect(joining());
    HttpRequest.Builder request =
        cluster
            .createRequest(0, "/v1/tables/documents/events")
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .POST(HttpRequest.BodyPublishers.ofString(events));
    HttpResponse<String> acknowledgement =
        run.awaitValue(
            "the acknowledgement",
            () -> cluster.send(request),
            reply -> reply.statusCode() != 429 && reply.statusCode() != 503);
    assertThat(acknowledgement.statusCode()).as(acknowledgement.body()).isEqualTo(200);
    run.awaitValue(
        "a receipt for " + rowCount + " rows",
        () -> cluster.getJson(0, "/v1/receipts?limit=1000").path("rows"),
        receipts -> receipts.findValuesAsText("row_count").contains(String.valueOf(rowCount)));
    return "/v1/views/wide/windows?max_windows=1&from="
        + JSON.readTree(acknowledgement.body()).path("arrival_time").asText();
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
