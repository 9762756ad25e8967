package dev.spillway.dataflow.routing.isolation;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;
import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import dev.spillway.dataflow.routing.executor.ExecutorPool;
import dev.spillway.dataflow.routing.executor.RemoteExecutor;
import dev.spillway.dataflow.routing.task.PlanRegistry;
import dev.spillway.dataflow.routing.task.RoutedPlan;

/** Detects plans that the resident executors cannot run. */
public final class ExecutorMonitor {
  /** A longer gap between two updates is a pause of this node. */
  private static final long MAX_STEP_NANOS = 100 * MILLISECOND;

  /** A shorter gap is a restart or a busy node, neither of which is a reason to launch. */
  private static final long RESIDENT_TIMEOUT_NANOS = 2 * SECOND;

  private final ExecutorPool pool;
  private final PlanRegistry plans;
  private long residentOutageNanos;

  public ExecutorMonitor(ExecutorPool pool, PlanRegistry plans) {
    this.pool = pool;
    this.plans = plans;
  }

  /** Returns whether some input can only be computed by workers. */
  public boolean areResidentsUnusable() {
    return residentOutageNanos > RESIDENT_TIMEOUT_NANOS;
  }

  public void update(ResidentReservations reservations, long elapsedNanos, long nowNanos) {
    long stepNanos = Math.min(elapsedNanos, MAX_STEP_NANOS);
    boolean areUsedPlansReady = true;
    for (RoutedPlan plan : plans.getPlans()) {
      boolean hasResident = false;
      for (RemoteExecutor executor : pool.getExecutors()) {
        hasResident |=
            executor.isResident
                && executor.isReady(plan)
                && !executor.isStalled(nowNanos)
                && executor.canServe(plan.udfPool)
                && reservations.isAllowed(executor, plan.isolationGroup, nowNanos);
      }
      areUsedPlansReady &= hasResident || !plan.hasInput() || plan.isBlocked();
    }
    residentOutageNanos = areUsedPlansReady ? 0 : residentOutageNanos + stepNanos;
  }
}
