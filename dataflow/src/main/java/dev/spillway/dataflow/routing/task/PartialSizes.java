package dev.spillway.dataflow.routing.task;

import dev.spillway.engine.TaskLimits;

/**
 * Limits the records of one plan's tasks by the measured size of their partials. Most plans have
 * small partials and no such limit.
 *
 * <p>All executors can answer at once, so each task gets an equal share of the heap for its
 * partial. An executor declines a task above that. The task is then divided, and later ones are cut
 * smaller.
 */
public final class PartialSizes {
  /** An executor holds up to two tasks, so the partials in flight take a fifth of the heap. */
  private static final long HEAP_SHARE_BYTES = Runtime.getRuntime().maxMemory() / 10;

  /** Ordinary tasks stay below this, however many workers there are. */
  private static final int MIN_LIMIT_BYTES = 2 << 20;

  private static final int MAX_TARGET_BYTES = 2 << 20;

  private static final int DECLINE_DIVISOR = 16;

  private long maxRecordCount = Integer.MAX_VALUE;

  /** Returns the largest partial that one of {@code executorCount} executors may send. */
  public static int computeLimitBytes(int executorCount) {
    return Math.clamp(
        HEAP_SHARE_BYTES / Math.max(1, executorCount),
        MIN_LIMIT_BYTES,
        TaskLimits.MAX_ORDINARY_PARTIAL_BYTES);
  }

  public long getMaxRecordCount() {
    return maxRecordCount;
  }

  /** Notes a task that had {@code limitBytes}. The limit at most doubles with each task. */
  public void recordPartial(long recordCount, int partialBytes, int limitBytes) {
    int targetBytes = Math.min(MAX_TARGET_BYTES, limitBytes / 2);
    long fittingCount = Math.max(1, recordCount * targetBytes / partialBytes);
    maxRecordCount =
        partialBytes > targetBytes
            ? fittingCount
            : Math.clamp(
                fittingCount, maxRecordCount, Math.min(Integer.MAX_VALUE, 2 * maxRecordCount));
  }

  public void recordDecline(long recordCount) {
    maxRecordCount = Math.clamp(recordCount / DECLINE_DIVISOR, 1, maxRecordCount);
  }
}
