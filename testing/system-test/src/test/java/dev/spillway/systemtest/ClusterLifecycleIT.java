package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.testkit.LoadRun;
import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Planned stops, restarts and removals, under a load whose every result row is checked. */
class ClusterLifecycleIT {
  @TempDir Path directory;

  @Test
  void resumesAfterAStopWithItsResultsAndCatalog() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .withCurio()
                .withSql("CREATE TABLE dropped (id INT) WITH ('format' = 'json')")
                .start();
        LoadRun run = startLoad(cluster)) {
      cluster.executeSql(1, "DROP TABLE dropped");
      JsonNode window =
          await("a window with rows")
              .atMost(LocalCluster.TIMEOUT)
              .ignoreExceptionsInstanceOf(IOException.class)
              .until(
                  () -> cluster.getJson(0, "/v1/views/top_products/windows/latest"),
                  latest -> !latest.path("rows").isEmpty());
      List<ProcessHandle> processes = cluster.getSupervisor().getHandle().descendants().toList();

      assertThat(cluster.stop()).isZero();
      processes.forEach(CommandProcess::awaitExit);
      cluster.resume();

      String range =
          "?from="
              + window.path("window_start").asText()
              + "&to="
              + window.path("window_end").asText();
      assertThat(cluster.getJson(2, "/v1/views/top_products/windows" + range).path("windows"))
          .containsExactly(window);

      assertThat(cluster.getJson(0, "/v1/catalog").findValuesAsText("name"))
          .contains("events")
          .doesNotContain("dropped");
      assertExactAfterMoreInput(cluster, run);
    }
  }

  @Test
  void rotatesALogAbove64MiB() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withNodes(1).start()) {
      Path log = cluster.getDirectory().resolve("logs/launcher.log");
      int byteCount = (64 << 20) + 1;

      Files.write(log, new byte[byteCount], StandardOpenOption.APPEND);

      await().atMost(LocalCluster.TIMEOUT).until(() -> Files.size(log) < byteCount);
      assertThat(Files.size(log.resolveSibling("launcher.log.1"))).isGreaterThan(64 << 20);
    }
  }

  @Test
  void survivesARollingRestart() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withCurio().start();
        LoadRun run = startLoad(cluster)) {
      run.sleepUntilSecond(2);
      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        cluster.getNode(nodeId).terminate();
        cluster.awaitReady(nodeId);
      }

      assertThat(cluster.getStatus().path("nodes"))
          .hasSize(3)
          .allMatch(node -> node.path("voter").asBoolean());
      assertThat(
              cluster.getSupervisor().readOutput().lines().filter(line -> line.contains("exited")))
          .hasSize(3)
          .allMatch(line -> line.contains("code 143"));
      assertExactAfterMoreInput(cluster, run);
    }
  }

  @Test
  void drainsTheLeaderWhichThenStaysDown() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withNodes(4).withCurio().start();
        LoadRun run = startLoad(cluster)) {
      run.sleepUntilSecond(2);
      int leaderId = cluster.getLeaderId();
      String url = cluster.getHttpUri((leaderId + 1) % 4).toString();

      CommandProcess.Result result =
          CommandProcess.run(directory, "drain", "" + leaderId, "--url", url);

      assertThat(result.exitCode()).as(result.output()).isZero();
      cluster.getSupervisor().awaitLine("node-" + leaderId + " has left the cluster");
      assertThat(cluster.getNode(leaderId).getDirectory()).doesNotExist();
      cluster.awaitStatus(
          status ->
              status.path("nodes").size() == 3
                  && status.findValuesAsText("voter").stream().allMatch("true"::equals));
      assertExactAfterMoreInput(cluster, run);
    }
  }

  @Test
  void childrenExitWhenTheSupervisorIsKilled() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withNodes(1).start()) {
      List<ProcessHandle> processes = cluster.getSupervisor().getHandle().descendants().toList();
      assertThat(processes)
          .contains(cluster.getNode(0).getProcess(), cluster.getLauncher().getProcess());

      cluster.getSupervisor().getHandle().destroyForcibly();

      processes.forEach(CommandProcess::awaitExit);
    }
  }

  static LoadRun startLoad(LocalCluster cluster) throws Exception {
    LoadSpec spec = LoadSpec.of(Workload.COUNTS, 1, RateProfile.constant(1_000, 300));
    return LoadRun.start(spec, cluster.getTarget(), RunOptions.DEFAULT);
  }

  static void assertExactAfterMoreInput(LocalCluster cluster, LoadRun run) throws Exception {
    long eventCount = cluster.getStatus().path("event_count").asLong();
    cluster.awaitStatus(status -> status.path("event_count").asLong() >= eventCount + 2_000);
    run.stopSending();
    LoadReport report = run.awaitReport();
    assertThat(report.check().exact()).as(report::toString).isTrue();
  }
}
