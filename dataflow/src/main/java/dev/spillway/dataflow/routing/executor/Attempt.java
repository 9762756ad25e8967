package dev.spillway.dataflow.routing.executor;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

import dev.spillway.dataflow.routing.task.PartialSizes;
import dev.spillway.dataflow.routing.task.Task;
import dev.spillway.engine.TaskLimits;

/** One execution of a task on one executor. */
public final class Attempt {
  private static final int CALL_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_TIMEOUT_DOUBLING_COUNT = 2;

  public final Task task;
  public final boolean isHedge;
  public final boolean isIsolated;

  /** Whether it runs one suspected record on a fresh resident executor. */
  public final boolean isSuspect;

  /** The estimated CPU time when the attempt was sent. */
  public final long expectedNanos;

  /** The duration of one UDF call after which the executor reports a hang. */
  public final int timeoutMillis;

  /** The size of a partial above which the executor declines the task. */
  public final int maxPartialBytes;

  long sendNanos;

  /** The time of sending, plus the predicted wait for another router's task. */
  long earliestStartNanos;

  /** Whether the executor has confirmed the start, which only isolated attempts ask for. */
  public boolean isStarted;

  /** The view and the UDF call that the executor started last, or 0. Set for one record only. */
  public int viewId;

  public int callId;

  /** Whether a UDF call of this attempt has been reported as slow. */
  public boolean isSlow;

  /**
   * Whether that call is taken for the executor's initialization of a UDF. Another executor would
   * then be faster, and the duration is no measurement.
   */
  public boolean isInitializing;

  /** Whether another attempt has been queued because this one is late. */
  public boolean isReplaced;

  public Attempt(Task task, boolean isHedge, int executorCount) {
    this.task = task;
    this.isHedge = isHedge;
    isIsolated = task.isIsolated;
    isSuspect = task.isSuspect();
    expectedNanos = task.estimateNanos();
    timeoutMillis = getHangTimeoutMillis(task);
    maxPartialBytes =
        task.isLarge
            ? TaskLimits.MAX_RECORD_PARTIAL_BYTES
            : PartialSizes.computeLimitBytes(executorCount);
  }

  /**
   * Returns the timeout of one UDF call. It doubles with each failure of a suspect, so that a slow
   * UDF gets measured, and then follows the measurement.
   */
  private static int getHangTimeoutMillis(Task task) {
    long measuredMillis = 2 * task.tracker.plan.getLongestRecordNanos() / MILLISECOND;
    return Math.clamp(
        measuredMillis,
        CALL_TIMEOUT_MILLIS << Math.min(MAX_TIMEOUT_DOUBLING_COUNT, task.reportedFailureCount),
        Integer.MAX_VALUE);
  }

  /** Returns whether further failures would no longer double {@link #timeoutMillis}. */
  public boolean hasLongestTimeout() {
    return timeoutMillis >= CALL_TIMEOUT_MILLIS << MAX_TIMEOUT_DOUBLING_COUNT;
  }

  public boolean isLarge() {
    return maxPartialBytes > TaskLimits.MAX_ORDINARY_PARTIAL_BYTES;
  }
}
