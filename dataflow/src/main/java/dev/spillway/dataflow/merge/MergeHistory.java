package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Source;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.command.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** What recent merges have shown: how long each output's units take, and which nodes are silent. */
final class MergeHistory {
  private static final int SAMPLE_COUNT = 7;

  private final Map<OutputId, Deque<Long>> waitSamplesByOutputId = new HashMap<>();
  private final Set<Integer> suspectedNodeIds = new HashSet<>();
  private final Map<Integer, Source.UnitPart> newestUnitByNodeId = new HashMap<>();

  /** Records the time from a window's close until its last unit arrived unhedged. */
  void recordWait(OutputId outputId, long millis) {
    Deque<Long> samples = waitSamplesByOutputId.computeIfAbsent(outputId, _ -> new ArrayDeque<>());
    samples.add(millis);
    if (samples.size() > SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  /** Returns the median of the recorded times, or 0. */
  long getTypicalWaitMillis(OutputId outputId) {
    Deque<Long> samples = waitSamplesByOutputId.get(outputId);
    return samples == null ? 0 : samples.stream().sorted().toList().get((samples.size() - 1) / 2);
  }

  void removeOutputs(Predicate<OutputId> isDropped) {
    waitSamplesByOutputId.keySet().removeIf(isDropped);
  }

  /** Notes that {@code nodeId} has sent this node a contribution of the whole {@code unit}. */
  void recordDelivery(int nodeId, Source.UnitPart unit) {
    newestUnitByNodeId.merge(
        nodeId,
        unit,
        (old, added) -> old.sliceStartMillis() > added.sliceStartMillis() ? old : added);
  }

  /** Returns whether the origin of {@code unit} has probably delivered it to all owners. */
  boolean wasDelivered(Source.UnitPart unit) {
    return newestUnitByNodeId.values().stream()
        .anyMatch(
            newest ->
                newest.incarnation() == unit.incarnation()
                    && newest.sliceStartMillis() >= unit.sliceStartMillis());
  }

  void suspect(int nodeId) {
    suspectedNodeIds.add(nodeId);
  }

  /** Ends a suspicion, because the node has sent something. */
  void recordMessage(int nodeId) {
    suspectedNodeIds.remove(nodeId);
  }

  boolean isSuspected(Member member) {
    return suspectedNodeIds.contains(member.nodeId());
  }
}
