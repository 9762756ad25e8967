package dev.spillway.dataflow.routing;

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

  /** Whether the executor has confirmed the start, which only isolated attempts ask for. */
  boolean isStarted;

  /** The view and the UDF call that the executor started last, or 0. Set for one record only. */
  int viewId;

  int callId;

  /** Whether a UDF call of this attempt has been reported as slow. A copy would be as slow. */
  boolean isSlow;

  /** Whether another attempt has been queued because this one is late. */
  boolean isReplaced;

  Attempt(Task task, boolean isHedge) {
    this.task = task;
    this.isHedge = isHedge;
    isIsolated = task.isIsolated;
    isSuspect = task.isSuspect();
    expectedNanos = task.estimateNanos();
    timeoutMillis = PoisonIsolator.getHangTimeoutMillis(task);
  }
}
