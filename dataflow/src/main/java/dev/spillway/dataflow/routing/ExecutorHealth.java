package dev.spillway.dataflow.routing;

/** Whether a node can compute its input. */
public enum ExecutorHealth {
  /** Each plan is ready on a resident executor. */
  READY,

  /** A plan has no resident executor, but no input has waited long for that reason. */
  DEGRADED,

  /** Input has had no answer for seconds, because no executor runs its plan. */
  STALLED
}
