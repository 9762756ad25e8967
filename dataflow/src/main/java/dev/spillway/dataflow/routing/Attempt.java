package dev.spillway.dataflow.routing;

import dev.spillway.engine.TaskLimits;

/** One execution of a task on one executor. */
final class Attempt {
  final Task task;
  final boolean isHedge;
  final boolean isIsolated;

  /** Whether it runs one suspected record on a fresh resident executor. */
  final boolean isSuspect;

  /** The estimated CPU time when the attempt was sent. */
  final long expectedNanos;

  /** The duration of one UDF call after which the executor reports a hang. */
  final int timeoutMillis;

  /** The size of a partial above which the executor declines the task. */
  final int maxPartialBytes;

  long sendNanos;

  /** The time of sending, plus the predicted wait for another router's task. */
  long earliestStartNanos;

  /** Whether the executor has confirmed the start, which only isolated attempts ask for. */
  boolean isStarted;

  /** The view and the UDF call that the executor started last, or 0. Set for one record only. */
  int viewId;

  int callId;

  /** Whether a UDF call of this attempt has been reported as slow. A copy would be as slow. */
  boolean isSlow;

  /** Whether another attempt has been queued because this one is late. */
  boolean isReplaced;

  Attempt(Task task, boolean isHedge, int executorCount) {
    this.task = task;
    this.isHedge = isHedge;
    isIsolated = task.isIsolated;
    isSuspect = task.isSuspect();
    expectedNanos = task.estimateNanos();
    timeoutMillis = PoisonIsolator.getHangTimeoutMillis(task);
    maxPartialBytes =
        task.isLarge
            ? TaskLimits.MAX_RECORD_PARTIAL_BYTES
            : PartialSizes.computeLimitBytes(executorCount);
  }

  boolean isLarge() {
    return maxPartialBytes > TaskLimits.MAX_ORDINARY_PARTIAL_BYTES;
  }
}
