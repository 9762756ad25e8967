package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.Nanos.MILLISECOND;

/** Decides when a late attempt gets a speculative copy. See journal/hedging.md. */
final class HedgePolicy {
  /** Hedges may add this share to the completed work. */
  private static final double BUDGET_SHARE = 0.1;

  private static final long MAX_BUDGET_NANOS = 500 * MILLISECOND;
  private static final int MAX_RUNNING_ATTEMPT_COUNT = 3;

  /** With a longer backlog every executor is late, and a copy would only add work. */
  private static final long OVERLOAD_BACKLOG_MILLIS = 1_000;

  /** An open job is urgent if its window ends within this time. */
  private static final long URGENT_MILLIS = 30;

  /** A closed job is urgent sooner, so that its rows are exchanged before the window ends. */
  private static final long CLOSED_URGENT_MILLIS = 250;

  private long budgetNanos = MAX_BUDGET_NANOS;

  static boolean isOverloaded(long backlogMillis) {
    return backlogMillis > OVERLOAD_BACKLOG_MILLIS;
  }

  static boolean isUrgent(Ledger ledger, long timeMillis) {
    return ledger.endMillis - timeMillis
        <= (ledger.isClosed() ? CLOSED_URGENT_MILLIS : URGENT_MILLIS);
  }

  /**
   * Returns whether to hedge {@code task}, and if so charges the budget.
   *
   * @param busyNanos how long the task's executor has been running its current attempt
   * @param typicalNanos how long that attempt takes on a typical executor
   */
  boolean tryHedge(Task task, long busyNanos, double typicalNanos, long timeMillis) {
    // While other input of the slice waits for an executor, a copy would only delay that.
    Ledger ledger = task.ledger;
    boolean isUrgent =
        isUrgent(ledger, timeMillis)
            && ledger.plan.estimateNanos(ledger.getUncutRecordCount())
                < URGENT_MILLIS * MILLISECOND;
    double deadlineNanos =
        isUrgent ? 1.5 * typicalNanos + 8 * MILLISECOND : 4 * typicalNanos + 50 * MILLISECOND;
    // Half of the budget is reserved for tasks that hold up a result.
    long reserveNanos = isUrgent ? 0 : MAX_BUDGET_NANOS / 2;
    if (busyNanos <= deadlineNanos
        || budgetNanos <= reserveNanos
        || task.isIsolated
        || task.runningAttemptCount >= MAX_RUNNING_ATTEMPT_COUNT) {
      return false;
    }
    budgetNanos -= task.estimateNanos();
    return true;
  }

  void recordCompletedWork(long nanos) {
    budgetNanos = Math.min(MAX_BUDGET_NANOS, budgetNanos + (long) (BUDGET_SHARE * nanos));
  }
}
