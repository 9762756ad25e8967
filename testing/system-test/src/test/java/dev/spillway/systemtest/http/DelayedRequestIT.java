package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A request that the network or a proxy delays does not override a later one. To a node, it is a
 * request that was built before the later one and is sent after it.
 */
class DelayedRequestIT {
  private static final int DELAYED_NODE_ID = 1;

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.builder(directory).start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void scriptYieldsToALaterOneEvenIfThatChangesNothing() throws Exception {
    cluster.executeSql(0, "CREATE TABLE restated (n INT)");
    HttpRequest.Builder drop = createPost("/v1/sql", "DROP TABLE restated");
    HttpRequest.Builder conditionalDrop = addCurrentTag(drop);
    HttpRequest.Builder creation =
        addCurrentTag(createPost("/v1/sql", "CREATE TABLE absent (n INT)"));
    cluster.executeSql(
        0, "CREATE TABLE IF NOT EXISTS restated (n INT); DROP TABLE IF EXISTS absent");

    assertThat(send(drop)).isEqualTo(428);
    assertThat(send(conditionalDrop)).isEqualTo(412);
    assertThat(send(creation)).isEqualTo(412);
    assertThat(listTables()).contains("restated").doesNotContain("absent");
    assertThat(send(addCurrentTag(drop))).as("a retry").isEqualTo(200);
    assertThat(listTables()).doesNotContain("restated");
  }

  @Test
  void retentionChangeThatAProxyHoldsYieldsToALaterOne() throws Exception {
    HttpRequest.Builder held = createPost("/v1/retention", "{\"retention_ms\":172800000}");
    HttpRequest.Builder conditionalHeld = addCurrentTag(held);
    assertThat(send(createPost("/v1/retention", "{\"retention_ms\":604800000}"))).isEqualTo(200);

    assertThat(send(held)).isEqualTo(428);
    assertThat(send(conditionalHeld)).isEqualTo(412);
    assertThat(send(createPost("/v1/retention", "{\"retention_bytes\":1000}"))).isEqualTo(428);
    assertThat(cluster.getJson(0, "/v1/retention").path("retention_ms").asLong())
        .isEqualTo(604_800_000);
  }

  @Test
  void drainYieldsToALaterChange() throws Exception {
    HttpRequest.Builder drain = addCurrentTag(createPost("/v1/nodes/2/drain", ""));
    cluster.executeSql(0, "CREATE TABLE later (n INT)");

    assertThat(send(drain)).isEqualTo(412);
    assertThat(cluster.getStatus().path("nodes").findValuesAsText("state"))
        .doesNotContain("draining");
  }

  @Test
  void oneOfSeveralConcurrentChangesWithOneTagCommits() throws Exception {
    String tag = readTag();

    List<Integer> statuses =
        runConcurrently(
            index ->
                () ->
                    send(
                        cluster
                            .createSqlRequest(index % 3, "CREATE TABLE race" + index + " (n INT)")
                            .setHeader("If-Match", tag)));

    assertThat(statuses).containsOnly(200, 412).containsOnlyOnce(200);
    assertThat(listTables()).filteredOn(name -> name.startsWith("race")).hasSize(1);
  }

  @Test
  void concurrentCommandsAllSucceed() throws Exception {
    List<Integer> exitCodes =
        runConcurrently(
            index ->
                () ->
                    CommandProcess.run(
                            directory,
                            "sql",
                            "--url=" + cluster.getHttpUri(index % 3),
                            "CREATE TABLE t" + index + " (n INT)",
                            "DROP TABLE t" + index)
                        .exitCode());

    assertThat(exitCodes).containsOnly(0);
  }

  private static List<Integer> runConcurrently(IntFunction<Callable<Integer>> tasks)
      throws Exception {
    List<Integer> results = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> task :
          threads.invokeAll(IntStream.range(0, 6).mapToObj(tasks).toList())) {
        results.add(task.get());
      }
    }
    return results;
  }

  private static HttpRequest.Builder createPost(String path, String body) {
    return cluster.createRequest(DELAYED_NODE_ID, path).POST(BodyPublishers.ofString(body));
  }

  private static HttpRequest.Builder addCurrentTag(HttpRequest.Builder request) throws Exception {
    return request.copy().header("If-Match", readTag());
  }

  private static String readTag() throws Exception {
    return cluster
        .send(cluster.createRequest(2, "/v1/catalog"))
        .headers()
        .firstValue("ETag")
        .orElseThrow();
  }

  private static int send(HttpRequest.Builder request) {
    return cluster.sendWithRetries(request).statusCode();
  }

  private static List<String> listTables() throws Exception {
    return cluster
        .getJson(0, "/v1/catalog")
        .path("tables")
        .valueStream()
        .map(table -> table.path("name").asText())
        .toList();
  }
}
