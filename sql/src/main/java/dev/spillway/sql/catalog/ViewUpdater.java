package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ColumnBindings;
import dev.spillway.engine.plan.PlanComparison;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.query.SelectItem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides what a script does to each view that scans, joins, calls or reads something that it
 * changes: the view keeps its plan, gets the plan of its text, or makes the script fail.
 *
 * <p>The invariant: a view's text compiles to its plan. Only an earlier release can have left a
 * view <em>outdated</em>, with a plan of another meaning. That plan stays until a script states the
 * view, and a script that would need its text is refused.
 */
final class ViewUpdater {
  private final PlanLevels levels;
  private final ViewGraph graph;
  private final Catalog initial;

  /** The names of the views whose text the script states. */
  private final Set<String> statedNames;

  /** By view name, what its text compiled to before the script. */
  private final Map<String, Optional<ViewDefinition>> initialPlans = new HashMap<>();

  /**
   * What the script has changed since a view was compiled.
   *
   * @param tables the earlier definitions of the changed tables that it scans or joins
   * @param isUpstreamReplaced whether a view that it reads has another text
   */
  record Changes(List<TableDefinition> tables, boolean isUpstreamReplaced) {}

  ViewUpdater(PlanLevels levels, ViewGraph graph, Catalog initial, Set<String> statedNames) {
    this.levels = levels;
    this.graph = graph;
    this.initial = initial;
    this.statedNames = statedNames;
  }

  /**
   * Returns a text with only the present columns of {@code view}, if its {@code *} would otherwise
   * add one to the running state of a deduplication. That state would have to begin again, and its
   * keys would be published twice. A text with other SELECT lists asks for other columns, and is
   * left as it is.
   */
  Optional<String> findTextWithSameColumns(ViewDefinition view, Changes changes, Catalog catalog) {
    ViewDefinition running = initial.findView(view.id()).orElse(null);
    if (running == null
        || (changes.tables.isEmpty()
            && !changes.isUpstreamReplaced
            && !statedNames.contains(view.name()))
        || running.listScans().stream().noneMatch(scan -> scan.window().hasRunningState())
        || !view.sql().contains("*")
        || canContinue(running, view.sql(), catalog)) {
      return Optional.empty();
    }
    List<SelectItem> runningItems = listSelectItems(view.name(), running.sql(), initial);
    List<SelectItem> items = listSelectItems(view.name(), view.sql(), catalog);
    String sql =
        ViewTexts.selectColumns(
            ViewTexts.expandDistinctStars(view.sql(), items, runningItems), running);
    boolean hasSameSelectLists =
        ViewCompiler.hasSameQuery(running.sql(), view.sql())
            || hasSameNames(runningItems, items)
            || hasSameNames(runningItems, listSelectItems(view.name(), sql, catalog));
    return Optional.of(sql).filter(_ -> hasSameSelectLists && canContinue(running, sql, catalog));
  }

  private List<SelectItem> listSelectItems(String viewName, String sql, Catalog catalog) {
    return levels.selectCompiler(viewName, sql, catalog).listSelectItems(viewName, sql, catalog);
  }

  private static boolean hasSameNames(List<SelectItem> left, List<SelectItem> right) {
    return left.stream()
        .map(SelectItem::getStatedName)
        .toList()
        .equals(right.stream().map(SelectItem::getStatedName).toList());
  }

  private boolean canContinue(ViewDefinition running, String sql, Catalog catalog) {
    Optional<ViewDefinition> rebound = ColumnBindings.tryRebindView(running, initial, catalog);
    return rebound.isPresent()
        && levels
            .selectCompiler(running.name(), sql, catalog)
            .tryCompileText(running.name(), sql, catalog)
            .filter(compiled -> levels.canContinueState(rebound.get(), compiled, catalog))
            .isPresent();
  }

