package dev.spillway.dataflow.routing.scaling;

import static dev.spillway.dataflow.runtime.Nanos.SECOND;

/**
 * Corrects a demand that is estimated too low. If a backlog grows for a whole interval although the
 * workers are ready and busy, they are too few, whatever the cost per record says.
 */
final class BacklogTrend {
  /** Longer than a start and the JIT compilation after it. */
  private static final long INTERVAL_NANOS = 3 * SECOND / 2;

  /** A shorter backlog per worker is the input that waits to fill its tasks, or a surge. */
  private static final long MIN_BACKLOG_NANOS_PER_WORKER = SECOND / 4;

  private static final double GROWTH_FACTOR = 1.5;

  private long startNanos;
  private long startBacklogNanos;
  private int startWorkerCount;
  private int minWorkerCount;

  BacklogTrend(long nowNanos) {
    startNanos = nowNanos;
  }

  /**
   * Returns the number of workers that the router needs at least, until the backlog is drained.
   *
   * @param isCapacityInUse whether the {@code workerCount} ready workers are warm and busy
   */
  int computeMinWorkerCount(
      long backlogNanos, int workerCount, boolean isCapacityInUse, long nowNanos) {
    boolean hasBacklog = backlogNanos > MIN_BACKLOG_NANOS_PER_WORKER * Math.max(1, workerCount);
    if (hasBacklog && isCapacityInUse && workerCount <= startWorkerCount) {
      if (nowNanos - startNanos < INTERVAL_NANOS) {
        return minWorkerCount;
      }
      if (backlogNanos > startBacklogNanos) {
        minWorkerCount = Math.max(minWorkerCount, (int) Math.ceil(GROWTH_FACTOR * workerCount));
      }
    }
    startNanos = nowNanos;
    startBacklogNanos = backlogNanos;
    startWorkerCount = workerCount;
    minWorkerCount = hasBacklog ? minWorkerCount : 0;
    return minWorkerCount;
  }
}
