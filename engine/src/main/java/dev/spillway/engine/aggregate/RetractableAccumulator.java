package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;

/** An accumulator with a small state, whose {@link #merge} has an exact inverse. */
interface RetractableAccumulator extends Accumulator {
  /** Prepares an empty instance for {@link #retract}. */
  default void enableRetraction() {}

  /** Reads states that were merged into {@code groups}, and removes them. */
  void retract(WireReader reader, int[] groups);
}
