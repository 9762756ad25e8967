package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.Nanos.SECOND;

import dev.spillway.engine.plan.FunctionDefinition;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the UDFs of a table resident executors of their own, after they have filled the heap of one
 * together. The models of two tables or views, or of two versions of a function, may fit only one
 * at a time, and a full heap would then count against valid records. The same applies to versions
 * that load one JNI library.
 */
final class UdfSeparations {
  private static final Logger LOG = LoggerFactory.getLogger(UdfSeparations.class);

  /** After this time the UDFs share an executor again, at the cost of one if they still cannot. */
  private static final long SEPARATION_NANOS = 600 * SECOND;

  /** Bounds the number of processes. Further UDFs stay in their table's group. */
  private static final int MAX_GROUP_COUNT = 8;

  private final Map<Integer, Separation> separationsByTableId = new LinkedHashMap<>();
  private final Map<Key, Integer> indexesByKey = new HashMap<>();

  /** The tables that have filled a heap since the last update. */
  private final Set<Integer> failedTableIds = new HashSet<>();

  /** The separated tables that have filled a heap together with another table. */
  private final Set<Integer> sharingTableIds = new HashSet<>();

  /** No index is used twice, so it tells what an executor has loaded. */
  private int lastIndex;

  /** The methods of a class usually share its model, so they stay together until that fails too. */
  private record Separation(long expiryNanos, boolean isByMethod) {}

  /** One version of a class, or of one of its methods. */
  private record Code(String name, List<String> jarHashes) {}

  /** What a view calls. */
  private record Key(int tableId, Set<Code> code) {}

  /** Separated groups get negative indexes, which no table has. */
  static boolean isSeparated(IsolationGroup group) {
    return group.udfIndex() < 0;
  }

  boolean isSeparated(int tableId) {
    return separationsByTableId.containsKey(tableId);
  }

  boolean hasSeparatedTable() {
    return !separationsByTableId.isEmpty();
  }

  /**
   * Notes that a task of {@code plan} has filled the heap of {@code resident}, or found its JNI
   * library taken.
   */
  void recordConflict(RemoteExecutor resident, RoutedPlan plan) {
    if (plan.callsUdf) {
      failedTableIds.add(plan.getTableId());
      if (resident.udfTableIds.size() > 1) {
        sharingTableIds.add(plan.getTableId());
      }
    }
  }

  /** Starts and ends separations, and numbers their groups. */
  void updateSeparations(Collection<RoutedPlan> plans, long nowNanos) {
    for (int tableId : failedTableIds) {
      int classCount = listKeys(plans, tableId, false).size();
      boolean isByMethod =
          (classCount < getMinKeyCount(tableId) || isSeparated(tableId))
              && listKeys(plans, tableId, true).size() > classCount;
      separationsByTableId.put(tableId, new Separation(nowNanos + SEPARATION_NANOS, isByMethod));
    }
    failedTableIds.clear();
    Set<Key> keys = new LinkedHashSet<>();
    for (var iterator = separationsByTableId.entrySet().iterator(); iterator.hasNext(); ) {
      var entry = iterator.next();
      Set<Key> tableKeys = listKeys(plans, entry.getKey(), entry.getValue().isByMethod);
      if (tableKeys.size() < getMinKeyCount(entry.getKey())
          || nowNanos - entry.getValue().expiryNanos > 0) {
        sharingTableIds.remove(entry.getKey());
        iterator.remove();
      } else {
        keys.addAll(tableKeys);
      }
    }
    indexesByKey.keySet().retainAll(keys);
    for (Key key : keys) {
      if (!indexesByKey.containsKey(key) && indexesByKey.size() < MAX_GROUP_COUNT) {
        LOG.warn(
            "The UDFs of table {} exceed a heap or share a JNI library, so {} gets its own executor",
            key.tableId,
            key.code.stream().map(Code::name).sorted().toList());
        indexesByKey.put(key, --lastIndex);
      }
    }
  }

  /** Returns nothing unless all views of {@code plan} with UDFs call the same separated code. */
  OptionalInt findIndex(RoutedPlan plan) {
    Separation separation = separationsByTableId.get(plan.getTableId());
    if (separation == null) {
      return OptionalInt.empty();
    }
    Set<Key> keys = listKeys(List.of(plan), plan.getTableId(), separation.isByMethod);
    Integer index = keys.size() == 1 ? indexesByKey.get(keys.iterator().next()) : null;
    return index == null ? OptionalInt.empty() : OptionalInt.of(index);
  }

  private int getMinKeyCount(int tableId) {
    return sharingTableIds.contains(tableId) ? 1 : 2;
  }

  private static Set<Key> listKeys(Collection<RoutedPlan> plans, int tableId, boolean isByMethod) {
    Set<Key> keys = new LinkedHashSet<>();
    for (RoutedPlan plan : plans) {
      if (plan.getTableId() == tableId) {
        for (Set<FunctionDefinition> functions : plan.functionSets) {
          keys.add(
              new Key(
                  tableId,
                  functions.stream()
                      .map(function -> getCode(function, isByMethod))
                      .collect(Collectors.toSet())));
        }
      }
    }
    return keys;
  }

  private static Code getCode(FunctionDefinition function, boolean isByMethod) {
    String suffix = isByMethod ? "." + function.methodName() : "";
    return new Code(function.className() + suffix, function.jarHashes());
  }
}
