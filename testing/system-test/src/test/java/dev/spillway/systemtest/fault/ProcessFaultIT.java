package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.systemtest.ClusterProcess;
import dev.spillway.systemtest.ManualCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SIGKILL and SIGSTOP of each kind of process during a burst. */
class ProcessFaultIT {
  @TempDir Path directory;

  @Test
  void workersResidentExecutorsAndTheLauncherFail() throws Exception {
    try (FaultRun run = new FaultRun(directory, 3)) {
      ManualCluster cluster = run.getCluster();
      run.startBurst();

      run.awaitWorkers().forEach(ProcessHandle::destroyForcibly);
      run.awaitResults("SIGKILL of every worker");

      List<ProcessHandle> workers = run.awaitWorkers();
      sendSignal(workers, "STOP");
      run.awaitResults("SIGSTOP of every worker");
      sendSignal(workers, "CONT");

      cluster.getLauncher().pause();
      cluster.getWorkers().forEach(ProcessHandle::destroyForcibly);
      run.awaitResults("SIGSTOP of the launcher and SIGKILL of its workers");
      cluster.getLauncher().resume();

      run.awaitWorkers();
      cluster.killProcesses(List.of(cluster.getLauncher()));
      run.awaitResults("SIGKILL of the launcher");

      cluster.killOrphans();
      findResidentExecutors(run).forEach(ProcessHandle::destroyForcibly);
      run.awaitResults("SIGKILL of its workers and every resident executor");

      sendSignal(findResidentExecutors(run), "STOP");
      run.awaitResults("SIGSTOP of every resident executor, with no launcher");

      cluster.startLauncher();
      run.awaitWorkers();
      run.awaitRecovery("the restart of the launcher");
      run.assertExact();
    }
  }

  @Test
  void aFollowerAndTheLeaderFail() throws Exception {
    try (FaultRun run = new FaultRun(directory, 3)) {
      run.startBurst();
      ResultHistory history = new ResultHistory(run);

      killAndRestart(run, history, findFollower(run), "a follower");
      pauseAndResume(run, findFollower(run), "a follower");
      killAndRestart(run, history, run.getLeaderId(), "the leader");
      pauseAndResume(run, run.getLeaderId(), "the leader");

      history.assertSameOnEveryNode();
      run.assertExact();
    }
  }

  private static void killAndRestart(FaultRun run, ResultHistory history, int nodeId, String role)
      throws IOException {
    history.assertSameOnEveryNode();
    run.awaitWorkers();
    run.killNodes(List.of(nodeId));
    run.awaitResults("SIGKILL of " + role);
    history.assertSameOnEveryNode();
    run.startNodes(List.of(nodeId));
    run.awaitRecovery("the restart of " + role);
  }

  private static void pauseAndResume(FaultRun run, int nodeId, String role) throws Exception {
    run.awaitWorkers();
    run.getCluster().getNode(nodeId).pause();
    run.awaitResults("SIGSTOP of " + role, run.getNodeIdsExcept(nodeId));
    run.getCluster().getNode(nodeId).resume();
    run.awaitRecovery("SIGCONT of " + role);
  }

  private static int findFollower(FaultRun run) {
    return run.getNodeIdsExcept(run.getLeaderId()).getFirst();
  }

  private static List<ProcessHandle> findResidentExecutors(FaultRun run) {
    List<ProcessHandle> executors =
        run.getRunningNodeIds().stream()
            .flatMap(nodeId -> run.getCluster().getNode(nodeId).getProcess().children())
            .toList();
    assertThat(executors).isNotEmpty();
    return executors;
  }

  /** Skips the processes that have exited, as a router may end its executors at any time. */
  private static void sendSignal(List<ProcessHandle> processes, String signal) throws Exception {
    for (ProcessHandle process : processes) {
      try {
        if (process.isAlive()) {
          ClusterProcess.sendSignal(process, signal);
        }
      } catch (AssertionError e) {
        assertThat(process.isAlive()).as(e.getMessage()).isFalse();
      }
    }
  }
}
