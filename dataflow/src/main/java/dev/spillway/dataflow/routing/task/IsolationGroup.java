package dev.spillway.dataflow.routing.task;

/** The tasks that may delay each other on a resident executor. */
public record IsolationGroup(UdfPool udfPool, Kind kind) {
  static final IsolationGroup WITHOUT_UDFS = new IsolationGroup(UdfPool.NONE, Kind.NORMAL);

  public enum Kind {
    NORMAL,

    /** The plans that have recently blocked or ended an executor. */
    SLOW,

    /** Single records that have ended an executor. Each attempt gets a fresh one. */
    SUSPECT
  }

  public static IsolationGroup forSuspects(RoutedPlan plan) {
    return new IsolationGroup(plan.udfPool, Kind.SUSPECT);
  }

  /** Returns whether a task can hold its executor for seconds. */
  public boolean canBlock() {
    return !equals(WITHOUT_UDFS);
  }
}
