package dev.spillway.systemtest.fault;

import dev.spillway.systemtest.PartitionProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Partitions between nodes during a burst. Clients can reach every node throughout. */
class PartitionIT {
  @TempDir Path directory;
  private FaultRun run;
  private PartitionProxy network;

  @BeforeEach
  void startCluster() throws Exception {
    run = new FaultRun(directory, 5);
    network = run.getCluster().installProxy();
    run.startBurst();
  }

  @AfterEach
  void stopCluster() throws IOException {
    run.close();
  }

  @Test
  void theMajorityServesAndTheRestRejoins() throws Exception {
    ResultHistory history = new ResultHistory(run);
    history.assertSameOnEveryNode();

    int leaderId = run.getLeaderId();
    blockBothWays(List.of(leaderId), run.getNodeIdsExcept(leaderId));
    run.awaitResults("the isolation of the leader", run.getNodeIdsExcept(leaderId));
    awaitNotServing(leaderId);
    heal();

    leaderId = run.getLeaderId();
    blockOneWay(run.getNodeIdsExcept(leaderId), List.of(leaderId));
    run.awaitResults("a leader that sends but does not receive", run.getNodeIdsExcept(leaderId));
    heal();

    leaderId = run.getLeaderId();
    blockOneWay(List.of(leaderId), run.getNodeIdsExcept(leaderId));
    run.awaitResults("a leader that receives but does not send", run.getNodeIdsExcept(leaderId));
    heal();

    blockBothWays(List.of(0, 1), List.of(2, 3, 4));
    blockBothWays(List.of(2, 3), List.of(4));
    run.getRunningNodeIds().forEach(this::awaitNotServing);
    heal();

    history.assertSameOnEveryNode();
    run.assertExact();
  }

  /** The leader hears every node, so heartbeats alone do not reveal the first two of these. */
  @Test
  void servesThroughPartialPartitions() throws Exception {
    List<Integer> followerIds = run.getNodeIdsExcept(run.getLeaderId());
    List<Integer> first = followerIds.subList(0, 1);
    List<Integer> second = followerIds.subList(1, 2);

    blockBothWays(first, second);
    awaitSustainedResults("a partition between two followers", run.getRunningNodeIds());
    heal();

    blockOneWay(first, second);
    awaitSustainedResults("a one-way partition between two followers", run.getRunningNodeIds());
    heal();

    int leaderId = run.getLeaderId();
    int followerId = run.getNodeIdsExcept(leaderId).getFirst();
    blockOneWay(List.of(leaderId), List.of(followerId));
    awaitSustainedResults(
        "a follower that does not receive from the leader", run.getNodeIdsExcept(followerId));
    heal();

    run.assertExact();
  }

  private void awaitSustainedResults(String cause, List<Integer> nodeIds) {
    run.awaitResults(cause, nodeIds);
    run.awaitResults(cause + ", again", nodeIds);
  }

  private void awaitNotServing(int nodeId) {
    run.awaitStatus(
        nodeId,
        "node " + nodeId + " to stop serving",
        status -> !status.path("serving").asBoolean());
  }

  private void blockOneWay(List<Integer> senderIds, List<Integer> receiverIds) {
    senderIds.forEach(
        sender -> receiverIds.forEach(receiver -> network.blockLink(sender, receiver)));
  }

  private void blockBothWays(List<Integer> side, List<Integer> otherSide) {
    blockOneWay(side, otherSide);
    blockOneWay(otherSide, side);
  }

  private void heal() {
    network.heal();
    run.awaitRecovery("the end of the partition");
  }
}
