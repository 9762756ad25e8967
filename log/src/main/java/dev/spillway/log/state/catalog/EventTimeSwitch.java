package dev.spillway.log.state.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.PlanComparison;
import dev.spillway.engine.plan.StepAssignment;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.window.CollectedLog;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.OutputVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * Schedules the new definition of a view by event time, after the {@link CatalogSwitch} of its
 * collectors.
 *
 * <p>The invariant: the view and all its inner views switch at one event time, which is a boundary
 * of the windows of each. If one scan needs another collector, all get one, so that a provisional
 * start holds the watermarks of all their tables, and can move for all of them.
 *
 * @param starts returns the {@link CollectorStart} of a table id
 */
public record EventTimeSwitch(
    StateContinuity continuity,
    IntFunction<CollectorStart> starts,
    ClusterSettings settings,
    int entryVersion) {

  /** Returns why a derived view cannot follow: each member keeps its output, and so its windows. */
  public static Optional<String> findRefusalReason(Catalog current, Catalog next) {
    for (ViewDefinition view : next.views()) {
      ViewDefinition old = current.findView(view.id()).orElse(view);
      if (old.isByEventTime()
          && view.isByEventTime()
          && (old.isDerived() || view.isDerived())
          && !describeMembers(old).equals(describeMembers(view))) {
        return Optional.of(
            "view %s is by event time, so a replacement cannot add or remove an inner aggregation, or change a window or a table; give the new view another name, or drop and create it in separate scripts"
                .formatted(view.name()));
      }
    }
    return Optional.empty();
  }

  private static List<List<Object>> describeMembers(ViewDefinition view) {
    return view.listMembers().stream()
        .map(
            member ->
                List.<Object>of(
                    member.id(),
                    member.tableId(),
                    member.isDerived(),
                    member.window().withEventTime(Optional.empty())))
        .toList();
  }

  /** Schedules {@code view}, which exists, and returns the collectors that it lacks. */
  public List<ViewDefinition> applyView(ViewDefinition view) {
    List<ViewDefinition> scans = view.listScans();
    // A kept collector applies a condition on an added column to all open steps. With any other
    // change, the steps before the switch would then have parts of both definitions.
    boolean keepsCollectors =
        scans.stream().allMatch(scan -> PlanComparison.hasSameAggregate(getCollected(scan), scan))
            || (continuity.hasOnlyAddedConditions(view)
                && scans.stream()
                    .allMatch(scan -> continuity.hasSameAggregate(getCollected(scan), scan)));
    if (keepsCollectors && scans.stream().allMatch(this::hasExactCollector) && isLatest(view)) {
      return List.of();
    }
    List<OutputProgress> members = view.listMembers().stream().map(this::getOutput).toList();
    long minMillis = 0;
    if (keepsCollectors) {
      for (ViewDefinition scan : scans) {
        minMillis = Math.max(minMillis, updateCollector(scan));
      }
    } else {
      new ProvisionalStart(members, starts).postponeIfPending();
      minMillis = getMinStart(view);
    }
    long switchMillis = findCommonBoundary(members, minMillis);
    switchVersions(view, switchMillis, keepsCollectors);
    return keepsCollectors ? List.of() : startCollectors(scans, switchMillis);
  }

  private boolean isLatest(ViewDefinition view) {
    return getOutput(view).getLatestVersion().getValue().view().equals(Optional.of(view));
  }

  private boolean hasExactCollector(ViewDefinition scan) {
    return Collector.collects(getSteps(scan).getLogs().getLast().getCollector(), scan);
  }

  /**
   * Gives the collector the plan of {@code scan}, whose groups it has. Returns the least event time
   * from which the view then has that plan.
   */
  private long updateCollector(ViewDefinition scan) {
    if (hasExactCollector(scan)) {
      return 0;
    }
    CollectorStart start = starts.apply(scan.tableId());
    CollectedLog log = getSteps(scan).getLogs().getLast();
    StepAssignment span = log.getAssignment();
    start.replaceCollector(
        log, Collector.create(scan, log.getCollector().id(), span.startMillis(), span.endMillis()));
    boolean isProvisional = getSteps(scan).findCheckMillis().isPresent();
    return start.input().hasEventTimes() && !isProvisional ? start.estimateStart() : 0;
  }

  /** The previous aggregate keeps a step, so that it can continue if the start moves. */
  private long getMinStart(ViewDefinition view) {
    long minMillis = 0;
    for (ViewDefinition scan : view.listScans()) {
      CollectorStart start = starts.apply(scan.tableId());
      if (start.input().hasEventTimes()) {
        // The earlier collectors get a plan with this start in it, so it cannot be provisional.
        minMillis =
            Math.max(minMillis, movesTime(view) ? start.getSafeStart() : start.estimateStart());
      }
    }
    for (ViewDefinition member : minMillis == 0 ? List.<ViewDefinition>of() : view.listMembers()) {
      minMillis = Math.max(minMillis, getOutput(member).getLatestVersion().getKey() + 1);
    }
    return minMillis;
  }

  private boolean movesTime(ViewDefinition view) {
    return view.listScans().stream().anyMatch(this::hasOtherTime);
  }

  private boolean hasOtherTime(ViewDefinition scan) {
    return !getCollected(scan).window().eventTime().equals(scan.window().eventTime());
  }

  /** Each step of the last member, which publishes, consists of steps of the others. */
  private static long findCommonBoundary(List<OutputProgress> members, long minMillis) {
    long freeMillis = minMillis;
    for (OutputProgress member : members) {
      freeMillis = Math.max(freeMillis, CollectorStart.findFreeBoundary(member, freeMillis));
      freeMillis = Math.max(freeMillis, InnerViewTable.getFreeMillis(member));
    }
    return CollectorStart.findFreeBoundary(members.getLast(), freeMillis);
  }

  private void switchVersions(ViewDefinition view, long switchMillis, boolean keepsCollectors) {
    Map<Integer, Long> keptStarts = continuity.findStartsByEventTime(view);
    for (ViewDefinition member : view.listMembers()) {
      OutputProgress output = getOutput(member);
      OutputVersion latest = output.getLatestVersion().getValue();
      // A window without running state can have begun inside a step too.
      long stateStartMillis =
          keepsCollectors && !member.window().hasRunningState()
              ? latest.stateStartMillis()
              : keptStarts.getOrDefault(member.id(), switchMillis);
      output.switchVersion(
          switchMillis,
          switchMillis,
          latest.createSuccessor(member, settings, entryVersion).withStateStart(stateStartMillis));
    }
  }

  private List<ViewDefinition> startCollectors(List<ViewDefinition> scans, long switchMillis) {
    boolean isProvisional =
        scans.stream().anyMatch(scan -> switchMillis < starts.apply(scan.tableId()).getSafeStart());
    List<ViewDefinition> collectors = new ArrayList<>();
    for (ViewDefinition scan : scans) {
      CollectorStart start = starts.apply(scan.tableId());
      EventSteps steps = getSteps(scan);
      boolean hasOtherTime = hasOtherTime(scan);
      collectors.add(start.startCollector(steps, scan, isProvisional));
      for (CollectedLog log : hasOtherTime ? steps.getLogs() : List.<CollectedLog>of()) {
        start.replaceCollector(
            log,
            Collector.yieldEvents(
                log.getCollector(), scan.window().eventTime().orElseThrow(), switchMillis));
      }
    }
    return collectors;
  }

  /** Returns the latest collector of {@code scan}, with the windows of its view. */
  private ViewDefinition getCollected(ViewDefinition scan) {
    CollectedLog log = getSteps(scan).getLogs().getLast();
    return log.getCollector().withWindow(log.getAssignment().window());
  }

  private EventSteps getSteps(ViewDefinition scan) {
    return getOutput(scan).findEventSteps().orElseThrow();
  }

  private OutputProgress getOutput(ViewDefinition member) {
    return Objects.requireNonNull(continuity.views().get(member.id()));
  }
}
