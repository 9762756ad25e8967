package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.Nanos.MILLISECOND;
import static dev.spillway.dataflow.routing.Nanos.SECOND;

/** Detects plans that the resident executors, or all executors, cannot run. */
final class ExecutorMonitor {
  /** Leaves time to replace a paused resident executor, or to launch a worker. */
  private static final long STALL_TIMEOUT_NANOS = 8 * SECOND;

  /** A longer gap between two updates is a pause of this node. */
  private static final long MAX_STEP_NANOS = 100 * MILLISECOND;

  /** A shorter gap is a restart or a busy node, neither of which is a reason to launch. */
  private static final long RESIDENT_TIMEOUT_NANOS = 2 * SECOND;

  private final ExecutorPool pool;
  private final PlanRegistry plans;
  private ExecutorHealth health = ExecutorHealth.DEGRADED;
  private long residentOutageNanos;

  ExecutorMonitor(ExecutorPool pool, PlanRegistry plans) {
    this.pool = pool;
    this.plans = plans;
  }

  ExecutorHealth getHealth() {
    return health;
  }

  /** Returns whether some input can only be computed by workers. */
  boolean areResidentsUnusable() {
    return residentOutageNanos > RESIDENT_TIMEOUT_NANOS;
  }

  void update(long elapsedNanos, long nowNanos) {
    long stepNanos = Math.min(elapsedNanos, MAX_STEP_NANOS);
    boolean isStalled = false;
    boolean areAllPlansReady = true;
    boolean areUsedPlansReady = true;
    for (RoutedPlan plan : plans.getPlans()) {
      boolean hasResident = false;
      boolean hasExecutor = false;
      for (RemoteExecutor executor : pool.getExecutors()) {
        hasResident |=
            executor.isResident && executor.isReady(plan) && !executor.isStalled(nowNanos);
        hasExecutor |= executor.isReady(plan) || executor.loadingPlans.contains(plan);
      }
      areAllPlansReady &= hasResident;
      areUsedPlansReady &= hasResident || !plan.hasInput();
      plan.unansweredNanos = plan.backlogRecordCount == 0 ? 0 : plan.unansweredNanos + stepNanos;
      // Silence alone may be a long task or unreadable input. Executors that hang are evicted.
      plan.isStalled =
          plan.unansweredNanos > STALL_TIMEOUT_NANOS
              && (plan.isStalled || plan.hasLostExecutor || !hasExecutor);
      plan.hasLostExecutor = false;
      isStalled |= plan.isStalled;
    }
    residentOutageNanos = areUsedPlansReady ? 0 : residentOutageNanos + stepNanos;
    health =
        isStalled
            ? ExecutorHealth.STALLED
            : areAllPlansReady ? ExecutorHealth.READY : ExecutorHealth.DEGRADED;
  }
}
