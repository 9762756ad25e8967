package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.Nanos.MILLISECOND;

import dev.spillway.worker.protocol.ExecutorRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The connected executors, and the choice among them. */
final class ExecutorPool {
  /** A resident executor that is slower than this is competing with the node for its cores. */
  private static final double MAX_RESIDENT_SLOWDOWN = 1.6;

  private static final double SLOWDOWN_SAMPLE_WEIGHT = 0.03;
  private static final double UTILIZATION_MEMORY_SECONDS = 0.5;

  /** An idle worker has answered a lease request by then, so another is asked. */
  private static final long LEASE_ANSWER_NANOS = 5 * MILLISECOND;

  /** Bounds the workers per core of a plan whose UDFs mostly wait. */
  private static final double MIN_CPU_SHARE = 0.25;

  private final List<RemoteExecutor> executors = new ArrayList<>();
  private double residentLimitCores = Double.POSITIVE_INFINITY;
  private boolean isFastResidentNeeded;
  private int leaseRequestIndex;
  private double recentCostNanos;
  private double recentWaitNanos;
  private long taskSequence;
  private double typicalSlowdown = 1;
  private double recentWorkerCpuNanos;
  private double recentWorkerNanos;

  /** Returns the executors in order of connection. */
  List<RemoteExecutor> getExecutors() {
    return Collections.unmodifiableList(executors);
  }

  void add(RemoteExecutor executor) {
    executors.add(executor);
  }

  boolean remove(RemoteExecutor executor) {
    return executors.remove(executor);
  }

  /** Returns the number of workers that this router owns. */
  int getWorkerCount() {
    int count = 0;
    for (RemoteExecutor executor : executors) {
      count += executor.role == ExecutorRole.OWNED ? 1 : 0;
    }
    return count;
  }

  /** Returns the number of executors in {@code role} that have a plan and answer in time. */
  int getReadyCount(ExecutorRole role, long nowNanos) {
    int count = 0;
    for (RemoteExecutor executor : getUsableExecutors(role, nowNanos)) {
      count += executor.hasReadyPlan() ? 1 : 0;
    }
    return count;
  }

  /** While needed, one resident executor gets no task of a slow plan. */
  void setFastResidentNeeded(boolean isNeeded) {
    isFastResidentNeeded = isNeeded;
  }

  /**
   * Of a plan that uses more than {@code cores}, resident executors get only repeated attempts
   * while a worker has it.
   */
  void setResidentLimit(double cores) {
    residentLimitCores = cores;
  }

  /** Returns the executors of one kind that count as capacity. */
  List<RemoteExecutor> getUsableExecutors(ExecutorRole role, long nowNanos) {
    List<RemoteExecutor> usable = new ArrayList<>();
    for (RemoteExecutor executor : executors) {
      if (executor.role == role && !executor.isRetiring && !executor.isStalled(nowNanos)) {
        usable.add(executor);
      }
    }
    return usable;
  }

  /** Returns the recent ratio of elapsed time to estimated CPU time, over all executors. */
  double getTypicalSlowdown() {
    return Math.max(1, typicalSlowdown);
  }

  /** Returns how many workers keep one core busy. */
  double getWorkersPerCore() {
    return recentCostNanos == 0
        ? 1
        : 1 / Math.max(MIN_CPU_SHARE, 1 - recentWaitNanos / recentCostNanos);
  }

  void recordAttempt(RemoteExecutor executor, double slowdown, long costNanos, long waitNanos) {
    typicalSlowdown += SLOWDOWN_SAMPLE_WEIGHT * (slowdown - typicalSlowdown);
    recentWorkerCpuNanos += executor.role == ExecutorRole.OWNED ? (double) costNanos : 0;
    recentCostNanos += (double) costNanos;
    recentWaitNanos += (double) waitNanos;
  }

  /** Ages the measurements of the recent attempts. */
  void advance(long elapsedNanos) {
    for (RemoteExecutor executor : executors) {
      if (executor.role == ExecutorRole.OWNED && executor.hasLease()) {
        recentWorkerNanos += (double) elapsedNanos;
        // A long call reports its cost only at its end.
        recentWorkerCpuNanos += executor.isBlocked() ? (double) elapsedNanos : 0;
      }
    }
    double decay = Nanos.getDecay(elapsedNanos, UTILIZATION_MEMORY_SECONDS);
    recentWorkerCpuNanos *= decay;
    recentWorkerNanos *= decay;
    recentCostNanos *= decay;
    recentWaitNanos *= decay;
  }

