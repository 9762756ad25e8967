package dev.spillway.dataflow.running;

import java.nio.ByteBuffer;

/** The merge that waits for the groups of one step. */
public interface StepListener {
  /** Takes a block of finished groups, on the thread of the {@link StateReplica}. */
  void addRows(ByteBuffer rows);

  /** Takes the counts of the window's committed panes, on that thread. */
  void addCounts(long recordCount, long deadLetterCount, long deadLetterDigest);

  /**
   * Runs on the main loop after all rows. If it returns false, or {@code isComplete} is false, the
   * listener must discard them, and gets them again later.
   */
  boolean onRowsEnd(boolean isComplete);
}
