package dev.spillway.log.state.catalog;

import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.window.CollectedLog;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.OutputVersion;
import dev.spillway.log.state.window.PendingWindow;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides from which event time a new or replaced view by event time has its definition.
 *
 * <p>The invariant: a collector's span starts after the time of every event that the collector has
 * not read. So no step lacks an event. Earlier events can be up to a minute ahead, but waiting for
 * that is usually needless. A start is therefore <em>provisional</em>: it lies just after the times
 * seen so far. Until the earlier input is processed, the watermark stays below it, and a replaced
 * collector goes on reading all events. If that input has a later time after all, the start moves
 * to the safe one.
 *
 * <p>For example, a view gets another aggregate at 12:00:00.3, to start at 12:00:03. At 12:00:01
 * the greatest earlier event time proves to be 12:00:00.9, so the old collector ends at 12:00:03.
 *
 * @param input that of the view's table
 * @param deadLetters the output of that table's dead letters, whose results report the event times
 */
public record CollectorStart(
    TableDefinition table, TableInput input, OutputProgress deadLetters, long nowMillis) {
  /** A start is provisional only if the earlier input ends within this time. */
  private static final long MAX_CHECK_DELAY_MILLIS = 2000;

  /** Allows for event times that advance a little unevenly. */
  private static final long MARGIN_MILLIS = 300;

  /** Returns the output of a new view, which starts at {@code minMillis} or later. */
  public OutputProgress createOutput(ViewDefinition view, OutputVersion version, long minMillis) {
    long startMillis = alignFirstStart(view.window(), Math.max(minMillis, estimateStart()));
    return new OutputProgress(
        view.getOutputId(), view.name(), version.withStateStart(startMillis), startMillis);
  }

  /** Returns the first time from {@code minMillis} at which a new view can start. */
  static long alignFirstStart(Window window, long minMillis) {
    long stepEndMillis = minMillis == 0 ? 0 : window.getStepEnd(minMillis - 1);
    return window.isLong() ? Math.min(stepEndMillis, ceilToSecond(minMillis)) : stepEndMillis;
  }

  /**
   * Schedules {@code view}, after the {@link CatalogSwitch} of its collectors, and returns the
   * collector that it lacks. From feature level 2, {@link EventTimeSwitch} schedules a view that
   * exists.
   */
  public Optional<ViewDefinition> applyView(
      EventSteps steps, ViewDefinition view, ClusterSettings settings, int entryVersion) {
    OutputProgress output = steps.getOutput();
    if (steps.getLogs().isEmpty()) {
      return Optional.of(startCollector(steps, view));
    }
    CollectedLog current = steps.getLogs().getLast();
    boolean keepsAggregate = Collector.collects(current.getCollector(), view);
    if (!keepsAggregate) {
      new ProvisionalStart(List.of(output), _ -> this).postponeIfPending();
    }
    OutputVersion latest = output.getLatestVersion().getValue();
    if (!keepsAggregate || !latest.view().orElseThrow().equals(view)) {
      // The previous aggregate keeps a step, so that it can continue if this start moves.
      long minMillis =
          keepsAggregate || !input.hasEventTimes()
              ? 0
              : Math.max(estimateStart(), output.getLatestVersion().getKey() + 1);
      long switchMillis = findFreeBoundary(output, minMillis);
      output.switchVersion(
          switchMillis,
          switchMillis,
          latest
              .createSuccessor(view, settings, entryVersion)
              .withStateStart(keepsAggregate ? latest.stateStartMillis() : switchMillis));
    }
    return keepsAggregate ? Optional.empty() : Optional.of(startCollector(steps, view));
  }

  private ViewDefinition startCollector(EventSteps steps, ViewDefinition view) {
    return startCollector(
        steps, view, steps.getOutput().getLatestVersion().getKey() < getSafeStart());
  }

  /** Returns the collector of the latest version, and ends the span of the previous one. */
  ViewDefinition startCollector(EventSteps steps, ViewDefinition view, boolean isProvisional) {
    long startMillis = steps.getOutput().getLatestVersion().getKey();
    if (isProvisional) {
      steps.beginCheck(getInputEndMillis(input));
    } else if (!steps.getLogs().isEmpty()) {
      steps.getLogs().getLast().limitSpan(0, startMillis);
      steps.removeCountsFrom(startMillis);
    }
    return Collector.create(view, findFreeId(steps), startMillis, Long.MAX_VALUE);
  }

  /** Gives a collector another plan for the same groups, from its first window without input. */
  void replaceCollector(CollectedLog log, ViewDefinition collector) {
    OutputProgress output = log.getOutput();
    long switchMillis =
        findFreeBoundary(
            output, Math.max(output.getWindowStart(nowMillis), input.getEarliestSwitchMillis()));
    output.switchVersion(
        switchMillis, switchMillis, output.getLatestVersion().getValue().withView(collector));
  }

  private static int findFreeId(EventSteps steps) {
    List<Integer> usedIds = steps.getLogs().stream().map(log -> log.getCollector().id()).toList();
    int id = usedIds.isEmpty() ? Collector.getNextId(steps.getViewId()) : usedIds.getLast();
    while (usedIds.contains(id)) {
      id = Collector.getNextId(id);
    }
    return id;
  }

  /** Returns whether the input that the latest collector of {@code steps} misses is processed. */
  boolean isCheckDue(EventSteps steps) {
    return steps.findCheckMillis().filter(millis -> millis <= getProcessedMillis()).isPresent();
  }

  /** Returns whether all event times of that input are before the collector's span. */
  boolean isConfirmed(EventSteps steps) {
    return input.getWatermark().getInputBoundMillis()
        < steps.getLogs().getLast().getAssignment().startMillis();
  }

  /** Returns the first step boundary from {@code minMillis} after which no step has an interval. */
  static long findFreeBoundary(OutputProgress output, long minMillis) {
    long freeMillis =
        Math.max(
            minMillis,
            Math.max(output.getWindowStart(output.getClockMillis(0)), output.getNextWindowStart()));
    if (!output.getPendingWindows().isEmpty()) {
      freeMillis =
          Math.max(freeMillis, output.getPendingWindows().lastEntry().getValue().endMillis());
    }
    Map.Entry<Long, OutputVersion> latest = output.getLatestVersion();
    return freeMillis <= latest.getKey()
        ? latest.getKey()
        : latest.getValue().alignEnd(freeMillis - 1);
  }

  /**
   * Returns an event time that is probably after that of all events that a new collector misses.
   */
  long estimateStart() {
    if (getInputEndMillis(input) > nowMillis + MAX_CHECK_DELAY_MILLIS) {
      return getSafeStart();
    }
    long unseenMillis =
        getInputEndMillis(input) <= getProcessedMillis()
            ? 0
            : ceilToSecond(getInputEndMillis(input)) - getProcessedMillis() + MARGIN_MILLIS;
    Watermark watermark = input.getWatermark();
    return Math.min(
        getSafeStart(),
        Math.max(watermark.getInputBoundMillis() + unseenMillis, watermark.getMillis()) + 1);
  }

  /** Returns an event time that certainly is, or 0 if there are no such events. */
  long getSafeStart() {
    return getSafeStart(table, input);
  }

  static long getSafeStart(TableDefinition table, TableInput input) {
    Watermark watermark = input.getWatermark();
    long horizonMillis =
        Math.max(watermark.getHorizonMillis(), getInputEndMillis(input) + table.getMaxLeadMillis());
    return input.hasEventTimes() ? Math.max(horizonMillis, watermark.getMillis() + 1) : 0;
  }

  /** Returns an arrival time from which a new collector reads all input. */
  private static long getInputEndMillis(TableInput input) {
    return input.getEarliestSwitchMillis() + Collector.WINDOW_MILLIS;
  }

  /** Returns the arrival time before which the event times of all input have been reported. */
  private long getProcessedMillis() {
    return deadLetters.getPendingWindows().values().stream()
        .filter(window -> !window.isComplete() && !window.getSlices().isEmpty())
        .mapToLong(PendingWindow::startMillis)
        .findFirst()
        .orElse(nowMillis);
  }

  private static long ceilToSecond(long timeMillis) {
    return Math.ceilDiv(timeMillis, StageGraph.PANE_MILLIS) * StageGraph.PANE_MILLIS;
  }
}
