package dev.spillway.dataflow.routing.task;

import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Identifies the executors that may call the functions of some views. An executor calls the
 * functions of only one pool in its life, so two pools never share a heap or a native library.
 *
 * @param jarSets the class path of each function. There are several only if one view calls
 *     functions that are pinned to different jars
 */
public record UdfPool(int tableId, Set<List<String>> jarSets) {
  /** The pool of the views without UDFs, of all tables. */
  public static final UdfPool NONE = new UdfPool(0, Set.of());

  /** Returns the pool that can compute {@code views}, which belong to one table, in one scan. */
  public static UdfPool forViews(List<ViewDefinition> views) {
    Set<List<String>> jarSets =
        views.stream()
            .flatMap(ViewDefinition::listFunctions)
            .map(FunctionDefinition::jarHashes)
            .collect(Collectors.toUnmodifiableSet());
    return jarSets.isEmpty() ? NONE : new UdfPool(views.getFirst().tableId(), jarSets);
  }

  /** Returns the views of each pool, without those that call no UDF. */
  public static Map<UdfPool, List<ViewDefinition>> groupViews(List<ViewDefinition> views) {
    Map<UdfPool, List<ViewDefinition>> viewsByPool = new LinkedHashMap<>();
    for (ViewDefinition view : views) {
      viewsByPool.computeIfAbsent(forViews(List.of(view)), _ -> new ArrayList<>()).add(view);
    }
    viewsByPool.remove(NONE);
    return viewsByPool;
  }

  /**
   * Returns {@code plan} if it needs at most one pool. Otherwise it returns a plan for each pool,
   * and last one for the views without UDFs.
   */
  static List<TablePlan> splitPlan(TablePlan plan) {
    List<List<ViewDefinition>> groups = new ArrayList<>(groupViews(plan.views()).values());
    if (groups.size() <= 1) {
      return List.of(plan);
    }
    groups.add(plan.views().stream().filter(view -> !view.callsUdf()).toList());
    return groups.stream().map(plan::withViews).toList();
  }
}
