package dev.spillway.dataflow.routing.scheduling;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;
import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import dev.spillway.dataflow.routing.executor.Attempt;
import dev.spillway.dataflow.routing.executor.ExecutorPool;
import dev.spillway.dataflow.routing.executor.RemoteExecutor;
import dev.spillway.dataflow.routing.executor.RouterMetrics;
import dev.spillway.dataflow.routing.task.JobQueue;
import dev.spillway.dataflow.routing.task.RouterEnvironment;
import dev.spillway.dataflow.routing.task.Task;
import dev.spillway.dataflow.routing.task.TaskTracker;
import java.util.List;

/**
 * Queues a further attempt for a task whose running one is late. Each attempt causes at most one.
 *
 * <p>A <em>hedge</em> is made if the attempt is predicted to finish after its window's end, and a
 * copy would finish sooner. Hedges have a budget, so that they cannot overload the executors. A
 * <em>retry</em> has none, and is made if the executor has been silent for a second, or initializes
 * a UDF.
 *
 * <p>For example, a window has ended, and the result of a task of 10 ms is overdue by 25 ms. It is
 * predicted to take 25 ms more. An idle worker would answer in 12 ms, so it gets a copy. See
 * journal/last-tasks.md for the constants.
 */
public final class StragglerMonitor {
  private static final long RETRY_OVERRUN_NANOS = SECOND;

  /** With this cost per record, each call is reported as slow, and so would be that of a copy. */
  private static final long SLOW_CALL_NANOS = 100 * MILLISECOND;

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

  private final RouterEnvironment cluster;
  private final ExecutorPool pool;
  private final JobQueue jobs;
  private final ExecutorSelector selector;
  private final RouterMetrics metrics;
  private long budgetNanos = MAX_BUDGET_NANOS;

  StragglerMonitor(
      RouterEnvironment cluster,
      ExecutorPool pool,
      JobQueue jobs,
      ExecutorSelector selector,
      RouterMetrics metrics) {
    this.cluster = cluster;
    this.pool = pool;
    this.jobs = jobs;
    this.selector = selector;
    this.metrics = metrics;
  }

  public static boolean isOverloaded(long backlogMillis) {
    return backlogMillis > OVERLOAD_BACKLOG_MILLIS;
  }

  /** Returns whether a result is waiting, or is about to wait, for a running task. */
  public boolean hasUrgentJob() {
    List<TaskTracker> trackers = jobs.getTrackers();
    return !trackers.isEmpty() && getRemainingMillis(trackers.getFirst()) <= URGENT_MILLIS;
  }

  public void checkAttempts(boolean isHedgingAllowed, long nowNanos) {
    for (RemoteExecutor executor : pool.getExecutors()) {
      for (Attempt attempt : executor.attempts) {
        if (attempt.isReplaced || !attempt.task.isOpen()) {
          continue;
        }
        if (isRetryDue(executor, attempt, nowNanos)) {
          metrics.retries.inc();
          replaceAttempt(attempt, /* isHedge= */ false);
        } else if (isHedgingAllowed
            && canHedge(attempt)
            && isHedgeDue(executor, attempt, nowNanos)) {
          budgetNanos -= attempt.task.estimateNanos();
          replaceAttempt(attempt, /* isHedge= */ true);
        }
      }
    }
  }

  void recordCompletedWork(long nanos) {
    budgetNanos = Math.min(MAX_BUDGET_NANOS, budgetNanos + (long) (BUDGET_SHARE * nanos));
  }

  private static void replaceAttempt(Attempt attempt, boolean isHedge) {
    attempt.isReplaced = true;
    attempt.task.tracker.enqueueTask(attempt.task, isHedge);
  }

  /** An attempt that waits behind a slow UDF call or for an initialization is retried at once. */
  private boolean isRetryDue(RemoteExecutor executor, Attempt attempt, long nowNanos) {
    Attempt current = executor.attempts.getFirst();
    return executor.getOverrunNanos(nowNanos) > RETRY_OVERRUN_NANOS
        || (current.isSlow && !attempt.equals(current))
        || (attempt.isInitializing
            && attempt.task.tracker.plan.getNanosPerRecord() < SLOW_CALL_NANOS
            && selector.hasInitializedExecutor(attempt.task, nowNanos));
  }

  private boolean canHedge(Attempt attempt) {
    Task task = attempt.task;
    // Half of the budget is reserved for tasks that hold up a result.
    long reserveNanos =
        getRemainingMillis(task.tracker) <= URGENT_MILLIS ? 0 : MAX_BUDGET_NANOS / 2;
    return budgetNanos > reserveNanos
        && !attempt.isSlow
        && !attempt.isLarge()
        && !task.tracker.plan.isSlow()
        && !task.isQueued
        && !task.isIsolated
        && task.runningAttemptCount < MAX_RUNNING_ATTEMPT_COUNT;
  }

  private boolean isHedgeDue(RemoteExecutor executor, Attempt attempt, long nowNanos) {
    Task task = attempt.task;
    long resultNanos = executor.predictResultNanos(attempt, nowNanos);
    long remainingMillis = Math.min(MAX_REMAINING_MILLIS, getRemainingMillis(task.tracker));
    return resultNanos > remainingMillis * MILLISECOND
        && resultNanos - MIN_GAIN_NANOS
            > selector.predictCopyNanos(task, jobs.estimateDueNanos(task.tracker), nowNanos);
  }

  private long getRemainingMillis(TaskTracker tracker) {
    return tracker.endMillis - cluster.getTimeMillis();
  }
}
