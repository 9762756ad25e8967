package dev.spillway.engine.aggregate;

import dev.spillway.engine.plan.KeyGroups;
import java.nio.ByteBuffer;

/** The mergeable state of one output: a view's groups, or a table's dead letters. */
public interface OutputState {
  /** Adds an element of the result of {@link #split} of a state of the same output. */
  void merge(ByteBuffer encoded);

  /** Encodes the state, without changing it, as one buffer per key group. */
  ByteBuffer[] split(KeyGroups keyGroups);

  long getKeyCount();

  /** Returns an estimate of the retained heap. */
  long getMemoryBytes();
}
