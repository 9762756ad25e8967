package dev.spillway.dataflow.routing.isolation;

import dev.spillway.dataflow.routing.executor.ExecutorPool;
import dev.spillway.dataflow.routing.executor.RemoteExecutor;
import dev.spillway.dataflow.routing.task.IsolationGroup;
import dev.spillway.dataflow.routing.task.IsolationGroup.Kind;
import dev.spillway.dataflow.routing.task.RoutedPlan;
import dev.spillway.dataflow.routing.task.UdfPool;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Reserves one resident executor for each {@link IsolationGroup}. A group keeps its executor, so
 * only a new group, or one whose executor has ended, waits for the start of another.
 */
public final class ResidentReservations {
  private final ExecutorPool pool;
  private final Set<IsolationGroup> groups = new LinkedHashSet<>();
  private final Map<IsolationGroup, RemoteExecutor> residentsByGroup = new LinkedHashMap<>();

  public ResidentReservations(ExecutorPool pool) {
    this.pool = pool;
  }

  /** Returns how many resident executors are needed beyond the configured count. */
  public int getSpareCount() {
    return Math.max(0, groups.size() - 1);
  }

  boolean isReserved(RemoteExecutor executor) {
    return residentsByGroup.containsValue(executor);
  }

  /** Returns whether {@code executor} is reserved for another pool than {@code udfPool}. */
  public boolean isReservedForOtherPool(RemoteExecutor executor, UdfPool udfPool) {
    return residentsByGroup.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getValue().equals(executor) && !entry.getKey().udfPool().equals(udfPool));
  }

  /** Sets the group of each plan, and reserves executors for the groups that have none. */
  public void updateReservations(Collection<RoutedPlan> plans) {
    assignGroups(plans);
    residentsByGroup
        .entrySet()
        .removeIf(
            entry ->
                !groups.contains(entry.getKey())
                    || !pool.getExecutors().contains(entry.getValue())
                    || !canReserve(entry.getValue(), entry.getKey()));
    // A group first takes an executor that it occupies anyway, and then one with its classes.
    for (IsolationGroup group : groups) {
      reserveResident(group, resident -> resident.hasAttempt(group::equals));
    }
    for (IsolationGroup group : groups) {
      if (!group.udfPool().equals(UdfPool.NONE)) {
        reserveResident(group, resident -> resident.udfPool.equals(group.udfPool()));
      }
    }
    for (RoutedPlan plan : plans) {
      reserveResident(plan.isolationGroup, _ -> plan.hasInput());
    }
    groups.forEach(group -> reserveResident(group, _ -> true));
  }

  /**
   * Retires the newest executor that is not reserved, if there are more than needed, or if a group
   * can use none of them. One that has initialized a UDF stays in the first case, because that is
   * slow in its successor too, which would be replaced in turn.
   */
  public void retireSurplusResident(int configuredCount) {
    List<RemoteExecutor> residents =
        pool.getExecutors().stream().filter(executor -> executor.isResident).toList();
    int surplusCount = residents.size() - configuredCount - getSpareCount();
    boolean isExecutorMissing = residentsByGroup.size() < groups.size();
    if (surplusCount < (isExecutorMissing ? 0 : 1)
        || residents.stream().anyMatch(resident -> resident.isRetiring)) {
      return;
    }
    residents.reversed().stream()
        .filter(resident -> !isReserved(resident))
        .filter(resident -> isExecutorMissing ? resident.isIdle() : !hasNeededModel(resident))
        .findFirst()
        .ifPresent(resident -> resident.isRetiring = true);
  }

  private boolean hasNeededModel(RemoteExecutor resident) {
    return resident.hasFinishedSlowCall
        && groups.stream().anyMatch(group -> group.udfPool().equals(resident.udfPool));
  }

  /** Returns whether a task of {@code group} may go to {@code executor}. */
  public boolean isAllowed(RemoteExecutor executor, IsolationGroup group, long nowNanos) {
    if (group.kind() == Kind.SUSPECT) {
      return executor.equals(residentsByGroup.get(group)) && executor.isFresh();
    }
    if (!executor.isResident || groups.size() <= 1) {
      return true;
    }
    RemoteExecutor reserved = residentsByGroup.get(group);
    if (executor.equals(reserved)) {
      return true;
    }
    boolean isUnclaimed = residentsByGroup.size() == groups.size() && !isReserved(executor);
    boolean canUseAny = !group.canBlock() && (reserved == null || reserved.isStalled(nowNanos));
    return (isUnclaimed || canUseAny) && !isOccupiedByOtherGroup(executor, group);
  }

  private void assignGroups(Collection<RoutedPlan> plans) {
    Set<Integer> tableIds = new LinkedHashSet<>();
    Set<UdfPool> udfPools = new LinkedHashSet<>();
    for (RoutedPlan plan : plans) {
      tableIds.add(plan.getTableId());
      udfPools.add(plan.udfPool);
    }
    udfPools.remove(UdfPool.NONE);
    // The separated scans of the only table need no further process while none of them blocks.
    boolean sharesOneGroup =
        tableIds.size() == 1
            && udfPools.size() == 1
            && plans.stream().noneMatch(RoutedPlan::isSlow);
    groups.clear();
    for (RoutedPlan plan : plans) {
      plan.isolationGroup =
          new IsolationGroup(
              sharesOneGroup ? udfPools.iterator().next() : plan.udfPool,
              plan.isSlow() ? Kind.SLOW : Kind.NORMAL);
      groups.add(plan.isolationGroup);
      if (!plan.suspects.isEmpty()) {
        groups.add(IsolationGroup.forSuspects(plan));
      }
    }
  }

  private void reserveResident(IsolationGroup group, Predicate<RemoteExecutor> filter) {
    if (!residentsByGroup.containsKey(group)) {
      pool.getExecutors().stream()
          .filter(executor -> canReserve(executor, group) && !isReserved(executor))
          .filter(filter)
          .findFirst()
          .ifPresent(resident -> residentsByGroup.put(group, resident));
    }
  }

  private static boolean canReserve(RemoteExecutor executor, IsolationGroup group) {
    return executor.isResident
        && !executor.isRetiring
        && executor.canServe(group.udfPool())
        && !isOccupiedByOtherGroup(executor, group)
        && (group.kind() != Kind.SUSPECT
            || executor.isFresh()
            || executor.hasAttempt(group::equals));
  }

  private static boolean isOccupiedByOtherGroup(RemoteExecutor executor, IsolationGroup group) {
    return executor.hasAttempt(other -> other.canBlock() && !other.equals(group));
  }
}
