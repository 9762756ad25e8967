package dev.spillway.dataflow.routing.scheduling;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

import dev.spillway.dataflow.routing.executor.ExecutorPool;
import dev.spillway.dataflow.routing.executor.RemoteExecutor;
import dev.spillway.dataflow.routing.isolation.PoolAssignments;
import dev.spillway.dataflow.routing.isolation.ResidentReservations;
import dev.spillway.dataflow.routing.task.IsolationGroup;
import dev.spillway.dataflow.routing.task.RoutedPlan;
import dev.spillway.dataflow.routing.task.Task;
import dev.spillway.worker.protocol.ExecutorRole;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the executor of each attempt by its predicted finish time. While a window's end is far,
 * any executor will do, which warms up the cold ones. Near it, a task waits for a faster or an idle
 * executor rather than finish later on another.
 */
public final class ExecutorSelector {
  /** A finish that is predicted this much later than the best is as good. It covers a borrowing. */
  private static final long TOLERANCE_NANOS = 10 * MILLISECOND;

  private final ExecutorPool pool;
  private final ResidentReservations reservations;
  private final PoolAssignments assignments;
  private final WorkerBorrower borrower;
  private double residentLimitCores = Double.POSITIVE_INFINITY;

  private long taskSequence;

  ExecutorSelector(
      ExecutorPool pool,
      ResidentReservations reservations,
      PoolAssignments assignments,
      WorkerBorrower borrower) {
    this.borrower = borrower;
    this.assignments = assignments;
    this.pool = pool;
    this.reservations = reservations;
  }

  /**
   * Of a plan that uses more than {@code cores}, resident executors get only repeated attempts
   * while a worker can run it.
   */
  public void setResidentLimit(double cores) {
    residentLimitCores = cores;
  }

  /** Returns how many executors have a credit for a first attempt of {@code plan}. */
  int getAvailableCount(RoutedPlan plan, long nowNanos) {
    int count = 0;
    for (RemoteExecutor executor : listCandidates(plan, plan.isolationGroup, false, nowNanos)) {
      count += executor.hasCredit(plan, nowNanos) ? 1 : 0;
    }
    return count;
  }

  /**
   * Returns the executor for an attempt of {@code task}, or null if the task should wait.
   *
   * @param canQueue whether the task may wait behind another one at the executor
   */
  @Nullable RemoteExecutor selectExecutor(
      Task task, boolean canQueue, long timeMillis, long nowNanos) {
    RoutedPlan plan = task.tracker.plan;
    List<RemoteExecutor> candidates = listCandidates(task, nowNanos);
    long taskNanos = task.estimateNanos();
    double earliestNanos = Double.POSITIVE_INFINITY;
    double cores = 0;
    for (RemoteExecutor executor : candidates) {
      earliestNanos = Math.min(earliestNanos, executor.predictNextResultNanos(taskNanos, nowNanos));
      cores += 1 / executor.getSlowdown();
    }
    // The other half of the time is for the tasks that follow, and for wrong predictions.
    double deadlineNanos = (double) (task.tracker.endMillis - timeMillis) * MILLISECOND / 2;
    double slackNanos = TOLERANCE_NANOS + (double) task.tracker.estimateWaitingNanos() / cores;
    boolean canBorrow = borrower.hasWorkerToBorrow(nowNanos);

    RemoteExecutor best = null;
    for (RemoteExecutor executor : candidates) {
      double finishNanos = executor.predictNextResultNanos(taskNanos, nowNanos);
      boolean isBorrowingFaster =
          canBorrow
              && executor.predictNextResultNanos(0, nowNanos)
                  > slackNanos + pool.getRoundTripNanos();
      boolean isInTime =
          finishNanos <= deadlineNanos
              || (finishNanos <= earliestNanos + slackNanos && !isBorrowingFaster);
      if (isInTime
          && executor.hasCredit(plan, nowNanos)
          && (canQueue || executor.isIdle())
          && (best == null || isPreferred(executor, best, taskNanos, nowNanos))) {
        best = executor;
      }
    }
    if (best != null) {
      best.lastTaskSequence = ++taskSequence;
    }
    return best;
  }