  /** Returns the share of their recent time that workers spent on tasks, or 1 without workers. */
  double getWorkerUtilization() {
    return getWorkerCount() == 0 || recentWorkerNanos == 0
        ? 1
        : recentWorkerCpuNanos / recentWorkerNanos;
  }

  /** Returns how many executors would accept a task of {@code plan} now. */
  int getAvailableCount(RoutedPlan plan, long nowNanos) {
    int count = 0;
    boolean canUseResidents = canUseResidents(plan);
    RemoteExecutor excluded = findExcludedResident(plan);
    for (RemoteExecutor executor : executors) {
      boolean isEligible = !executor.isResident || (canUseResidents && !executor.equals(excluded));
      count += isEligible && executor.canAcceptTask(plan, nowNanos) ? 1 : 0;
    }
    return count;
  }

  /**
   * Picks the executor for an attempt of {@code task}, or null if none is available. Among equals
   * the least recently used wins, so that all stay warm and a paused one is noticed early.
   */
  @Nullable RemoteExecutor pickExecutor(Task task, long nowNanos) {
    RemoteExecutor best = null;
    boolean canUseResidents = task.totalAttemptCount > 0 || canUseResidents(task.ledger.plan);
    RemoteExecutor excluded = findExcludedResident(task.ledger.plan);
    for (RemoteExecutor executor : executors) {
      if ((!executor.isResident || (canUseResidents && !executor.equals(excluded)))
          && executor.canAcceptTask(task.ledger.plan, nowNanos)
          && executor.getReadyNanos(nowNanos) >= task.minExecutorAgeNanos
          && !isRunning(executor, task)
          && (best == null || isPreferred(executor, best))) {
        best = executor;
      }
    }
    if (best != null) {
      best.lastTaskSequence = ++taskSequence;
    }
    return best;
  }

  /** Asks for the leases of this router's own workers that are lent. */
  void recallWorkers(long nowNanos) {
    for (RemoteExecutor executor : executors) {
      if (executor.role == ExecutorRole.OWNED) {
        executor.requestLease(nowNanos);
      }
    }
  }

  /**
   * Asks other routers' workers in turn, until {@code taskCount} of them may be about to answer.
   */
  void borrowWorkers(long taskCount, long nowNanos) {
    long missingCount = taskCount;
    for (RemoteExecutor executor : executors) {
      long waitNanos = executor.getLeaseWaitNanos(nowNanos);
      boolean isAnswerDue = waitNanos >= 0 && waitNanos < LEASE_ANSWER_NANOS;
      missingCount -= executor.role == ExecutorRole.BORROWED && isAnswerDue ? 1 : 0;
    }
    for (int count = 0; count < executors.size() && missingCount > 0; count++) {
      leaseRequestIndex = (leaseRequestIndex + 1) % executors.size();
      RemoteExecutor executor = executors.get(leaseRequestIndex);
      if (executor.role == ExecutorRole.BORROWED
          && executor.hasReadyPlan()
          && executor.requestLease(nowNanos)) {
        missingCount--;
      }
    }
  }

  /** Returns the resident executor that is kept free of {@code plan}, if any. */
  private @Nullable RemoteExecutor findExcludedResident(RoutedPlan plan) {
    if (isFastResidentNeeded && plan.isSlow()) {
      for (RemoteExecutor executor : executors) {
        if (executor.isResident && !executor.isBlocked()) {
          return executor;
        }
      }
    }
    return null;
  }

  private boolean canUseResidents(RoutedPlan plan) {
    if (plan.getServiceCores() > residentLimitCores) {
      for (RemoteExecutor executor : executors) {
        if (executor.role == ExecutorRole.OWNED
            && executor.hasLease()
            && executor.isReady(plan)
            && !executor.isBlocked()) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isRunning(RemoteExecutor executor, Task task) {
    return task.runningAttemptCount > 0
        && executor.attempts.stream().anyMatch(attempt -> attempt.task.id == task.id);
  }

  private static boolean isPreferred(RemoteExecutor candidate, RemoteExecutor best) {
    int difference = getRank(candidate) - getRank(best);
    return difference < 0
        || (difference == 0 && candidate.lastTaskSequence < best.lastTaskSequence);
  }

  /** Workers come first, because the node's cores are needed for ingest during a burst. */
  private static int getRank(RemoteExecutor executor) {
    if (!executor.isResident) {
      return executor.isIdle() ? 0 : 2;
    }
    if (executor.isIdle()) {
      return executor.getSlowdown() <= MAX_RESIDENT_SLOWDOWN ? 1 : 3;
    }
    return 4;
  }
}