  /** Returns the plan that {@code view} has in {@code catalog}, or throws why it has none. */
  ViewDefinition updateView(ViewDefinition view, Changes changes, Catalog catalog) {
    boolean hasFunctions = view.listFunctions().allMatch(catalog.functions()::contains);
    if (changes.tables.isEmpty() && !changes.isUpstreamReplaced && hasFunctions) {
      return view;
    }
    ViewCompiler compiler = selectCompiler(view, catalog);
    for (TableDefinition bound : changes.tables) {
      compiler.checkAddedColumns(view, bound, catalog, graph.readsView(catalog, view.sql()));
    }
    Optional<ViewDefinition> compiled = compiler.tryCompile(view, catalog);
    if (compiled.filter(other -> PlanComparison.isEquivalent(view, other)).isPresent()) {
      return view;
    }
    if (statedNames.contains(view.name()) || !isOutdated(view.name())) {
      return compiler.recompileView(view, catalog);
    }
    if (hasFunctions
        && !changes.isUpstreamReplaced
        && changes.tables.stream().allMatch(bound -> isOnlyExtended(view, bound, catalog))) {
      return view;
    }
    return rebindOutdatedView(view, compiled, catalog);
  }

  private static boolean isOnlyExtended(
      ViewDefinition view, TableDefinition bound, Catalog catalog) {
    TableDefinition table = catalog.findTable(bound.id()).orElseThrow();
    boolean hasSameEventTime =
        table
            .watermark()
            .map(WatermarkDefinition::time)
            .equals(bound.watermark().map(WatermarkDefinition::time));
    return table.keepsMembersOf(bound)
        && (hasSameEventTime || !view.isByEventTime())
        && table.computedColumns().containsAll(bound.computedColumns());
  }

  /** The plan follows a change that only moves the columns of what the text means today. */
  private ViewDefinition rebindOutdatedView(
      ViewDefinition view, Optional<ViewDefinition> compiled, Catalog catalog) {
    ViewDefinition running = initial.findView(view.id()).orElseThrow();
    ViewDefinition before;
    try {
      before = selectCompiler(running, initial).recompileView(running, initial);
    } catch (SqlException e) {
      throw new SqlException("its stored text no longer compiles: " + e.getReason());
    }
    boolean isOnlyMoved =
        compiled.isPresent()
            && ColumnBindings.tryRebindView(before, initial, catalog)
                .filter(rebound -> PlanComparison.isEquivalent(rebound, compiled.get()))
                .isPresent();
    boolean hasSameColumns =
        before.streamColumnIndexes().toList().equals(running.streamColumnIndexes().toList());
    return ColumnBindings.tryRebindView(view, initial, catalog)
        .filter(_ -> isOnlyMoved)
        .orElseThrow(
            () ->
                new SqlException(
                    hasSameColumns
                        ? "its stored text has another meaning than the plan that an earlier release made of it"
                        : "its stored text reads other columns than its running plan"));
  }

  /** Refuses a view that the script defines, and that would get the text of an outdated one. */
  void checkUpstreamViews(ViewDefinition view, Catalog catalog) {
    if (!statedNames.contains(view.name()) || initial.views().contains(view)) {
      return;
    }
    for (String name : graph.collectUpstream(catalog, view.sql())) {
      if (initial.findView(name).isPresent() && !statedNames.contains(name) && isOutdated(name)) {
        throw new SqlException(
            ("view %1$s cannot read %2$s, whose stored text has another meaning than the plan that an"
                    + " earlier release made of it; run spillway upgrade if it is outstanding, or replace"
                    + " %2$s in the same script")
                .formatted(view.name(), name));
      }
    }
  }

  private ViewCompiler selectCompiler(ViewDefinition view, Catalog catalog) {
    return levels.selectCompiler(view.name(), view.sql(), catalog);
  }

  private boolean isOutdated(String viewName) {
    ViewDefinition running = initial.findView(viewName).orElseThrow();
    return initialPlans
        .computeIfAbsent(
            viewName, _ -> selectCompiler(running, initial).tryCompile(running, initial))
        .filter(compiled -> PlanComparison.isEquivalent(running, compiled))
        .isEmpty();
  }
}