  /**
   * Returns the time until the result of another attempt of {@code task}, which is infinite if no
   * executor can run it.
   *
   * @param waitingNanos the cost of the input that such an attempt would delay
   */
  double predictCopyNanos(Task task, long waitingNanos, long nowNanos) {
    long taskNanos = task.estimateNanos();
    double earliestNanos = Double.POSITIVE_INFINITY;
    double cores = 0;
    for (RemoteExecutor executor : listCandidates(task, nowNanos)) {
      earliestNanos = Math.min(earliestNanos, executor.predictNextResultNanos(taskNanos, nowNanos));
      cores += 1 / executor.getSlowdown();
    }
    return cores == 0 ? earliestNanos : earliestNanos + (double) waitingNanos / cores;
  }

  private List<RemoteExecutor> listCandidates(Task task, long nowNanos) {
    RoutedPlan plan = task.tracker.plan;
    List<RemoteExecutor> candidates =
        listCandidates(plan, task.getIsolationGroup(), task.totalAttemptCount > 0, nowNanos);
    if (task.prefersInitializedExecutor && hasInitializedExecutor(task, nowNanos)) {
      candidates.removeIf(executor -> !executor.udfHistory.isInitialized(plan));
    }
    candidates.removeIf(
        executor ->
            executor.isLate(nowNanos)
                || executor.isRunning(task)
                || executor.getReadyNanos(nowNanos) < task.minExecutorAgeNanos);
    // Workers are often killed in groups, and a second loss would make the records suspects.
    if ((task.failureCount == 1
            && !task.isIsolated
            && candidates.stream().anyMatch(executor -> executor.isResident))
        || (task.prefersResident && hasReadyResident(plan))) {
      candidates.removeIf(executor -> !executor.isResident);
    }
    return candidates;
  }

  /** Returns whether an executor that has initialized the UDFs of {@code task} could repeat it. */
  boolean hasInitializedExecutor(Task task, long nowNanos) {
    RoutedPlan plan = task.tracker.plan;
    return listCandidates(plan, task.getIsolationGroup(), true, nowNanos).stream()
        .anyMatch(executor -> executor.udfHistory.isInitialized(plan));
  }

  private boolean hasReadyResident(RoutedPlan plan) {
    return pool.getExecutors().stream()
        .anyMatch(executor -> executor.isResident && executor.isReady(plan));
  }

  private List<RemoteExecutor> listCandidates(
      RoutedPlan plan, IsolationGroup group, boolean isRepeated, long nowNanos) {
    boolean canSpareResidents = !isRepeated && plan.getServiceCores() > residentLimitCores;
    boolean hasOwnWorker = false;
    List<RemoteExecutor> candidates = new ArrayList<>();
    for (RemoteExecutor executor : pool.getExecutors()) {
      if (executor.canRun(plan)
          && reservations.isAllowed(executor, group, nowNanos)
          && assignments.isAllowed(executor, plan)) {
        candidates.add(executor);
        hasOwnWorker |= executor.role == ExecutorRole.OWNED;
      }
    }
    if (canSpareResidents && hasOwnWorker) {
      candidates.removeIf(executor -> executor.isResident);
    }
    return candidates;
  }

  /**
   * Idle workers come first, because the node's cores are needed for ingest during a burst. Of them
   * the least recently used wins, so that all stay warm and a paused one is noticed early. Surplus
   * workers follow in order of connection, so that few of them pay for JIT compilation.
   */
  private static boolean isPreferred(
      RemoteExecutor candidate, RemoteExecutor best, long taskNanos, long nowNanos) {
    if (isIdleWorker(candidate) != isIdleWorker(best)) {
      return isIdleWorker(candidate);
    }
    if (!isIdleWorker(candidate)) {
      return candidate.predictNextResultNanos(taskNanos, nowNanos)
          < best.predictNextResultNanos(taskNanos, nowNanos);
    }
    return !candidate.isSurplus
        && (best.isSurplus || candidate.lastTaskSequence < best.lastTaskSequence);
  }

  private static boolean isIdleWorker(RemoteExecutor executor) {
    return !executor.isResident && executor.isIdle() && executor.hasLease();
  }
}
