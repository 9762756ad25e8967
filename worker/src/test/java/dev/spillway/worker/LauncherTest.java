package dev.spillway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.transport.Address;
import dev.spillway.worker.FakeNode.Peer;
import dev.spillway.worker.launcher.CommandPlatform;
import dev.spillway.worker.launcher.FaultPlan;
import dev.spillway.worker.launcher.Launcher;
import dev.spillway.worker.launcher.LauncherConfig;
import dev.spillway.worker.launcher.WorkerPlatform;
import dev.spillway.worker.process.WorkerCommand;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.LauncherReport;
import dev.spillway.worker.protocol.LauncherRequest;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.RunningWorkers;
import dev.spillway.worker.protocol.WorkerMessage.Hello;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A launcher with real workers against a scripted router. */
@Timeout(60)
class LauncherTest {
  private static final long CLUSTER_ID = 7;

  @TempDir private Path directory;
  private FakeNode node;
  private WorkerCommand command;
  private Launcher launcher;
  private WorkerPlatform platform;

  @AfterEach
  void stopProcesses() {
    launcher.close();
    node.close();
  }

  @Test
  void refusesWorkersBeyondItsLimitAndFreesTheSlotOfAKilledOne() throws Exception {
    Peer link = startLauncher(1, 0);
    link.connection.send(new LauncherRequest.Launch(List.of(1L, 2L)).encode());
    assertNextEndedWorker(link, 2L, 1, 0);
    Peer worker = node.awaitWorker();
    assertThat(worker.receiveWorkerMessage()).isEqualTo(new Hello(1, ExecutorRole.OWNED));
    link.connection.send(new LauncherRequest.Kill(1).encode());
    assertNextEndedWorker(link, 1L, 1, 1);
    worker.awaitClose();
  }

  @Test
  void cancelsAStartDuringItsDelay() throws Exception {
    Peer link = startLauncher(1, 600_000);
    link.connection.send(new LauncherRequest.Launch(List.of(1L)).encode());
    link.connection.send(new LauncherRequest.Kill(1).encode());
    assertNextEndedWorker(link, 1L, 1, 1);
  }

  @Test
  void dialsANodeThatAnotherHasNamedAndOffersItToWorkers() throws Exception {
    Peer link = startLauncher(1, 0);
    try (FakeNode otherNode = new FakeNode()) {
      var nodes = List.of(node.address, otherNode.address);
      link.connection.send(new LauncherRequest.Configure(CLUSTER_ID, 1, nodes, List.of()).encode());
      link.connection.send(new LauncherRequest.Launch(List.of(9L)).encode());
      otherNode.awaitLauncher();
      node.awaitWorker().connection.close();
      assertThat(otherNode.awaitWorker().receiveWorkerMessage())
          .isEqualTo(new Hello(9, ExecutorRole.OWNED));
    }
  }

  @Test
  void movesTheWorkerOfAFencedNodeAndIgnoresThatNodesKill() throws Exception {
    Peer link = startLauncher(1, 0);
    try (FakeNode survivor = new FakeNode()) {
      var oldNodes = List.of(node.address, survivor.address);
      link.connection.send(
          new LauncherRequest.Configure(CLUSTER_ID, 1, oldNodes, List.of()).encode());
      link.connection.send(new LauncherRequest.Launch(List.of(9L)).encode());
      Peer survivorLink = survivor.awaitLauncher();
      Peer oldSession = node.awaitWorker();
      // The heartbeats rule out the worker's own timeout as the cause of its move.
      try (var timer = Executors.newSingleThreadScheduledExecutor()) {
        var _ =
            timer.scheduleAtFixedRate(
                () -> oldSession.connection.send(new RouterMessage.Heartbeat().encode()),
                0,
                100,
                TimeUnit.MILLISECONDS);
        var newNodes = List.of(survivor.address);
        survivorLink.connection.send(
            new LauncherRequest.Configure(CLUSTER_ID, 2, newNodes, List.of()).encode());
        assertThat(survivor.awaitWorker().receiveWorkerMessage())
            .isEqualTo(new Hello(9, ExecutorRole.OWNED));
      }
      link.connection.send(new LauncherRequest.Kill(9).encode());
      link.connection.send(new LauncherRequest.Launch(List.of(10L)).encode());
      assertNextEndedWorker(link, 10L, 1, 0);
    }
  }

  @Test
  void offersNothingToANodeOfAnotherCluster() throws Exception {
    try (FakeNode foreignNode = new FakeNode()) {
      Peer link = startLauncher(2, 0, foreignNode.address);
      startWorker(link, CLUSTER_ID, 1);
      Peer foreignLink = foreignNode.awaitLauncher();

      sendConfiguration(foreignLink, CLUSTER_ID + 1, foreignNode);
      foreignLink.connection.send(new LauncherRequest.Kill(1).encode());
      foreignLink.connection.send(new LauncherRequest.Launch(List.of(2L)).encode());

      assertNextEndedWorker(foreignLink, 2L, 0, 0);
      assertThat(receiveRunningWorkerIds(foreignLink)).isEmpty();
      link.connection.send(new LauncherRequest.Launch(List.of(2L, 3L)).encode());
      assertNextEndedWorker(link, 3L, 2, 0);
    }
  }

