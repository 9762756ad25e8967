package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.Nanos.MILLISECOND;

import dev.spillway.worker.protocol.ExecutorRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The connected executors, their recent speed, and the leases of the workers among them. */
final class ExecutorPool {
  private static final double SLOWDOWN_SAMPLE_WEIGHT = 0.03;
  private static final double UTILIZATION_MEMORY_SECONDS = 0.5;

  /** An idle worker has answered a lease request by then, so another is asked. */
  private static final long LEASE_ANSWER_NANOS = 5 * MILLISECOND;

  /** Bounds the workers per core of a plan whose UDFs mostly wait. */
  private static final double MIN_CPU_SHARE = 0.25;

  private final List<RemoteExecutor> executors = new ArrayList<>();
  private int leaseRequestIndex;
  private double recentCostNanos;
  private double recentWaitNanos;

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

  /** Returns the mean slowdown of the executors in {@code role}, or 1 without any. */
  double getMeanSlowdown(ExecutorRole role) {
    return executors.stream()
        .filter(executor -> executor.role == role)
        .mapToDouble(RemoteExecutor::getSlowdown)
        .average()
        .orElse(1);
  }

  /** Returns how many workers keep one core busy. */
  double getWorkersPerCore() {
    return recentCostNanos == 0
        ? 1
        : 1 / Math.max(MIN_CPU_SHARE, 1 - recentWaitNanos / recentCostNanos);
  }

  void recordAttempt(RemoteExecutor executor, double slowdown, long costNanos, long waitNanos) {
    // Cold workers would postpone the hedges of their own tasks.
    typicalSlowdown +=
        executor.isCold() ? 0 : SLOWDOWN_SAMPLE_WEIGHT * (slowdown - typicalSlowdown);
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

  /** Returns whether another router's worker may be idle. A busy one leaves a request open. */
  boolean hasWorkerToBorrow(long nowNanos) {
    for (RemoteExecutor executor : executors) {
      if (executor.role == ExecutorRole.BORROWED
          && executor.hasReadyPlan()
          && !executor.hasLease()
          && executor.getLeaseWaitNanos(nowNanos) < LEASE_ANSWER_NANOS) {
        return !hasUnusedWorker();
      }
    }
    return false;
  }

  /** While this router has a cold worker to spare, the other routers' idle ones are cold too. */
  private boolean hasUnusedWorker() {
    for (RemoteExecutor worker : executors) {
      if (worker.isSurplus
          && worker.isCold()
          && worker.isIdle()
          && worker.hasLease()
          && worker.hasReadyPlan()) {
        return true;
      }
    }
    return false;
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
    long missingCount = hasUnusedWorker() ? 0 : taskCount;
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
}
