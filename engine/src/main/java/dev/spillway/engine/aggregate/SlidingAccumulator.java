package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.engine.vector.ValueVector;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The state of a {@link LargeAccumulator} in a sliding window. Its results have the same bits as
 * those of an ordinary accumulator that has merged the steps that have not expired.
 */
public interface SlidingAccumulator {
  /** Extends the state to {@code capacity} groups; new ones have had no input. */
  void grow(int capacity);

  long getMemoryBytes();

  /** As {@link Accumulator#setHelperThreads}. */
  default void setHelperThreads(List<? extends Executor> threads) {}

  /** Adds what {@link Accumulator#write} wrote for {@code groups}. Steps must not descend. */
  void addStep(WireReader states, int[] groups, int step);

  /**
   * Removes the oldest step, whose {@code states} are those of {@link #addStep}. A group without
   * further steps is then empty, and has no memory.
   */
  void expireStep(WireReader states, int[] groups, int step);

  /** As {@link Accumulator#load}. */
  void load(int group, ValueVector result, int row);

  /** As {@link LargeAccumulator#loadWith}, so {@code pending} is an ordinary accumulator. */
  void loadWith(int group, Accumulator pending, int pendingGroup, ValueVector result, int row);
}
