package dev.spillway.log.state.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.ColumnBindings;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.window.CollectedLog;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.OutputProgress;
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
 */
public final class CollectorTable {
  /** Each new event time doubles the time expression of the earlier collectors. */
  private static final int MAX_COUNT_BEFORE_NEW_TIME = 8;

  private final Map<Integer, TableInput> tables;
  private final Map<Integer, OutputProgress> views;
  private final NavigableMap<Integer, OutputProgress> outputs = new TreeMap<>();

  public CollectorTable(Map<Integer, TableInput> tables, Map<Integer, OutputProgress> views) {
    this.tables = tables;
    this.views = views;
  }

  /** Returns the outputs of the collectors, by id. */
  public NavigableMap<Integer, OutputProgress> getOutputs() {
    return outputs;
  }

  /** The output of the collector's view must exist. */
  public void addOutput(OutputProgress output) {
    int id = output.getId().definitionId();
    outputs.put(id, output);
    List<CollectedLog> logs = getSteps(id).getLogs();
    CollectedLog log = output.findCollectedLog().orElseThrow();
    if (log.getNumber() == 0) {
      log.setNumber(logs.isEmpty() ? 1 : logs.getLast().getNumber() + 1);
    }
    logs.add(log);
    logs.sort(Comparator.comparingLong(CollectedLog::getNumber));
  }

  public void removeOutput(CollectedLog log) {
    int id = log.getCollector().id();
    getSteps(id).getLogs().remove(log);
    outputs.remove(id);
  }

  /** {@code id} is that of a view or of one of its collectors. */
  public EventSteps getSteps(int id) {
    return Objects.requireNonNull(views.get(Collector.getViewId(id)))
        .findEventSteps()
        .orElseThrow();
  }

  /** Returns the outputs of the views in a scan catalog, by id. */
  public Map<Integer, OutputProgress> getScanningOutputs() {
    Map<Integer, OutputProgress> scanning = new TreeMap<>(views);
    scanning.values().removeIf(output -> !output.isByArrivalTime());
    scanning.putAll(outputs);
    return scanning;
  }

  /** Returns the scan catalog of {@code catalog}, which must be in effect. */
  public Catalog createScanCatalog(Catalog catalog) {
    return outputs.isEmpty()
        ? catalog
        : replaceViews(
            catalog,
            outputs.values().stream()
                .map(output -> output.findCollectedLog().orElseThrow().getCollector())
                .toList());
  }

  /** Returns the scan catalog of {@code next}, without the collectors that it adds. */
  public Catalog planScanCatalog(Catalog current, Catalog next) {
    List<ViewDefinition> collectors = new ArrayList<>();
    for (ViewDefinition view : listKeptViews(current, next)) {
      for (CollectedLog log : getSteps(view.id()).getLogs()) {
        // Only a table without input can lose the columns of a collector.
        ViewDefinition collector =
            ColumnBindings.tryRebindView(log.getCollector(), current, next)
                .orElseGet(
                    () -> Collector.create(view, log.getCollector().id(), 0, Long.MAX_VALUE));
        collectors.add(collector);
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
  public Optional<String> findRefusalReason(Catalog current, Catalog next, boolean isLevel1) {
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

      if (Objects.requireNonNull(tables.get(table.id())).hasEventTimes()
          && logs.stream()
              .anyMatch(
                  log ->
                      ColumnBindings.tryRebindView(log.getCollector(), current, next).isEmpty())) {
        return Optional.of(
            "the open windows of view %s need the present columns of table %s; replace the view first and the table once that has taken effect, or drop the view in a separate script"
                .formatted(view.name(), table.name()));
      }
      if (logs.size() >= getMaxCollectorCount(view, current, next, isLevel1)) {
        return Optional.of(
            "view %s has %d replacements that have not taken effect; wait for them"
                .formatted(view.name(), logs.size() - 1));
      }
    }
    return Optional.empty();
  }

  /** Returns with how many collectors {@code scan} can no longer follow {@code next}. */
  private static int getMaxCollectorCount(
      ViewDefinition scan, Catalog current, Catalog next, boolean isLevel1) {
    if (!isLevel1
        && ColumnBindings.tryRebindView(current.findScan(scan.id()).orElseThrow(), current, next)
            .filter(old -> old.window().eventTime().equals(scan.window().eventTime()))
            .isEmpty()) {
      return MAX_COUNT_BEFORE_NEW_TIME;
    }
    List<ViewDefinition> scans =
        !isLevel1 ? next.findEnclosingView(scan.id()).orElseThrow().listScans() : List.of(scan);
    return scans.stream().allMatch(other -> hasSameAggregate(other, current, next))
        ? Integer.MAX_VALUE
        : Collector.MAX_NUMBER;
  }

  private static boolean hasSameAggregate(ViewDefinition view, Catalog current, Catalog next) {
    return ColumnBindings.tryRebindView(current.findScan(view.id()).orElseThrow(), current, next)
        .filter(view::hasSameAggregate)
        .isPresent();
  }
}
