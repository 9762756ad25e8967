package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A cluster near its capacity, whose slower nodes saturate. The simulator charges no CPU time, so a
 * queue model turns each node's share of the work into a delay of its chunks.
 */
class SaturatedNodeTest {
  /** In units of the load that a node has while all nodes have all their work. */
  private static final double[] CAPACITIES = {1.2, 0.9, 1.3, 1.05, 1.05, 0.9, 1.15, 1.15};

  private static final int NODE_COUNT = CAPACITIES.length;
  private static final int PARTITION_COUNT = 56;

  /** The part of the load that comes from storing other nodes' replicas and from merging. */
  private static final double REPLICA_LOAD_SHARE = 0.3;

  /** Producers limit their requests in flight, so input beyond this queue is not accepted. */
  private static final double MAX_QUEUE_MILLIS = 400;

  private static final int STEP_MILLIS = 20;
  private static final int STEP_COUNT = 1_000;

  @Test
  void saturatedNodesDoNotOverloadTheOthers() {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, 0, false);
    IntStream.range(0, NODE_COUNT).forEach(nodeId -> run.appendRepeatedly(nodeId, 600));
    double[] queueMillis = new double[NODE_COUNT];
    double acceptedShare = 0;

    for (int step = 0; step < STEP_COUNT; step++) {
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        double inputShare = getInputShare(run.getMembership(), nodeId);
        double utilization = computeLoad(run.getMembership(), nodeId) / CAPACITIES[nodeId];
        queueMillis[nodeId] =
            Math.clamp(queueMillis[nodeId] + (utilization - 1) * STEP_MILLIS, 0, MAX_QUEUE_MILLIS);
        run.cluster.network.setInputDelayNanos(
            nodeId, TimeUnit.MILLISECONDS.toNanos((long) queueMillis[nodeId]));
        acceptedShare += inputShare / Math.max(1, utilization) / STEP_COUNT;
      }
      run.cluster.runForMillis(STEP_MILLIS);
      assertThat(run.getMembership().getMembers()).allMatch(Member::hasWork);
    }

    assertThat(acceptedShare).isGreaterThan(0.95);
  }

  private static double getInputShare(Membership membership, int nodeId) {
    return IntStream.range(0, PARTITION_COUNT)
            .filter(partition -> membership.getPartitionLeader(partition).nodeId() == nodeId)
            .count()
        / (double) PARTITION_COUNT;
  }

  private static double computeLoad(Membership membership, int nodeId) {
    boolean isWarm = membership.findByNodeId(nodeId).filter(Member::isWarm).isPresent();
    double replicaShare = isWarm ? 1.0 / membership.getWarmMembers().size() : 0;
    return NODE_COUNT
        * ((1 - REPLICA_LOAD_SHARE) * getInputShare(membership, nodeId)
            + REPLICA_LOAD_SHARE * replicaShare);
  }
}
