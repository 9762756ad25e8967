package dev.spillway.log.state;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.stage.StageGraph;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The {@link Collector}s of all views by event time, and how a change of the catalog reaches them.
 *
 * <p>Collectors are views by arrival time, so a {@link CatalogSwitch} changes them like any other.
 * It sees a <em>scan catalog</em>, in which they stand for their views.
 *
 * <p>The invariant: a collector's span of event time starts after the time of every event that the
 * collector will not read. So no step lacks an event. For example, a view gets another aggregate at
 * 12:00:00, and earlier events can have times up to 12:01:00. The steps until then keep the old
 * collector, which ends when they are published.
 */
final class CollectorTable {
  private final Map<Integer, TableInput> tables;
  private final Map<Integer, OutputState> views;
  private final NavigableMap<Integer, OutputState> outputs = new TreeMap<>();

  CollectorTable(Map<Integer, TableInput> tables, Map<Integer, OutputState> views) {
    this.tables = tables;
    this.views = views;
  }

  /** Returns the outputs of the collectors, by id. */
  NavigableMap<Integer, OutputState> getOutputs() {
    return outputs;
  }

  /** The output of the collector's view must exist. */
  void addOutput(OutputState output) {
    int id = output.getId().definitionId();
    outputs.put(id, output);
    List<CollectedLog> logs = getSteps(id).getLogs();
    logs.add(output.findCollectedLog().orElseThrow());
    logs.sort(
        Comparator.comparingLong((CollectedLog log) -> log.getAssignment().startMillis())
            .thenComparingLong(log -> log.getAssignment().endMillis())
            .thenComparingInt(log -> log.getCollector().id()));
  }

  void removeOutput(CollectedLog log) {
    int id = log.getCollector().id();
    getSteps(id).getLogs().remove(log);
    outputs.remove(id);
  }

  /** {@code id} is that of a view or of one of its collectors. */
  EventSteps getSteps(int id) {
    return Objects.requireNonNull(views.get(Collector.getViewId(id)))
        .findEventSteps()
        .orElseThrow();
  }

  /** Returns the outputs of the views in a scan catalog, by id. */
  Map<Integer, OutputState> getScanningOutputs() {
    Map<Integer, OutputState> scanning = new TreeMap<>(views);
    scanning.values().removeIf(output -> !output.isByArrivalTime());
    scanning.putAll(outputs);
    return scanning;
  }

  /** Returns the scan catalog of {@code catalog}, which must be in effect. */
  Catalog createScanCatalog(Catalog catalog) {
    return outputs.isEmpty()
        ? catalog
        : replaceViews(
            catalog,
            outputs.values().stream()
                .map(output -> output.findCollectedLog().orElseThrow().getCollector())
                .toList());
  }

  /** Returns the scan catalog of {@code next}, without the collectors that it adds. */
  Catalog planScanCatalog(Catalog current, Catalog next) {
    List<ViewDefinition> collectors = new ArrayList<>();
    for (ViewDefinition view : listKeptViews(current, next)) {
      EventSteps steps = getSteps(view.id());
      long endMillis =
          hasSameAggregate(view, current, next)
              ? Long.MAX_VALUE
              : planSwitchMillis(steps, view, next);
      for (CollectedLog log : steps.getLogs()) {
        // Only a table without input can lose the columns of a collector, whose span is then empty.
        ViewDefinition collector =
            rebind(log.getCollector(), current, next)
                .orElseGet(() -> Collector.create(view, log.getCollector().id(), 0, 0));
        collectors.add(Collector.endAt(collector, endMillis));
      }
    }
    return replaceViews(next, collectors);
  }

  private static Catalog replaceViews(Catalog catalog, List<ViewDefinition> collectors) {
    List<ViewDefinition> scanning =
        Stream.concat(
                catalog.views().stream().filter(view -> !view.isByEventTime()), collectors.stream())
            .toList();
    return new Catalog(
        catalog.nextId(), catalog.tables(), scanning, catalog.functions(), catalog.queries());
  }

  /**
   * Returns the views of {@code next} that are by event time in both catalogs, and keep their
   * table.
   */
  private static List<ViewDefinition> listKeptViews(Catalog current, Catalog next) {
    return next.listScans().stream()
        .filter(view -> view.window().isByEventTime())
        .filter(
            view -> current.findScan(view.id()).filter(old -> hasSameClock(old, view)).isPresent())
        .toList();
  }

  private static boolean hasSameClock(ViewDefinition old, ViewDefinition view) {
    return old.isByEventTime() == view.isByEventTime()
        && (!view.isByEventTime() || old.tableId() == view.tableId());
  }

