package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.systemtest.ManualCluster;
import dev.spillway.systemtest.UdfJar;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A burst of several costly views with a join. Their UDF has a slow static initializer, and throws
 * on all but one worker of a process, through state that no launcher detects.
 */
class BurstFunctionIT {
  private static final int VIEW_COUNT = 3;
  private static final int BATCH_EVENT_COUNT = 50;
  private static final String CATEGORY = "lighting";
  private static final String WORKER_TIME_SERIES =
      "spillway_router_task_cpu_seconds_total{executor=\"worker\"} ";

  private static final String SOURCE =
      """
      import java.nio.file.*;
      import java.util.concurrent.locks.LockSupport;
      public class Functions {
        private static FileSystem resources;
        static { LockSupport.parkNanos(1_500_000_000L); }
        public static long getScore(long model, long product) throws Exception {
          if (resources == null) {
            var uri = Functions.class.getResource("Functions.class").toURI();
            resources = FileSystems.newFileSystem(uri, java.util.Map.of());
          }
          LockSupport.parkNanos(300_000);
          return 1;
        }
      }
      """;

  private static final String TABLES =
      """
      CREATE TABLE products (product BIGINT, category STRING, PRIMARY KEY (product) NOT ENFORCED);
      CREATE TABLE orders (product BIGINT, arrival AS PROCTIME());
      CREATE FUNCTION get_score AS 'Functions.getScore';
      """;

  @TempDir Path directory;
  private FaultRun run;
  private ManualCluster cluster;
  private long orderCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void eachViewCountsEachEventWhileWorkersMirrorsAndTheLauncherFail(int workersPerProcess)
      throws Exception {
    try (FaultRun started = new FaultRun(directory, 1)) {
      run = started;
      cluster = run.getCluster();
      startCluster(workersPerProcess);
      sendUntilWorkersHaveComputed();

      cluster.getWorkers().stream().limit(1).forEach(ProcessHandle::destroyForcibly);
      sendUntilWorkersHaveComputed();

      assertThat(damageMirrors()).isPositive();
      sendUntilWorkersHaveComputed();

      cluster.killProcesses(List.of(cluster.getLauncher()));
      cluster.startLauncher();
      sendUntilWorkersHaveComputed();

      Instant lastArrival = sendOrders();
      for (int index = 0; index < VIEW_COUNT; index++) {
        assertExactView("scores_" + index, lastArrival);
      }
    }
  }

  private void startCluster(int workersPerProcess) throws IOException {
    StringBuilder script = new StringBuilder(TABLES);
    for (int index = 0; index < VIEW_COUNT; index++) {
      script.append(
          """
          CREATE VIEW scores_%1$d AS
          SELECT window_start, p.category, SUM(get_score(%1$d, o.product)) AS score
          FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '1' SECOND)) AS o
          LEFT JOIN products FOR SYSTEM_TIME AS OF o.arrival AS p ON o.product = p.product
          GROUP BY window_start, window_end, p.category;
          """
              .formatted(index));
    }
    run.addSql(script.toString());
    cluster.setSetting("sql.udf-jars", UdfJar.compile(directory, SOURCE));
    cluster.setSetting("router.min-workers", 4);
    cluster.setSetting("router.max-workers", 6);
    cluster.setSetting("launcher.max-workers", 8);
    cluster.setSetting("launcher.workers-per-process", workersPerProcess);
    run.startSeeds();
    cluster.startLauncher();
    Instant arrival = sendEvents("products", "{\"product\":7,\"category\":\"" + CATEGORY + "\"}");
    // An event joins the changes of up to 2 s ago.
    awaitWindows("scores_0", arrival.plusSeconds(2));
  }

  private void sendUntilWorkersHaveComputed() throws Exception {
    double startSeconds = readWorkerSeconds();
    run.awaitValue(
        "tasks on workers",
        () -> {
          sendOrders();
          return readWorkerSeconds();
        },
        seconds -> seconds > startSeconds + 2);
  }

  private Instant sendOrders() throws IOException {
    Instant arrival = sendEvents("orders", "{\"product\":7}\n".repeat(BATCH_EVENT_COUNT));
    orderCount += BATCH_EVENT_COUNT;
    return arrival;
  }

  private Instant sendEvents(String table, String body) throws IOException {
    String key = UUID.randomUUID().toString();
    HttpResponse<String> response =
        run.awaitValue(
            "an acknowledgement",
            () ->
                cluster.send(
                    cluster
                        .createRequest(0, "/v1/tables/" + table + "/events")
                        .header("Idempotency-Key", key)
                        .POST(BodyPublishers.ofString(body))),
            reply -> reply.statusCode() == 200);
    return Instant.parse(
        new ObjectMapper().readTree(response.body()).path("arrival_time").asText());
  }

  private double readWorkerSeconds() throws Exception {
    return cluster
        .send(cluster.createRequest(0, "/metrics"))
        .body()
        .lines()
        .filter(line -> line.startsWith(WORKER_TIME_SERIES))
        .mapToDouble(line -> Double.parseDouble(line.substring(WORKER_TIME_SERIES.length())))
        .sum();
  }

  /** Flips a bit of the joined row on the node and on the launcher, and returns the file count. */
  private int damageMirrors() throws IOException {
    Map<Path, Integer> offsetsByFile = new HashMap<>();
    try (Stream<Path> files = Files.walk(cluster.getDirectory().resolve("cache/mirrors"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        offsetsByFile.put(
            file, Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(CATEGORY));
      }
    }
    offsetsByFile.values().removeIf(offset -> offset < 0);
    for (Map.Entry<Path, Integer> entry : offsetsByFile.entrySet()) {
      try (RandomAccessFile content = new RandomAccessFile(entry.getKey().toFile(), "rw")) {
        content.seek(entry.getValue());
        content.write(CATEGORY.charAt(0) ^ 2);
      }
    }
    return offsetsByFile.size();
  }

  private void assertExactView(String view, Instant lastArrival) {
    JsonNode windows = awaitWindows(view, lastArrival);
    assertThat(windows.findValuesAsText("dead_letter_count")).as(view).containsOnly("0");
    assertThat(windows.findValuesAsText("category")).as(view).containsOnly(CATEGORY);
    assertThat(windows.findValues("score").stream().mapToLong(JsonNode::asLong).sum())
        .as(view)
        .isEqualTo(orderCount);
  }

  private JsonNode awaitWindows(String view, Instant time) {
    return run.awaitValue(
        "the window of " + view + " at " + time,
        () -> cluster.getAllWindows(0, view),
        page ->
            Instant.parse(page.path("published_to").asText(Instant.EPOCH.toString()))
                .isAfter(time));
  }
}
