package dev.spillway.dataflow.routing.scheduling;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

import dev.spillway.dataflow.routing.task.RoutedPlan;
import dev.spillway.dataflow.routing.task.Task;
import dev.spillway.dataflow.routing.task.TaskTracker;

/**
 * Decides when to cut a task and how large. Messages and wake-ups cost more than small tasks do, so
 * input waits until it fills a task. Towards the end of a window the threshold falls, so that
 * little work remains when it closes.
 */
final class TaskSizing {
  private static final long FULL_TASK_NANOS = 40 * MILLISECOND;
  private static final long SMALL_TASK_NANOS = 10 * MILLISECOND;

  /**
   * A task may take this fraction of the time until its window ends. It may wait for another one,
   * and run on a slow core.
   */
  private static final int REMAINING_TIME_DIVISOR = 8;

  private TaskSizing() {}

  /**
   * Returns whether {@code task} was cut with an estimate that other tasks have since disproved.
   */
  static boolean isOversized(Task task) {
    if (task.recordCount == 1 || task.runningAttemptCount > 0) {
      return false;
    }
    RoutedPlan plan = task.tracker.plan;
    long recordCount = task.tracker.getPlausibleRecordCount(task);
    return plan.estimateDivisibleNanos(recordCount) > 2 * FULL_TASK_NANOS
        || recordCount > 2 * plan.partialSizes.getMaxRecordCount();
  }

  /** Returns into how many pieces to split {@code task} for a worker whose speed is unknown. */
  static int getColdPieceCount(Task task) {
    long nanos = task.tracker.plan.estimateNanos(task.tracker.getPlausibleRecordCount(task));
    return task.totalAttemptCount > 0
        ? 1
        : (int) Math.min(task.recordCount, Math.min(nanos, FULL_TASK_NANOS) / SMALL_TASK_NANOS);
  }

  /** Returns how many full tasks the uncut input of {@code tracker} would make. */
  static long estimateTaskCount(TaskTracker tracker) {
    return Math.ceilDiv(tracker.plan.estimateNanos(tracker.getUncutRecordCount()), FULL_TASK_NANOS);
  }

  /**
   * Returns the record count of the next task of {@code tracker}, or 0 to wait for more input.
   *
   * @param executorCount the executors over which the last input of a slice is spread
   */
  static long getNextRecordCount(TaskTracker tracker, long timeMillis, int executorCount) {
    long recordCount = getRecordCountByTime(tracker, timeMillis, executorCount);
    long maxRecordCount = tracker.plan.partialSizes.getMaxRecordCount();
    boolean fillsPartial = tracker.getUncutRecordCount() >= maxRecordCount;
    return recordCount == 0 && fillsPartial
        ? maxRecordCount
        : Math.min(recordCount, maxRecordCount);
  }

  /**
   * Limits {@code recordCount} for a task of a window that has ended, so that a cold worker
   * finishes it while the others finish the window's remaining input. See journal/last-tasks.md.
   *
   * @param dueNanos the cost of that input
   * @param slowdownSum that of the cold workers
   */
  static long limitLateTask(RoutedPlan plan, long recordCount, long dueNanos, double slowdownSum) {
    double taskNanos = Math.max(SMALL_TASK_NANOS, dueNanos / Math.max(1, slowdownSum));
    long maxCount = Math.max(1, (long) (taskNanos / plan.getNanosPerRecord()));
    return recordCount < maxCount + maxCount / 4 ? recordCount : maxCount;
  }

  private static long getRecordCountByTime(
      TaskTracker tracker, long timeMillis, int executorCount) {
    long uncutNanos = tracker.plan.estimateNanos(tracker.getUncutRecordCount());
    long remainingMillis = Math.max(0, tracker.endMillis - timeMillis);
    long thresholdNanos =
        Math.clamp(
            Math.min(remainingMillis, 1_000) * MILLISECOND / REMAINING_TIME_DIVISOR,
            SMALL_TASK_NANOS,
            FULL_TASK_NANOS);
    if (tracker.getUncutRecordCount() == 0
        || (uncutNanos < thresholdNanos && tracker.canWaitForInput())) {
      return 0;
    }
    // While later slices wait too, smaller tasks would only cost the node more.
    long backlogNanos = tracker.plan.estimateNanos(tracker.plan.backlogRecordCount);
    long taskNanos =
        Math.clamp(
            Math.max(uncutNanos, backlogNanos) / executorCount, thresholdNanos, FULL_TASK_NANOS);
    // A small remainder joins this task instead of becoming a message of its own.
    if (uncutNanos < taskNanos + taskNanos / 4) {
      return tracker.getUncutRecordCount();
    }
    return Math.max(1, (long) (taskNanos / tracker.plan.getNanosPerRecord()));
  }
}
