package dev.spillway.log.state.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ColumnBindings;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.OutputVersion;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The rules of feature level 1 for a change from {@code current} to {@code next}, which only replay
 * and clusters that are not upgraded need. {@link StateContinuity} and {@link EventTimeSwitch}
 * replace them.
 */
public record Level1Switch(
    Catalog current,
    Catalog next,
    Map<Integer, TableInput> tables,
    Map<Integer, OutputProgress> views) {

  /** See {@link StateContinuity#findStartsByArrivalTime}. */
  Map<Integer, Long> findStartsByArrivalTime(ViewDefinition view, long switchMillis) {
    boolean keepsState =
        view.listMembers().stream()
            .filter(member -> member.window().hasRunningState())
            .allMatch(member -> keepsAggregate(member, switchMillis));
    return keepsState
        ? StateContinuity.collectStarts(
            view, member -> getOutput(member).getVersionBefore(switchMillis).stateStartMillis())
        : Map.of();
  }

  /** Returns whether {@code member} aggregates the same input as before, in the same way. */
  private boolean keepsAggregate(ViewDefinition member, long switchMillis) {
    Optional<ViewDefinition> previous = findPrevious(member, switchMillis);
    if (previous.filter(old -> old.listInputs().size() == member.listInputs().size()).isEmpty()) {
      return false;
    }
    if (!member.isDerived()) {
      return hasSameScan(previous.get(), member, switchMillis);
    }
    return previous.get().hasSameAggregate(member)
        && member.listInputs().stream()
            .allMatch(
                input ->
                    keepsAggregate(input, switchMillis)
                        && findPrevious(input, switchMillis)
                            .filter(input::hasSameSelection)
                            .isPresent());
  }

  private Optional<ViewDefinition> findPrevious(ViewDefinition member, long switchMillis) {
    return Optional.ofNullable(views.get(member.id()))
        .flatMap(output -> output.getVersionBefore(switchMillis).view());
  }

  private boolean hasSameScan(ViewDefinition previous, ViewDefinition scan, long switchMillis) {
    TableInput input = tables.get(scan.tableId());
    if (previous.tableId() != scan.tableId() || input == null) {
      return false;
    }
    if (input.getColumnSwitchMillis() >= switchMillis
        && !current.findScan(scan.id()).equals(Optional.of(previous))) {
      return false;
    }
    return ColumnBindings.tryRebindView(previous, current, next)
        .filter(scan::hasSameAggregate)
        .isPresent();
  }

  /** Returns why a family by event time cannot follow: only the view that publishes can change. */
  public Optional<String> findRefusalReason() {
    for (ViewDefinition view : next.views()) {
      ViewDefinition old = current.findView(view.id()).orElse(view);
      if (old.isByEventTime()
          && view.isByEventTime()
          && (old.isDerived() || view.isDerived())
          && current.findView(view.id()).isPresent()
          && !(old.window().equals(view.window()) && hasSameInputs(old, view))) {
        return Optional.of(
            "view %s is by event time, so before spillway upgrade a replacement cannot change its window, its inner aggregations or the columns that it reads of them; give the new view another name, or drop and create it in separate scripts"
                .formatted(view.name()));
      }
    }
    return Optional.empty();
  }

  /** The columns of their tables may have moved, and their functions may be replaced. */
  private boolean hasSameInputs(ViewDefinition old, ViewDefinition view) {
    ViewDefinition rebound =
        old.mapScans(
            scan ->
                ColumnBindings.tryRebindView(scan, current, next)
                    .orElse(scan)
                    .mapRecordExpressions(this::rebindFunctions));
    return rebound.listInputs().equals(view.listInputs());
  }

  private Expression rebindFunctions(Expression root) {
    Expression copy = root.mapArguments(this::rebindFunctions);
    return copy instanceof Expression.UdfCall(var type, var function, var arguments)
        ? new Expression.UdfCall(
            type, next.findFunction(function.name()).orElse(function), arguments)
        : copy;
  }

  /** Schedules the publishing member of a family by event time. Its scans switch on their own. */
  public void switchByEventTime(ViewDefinition root, ClusterSettings settings, int entryVersion) {
    OutputProgress output = getOutput(root);
    Map.Entry<Long, OutputVersion> latest = output.getLatestVersion();
    ViewDefinition previous = latest.getValue().view().orElseThrow();
    if (root.isDerived() && !previous.equals(root)) {
      long freeMillis = InnerViewTable.getFreeMillis(output);
      long switchMillis =
          freeMillis <= latest.getKey()
              ? latest.getKey()
              : root.window().getStepEnd(freeMillis - 1);
      boolean keepsState = previous.hasSameAggregate(root);
      output.switchVersion(
          switchMillis,
          switchMillis,
          latest
              .getValue()
              .createSuccessor(root, settings, entryVersion)
              .withStateStart(keepsState ? latest.getValue().stateStartMillis() : switchMillis));
    }
  }

  private OutputProgress getOutput(ViewDefinition member) {
    return Objects.requireNonNull(views.get(member.id()));
  }
}
