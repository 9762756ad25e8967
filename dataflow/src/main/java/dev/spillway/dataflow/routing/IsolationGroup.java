package dev.spillway.dataflow.routing;

/** The tasks that may delay each other on a resident executor. */
record IsolationGroup(UdfPool udfPool, Kind kind) {
  static final IsolationGroup WITHOUT_UDFS = new IsolationGroup(UdfPool.NONE, Kind.NORMAL);

  enum Kind {
    NORMAL,

    /** The plans that have recently blocked or ended an executor. */
    SLOW,

    /** Single records that have ended an executor. Each attempt gets a fresh one. */
    SUSPECT
  }

  static IsolationGroup forSuspects(RoutedPlan plan) {
    return new IsolationGroup(plan.udfPool, Kind.SUSPECT);
  }

  /** Returns whether a task can hold its executor for seconds. */
  boolean canBlock() {
    return !equals(WITHOUT_UDFS);
  }
}
