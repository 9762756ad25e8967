package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.Nanos.SECOND;

import dev.spillway.worker.protocol.ExecutorRole;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives a table workers of its own after its UDFs have run out of heap in a shared one. The models
 * of several tables may fit a heap only one at a time, and would otherwise end every worker.
 */
final class WorkerAssignments {
  /** After this time a table shares workers again, at the cost of a few if it still cannot. */
  private static final long SEPARATION_NANOS = 600 * SECOND;

  /** A worker is replaced if another group has this multiple of its group's demand per worker. */
  private static final double IMBALANCE_FACTOR = 4;

  /**
   * The group of the tables that are not separated. Each other group has its table's id, or its
   * index in {@link UdfSeparations}.
   */
  private static final int SHARED_GROUP = 0;

  private final ExecutorPool pool;
  private final Map<Integer, Long> expiryNanosByTableId = new HashMap<>();
  private final Map<RemoteExecutor, Integer> groupsByWorker = new LinkedHashMap<>();
  private boolean isActive;

  WorkerAssignments(ExecutorPool pool) {
    this.pool = pool;
  }

  /** A resident executor is reserved for the table, so its full heap is not due to sharing. */
  void recordConflict(RemoteExecutor executor, RoutedPlan plan, long nowNanos) {
    if (executor.isResident) {
      expiryNanosByTableId.remove(plan.getTableId());
    } else if (plan.callsUdf) {
      expiryNanosByTableId.put(plan.getTableId(), nowNanos + SEPARATION_NANOS);
    }
  }

  /** Returns whether {@code executor} may call the UDFs of {@code plan}, also in a warm-up. */
  boolean isAllowed(RemoteExecutor executor, RoutedPlan plan) {
    if (executor.isResident || !plan.callsUdf || !isActive) {
      return true;
    }
    return executor.role == ExecutorRole.BORROWED
        ? canBorrow(plan)
        : Integer.valueOf(getGroup(plan)).equals(groupsByWorker.get(executor));
  }

  /** Another router's worker can hold any table's models. */
  boolean canBorrow(RoutedPlan plan) {
    return !plan.callsUdf || getGroup(plan) == SHARED_GROUP;
  }

  /** Divides the workers among the groups by their demand. */
  void updateAssignments(Collection<RoutedPlan> plans, long nowNanos) {
    expiryNanosByTableId.values().removeIf(expiryNanos -> nowNanos - expiryNanos > 0);
    if (!expiryNanosByTableId.isEmpty()
        && plans.stream()
                .filter(plan -> plan.callsUdf)
                .map(RoutedPlan::getTableId)
                .distinct()
                .count()
            < 2) {
      expiryNanosByTableId.clear();
    }
    isActive =
        !expiryNanosByTableId.isEmpty()
            || plans.stream().anyMatch(plan -> UdfSeparations.isSeparated(plan.isolationGroup));
    if (!isActive) {
      groupsByWorker.clear();
      return;
    }
    groupsByWorker
        .keySet()
        .removeIf(worker -> worker.isRetiring || !pool.getExecutors().contains(worker));
    Map<Integer, Double> demandByGroup = new TreeMap<>();
    for (RoutedPlan plan : plans) {
      if (plan.callsUdf && plan.hasInput()) {
        double recordCount = plan.recentRecordCount + (double) plan.backlogRecordCount;
        demandByGroup.merge(getGroup(plan), recordCount * plan.getNanosPerRecord(), Double::sum);
      }
    }
    if (demandByGroup.isEmpty()) {
      return;
    }
    for (RemoteExecutor worker : pool.getExecutors()) {
      if (worker.role == ExecutorRole.OWNED && !worker.isRetiring) {
        assignWorker(worker, demandByGroup);
      }
    }
  }

  /** A process cannot unload a model, so a worker moves to another group by its replacement. */
  private void assignWorker(RemoteExecutor worker, Map<Integer, Double> demandByGroup) {
    int neediestGroup =
        Collections.max(
            demandByGroup.keySet(),
            Comparator.comparingDouble(
                group -> demandByGroup.getOrDefault(group, 0.0) / (countWorkers(group) + 1)));
    Integer group = groupsByWorker.putIfAbsent(worker, neediestGroup);
    if (group != null
        && IMBALANCE_FACTOR * demandByGroup.getOrDefault(group, 0.0) / countWorkers(group)
            < demandByGroup.getOrDefault(neediestGroup, 0.0) / (countWorkers(neediestGroup) + 1)) {
      worker.isRetiring = true;
      groupsByWorker.remove(worker);
    }
  }

  private int countWorkers(int group) {
    return Collections.frequency(groupsByWorker.values(), group);
  }

  private int getGroup(RoutedPlan plan) {
    if (UdfSeparations.isSeparated(plan.isolationGroup)) {
      return plan.isolationGroup.udfIndex();
    }
    return expiryNanosByTableId.containsKey(plan.getTableId()) ? plan.getTableId() : SHARED_GROUP;
  }
}
