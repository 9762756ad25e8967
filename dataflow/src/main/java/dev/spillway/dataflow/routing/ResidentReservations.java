package dev.spillway.dataflow.routing;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Reserves one resident executor for each {@link IsolationGroup}. A group keeps its executor, so
 * only a new group, or one whose executor has ended, waits for the start of another.
 */
final class ResidentReservations {
  /** Bounds the number of processes. Further tables with UDFs share the groups. */
  private static final int MAX_UDF_GROUP_COUNT = 8;

  final UdfSeparations separations = new UdfSeparations();

  private final ExecutorPool pool;
  private final Set<IsolationGroup> groups = new LinkedHashSet<>();
  private final Map<IsolationGroup, RemoteExecutor> residentsByGroup = new LinkedHashMap<>();
  private final Map<Integer, Integer> udfIndexByTableId = new HashMap<>();

  ResidentReservations(ExecutorPool pool) {
    this.pool = pool;
  }

  /** Returns how many resident executors are needed beyond the configured count. */
  int getSpareCount() {
    return Math.max(0, groups.size() - 1);
  }

  /** Sets the group of each plan, and reserves executors for the groups that have none. */
  void updateReservations(Collection<RoutedPlan> plans) {
    assignGroups(plans);
    residentsByGroup
        .entrySet()
        .removeIf(
            entry ->
                !groups.contains(entry.getKey())
                    || !pool.getExecutors().contains(entry.getValue())
                    || !canReserve(entry.getValue(), entry.getKey()));
    // A group first takes an executor that it occupies anyway.
    for (IsolationGroup group : groups) {
      reserveResident(group, resident -> resident.hasAttempt(group::equals));
    }
    for (IsolationGroup group : groups) {
      if (UdfSeparations.isSeparated(group)) {
        reserveResident(group, resident -> resident.udfIndexes.contains(group.udfIndex()));
      }
    }
    for (RoutedPlan plan : plans) {
      reserveResident(plan.isolationGroup, _ -> plan.hasInput());
    }
    groups.forEach(group -> reserveResident(group, _ -> true));
  }

  /**
   * Retires the newest executor that is not reserved, if there are more than needed. One that has
   * initialized a UDF stays, because that is slow in its successor too, which would be replaced in
   * turn.
   */
  void retireSurplusResident(int configuredCount) {
    replaceUnusableResident(configuredCount);
    int residentCount = 0;
    RemoteExecutor unreserved = null;
    for (RemoteExecutor executor : pool.getExecutors()) {
      if (executor.isResident && !executor.isRetiring) {
        residentCount++;
        boolean isNeeded =
            residentsByGroup.containsValue(executor)
                || !Collections.disjoint(executor.initializedTableIds, udfIndexByTableId.keySet());
        unreserved = isNeeded ? unreserved : executor;
      }
    }
    if (unreserved != null && residentCount > configuredCount + getSpareCount()) {
      unreserved.isRetiring = true;
    }
  }

  /** A separated group needs a new process if all free ones hold the models of other groups. */
  private void replaceUnusableResident(int configuredCount) {
    if (groups.stream()
        .noneMatch(
            group -> UdfSeparations.isSeparated(group) && !residentsByGroup.containsKey(group))) {
      return;
    }
    List<RemoteExecutor> residents =
        pool.getExecutors().stream().filter(executor -> executor.isResident).toList();
    if (residents.size() >= configuredCount + getSpareCount()
        && residents.stream().noneMatch(resident -> resident.isRetiring)) {
      residents.stream()
          .filter(resident -> !residentsByGroup.containsValue(resident) && resident.isIdle())
          .findFirst()
          .ifPresent(resident -> resident.isRetiring = true);
    }
  }

  /** Returns whether a task of {@code plan} may go to {@code executor}. */
  boolean isAllowed(RemoteExecutor executor, RoutedPlan plan, long nowNanos) {
    if (!executor.isResident || groups.size() <= 1) {
      return true;
    }
    IsolationGroup group = plan.isolationGroup;
    RemoteExecutor reserved = residentsByGroup.get(group);
    if (executor.equals(reserved)) {
      return true;
    }
    if (UdfSeparations.isSeparated(group)) {
      return false;
    }
    boolean isUnclaimed =
        residentsByGroup.size() == groups.size() && !residentsByGroup.containsValue(executor);
    boolean canUseAny = !group.canBlock() && (reserved == null || reserved.isStalled(nowNanos));
    return (isUnclaimed || canUseAny) && !isOccupiedByOtherGroup(executor, group);
  }

  private void assignGroups(Collection<RoutedPlan> plans) {
    Set<Integer> tableIds = new HashSet<>();
    Set<Integer> udfTableIds = new LinkedHashSet<>();
    for (RoutedPlan plan : plans) {
      tableIds.add(plan.getTableId());
      if (plan.callsUdf) {
        udfTableIds.add(plan.getTableId());
      }
    }
    udfIndexByTableId.keySet().retainAll(udfTableIds);
    for (int tableId : udfTableIds) {
      if (!udfIndexByTableId.containsKey(tableId)) {
        udfIndexByTableId.put(tableId, findLeastUsedIndex());
      }
    }
    groups.clear();
    // The separated scans of the only table need no further process while none of them blocks.
    boolean sharesOneGroup = tableIds.size() == 1 && plans.stream().noneMatch(RoutedPlan::isSlow);
    for (RoutedPlan plan : plans) {
      boolean usesTableGroup = plan.callsUdf || sharesOneGroup;
      int udfIndex = usesTableGroup ? udfIndexByTableId.getOrDefault(plan.getTableId(), 0) : 0;
      OptionalInt separatedIndex = separations.findIndex(plan);
      // A second executor for a slow plan would load the large model again.
      plan.isolationGroup =
          separatedIndex.isPresent()
              ? new IsolationGroup(separatedIndex.getAsInt(), false)
              : new IsolationGroup(udfIndex, plan.isSlow());
      groups.add(plan.isolationGroup);
    }
  }

  private int findLeastUsedIndex() {
    return IntStream.rangeClosed(1, MAX_UDF_GROUP_COUNT)
        .boxed()
        .min(
            Comparator.comparingInt(
                index -> Collections.frequency(udfIndexByTableId.values(), index)))
        .orElseThrow();
  }

  private void reserveResident(IsolationGroup group, Predicate<RemoteExecutor> filter) {
    if (!residentsByGroup.containsKey(group)) {
      pool.getExecutors().stream()
          .filter(
              executor -> canReserve(executor, group) && !residentsByGroup.containsValue(executor))
          .filter(filter)
          .findFirst()
          .ifPresent(resident -> residentsByGroup.put(group, resident));
    }
  }

  private static boolean canReserve(RemoteExecutor executor, IsolationGroup group) {
    return executor.isResident
        && !executor.isRetiring
        && !isOccupiedByOtherGroup(executor, group)
        && (!UdfSeparations.isSeparated(group)
            || executor.udfIndexes.stream().allMatch(index -> index == group.udfIndex()));
  }

  private static boolean isOccupiedByOtherGroup(RemoteExecutor executor, IsolationGroup group) {
    return executor.hasAttempt(other -> other.canBlock() && !other.equals(group));
  }
}
