package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.Release;
import dev.spillway.systemtest.ClusterProcess;
import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.ManualCluster;
import dev.spillway.systemtest.upgrade.NextRelease;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.transport.WorkerKeyId;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.worker.StandaloneWorker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This build and a {@link NextRelease} serve a burst with workers and long windows together. */
class RollingUpgradeIT {
  private static final Path OLD_LIBRARY = CommandProcess.INSTALLATION.libraryDirectory();
  private static final int NEW_LEVEL = Release.CURRENT.maxLevel() + 1;
  private static final String TOO_OLD = Release.CURRENT.findRefusalReason(NEW_LEVEL).orElseThrow();
  private static final int SIGTERM_EXIT_CODE = 143;
  private static final String WORKER_TASKS =
      "spillway_router_task_cpu_seconds_total\\{executor=\"worker\"\\} .*[1-9].*";

  @TempDir Path directory;

  private FaultRun run;
  private ManualCluster cluster;
  private Path newLibrary;

  @Test
  void upgradesGoesBackAndRefusesTheOldReleaseAfterTheCommit() throws Exception {
    newLibrary = NextRelease.build(CommandProcess.INSTALLATION.home(), directory.resolve("next"));
    try (FaultRun started = new FaultRun(directory, 3)) {
      run = started;
      cluster = run.getCluster();
      run.startBurst();

      for (int nodeId : run.getRunningNodeIds()) {
        restartNode(nodeId, newLibrary);
      }
      awaitTasksOfWorkers(0);
      assertUpgradeRefused("a launcher on 127.0.0.1 runs release " + Release.CURRENT.version());
      stopProcess(cluster.getLauncher());
      cluster.startLauncher();

      int leaderId = run.getLeaderId();
      restartNode(leaderId, OLD_LIBRARY);
      awaitTasksOfWorkers(leaderId);
      assertUpgradeRefused("node " + leaderId + " runs release " + Release.CURRENT.version());
      restartNode(leaderId, newLibrary);
      assertThat(readLogs()).doesNotContain(NextRelease.WRITE_NOTICE);

      assertThat(runUpgrade().output()).contains("committed feature level " + NEW_LEVEL);
      run.awaitResults("the commit");
      assertOldProcessesRefused();
      run.assertExact();
      assertThat(readLogs())
          .contains(
              NextRelease.CHANGED_FORMATS.stream().map(NextRelease.WRITE_NOTICE::concat).toList())
          .doesNotContain("format version");
    }
  }

  private void assertOldProcessesRefused() throws Exception {
    String seed = cluster.getInternalAddress(0);
    String cacheOption = "--set=workers.cache-dir=" + directory.resolve("old-cache");
    try (CommandProcess launcher =
            CommandProcess.start(directory, "", List.of("launcher", "--seeds", seed, cacheOption));
        CommandProcess worker = startOldWorker(seed);
        CommandProcess backup =
            CommandProcess.start(
                directory, "", List.of("backup", "--url=" + cluster.getHttpUri(0), "backup"))) {
      assertOldNodeRefused(1);
      run.awaitValue("the launcher's refusal", launcher::readOutput, log -> log.contains(TOO_OLD));
      assertThat(worker.awaitResult().output()).contains(TOO_OLD);
      assertThat(backup.awaitResult().output()).contains("it needs a newer release");
    }
  }

  /** The node is refused with its disk and with an empty one, which the new release then fills. */
  private void assertOldNodeRefused(int nodeId) throws Exception {
    ClusterProcess node = cluster.getNode(nodeId);
    stopProcess(node);
    startNode(nodeId, OLD_LIBRARY);
    assertThat(cluster.awaitExitCode(node)).isEqualTo(2);
    assertThat(node.readLog()).contains("cannot be used: " + TOO_OLD);

    Files.move(cluster.getDataDirectory(nodeId), directory.resolve("discarded"));
    startNode(nodeId, OLD_LIBRARY);
    run.awaitValue(
        "the refusal of node " + nodeId,
        () -> cluster.send(cluster.createRequest(nodeId, "/readyz")).body(),
        reason -> reason.contains(TOO_OLD));
    restartNode(nodeId, newLibrary);
  }

  private CommandProcess startOldWorker(String node) throws IOException {
    WorkerKeyId keyId = new WorkerKeyId(1, new WorkerIdentity(1, false));
    ProcessBuilder builder = CommandProcess.INSTALLATION.createProcess(List.of("worker"));
    builder
        .environment()
        .putAll(
            Map.of(
                StandaloneWorker.NODES_VARIABLE,
                node,
                StandaloneWorker.TICKET_VARIABLE,
                ClusterSecret.LOOPBACK_DEFAULT.createTicket(keyId).encode()));
    return CommandProcess.start(directory, builder);
  }

  private void restartNode(int nodeId, Path library) throws Exception {
    stopProcess(cluster.getNode(nodeId));
    startNode(nodeId, library);
    run.awaitRecovery("the restart of node " + nodeId + " from " + library);
  }

  /** Later launchers have this release too. */
  private void startNode(int nodeId, Path library) throws IOException {
    cluster.setVariable("SPILLWAY_LIB", library.toString());
    cluster.startNode(nodeId);
  }

  private void stopProcess(ClusterProcess process) throws InterruptedException {
    process.terminate();
    assertThat(cluster.awaitExitCode(process)).isEqualTo(SIGTERM_EXIT_CODE);
  }

  /** Waits until a worker has returned a partial to the present process of {@code nodeId}. */
  private void awaitTasksOfWorkers(int nodeId) {
    run.awaitValue(
        "a worker's task on node " + nodeId,
        () -> cluster.send(cluster.createRequest(nodeId, "/metrics")).body(),
        metrics -> metrics.lines().anyMatch(line -> line.matches(WORKER_TASKS)));
  }

  private void assertUpgradeRefused(String expectedReason) throws IOException {
    CommandProcess.Result result = runUpgrade();
    assertThat(result.output()).contains(Release.CURRENT.version() + "-next", expectedReason);
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private CommandProcess.Result runUpgrade() throws IOException {
    return CommandProcess.run(directory, "upgrade", "--url=" + cluster.getHttpUri(0));
  }

  private String readLogs() throws IOException {
    StringBuilder logs = new StringBuilder(cluster.getLauncher().readLog());
    for (int nodeId : run.getRunningNodeIds()) {
      logs.append(cluster.getNode(nodeId).readLog());
    }
    return logs.toString();
  }
}
