package dev.spillway.dataflow.routing;

/**
 * The plans that may delay each other on a resident executor.
 *
 * @param udfIndex 0 for plans without UDFs, and otherwise a number for the plan's table, or for its
 *     functions in {@link UdfSeparations}
 * @param isSlow whether the plans have recently blocked or ended an executor
 */
record IsolationGroup(int udfIndex, boolean isSlow) {
  /** Returns whether a task can hold its executor for seconds. */
  boolean canBlock() {
    return udfIndex != 0 || isSlow;
  }
}
