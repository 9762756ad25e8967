package dev.spillway.simulator.checker;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.simulator.workload.Batch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that a batch is acknowledged only after its bytes have been synced on three nodes, or on
 * two if the cluster has had fewer than five. While the cluster has had two zones, those nodes must
 * be in two.
 */
final class DurableAcknowledgement implements Checker {
  private final Map<Integer, Set<Integer>> syncedNodesByBatch = new HashMap<>();
  private final Map<Integer, String> zoneByNodeId = new HashMap<>();
  private int minNodeCount;
  private long minZoneCount = Long.MAX_VALUE;

  DurableAcknowledgement(int nodeCount) {
    minNodeCount = nodeCount;
  }

  @Override
  public void onNewState(SequencerState state) {
    if (state.getClusterId() != 0) {
      minNodeCount = Math.min(minNodeCount, state.getMembership().getPermanentCount());
    }
    if (state.getCatalogVersion() > 0) {
      List<Member> members = state.getMembership().getMembers();
      members.forEach(member -> zoneByNodeId.put(member.nodeId(), member.getZone()));
      long zoneCount =
          members.stream()
              .filter(member -> !member.isDraining())
              .map(Member::getZone)
              .distinct()
              .count();
      minZoneCount = Math.min(minZoneCount, zoneCount);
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
    boolean lacksSecondZone =
        minZoneCount > 1 && nodeIds.stream().map(zoneByNodeId::get).distinct().count() < 2;
    if (answer.isAcknowledged() && (nodeIds.size() < copyCount || lacksSecondZone)) {
      throw new InvariantViolation(
          DurableAcknowledgement.class,
          "%s was acknowledged when only nodes %s had synced it",
          batch,
          nodeIds);
    }
  }
}
