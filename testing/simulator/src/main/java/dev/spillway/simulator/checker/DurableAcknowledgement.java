package dev.spillway.simulator.checker;

import dev.spillway.log.state.AppendResult;
import dev.spillway.simulator.workload.Batch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Checks that a batch is acknowledged only after its bytes have been synced on two nodes. */
final class DurableAcknowledgement implements Checker {
  private final int copyCount;
  private final Map<Integer, Set<Integer>> syncedNodesByBatch = new HashMap<>();

  DurableAcknowledgement(int copyCount) {
    this.copyCount = copyCount;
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
    if (answer.isAcknowledged() && nodeIds.size() < copyCount) {
      throw new InvariantViolation(
          DurableAcknowledgement.class,
          "%s was acknowledged when only nodes %s had synced it",
          batch,
          nodeIds);
    }
  }
}
