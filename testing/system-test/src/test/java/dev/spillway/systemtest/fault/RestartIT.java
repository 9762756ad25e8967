package dev.spillway.systemtest.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Crashes of several nodes at once during a burst, up to the whole cluster. */
class RestartIT {
  @TempDir Path directory;

  @Test
  void restartsOverlap() throws Exception {
    try (FaultRun run = new FaultRun(directory, 5)) {
      run.startBurst();
      ResultHistory history = new ResultHistory(run);
      history.assertSameOnEveryNode();

      // Each node is killed while the previous one is still being admitted as a voter.
      int leaderId = run.getLeaderId();
      for (int step = 0; step < 4; step++) {
        int nodeId = (leaderId + step) % 5;
        run.killNodes(List.of(nodeId));
        run.startNodes(List.of(nodeId));
        run.awaitStatus(nodeId, "the start of node " + nodeId, _ -> true);
      }
      run.awaitRecovery("four overlapping restarts");

      leaderId = run.getLeaderId();
      List<Integer> majority = List.of(leaderId, (leaderId + 1) % 5, (leaderId + 2) % 5);
      run.killNodes(majority);
      run.startNodes(majority);
      run.awaitRecovery("SIGKILL of three of five nodes");

      killAndRestartAll(run);
      run.awaitStatus(0, "the start of node 0", _ -> true);
      killAndRestartAll(run);
      run.awaitRecovery("SIGKILL of every process, and again during the start");

      run.awaitWorkers();
      history.assertSameOnEveryNode();
      run.assertExact();
    }
  }

  @Test
  void fourOfFiveNodesResumeWithoutTheLeader() throws Exception {
    try (FaultRun run = new FaultRun(directory, 5)) {
      run.start();
      ResultHistory history = new ResultHistory(run);
      history.assertSameOnEveryNode();
      int leaderId = run.getLeaderId();
      List<Integer> followerIds = run.getNodeIdsExcept(leaderId);

      run.killNodes(run.getRunningNodeIds());
      run.startNodes(followerIds);
      run.awaitResults("SIGKILL of every node, and the start of four");
      history.assertSameOnEveryNode();

      run.startNodes(List.of(leaderId));
      run.awaitRecovery("the start of the fifth node");
      history.assertSameOnEveryNode();
      run.assertExact();
    }
  }

  private static void killAndRestartAll(FaultRun run) throws IOException {
    run.getCluster().killAll();
    run.getCluster().startLauncher();
    run.startNodes(run.getRunningNodeIds());
  }
}
