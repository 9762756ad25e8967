package dev.spillway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.worker.FakeNode.Peer;
import dev.spillway.worker.launcher.CommandPlatform;
import dev.spillway.worker.launcher.FaultPlan;
import dev.spillway.worker.launcher.Launcher;
import dev.spillway.worker.launcher.LauncherConfig;
import dev.spillway.worker.launcher.WorkerPlatform;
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
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A launcher with real workers against a scripted router. */
@Timeout(60)
class LauncherTest {
  @TempDir private Path directory;
  private FakeNode node;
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
      link.connection.send(new LauncherRequest.Configure(1, nodes, List.of()).encode());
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
      link.connection.send(new LauncherRequest.Configure(1, oldNodes, List.of()).encode());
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
            new LauncherRequest.Configure(2, newNodes, List.of()).encode());
        assertThat(survivor.awaitWorker().receiveWorkerMessage())
            .isEqualTo(new Hello(9, ExecutorRole.OWNED));
      }
      link.connection.send(new LauncherRequest.Kill(9).encode());
      link.connection.send(new LauncherRequest.Launch(List.of(10L)).encode());
      assertNextEndedWorker(link, 10L, 1, 0);
    }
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

  private Peer startLauncher(int maxWorkers, long delayMillis)
      throws IOException, InterruptedException {
    node = new FakeNode();
    LauncherConfig config =
        new LauncherConfig(
            List.of(node.address),
            maxWorkers,
            4,
            null,
            delayMillis,
            delayMillis,
            30_000,
            FaultPlan.NONE,
            "a");
    launcher = new Launcher(config, FakeNode.createCommand(List.of(), directory), platform);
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
