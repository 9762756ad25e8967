package dev.spillway.dataflow.running;

import dev.spillway.dataflow.runtime.DelayTrace;
import java.nio.ByteBuffer;
import java.util.Optional;

/** The merge that waits for the groups of one step. */
public interface StepListener {
  /** Takes a block of finished groups, on the thread of the {@link StateReplica}. */
  void addRows(ByteBuffer rows);

  /** Takes the counts of the window's committed panes, on that thread. */
  void addCounts(long recordCount, long deadLetterCount, long deadLetterDigest);

  /**
   * Runs on the main loop after all rows. If it returns false, or {@code isComplete} is false, the
   * listener must discard them, and gets them again later.
   *
   * @param paneTrace that of the closing pane, if this node has merged it
   */
  boolean onRowsEnd(boolean isComplete, Optional<DelayTrace> paneTrace);
}
