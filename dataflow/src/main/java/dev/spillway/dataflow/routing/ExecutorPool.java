package dev.spillway.dataflow.routing;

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

  private final List<RemoteExecutor> executors = new ArrayList<>();
  private boolean areResidentsReserved;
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

  int getWorkerCount() {
    int count = 0;
    for (RemoteExecutor executor : executors) {
      count += executor.isResident ? 0 : 1;
    }
    return count;
  }

  /** Returns the workers that have a plan and answer in time. */
  int getReadyWorkerCount(long nowNanos) {
    int count = 0;
    for (RemoteExecutor worker : getUsableExecutors(false, nowNanos)) {
      count += worker.hasReadyPlan() ? 1 : 0;
    }
    return count;
  }

  /** While reserved, resident executors get only repeated attempts, and plans without a worker. */
  void setResidentsReserved(boolean isReserved) {
    areResidentsReserved = isReserved;
  }

  /** Returns the executors of one kind that count as capacity. */
  List<RemoteExecutor> getUsableExecutors(boolean isResident, long nowNanos) {
    List<RemoteExecutor> usable = new ArrayList<>();
    for (RemoteExecutor executor : executors) {
      if (executor.isResident == isResident
          && !executor.isRetiring
          && !executor.isStalled(nowNanos)) {
        usable.add(executor);
      }
    }
    return usable;
  }

  /** Returns the recent ratio of elapsed time to estimated CPU time, over all executors. */
  double getTypicalSlowdown() {
    return Math.max(1, typicalSlowdown);
  }

  void recordAttempt(RemoteExecutor executor, double slowdown, long cpuNanos) {
    typicalSlowdown += SLOWDOWN_SAMPLE_WEIGHT * (slowdown - typicalSlowdown);
    recentWorkerCpuNanos += executor.isResident ? 0 : (double) cpuNanos;
  }

  /** Ages the measurement of {@link #getWorkerUtilization}. */
  void advance(long elapsedNanos) {
    double decay = Nanos.getDecay(elapsedNanos, UTILIZATION_MEMORY_SECONDS);
    recentWorkerCpuNanos *= decay;
    recentWorkerNanos = (recentWorkerNanos + (double) elapsedNanos * getWorkerCount()) * decay;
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
    for (RemoteExecutor executor : executors) {
      boolean isEligible = canUseResidents || !executor.isResident;
      count += isEligible && executor.getFreeCreditCount(plan, nowNanos) > 0 ? 1 : 0;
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
    for (RemoteExecutor executor : executors) {
      if ((canUseResidents || !executor.isResident)
          && executor.getFreeCreditCount(task.ledger.plan, nowNanos) > 0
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

  private boolean canUseResidents(RoutedPlan plan) {
    if (areResidentsReserved) {
      for (RemoteExecutor executor : executors) {
        if (!executor.isResident && executor.isReady(plan)) {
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
