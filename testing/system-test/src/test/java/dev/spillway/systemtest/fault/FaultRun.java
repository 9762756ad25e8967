package dev.spillway.systemtest.fault;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.ManualCluster;
import dev.spillway.systemtest.TestCluster;
import dev.spillway.testkit.LoadRun;
import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.oracle.FraudScorer;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.workload.EventSettings;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionTimeoutException;

/**
 * A cluster under a checked load, and the waits that show that it serves. No wait depends on speed:
 * each ends when its condition holds, and prints how long that took.
 */
final class FaultRun implements AutoCloseable {
  static final int PRODUCT_COUNT = 200;

  /** Longer than any test, which ends its load itself. */
  private static final int LOAD_SECONDS = 1_800;

  private final ManualCluster cluster;
  private final NavigableSet<Integer> runningNodeIds = new TreeSet<>();
  private final List<String> sqlFiles = new ArrayList<>();
  private int laterNodeCount;
  private LoadRun load;

  FaultRun(Path directory, int nodeCount) throws IOException {
    cluster = new ManualCluster(directory, nodeCount);
    addSqlFile(CommandProcess.INSTALLATION.getExampleFile("curio.sql"));
    cluster.setSetting("node.cores", 2);
    cluster.setSetting("router.max-workers", 0);
  }

  ManualCluster getCluster() {
    return cluster;
  }

  /** Announces how many nodes the test adds after the load has started. */
  void setLaterNodeCount(int count) {
    laterNodeCount = count;
  }

  /** Adds a start-up script. */
  void addSql(String script) throws IOException {
    addSqlFile(
        Files.writeString(Files.createTempFile(cluster.getDirectory(), "script", ".sql"), script));
  }

  static LoadSpec createSpec(Workload workload, int eventsPerSecond) {
    return LoadSpec.of(workload, 1, RateProfile.constant(eventsPerSecond, LOAD_SECONDS))
        .withEvents(new EventSettings(EventSettings.Keys.SKEWED, PRODUCT_COUNT, 0, 500));
  }

  /** Starts the seeds and a light load. */
  void start() throws Exception {
    startSeeds();
    startLoad(createSpec(Workload.COUNTS, 1_000));
    awaitResults("the start");
  }

  /**
   * Starts a load that needs workers: the nodes are told that they have almost no CPU, so that a
   * small rate is a burst.
   */
  void startBurst() throws Exception {
    addSqlFile(CommandProcess.INSTALLATION.getExampleFile("fraud.sql"));
    addSqlFile(CommandProcess.INSTALLATION.getExampleFile("sellers.sql"));
    cluster.setSetting("sql.udf-jars", CommandProcess.INSTALLATION.getExampleUdfJar());
    cluster.setSetting("node.cores", 0.01);
    cluster.setSetting("router.max-workers", cluster.getNodeCount());
    cluster.setSetting("launcher.max-workers", 4 * cluster.getNodeCount());
    cluster.setSetting("launcher.min-start-delay-ms", 100);
    cluster.setSetting("launcher.max-start-delay-ms", 300);
    cluster.startLauncher();
    startSeeds();
    startLoad(createSpec(Workload.ALL, 1_000 * cluster.getNodeCount()));
    awaitResults("the start");
    awaitWorkers();
  }

  void startSeeds() throws IOException {
    startNodes(IntStream.range(0, cluster.getNodeCount()).boxed().toList());
    awaitReady("the first start");
  }

  void startLoad(LoadSpec spec) throws Exception {
    RunOptions options =
        RunOptions.DEFAULT
            .withStallTimeout(TestCluster.TIMEOUT)
            .withScorer(FraudScorer.load(CommandProcess.INSTALLATION.getExampleUdfJar()));
    // A client that loses every node it knows returns to this list, so it includes later nodes.
    String bootstrapServers =
        IntStream.range(0, cluster.getNodeCount() + laterNodeCount)
            .mapToObj(nodeId -> "127.0.0.1:" + cluster.getKafkaPort(nodeId))
            .collect(joining(","));
    load = LoadRun.start(spec, Target.of(bootstrapServers, cluster.getHttpUris()), options);
  }

  List<Integer> getRunningNodeIds() {
    return List.copyOf(runningNodeIds);
  }

  List<Integer> getNodeIdsExcept(Integer... nodeIds) {
    return runningNodeIds.stream().filter(id -> !List.of(nodeIds).contains(id)).toList();
  }

  int getLeaderId() {
    return awaitStatus(
            runningNodeIds.first(),
            "a running leader",
            status -> runningNodeIds.contains(status.path("sequencer_leader").asInt(-1)))
        .path("sequencer_leader")
        .asInt();
  }

