package dev.spillway.simulator.cluster;

/** What is wrong with all resident executors of a machine. */
public enum ExecutorDefect {
  NONE,
  EXIT_AT_START,
  PLAN_FAILURE,
  HANG,
  MALFORMED_PARTIAL
}
