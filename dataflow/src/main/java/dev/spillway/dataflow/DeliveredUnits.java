package dev.spillway.dataflow;

import dev.spillway.dataflow.Source.UnitPart;
import dev.spillway.log.state.CoverUnit;
import dev.spillway.log.state.Slice;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates which cover units have reached all their owners, from those that have reached this
 * node. An owner that lacks one after all asks for it, so a wrong estimate costs only time.
 */
final class DeliveredUnits {
  /** A node delivers its slices in order, apart from rare overtaking. */
  private final Map<Key, Long> latestSliceEnds = new HashMap<>();

  private record Key(int outputId, int incarnation) {}

  void add(Contribution contribution) {
    if (contribution.id().source() instanceof UnitPart part && part.isWhole()) {
      Key key = new Key(contribution.id().target().outputId(), part.incarnation());
      latestSliceEnds.merge(key, contribution.sliceEndMillis(), Math::max);
    }
  }

  boolean contains(Slice slice, CoverUnit unit) {
    return Output.listAll(slice.plan()).stream()
        .map(output -> latestSliceEnds.get(new Key(output.id(), unit.incarnation())))
        .anyMatch(endMillis -> endMillis != null && endMillis >= slice.endMillis());
  }

  /** Forgets what is older than all of {@code pendingSlices}. */
  void removeOlderThan(Collection<Slice> pendingSlices) {
    long oldestEndMillis =
        pendingSlices.stream().mapToLong(Slice::endMillis).min().orElse(Long.MAX_VALUE);
    latestSliceEnds.values().removeIf(endMillis -> endMillis < oldestEndMillis);
  }
}
