package dev.spillway.dataflow.routing.executor;

import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.transport.Connection;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.TaskTimes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The connected executors and their recent speed. */
public final class ExecutorPool {
  private static final double UTILIZATION_MEMORY_SECONDS = 0.5;

  /** Bounds the workers per core of a plan whose UDFs mostly wait. */
  private static final double MIN_CPU_SHARE = 0.25;

  private final List<RemoteExecutor> executors = new ArrayList<>();
  private final RoundTripEstimate workerRoundTrip = new RoundTripEstimate();

  /** The shortest sum of a round trip to a worker and its age. */
  private long minRoundTripNanos;

  private double recentCostNanos;
  private double recentWaitNanos;

  private double recentExpectedNanos;
  private double recentWorkerCpuNanos;
  private double recentWorkerNanos;

  /** Returns the executors in order of connection. */
  public List<RemoteExecutor> getExecutors() {
    return Collections.unmodifiableList(executors);
  }

  public RemoteExecutor add(
      long workerId, ExecutorRole role, Connection connection, long nowNanos) {
    RoundTripEstimate roundTrip =
        role == ExecutorRole.RESIDENT ? new RoundTripEstimate() : workerRoundTrip;
    executors.add(new RemoteExecutor(workerId, role, connection, roundTrip, nowNanos));
    return executors.getLast();
  }

  public boolean remove(RemoteExecutor executor) {
    return executors.remove(executor);
  }

  /** Returns the number of workers that this router owns. */
  public int getWorkerCount() {
    int count = 0;
    for (RemoteExecutor executor : executors) {
      count += executor.role == ExecutorRole.OWNED ? 1 : 0;
    }
    return count;
  }

  /** Returns the ids of the workers that this router owns. */
  public List<Long> listWorkerIds() {
    List<Long> workerIds = new ArrayList<>();
    for (RemoteExecutor executor : executors) {
      if (executor.role == ExecutorRole.OWNED) {
        workerIds.add(executor.workerId);
      }
    }
    return workerIds;
  }

  /** Returns the number of executors in {@code role} that have a plan and answer in time. */
  public int getReadyCount(ExecutorRole role, long nowNanos) {
    int count = 0;
    for (RemoteExecutor executor : getUsableExecutors(role, nowNanos)) {
      count += executor.hasReadyPlan() ? 1 : 0;
    }
    return count;
  }

  /** Returns the executors of one kind that count as capacity. */
  public List<RemoteExecutor> getUsableExecutors(ExecutorRole role, long nowNanos) {
    List<RemoteExecutor> usable = new ArrayList<>();
    for (RemoteExecutor executor : executors) {
      if (executor.role == role && !executor.isRetiring && !executor.isStalled(nowNanos)) {
        usable.add(executor);
      }
    }
    return usable;
  }

  /** Returns the recent ratio of the tasks' CPU time to its estimate, which cold workers raise. */
  public double getCostRatio() {
    return recentExpectedNanos == 0 ? 1 : recentCostNanos / recentExpectedNanos;
  }

  /** Returns the mean slowdown of the executors in {@code role}, or 1 without any. */
  public double getMeanSlowdown(ExecutorRole role) {
    return executors.stream()
        .filter(executor -> executor.role == role)
        .mapToDouble(RemoteExecutor::getSlowdown)
        .average()
        .orElse(1);
  }

  /** Returns the own workers whose host lacks something, and that are not retiring. */
  public List<RemoteExecutor> listWorkersWithoutResources() {
    return executors.stream()
        .filter(
            worker ->
                worker.role == ExecutorRole.OWNED && !worker.isRetiring && worker.lacksResources())
        .toList();
  }

  /** Returns the number of workers that count as capacity and are still cold. */
  public long getColdCount(long nowNanos) {
    return getUsableExecutors(ExecutorRole.OWNED, nowNanos).stream()
        .filter(RemoteExecutor::isCold)
        .count();
  }

  /** Returns the sum of the slowdowns of the cold workers. */
  public double sumColdSlowdowns() {
    double sum = 0;
    for (RemoteExecutor executor : executors) {
      sum += executor.isCold() ? executor.getSlowdown() : 0;
    }
    return sum;
  }

  /** Returns how many workers keep one core busy. */
  public double getWorkersPerCore() {
    return recentCostNanos == 0
        ? 1
        : 1 / Math.max(MIN_CPU_SHARE, 1 - recentWaitNanos / recentCostNanos);
  }

  public void recordAttempt(
      RemoteExecutor executor, Attempt attempt, TaskTimes times, long nowNanos) {
    if (!executor.isResident) {
      long roundTripNanos =
          nowNanos - attempt.sendNanos - times.queuedNanos() - times.elapsedNanos();
      minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
      executor.link.addSample(roundTripNanos, minRoundTripNanos);
      workerRoundTrip.addSample(roundTripNanos);
    }
    recentWorkerCpuNanos += executor.role == ExecutorRole.OWNED ? (double) times.costNanos() : 0;
    recentExpectedNanos += (double) attempt.expectedNanos;
    recentCostNanos += (double) times.costNanos();
    recentWaitNanos += (double) times.waitNanos();
  }

  /** Ages the measurements of the recent attempts. */
  public void advance(long elapsedNanos) {
    minRoundTripNanos += elapsedNanos;
    for (RemoteExecutor executor : executors) {
      if (executor.role == ExecutorRole.OWNED
          && executor.hasLease()
          && !executor.lacksResources()) {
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
    recentExpectedNanos *= decay;
  }

  /** Returns the share of their recent time that workers spent on tasks, or 1 without workers. */
  public double getWorkerUtilization() {
    return getWorkerCount() == 0 || recentWorkerNanos == 0
        ? 1
        : recentWorkerCpuNanos / recentWorkerNanos;
  }

  /** Returns the recent round trip to the workers. */
  public long getRoundTripNanos() {
    return workerRoundTrip.getNanos();
  }
}
