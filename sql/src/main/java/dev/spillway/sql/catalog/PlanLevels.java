package dev.spillway.sql.catalog;

import dev.spillway.codec.Release;
import dev.spillway.engine.plan.AddedColumns;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ColumnBindings;
import dev.spillway.engine.plan.PlanComparison;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.udf.UserFunctions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Selects the feature level at which one script compiles a view.
 *
 * <p>Level 2 gives some queries another aggregate than level 1 did. A view with running state of
 * such a query stays at level 1 for as long as that lets it keep the state, and so does a reader
 * that copies the state. The level is not stored, because the plan shows it.
 */
final class PlanLevels {
  private final ViewCompiler compiler;
  private final ViewCompiler firstLevelCompiler;
  private final ViewGraph graph;
  private final Catalog initial;
  private final Map<String, Boolean> isFirstLevelByName = new HashMap<>();

  PlanLevels(UserFunctions userFunctions, ViewGraph graph, Catalog initial) {
    compiler = new ViewCompiler(userFunctions);
    firstLevelCompiler = new ViewCompiler(userFunctions.withFeatureLevel(Release.FIRST_LEVEL));
    this.graph = graph;
    this.initial = initial;
  }

  /** Returns the compiler for the view {@code name} with the statement {@code sql}. */
  ViewCompiler selectCompiler(String name, String sql, Catalog catalog) {
    Predicate<ViewDefinition> needsFirstLevel;
    if (initial.findView(name).isPresent()) {
      if (!isFirstLevel(name)) {
        return compiler;
      }
      needsFirstLevel = view -> continuesState(view, catalog);
    } else {
      List<String> upstreamNames =
          graph.collectUpstream(catalog, sql).stream().filter(this::isFirstLevel).toList();
      if (upstreamNames.isEmpty()) {
        return compiler;
      }
      needsFirstLevel =
          view ->
              view.listScans().stream().anyMatch(scan -> copiesState(scan, upstreamNames, catalog));
    }
    return firstLevelCompiler.tryCompileText(name, sql, catalog).filter(needsFirstLevel).isPresent()
        ? firstLevelCompiler
        : compiler;
  }

  private boolean continuesState(ViewDefinition view, Catalog catalog) {
    return hasRunningState(view)
        && findRunningPlan(view.name(), catalog)
            .filter(running -> canContinueState(running, view, catalog))
            .isPresent();
  }

  /** Predicts the sequencer's decision. {@code running} is rebound to {@code catalog}. */
  boolean canContinueState(ViewDefinition running, ViewDefinition view, Catalog catalog) {
    return PlanComparison.canContinueState(running, view)
        || PlanComparison.canContinueState(
            running, AddedColumns.removeConditions(view, initial, catalog));
  }

  private boolean copiesState(ViewDefinition scan, List<String> upstreamNames, Catalog catalog) {
    return scan
        .findUpstreamName()
        .filter(upstreamNames::contains)
        .flatMap(name -> findRunningPlan(name, catalog))
        .stream()
        .flatMap(upstream -> upstream.listScans().stream())
        .anyMatch(source -> PlanComparison.hasSameAggregate(source, scan));
  }

  private Optional<ViewDefinition> findRunningPlan(String name, Catalog catalog) {
    return initial
        .findView(name)
        .flatMap(view -> ColumnBindings.tryRebindView(view, initial, catalog));
  }

  /** Returns whether the running state of a view is what only level 1 makes of its text. */
  private boolean isFirstLevel(String name) {
    ViewDefinition running =
        initial.findView(name).filter(PlanLevels::hasRunningState).orElse(null);
    return running != null
        && compiler.userFunctions().getFeatureLevel() > Release.FIRST_LEVEL
        && isFirstLevelByName.computeIfAbsent(
            name, _ -> !canContinue(running, compiler) && canContinue(running, firstLevelCompiler));
  }

  private boolean canContinue(ViewDefinition running, ViewCompiler candidate) {
    return candidate
        .tryCompile(running, initial)
        .filter(view -> PlanComparison.canContinueState(running, view))
        .isPresent();
  }

  private static boolean hasRunningState(ViewDefinition view) {
    return view.listMembers().stream().anyMatch(member -> member.window().hasRunningState());
  }
}
