package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.Nanos.MILLISECOND;

import java.util.function.DoubleSupplier;

/**
 * Decides when an attempt gets a speculative copy: if it is predicted to hold up its window, and a
 * copy would finish sooner. See journal/last-tasks.md.
 */
final class HedgePolicy {
  /** Hedges may add this share to the completed work. */
  private static final double BUDGET_SHARE = 0.1;

  private static final long MAX_BUDGET_NANOS = 500 * MILLISECOND;
  private static final int MAX_RUNNING_ATTEMPT_COUNT = 3;

  /** With a longer backlog every executor is late, and a copy would only add work. */
  private static final long OVERLOAD_BACKLOG_MILLIS = 1_000;

  /** A job is urgent if its window ends within this time. */
  private static final long URGENT_MILLIS = 60;

  /** A later end counts as this one, because owners wait for the early slices of a window too. */
  private static final long MAX_REMAINING_MILLIS = 200;

  /** A smaller gain does not pay for the copy's messages. */
  private static final long MIN_GAIN_NANOS = 8 * MILLISECOND;

  private long budgetNanos = MAX_BUDGET_NANOS;

  static boolean isOverloaded(long backlogMillis) {
    return backlogMillis > OVERLOAD_BACKLOG_MILLIS;
  }

  static boolean isUrgent(Ledger ledger, long timeMillis) {
    return ledger.endMillis - timeMillis <= URGENT_MILLIS;
  }

  /**
   * Returns whether to hedge {@code task}, and if so charges the budget.
   *
   * @param remainingNanos the predicted time until the result of its latest attempt
   * @param copyNanos returns the predicted time until the result of a copy
   */
  boolean tryHedge(Task task, long remainingNanos, DoubleSupplier copyNanos, long timeMillis) {
    long windowMillis = Math.min(MAX_REMAINING_MILLIS, task.ledger.endMillis - timeMillis);
    // Half of the budget is reserved for tasks that hold up a result.
    long reserveNanos = isUrgent(task.ledger, timeMillis) ? 0 : MAX_BUDGET_NANOS / 2;
    if (remainingNanos <= windowMillis * MILLISECOND
        || budgetNanos <= reserveNanos
        || task.isIsolated
        || task.runningAttemptCount >= MAX_RUNNING_ATTEMPT_COUNT
        || remainingNanos <= copyNanos.getAsDouble() + MIN_GAIN_NANOS) {
      return false;
    }
    budgetNanos -= task.estimateNanos();
    return true;
  }

  void recordCompletedWork(long nanos) {
    budgetNanos = Math.min(MAX_BUDGET_NANOS, budgetNanos + (long) (BUDGET_SHARE * nanos));
  }
}
