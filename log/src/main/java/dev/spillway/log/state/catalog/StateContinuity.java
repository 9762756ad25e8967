package dev.spillway.log.state.catalog;

import dev.spillway.engine.plan.AddedColumns;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.ColumnBindings;
import dev.spillway.engine.plan.PlanComparison;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.window.OutputProgress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Decides whether a view keeps its running state when the catalog changes from {@code current} to
 * {@code next}, by either kind of time. All long windows of a view keep it, or none.
 *
 * <p>The state is kept if the new definition would have made the same state of the earlier input.
 * Columns are compared by name and type, because their indexes can have changed.
 */
public record StateContinuity(
    Catalog current,
    Catalog next,
    Map<Integer, TableInput> tables,
    Map<Integer, OutputProgress> views) {

  /**
   * Returns the state start of each member of {@code view} that keeps its state at the arrival time
   * {@code switchMillis}, by id. It continues the version before that time, or else one that an
   * earlier change has scheduled, and whose state has begun by then.
   */
  Map<Integer, Long> findStartsByArrivalTime(ViewDefinition view, long switchMillis) {
    long latestMillis = Math.max(switchMillis, getOutput(view).getLatestVersion().getKey());
    for (long timeMillis : List.of(switchMillis - 1, switchMillis, latestMillis)) {
      ViewDefinition previous = getOutput(view).getVersion(timeMillis).view().orElseThrow();
      if (isUnpublished(previous, timeMillis)
          && hasRunningMembers(previous, view)
          && getOutput(view).getVersion(timeMillis).stateStartMillis() <= switchMillis
          && ColumnBindings.tryRebindView(previous, scan -> getColumns(scan, timeMillis), next)
              .filter(rebound -> canContinue(rebound, view, PlanComparison::canContinueState))
              .isPresent()) {
        return collectStarts(
            view, member -> getOutput(member).getVersion(timeMillis).stateStartMillis());
      }
    }
    return Map.of();
  }

  /** The counterpart for the event time, in which a view continues only its latest version. */
  Map<Integer, Long> findStartsByEventTime(ViewDefinition view) {
    return ColumnBindings.tryRebindView(current.findView(view.id()).orElseThrow(), current, next)
        .filter(previous -> canContinue(previous, view, PlanComparison::canContinueState))
        .map(
            _ ->
                collectStarts(
                    view,
                    member -> getOutput(member).getLatestVersion().getValue().stateStartMillis()))
        .orElse(Map.of());
  }

  /** Returns whether {@code scan} can use the groups of {@code previous}, which is rebound. */
  boolean hasSameAggregate(ViewDefinition previous, ViewDefinition scan) {
    return canContinue(previous, scan, PlanComparison::hasSameAggregate);
  }

  /**
   * Returns whether {@code view} differs from its present definition only by conditions on added
   * columns.
   */
  boolean hasOnlyAddedConditions(ViewDefinition view) {
    return ColumnBindings.tryRebindView(current.findView(view.id()).orElseThrow(), current, next)
        .filter(previous -> canContinue(previous, view, PlanComparison::isEquivalent))
        .isPresent();
  }

  private boolean canContinue(
      ViewDefinition previous,
      ViewDefinition view,
      BiPredicate<ViewDefinition, ViewDefinition> comparison) {
    return comparison.test(previous, view)
        || comparison.test(previous, AddedColumns.removeConditions(view, current, next));
  }

  /** A log has only what the version of its first unpublished step needs. */
  private boolean isUnpublished(ViewDefinition previous, long timeMillis) {
    return previous.listMembers().stream()
        .allMatch(
            member ->
                views.containsKey(member.id())
                    && getOutput(member).getNextWindowStart() <= timeMillis
                    && current.findTable(member.tableId()).isPresent());
  }

  /** An inner view that was removed and added again has another id, and so another log. */
  private static boolean hasRunningMembers(ViewDefinition previous, ViewDefinition view) {
    List<Integer> ids = previous.listMembers().stream().map(ViewDefinition::id).toList();
    return view.listMembers().stream()
        .allMatch(member -> !member.window().hasRunningState() || ids.contains(member.id()));
  }

  /**
   * Returns the columns for which the version of {@code scan} at {@code timeMillis} was compiled.
   */
  private Map<Integer, Column> getColumns(ViewDefinition scan, long timeMillis) {
    TableInput input = Objects.requireNonNull(tables.get(scan.tableId()));
    return input
        .getViewColumns()
        .findEarlyColumns(scan.id(), timeMillis)
        .orElseGet(
            () ->
                ColumnBindings.getUsedColumns(
                    scan,
                    input
                        .findReplacedDefinition(timeMillis)
                        .or(() -> current.findTable(scan.tableId()))
                        .orElseThrow()));
  }

  static Map<Integer, Long> collectStarts(
      ViewDefinition view, ToLongFunction<ViewDefinition> getStart) {
    return view.listMembers().stream()
        .filter(member -> member.window().hasRunningState())
        .collect(Collectors.toMap(ViewDefinition::id, getStart::applyAsLong));
  }

  private OutputProgress getOutput(ViewDefinition member) {
    return Objects.requireNonNull(views.get(member.id()));
  }
}
