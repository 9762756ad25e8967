package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Source;
import dev.spillway.engine.stage.StageInput;

/** Follows one {@link StageInput} of one merge through the sequencer's state. Main loop only. */
interface MergeInput {
  /** Learns which contributions a merge needs. The merge then waits for them, or asks for them. */
  interface SourceListener {
    /**
     * Names a contribution that has not been named before.
     *
     * @param sliceEndMillis the end of the last slice that {@code source} covers
     * @param shardCount the parts in which other nodes can compute it, or 0
     */
    void onSource(Source source, long sliceEndMillis, int shardCount);
  }

  /** Takes note of what has become final since the last call. */
  void poll(SourceListener listener);

  /** Returns whether the merge has all rows that this input reads itself, from the log. */
  default boolean isFinished() {
    return true;
  }

  /** Returns whether {@link #poll} may have something to do before the next entry. */
  default boolean isBlocked() {
    return false;
  }

  /** Ends the input, because the merge's table is encoded or discarded. Idempotent. */
  default void release() {}
}