  void startNodes(List<Integer> nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      cluster.startNode(nodeId);
      runningNodeIds.add(nodeId);
    }
  }

  void killNodes(List<Integer> nodeIds) {
    cluster.killProcesses(nodeIds.stream().map(cluster::getNode).toList());
    nodeIds.forEach(runningNodeIds::remove);
  }

  /** Waits for a drained node to exit with code 0. */
  void awaitRemoval(int nodeId) throws InterruptedException {
    assertThat(cluster.awaitExitCode(cluster.getNode(nodeId))).isZero();
    runningNodeIds.remove(nodeId);
  }

  /** Waits until every running node is ready, and publishes new input. */
  void awaitRecovery(String cause) {
    awaitReady(cause);
    awaitResults(cause);
  }

  void awaitResults(String cause) {
    awaitResults(cause, getRunningNodeIds());
  }

  /** Waits until each node serves a window that starts after this call and has input. */
  void awaitResults(String cause, List<Integer> nodeIds) {
    Instant start = Instant.now();
    for (int nodeId : nodeIds) {
      awaitValue(
          "new results on node " + nodeId + " after " + cause,
          () -> cluster.getJson(nodeId, "/v1/views/top_products/windows/latest"),
          window ->
              !window.path("rows").isEmpty()
                  && Instant.parse(window.path("window_start").asText()).isAfter(start));
    }
    printDuration("new results after " + cause, start);
  }

  /** Waits until the launcher has workers and the routers use some. */
  List<ProcessHandle> awaitWorkers() {
    awaitStatus(
        runningNodeIds.first(), "workers", status -> status.path("worker_count").asInt() > 0);
    return awaitValue("worker processes", cluster::getWorkers, workers -> !workers.isEmpty());
  }

  JsonNode awaitStatus(int nodeId, String description, Predicate<JsonNode> condition) {
    return awaitValue(description, () -> cluster.getJson(nodeId, "/v1/status"), condition);
  }

  /** Polls {@code source}. Fails with every node's status, and at once if a process has exited. */
  <T> T awaitValue(String description, Callable<T> source, Predicate<T> condition) {
    try {
      return await(description)
          .atMost(TestCluster.TIMEOUT)
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(50))
          .ignoreExceptionsInstanceOf(IOException.class)
          .failFast(this::assertNoExit)
          .until(source, condition);
    } catch (ConditionTimeoutException e) {
      throw new AssertionError(
          "timeout while waiting for "
              + description
              + runningNodeIds.stream().map(this::describeNode).collect(joining()),
          e);
    }
  }

  /** Ends the load, and checks every row, receipt and dead letter against the acknowledgements. */
  LoadReport assertExact() throws Exception {
    load.stopSending();
    LoadReport report = load.awaitReport();
    assertNoExit();
    assertThat(report.check().exact()).as(report::toString).isTrue();
    System.out.printf(
        "exact: %d events, %d rows, %d retries%n",
        report.check().eventCount(), report.check().rowCount(), report.retryCount());
    return report;
  }

  @Override
  public void close() throws IOException {
    try (cluster) {
      if (load != null) {
        load.close();
      }
    }
  }

  private void addSqlFile(Path file) {
    sqlFiles.add(file.toString());
    cluster.setSetting("sql.files", String.join(",", sqlFiles));
  }

  private void awaitReady(String cause) {
    Instant start = Instant.now();
    for (int nodeId : runningNodeIds) {
      awaitValue(
          "readiness of node " + nodeId + " after " + cause,
          () -> cluster.send(cluster.createRequest(nodeId, "/readyz")),
          response -> response.statusCode() == 200);
    }
    printDuration("ready after " + cause, start);
  }

  void assertNoExit() {
    assertThat(cluster.findUnexpectedExits()).as("processes that have crashed").isEmpty();
  }

  private String describeNode(int nodeId) {
    StringBuilder text = new StringBuilder("\nnode " + nodeId + ":");
    for (String path : List.of("/readyz", "/v1/status")) {
      try {
        Duration timeout = Duration.ofSeconds(2);
        text.append(' ')
            .append(cluster.send(cluster.createRequest(nodeId, path).timeout(timeout)).body());
      } catch (IOException | InterruptedException e) {
        text.append(' ').append(e);
      }
    }
    return text.toString();
  }

  private static void printDuration(String description, Instant start) {
    System.out.printf("%6d ms: %s%n", start.until(Instant.now()).toMillis(), description);
  }
}
