package dev.spillway.engine.aggregate;

import dev.spillway.engine.vector.ValueVector;

/** An accumulator whose state of one group is too large to be copied at each step of a window. */
public interface LargeAccumulator extends Accumulator {
  /**
   * Sets the result that {@code group} would have after a merge with {@code pendingGroup} of {@code
   * pending}, which is an accumulator of the same aggregate. Neither state changes.
   */
  void loadWith(int group, Accumulator pending, int pendingGroup, ValueVector result, int row);

  /** Returns an empty accumulator of the same aggregate, from which steps can be removed. */
  SlidingAccumulator createSliding();
}
