package dev.spillway.systemtest.limits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.systemtest.ManualCluster;
import dev.spillway.systemtest.TestCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** One node with the smallest documented heap. Closing it fails if the node has exited. */
final class MinimumHeapNode implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();

  /** The default for HTTP follows the machine's limit of open files, so the node gets this one. */
  static final int MAX_CONNECTION_COUNT = 10_000;

  private final ManualCluster cluster;

  /** Runs before the node's first start. */
  interface Setup {
    void prepareCluster(ManualCluster cluster) throws IOException;
  }

  MinimumHeapNode(Path directory) throws IOException {
    this(directory, "-Xmx768m", _ -> {});
  }

  private MinimumHeapNode(Path directory, String heapOptions, Setup setup) throws IOException {
    cluster = new ManualCluster(directory, 1);
    cluster.setVariable("SPILLWAY_JAVA_OPTS", heapOptions + " -XX:ActiveProcessorCount=2");
    cluster.setSetting("router.max-workers", 0);
    cluster.setSetting("http.max-connections", MAX_CONNECTION_COUNT);
    setup.prepareCluster(cluster);
    cluster.startNode(0);
  }

  /** The limits follow the heap, so a test passes them with a third of the input. */
  static MinimumHeapNode startWithThirdOfHeap(Path directory) throws IOException {
    return startWithThirdOfHeap(directory, _ -> {});
  }

  static MinimumHeapNode startWithThirdOfHeap(Path directory, Setup setup) throws IOException {
    return new MinimumHeapNode(directory, "-Xmx256m -Xmn64m", setup);
  }

  /** Returns text that does not compress. {@code length} is a multiple of 4. */
  static String createRandomText(int seed, int length) {
    byte[] bytes = new byte[length / 4 * 3];
    new SplittableRandom(seed).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  static void awaitTime(Instant time) {
    await().until(() -> Instant.now().isAfter(time));
  }

  /** Joins the texts of the indexes from 0 to {@code count}, exclusive. */
  static String joinTexts(int count, String separator, IntFunction<String> text) {
    return IntStream.range(0, count).mapToObj(text).collect(joining(separator));
  }

  static String defineTable(String table, String columns) {
    return "CREATE TABLE %s (%s, arrival AS PROCTIME());".formatted(table, columns);
  }

  /** Returns a query over 1-second windows. {@code keys} is empty, or starts with a comma. */
  static String defineQuery(String table, String columns, String keys) {
    return "SELECT window_start, window_end, %s FROM TABLE(TUMBLE(TABLE %s, DESCRIPTOR(arrival),"
            .formatted(columns, table)
        + " INTERVAL '1' SECOND)) GROUP BY window_start, window_end"
        + keys;
  }

  static String defineView(String view, String query) {
    return "CREATE VIEW %s AS %s;".formatted(view, query);
  }

  static void assertRefusal(HttpResponse<String> response, int status, String message) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(response.body()).contains(message);
  }

  TestCluster getCluster() {
    return cluster;
  }

  /** Kills the node, and waits until it has recovered from its disk. */
  void restart() throws IOException {
    assertThat(cluster.findUnexpectedExits()).isEmpty();
    cluster.killAll();
    cluster.startNode(0);
    cluster.awaitReady();
  }

  HttpResponse<String> sendScript(String script) {
    cluster.awaitReady();
    return cluster.sendWithRetries(
        cluster.createSqlRequest(0, script).timeout(TestCluster.TIMEOUT));
  }

  /** Applies a script, and waits for its first window. */
  void deployScript(String script) throws IOException {
    JsonNode effectiveTime = parseSuccess(sendScript(script)).required("effective_time");
    if (!effectiveTime.isNull()) {
      awaitTime(Instant.parse(effectiveTime.asText()));
    }
  }

  HttpRequest.Builder createEventRequest(String table, byte[] body) {
    return cluster
        .createRequest(0, "/v1/tables/" + table + "/events")
        .timeout(TestCluster.TIMEOUT)
        .header("Content-Type", "application/x-ndjson")
        .header("Idempotency-Key", UUID.randomUUID().toString())
        .POST(HttpRequest.BodyPublishers.ofByteArray(body));
  }

  HttpResponse<String> sendEvents(String table, String events) {
    return cluster.sendWithRetries(createEventRequest(table, events.getBytes(UTF_8)));
  }

  /** Returns the rows of the window that has the acknowledged events, which are all valid. */
  List<JsonNode> awaitRows(String view, HttpResponse<String> acknowledgement) throws IOException {
    JsonNode window = awaitWindow(view, getArrivalTime(acknowledgement));
    assertThat(window.required("dead_letter_count").asInt()).as("dead letters").isZero();
    return window.required("rows").valueStream().toList();
  }

  JsonNode awaitWindow(String view, Instant arrivalTime) {
    long windowStart = arrivalTime.getEpochSecond() * 1000;
    String path =
        "/v1/views/%s/windows?from=%d&to=%d".formatted(view, windowStart, windowStart + 1000);
    return await("the window of " + arrivalTime)
        .atMost(TestCluster.TIMEOUT)
        .until(() -> cluster.getJson(0, path).required("windows").path(0), JsonNode::isObject);
  }

  static Instant getArrivalTime(HttpResponse<String> acknowledgement) throws IOException {
    return Instant.parse(parseSuccess(acknowledgement).required("arrival_time").asText());
  }

  @Override
  public void close() throws IOException {
    try (cluster) {
      assertThat(cluster.findUnexpectedExits()).isEmpty();
    }
  }

  private static JsonNode parseSuccess(HttpResponse<String> response) throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JSON.readTree(response.body());
  }
}
