package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.engine.aggregate.values.GroupSets;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.ValueVector;

/**
 * An aggregate whose state is a set of values for each group.
 *
 * <p>In a sliding window every set has counts, and an expiring step is added again with the
 * opposite sign. A value thus disappears with the last step that has it.
 */
public abstract sealed class ValueSetAccumulator extends GroupSets
    implements LargeAccumulator, SlidingAccumulator
    permits DistinctAccumulator, PercentileAccumulator {
  ValueSetAccumulator(boolean hasCounts, boolean hasTexts, boolean isSliding) {
    super(hasCounts, hasTexts, isSliding);
  }

  @Override
  public final void merge(WireReader reader, int[] groups) {
    addStates(reader, groups, 1);
  }

  @Override
  public final void mergePartial(WireReader reader, int[] groups) {
    bufferStates(reader, groups);
  }

  @Override
  public final void addStep(WireReader states, int[] groups, int step) {
    addStates(states, groups, 1);
  }

  @Override
  public final void expireStep(WireReader states, int[] groups, int step) {
    addStates(states, groups, -1);
  }

  @Override
  public final void validate(WireReader reader, int groupCount, DataType type) {
    validateStates(reader, groupCount);
  }

  @Override
  public final void loadWith(
      int group, Accumulator pending, int pendingGroup, ValueVector result, int row) {
    loadUnion(group, (GroupSets) pending, pendingGroup, result, row);
  }
}
