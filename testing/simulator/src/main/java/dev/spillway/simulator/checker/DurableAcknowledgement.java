package dev.spillway.simulator.checker;

import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.SequencerState;
import dev.spillway.simulator.workload.Batch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that a batch is acknowledged only after its bytes have been synced on three nodes, or on
 * two if the cluster has had fewer than five.
 */
final class DurableAcknowledgement implements Checker {
  private final Map<Integer, Set<Integer>> syncedNodesByBatch = new HashMap<>();
  private int minNodeCount;

  DurableAcknowledgement(int nodeCount) {
    minNodeCount = nodeCount;
  }

  @Override
  public void onNewState(SequencerState state) {
    if (state.getClusterId() != 0) {
      minNodeCount = Math.min(minNodeCount, state.getMembership().getPermanentCount());
    }
  }

  @Override
  public void onSynced(int nodeId, String path, ByteBuffer bytes) {
    for (int id : Batch.findIds(bytes).values()) {
      syncedNodesByBatch.computeIfAbsent(id, _ -> new HashSet<>()).add(nodeId);
    }
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    Set<Integer> nodeIds = syncedNodesByBatch.getOrDefault(batch.id(), Set.of());
    int copyCount = minNodeCount >= 5 ? 3 : Math.min(2, minNodeCount);
    if (answer.isAcknowledged() && nodeIds.size() < copyCount) {
      throw new InvariantViolation(
          DurableAcknowledgement.class,
          "%s was acknowledged when only nodes %s had synced it",
          batch,
          nodeIds);
    }
  }
}