  @Test
  void endsItsWorkersAndReplacesItsMirrorsWhenAnotherClusterTakesOverTheSeeds() throws Exception {
    Peer link = startLauncher(1, 0);
    Peer worker = startWorker(link, CLUSTER_ID, 1);
    Path mirrorDirectory = command.getMirrorKeeper().getDirectory();

    link.connection.close();
    // The only slot is free again.
    startWorker(node.awaitLauncher(), CLUSTER_ID + 1, 2);

    worker.awaitClose();
    assertThat(command.getMirrorKeeper().getDirectory()).isNotEqualTo(mirrorDirectory);
  }

  @Test
  void keepsItsWorkersWhenItsClusterLeavesTheFirstFeatureLevel() throws Exception {
    Peer link = startLauncher(1, 0);
    startWorker(link, LauncherRequest.Configure.UNKNOWN_CLUSTER_ID, 1);
    Path mirrorDirectory = command.getMirrorKeeper().getDirectory();

    sendConfiguration(link, CLUSTER_ID, node);
    link.connection.send(new LauncherRequest.Launch(List.of(2L)).encode());

    assertNextEndedWorker(link, 2L, 1, 0);
    assertThat(command.getMirrorKeeper().getDirectory()).isEqualTo(mirrorDirectory);
  }

  private Peer startWorker(Peer link, long clusterId, long workerId) throws InterruptedException {
    sendConfiguration(link, clusterId, node);
    link.connection.send(new LauncherRequest.Launch(List.of(workerId)).encode());
    return node.awaitWorker();
  }

  private static void sendConfiguration(Peer link, long clusterId, FakeNode member) {
    link.connection.send(
        new LauncherRequest.Configure(clusterId, 1, List.of(member.address), List.of()).encode());
  }

  private static Set<Long> receiveRunningWorkerIds(Peer link) throws InterruptedException {
    ByteBuffer message = link.receive();
    return RunningWorkers.isRunningWorkers(message)
        ? RunningWorkers.decode(message).workerIds()
        : receiveRunningWorkerIds(link);
  }

  @Test
  void dialsAgainAfterADisconnect() throws Exception {
    startLauncher(3, 0).connection.close();
    assertThat(receiveReport(node.awaitLauncher()).freeSlotCount()).isEqualTo(3);
  }

  @Test
  void endsItsWorkersWhenClosed() throws Exception {
    startLauncher(1, 0).connection.send(new LauncherRequest.Launch(List.of(1L)).encode());
    node.awaitWorker();
    List<ProcessHandle> children = ProcessHandle.current().children().toList();
    launcher.close();
    assertThat(children).isNotEmpty().noneMatch(ProcessHandle::isAlive);
  }

  @Test
  void freesTheSlotOfACommandThatFails() throws Exception {
    platform = new CommandPlatform("exit 1");
    assertLaunchFails();
  }

  @Test
  void freesTheSlotWhenAPlatformThrows() throws Exception {
    platform =
        _ -> {
          throw new IllegalStateException("quota exceeded");
        };
    assertLaunchFails();
  }

  private void assertLaunchFails() throws Exception {
    Peer link = startLauncher(500, 0);
    link.connection.send(new LauncherRequest.Launch(List.of(1L)).encode());
    assertNextEndedWorker(link, 1L, 500, 500);
  }

  private Peer startLauncher(int maxWorkers, long delayMillis, Address... otherSeeds)
      throws IOException, InterruptedException {
    node = new FakeNode();
    LauncherConfig config =
        new LauncherConfig(
            Stream.concat(Stream.of(node.address), Stream.of(otherSeeds)).toList(),
            maxWorkers,
            4,
            null,
            delayMillis,
            delayMillis,
            30_000,
            FaultPlan.NONE,
            "a");
    command = FakeNode.createCommand(List.of(), directory);
    launcher = new Launcher(config, command, platform);
    launcher.start();
    return node.awaitLauncher();
  }

  private static LauncherReport receiveReport(Peer link) throws InterruptedException {
    ByteBuffer message = link.receive();
    return RunningWorkers.isRunningWorkers(message)
        ? receiveReport(link)
        : LauncherReport.decode(message);
  }

  private static void assertNextEndedWorker(
      Peer link, long workerId, int coreCount, int freeSlotCount) throws InterruptedException {
    LauncherReport report = awaitEndedWorkers(link);
    assertThat(report)
        .isEqualTo(
            new LauncherReport(
                report.launcherId(),
                coreCount,
                freeSlotCount,
                List.of(workerId),
                "a",
                report.startTimeouts(),
                report.needsOwnedWorkers(),
                report.cpus()));
  }

  private static LauncherReport awaitEndedWorkers(Peer link) throws InterruptedException {
    while (true) {
      LauncherReport report = receiveReport(link);
      if (!report.endedWorkerIds().isEmpty()) {
        return report;
      }
    }
  }
}
