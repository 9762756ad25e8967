package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.AddedColumns;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.PlanComparison;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.diagnostic.PlanningBudget;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A reader of a long window has running state of its own, so its rows follow from those of its
 * upstream view only if both states have begun together. A reader that is created at noon would
 * otherwise rank half a day, while its upstream view shows the whole. A new view by arrival time
 * starts from a copy of the state, unless that is of an aggregation of an aggregation.
 */
public final class LongWindowReaders {
  private LongWindowReaders() {}

  /**
   * Throws {@link SqlException} if a view begins to read a long window while either view keeps its
   * state. Only the tables of {@code usedTableIds} have had input, and so can have state.
   */
  public static void checkChange(Catalog before, Catalog after, Set<Integer> usedTableIds) {
    List<ViewDefinition> longViews =
        after.views().stream()
            .filter(
                view ->
                    view.listMembers().stream()
                        .anyMatch(
                            member ->
                                member.window().hasRunningState() || member.window().isLong()))
            .filter(
                view ->
                    view.listScans().stream()
                        .anyMatch(scan -> usedTableIds.contains(scan.tableId())))
            .toList();
    if (!before.views().containsAll(longViews)) {
      PlanningBudget.runCheck(() -> checkViews(before, after, longViews));
    }
  }

  private static void checkViews(Catalog before, Catalog after, List<ViewDefinition> longViews) {
    ViewGraph graph = new ViewGraph();
    Set<String> allReaderNames =
        graph.collectDownstream(after, longViews.stream().map(ViewDefinition::name).toList());
    for (ViewDefinition source : longViews) {
      if (allReaderNames.contains(source.name()) && !source.isDerived()) {
        // It and its own readers are compared with the view that has the aggregate.
        continue;
      }
      Set<String> newReaderNames =
          new HashSet<>(graph.collectDownstream(after, List.of(source.name())));
      newReaderNames.removeAll(graph.collectDownstream(before, List.of(source.name())));
      for (ViewDefinition reader : longViews) {
        if (newReaderNames.contains(reader.name())
            && !canCopyState(source, reader, before, after)
            && (mayKeepState(source, before, after) || mayKeepState(reader, before, after))) {
          throw new SqlException(
              ("view %1$s cannot begin to read %2$s, because their long windows would start at"
                      + " different times; copy the query of %2$s into %1$s, which then has its own"
                      + " start, or drop both views and create them in one later script")
                  .formatted(reader.name(), source.name()));
        }
      }
    }
  }

  private static boolean canCopyState(
      ViewDefinition source, ViewDefinition reader, Catalog before, Catalog after) {
    return before.findView(reader.id()).isEmpty()
        && reader.listScans().stream()
            .filter(scan -> scan.window().hasRunningState() && scan.findUpstreamName().isPresent())
            .noneMatch(scan -> after.listUpstreamScans(scan).isEmpty())
        && !source.isByEventTime()
        && source.listMembers().stream()
            .noneMatch(member -> member.isDerived() && member.window().hasRunningState());
  }

  /** A table with other columns changes the plan of an aggregate that stays the same. */
  private static boolean mayKeepState(ViewDefinition view, Catalog before, Catalog after) {
    TableDefinition table = after.findTable(view.tableId()).orElseThrow();
    return before
        .findView(view.id())
        .filter(old -> old.tableId() == view.tableId() && old.window().equals(view.window()))
        .filter(
            old ->
                PlanComparison.hasSameAggregate(old, view)
                    || PlanComparison.hasSameAggregate(
                        old, AddedColumns.removeConditions(view, before, after))
                    || view.isDerived()
                    || !table.keepsMembersOf(before.findTable(table.id()).orElseThrow()))
        .isPresent();
  }
}