  /** Returns why the views by event time cannot follow {@code next}. */
  Optional<String> findRefusalReason(Catalog current, Catalog next) {
    for (ViewDefinition view : next.views()) {
      if (current.findView(view.id()).filter(old -> !hasSameClock(old, view)).isPresent()) {
        return Optional.of(
            "view %s cannot change between the arrival time and the event time of a table, because its windows would be out of order; give the new view another name, or drop and create it in separate scripts"
                .formatted(view.name()));
      }
    }
    for (ViewDefinition view : listKeptViews(current, next)) {
      List<CollectedLog> logs = getSteps(view.id()).getLogs();
      TableDefinition table = next.findTable(view.tableId()).orElseThrow();
      boolean hasNewAggregate = !hasSameAggregate(view, current, next);
      boolean hasNewColumns = !table.extendsColumnsOf(current.findTable(table.id()).orElseThrow());
      if (hasInput(table)
          && ((hasNewAggregate && hasNewColumns)
              || logs.stream()
                  .anyMatch(log -> rebind(log.getCollector(), current, next).isEmpty()))) {
        return Optional.of(
            "the open windows of view %s need the present columns of table %s; replace the view first and the table once that has taken effect, or drop the view in a separate script"
                .formatted(view.name(), table.name()));
      }
      if (hasNewAggregate && logs.size() >= Collector.MAX_NUMBER) {
        return Optional.of(
            "view %s has %d replacements that have not taken effect; wait for them"
                .formatted(view.name(), logs.size() - 1));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns {@code view}, which is compiled for {@code current}, for the columns of {@code next}.
   */
  static Optional<ViewDefinition> rebind(ViewDefinition view, Catalog current, Catalog next) {
    Map<Integer, Column> columns =
        ViewColumns.getUsedColumns(view, current.findTable(view.tableId()).orElseThrow());
    return next.findTable(view.tableId())
        .filter(table -> table.columns().containsAll(columns.values()))
        .map(table -> ViewColumns.rebindView(view, columns, table));
  }

  private static boolean hasSameAggregate(ViewDefinition view, Catalog current, Catalog next) {
    return rebind(current.findScan(view.id()).orElseThrow(), current, next)
        .filter(view::hasSameAggregate)
        .isPresent();
  }

  private boolean hasInput(TableDefinition table) {
    TableInput input = Objects.requireNonNull(tables.get(table.id()));
    return input.getLastSliceEnd() > 0 || input.getWatermark().getMillis() > 0;
  }

  /**
   * Returns an event time after that of all events that a new collector will not read, or 0 if
   * there are none.
   */
  long getEarliestStart(TableDefinition table) {
    TableInput input = Objects.requireNonNull(tables.get(table.id()));
    long horizonMillis =
        input.getEarliestSwitchMillis() + Collector.WINDOW_MILLIS + table.getMaxLeadMillis();
    Watermark watermark = input.getWatermark();
    return hasInput(table)
        ? Math.max(horizonMillis, Math.max(watermark.getHorizonMillis(), watermark.getMillis()))
        : 0;
  }

  /** Returns the step boundary from which a view can have another aggregate. */
  private long planSwitchMillis(EventSteps steps, ViewDefinition view, Catalog next) {
    return findFreeBoundary(
        steps.getOutput(), getEarliestStart(next.findTable(view.tableId()).orElseThrow()));
  }

  /** Returns the first step boundary from {@code minMillis} after which no step has an interval. */
  private static long findFreeBoundary(OutputState output, long minMillis) {
    long freeMillis = Math.max(minMillis, output.getWindowStart(output.getClockMillis(0)));
    freeMillis = Math.max(freeMillis, output.getNextWindowStart());
    if (!output.getPendingWindows().isEmpty()) {
      freeMillis =
          Math.max(freeMillis, output.getPendingWindows().lastEntry().getValue().endMillis());
    }
    Map.Entry<Long, OutputState.Version> latest = output.getLatestVersion();
    return freeMillis <= latest.getKey()
        ? latest.getKey()
        : latest.getValue().alignEnd(freeMillis - 1);
  }

  /** Returns the first time from {@code minMillis} at which a new view can start. */
  static long alignFirstStart(Window window, long minMillis) {
    long stepEndMillis = window.getStepEnd(minMillis - 1);
    long secondEndMillis = Math.ceilDiv(minMillis, StageGraph.PANE_MILLIS) * StageGraph.PANE_MILLIS;
    return window.isLong() ? Math.min(stepEndMillis, secondEndMillis) : stepEndMillis;
  }

  /** Returns the output of a new view by event time. */
  OutputState createViewOutput(ViewDefinition view, OutputState.Version version, Catalog catalog) {
    long startMillis = getEarliestStart(catalog.findTable(view.tableId()).orElseThrow());
    startMillis = startMillis == 0 ? 0 : alignFirstStart(view.window(), startMillis);
    return new OutputState(
        view.getOutputId(), view.name(), version.withStateStart(startMillis), startMillis);
  }

  /**
   * Schedules the definition of a view by event time, after the {@link CatalogSwitch} of its
   * collectors. Returns the collector that it lacks.
   */
  Optional<ViewDefinition> applyView(
      ViewDefinition view, ClusterSettings settings, int entryVersion) {
    EventSteps steps = getSteps(view.id());
    OutputState output = steps.getOutput();
    OutputState.Version latest = output.getLatestVersion().getValue();
    List<CollectedLog> logs = steps.getLogs();
    if (logs.isEmpty()) {
      return Optional.of(
          Collector.create(
              view, Collector.getNextId(view.id()), output.getNextWindowStart(), Long.MAX_VALUE));
    }
    long endMillis = logs.getLast().getAssignment().endMillis();
    boolean keepsAggregate = endMillis == Long.MAX_VALUE;
    if (!keepsAggregate || !latest.view().orElseThrow().equals(view)) {
      long switchMillis = keepsAggregate ? findFreeBoundary(output, 0) : endMillis;
      output.switchVersion(
          switchMillis,
          switchMillis,
          latest
              .createSuccessor(view, settings, entryVersion)
              .withStateStart(keepsAggregate ? latest.stateStartMillis() : switchMillis));
    }
    return keepsAggregate
        ? Optional.empty()
        : Optional.of(
            Collector.create(view, findFreeId(logs.getLast()), endMillis, Long.MAX_VALUE));
  }

  private int findFreeId(CollectedLog latest) {
    int id = latest.getCollector().id();
    while (outputs.containsKey(id)) {
      id = Collector.getNextId(id);
    }
    return id;
  }
}
