package dev.spillway.log.state;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.RowView;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.log.state.catalog.CatalogSwitch;
import dev.spillway.log.state.catalog.EventTimeSwitch;
import dev.spillway.log.state.catalog.Level1Switch;
import dev.spillway.log.state.catalog.ProvisionalStart;
import dev.spillway.log.state.catalog.StateContinuity;
import dev.spillway.log.state.catalog.TableInput;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.membership.FeatureLevels;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.window.CollectedLog;
import dev.spillway.log.state.window.DiscardedWindows;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.FunctionRebinder;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.OutputVersion;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.StateCopy;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.ViewWindow;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Starts and stops the outputs as the catalog changes, and releases what a stopped one retains.
 * {@link CatalogSwitch} decides when the changed definition of an existing output takes effect.
 */
final class OutputLifecycle {
  private final OutputTable outputs;
  private final SliceTable slices;
  private final ChunkTable chunks;
  private final ResultIndex results;
  private final FeatureLevels featureLevels;

  OutputLifecycle(
      OutputTable outputs,
      SliceTable slices,
      ChunkTable chunks,
      ResultIndex results,
      FeatureLevels featureLevels) {
    this.featureLevels = featureLevels;
    this.outputs = outputs;
    this.slices = slices;
    this.chunks = chunks;
    this.results = results;
  }

  CatalogSwitch planSwitch(
      Catalog current, Catalog next, ClusterSettings settings, long nowMillis, int entryVersion) {
    return new CatalogSwitch(
        outputs.collectors.createScanCatalog(current),
        outputs.collectors.planScanCatalog(current, next),
        outputs.tables,
        outputs.collectors.getScanningOutputs(),
        outputs.innerViews,
        settings,
        nowMillis,
        entryVersion);
  }

  /** Returns why the views by event time cannot follow {@code next}. */
  Optional<String> findEventTimeRefusalReason(Catalog current, Catalog next) {
    boolean isLevel1 = isLevel1();
    return (isLevel1
            ? new Level1Switch(current, next, outputs.tables, outputs.views).findRefusalReason()
            : EventTimeSwitch.findRefusalReason(current, next))
        .or(() -> outputs.collectors.findRefusalReason(current, next, isLevel1));
  }

  /**
   * The rules for the event time follow the committed level, because they also apply between
   * changes of the catalog, and to scripts that are only checked.
   */
  private boolean isLevel1() {
    return featureLevels.getCommittedLevel() < 2;
  }

  /** Starts the outputs that {@code catalog} adds, and stops those that it drops. */
  void applyCatalog(
      Catalog catalog,
      ClusterSettings settings,
      long nowMillis,
      int entryVersion,
      StateListener listener) {
    catalog.tables().forEach(this::invalidateEventTimes);
    Catalog previous = outputs.getCatalog();
    outputs.setCatalog(catalog);
    for (TableDefinition table : catalog.tables()) {
      if (outputs.tables.putIfAbsent(table.id(), new TableInput(settings.partitionCount()))
          == null) {
        addOutput(
            new OutputId.DeadLetters(table.id()),
            table.name(),
            OutputVersion.forDeadLetters(table, settings),
            nowMillis);
        if (table.isKeyed()) {
          ViewDefinition view = RowView.create(table);
          addOutput(
              view.getOutputId(), view.name(), OutputVersion.forView(view, settings), nowMillis);
          outputs
              .findOutput(view.getOutputId())
              .orElseThrow()
              .setLostHistory(results.getLostHistory());
        }
      }
    }
    if (entryVersion > 4) {
      advanceColumnSwitches(catalog, nowMillis);
    }
    List<ViewDefinition> newViews =
        catalog.views().stream().filter(view -> !outputs.views.containsKey(view.id())).toList();
    for (ViewDefinition view : catalog.views()) {
      boolean isNew = !outputs.views.containsKey(view.id());
      if (isNew) {
        addView(view, settings, nowMillis, entryVersion);
      }
      if (view.isByEventTime() && (isNew || isLevel1())) {
        new Level1Switch(previous, catalog, outputs.tables, outputs.views)
            .switchByEventTime(view, settings, entryVersion);
        for (ViewDefinition scan : view.listScans()) {
          outputs
              .planStart(scan.tableId(), nowMillis)
              .applyView(outputs.collectors.getSteps(scan.id()), scan, settings, entryVersion)
              .ifPresent(collector -> startView(collector, settings, 0, nowMillis, entryVersion));
        }
      } else if (view.isByEventTime()) {
        new EventTimeSwitch(
                new StateContinuity(previous, catalog, outputs.tables, outputs.views),
                tableId -> outputs.planStart(tableId, nowMillis),
                settings,
                entryVersion)
            .applyView(view)
            .forEach(collector -> startView(collector, settings, 0, nowMillis, entryVersion));
      }
    }
    outputs.tables.keySet().retainAll(catalog.tables().stream().map(TableDefinition::id).toList());
    for (OutputProgress output : List.copyOf(outputs.keyedTables.values())) {
      if (outputs.isDropped(output)) {
        outputs.keyedTables.remove(output.getId().definitionId());
        output.getPendingWindows().values().forEach(slices::discard);
        output.findTableLog().orElseThrow().delete(chunks);
      }
    }
    List<Integer> viewIds = catalog.views().stream().map(ViewDefinition::id).toList();
    for (OutputProgress output : List.copyOf(outputs.views.values())) {
      int viewId = output.getId().definitionId();
      if (output.findInnerRole().isEmpty() && !viewIds.contains(viewId)) {
        if (entryVersion > 4) {
          outputs.droppedOffsets.addStream(
              output.getName(), results.findStream(viewId).orElseThrow());
        }
        dropView(output, listener);
      }
    }
    outputs.indexViews();
    newViews.forEach(view -> StateCopy.planCopies(view, catalog, outputs.views, entryVersion));
  }

  private void addView(
      ViewDefinition view, ClusterSettings settings, long nowMillis, int entryVersion) {
    Catalog catalog = outputs.getCatalog();
    OutputVersion version = OutputVersion.forView(view, settings);
    long upstreamMillis =
        entryVersion > 9 ? StateCopy.getUpstreamStart(view, catalog, outputs.views) : 0;
    long minMillis = view.isByEventTime() || upstreamMillis > nowMillis ? upstreamMillis : 0;
    if (view.isDerived()) {
      outputs.innerViews.startFamily(
          view, catalog, settings, entryVersion, results.getLostHistory(), minMillis, nowMillis);
    } else if (view.window().isByEventTime()) {
      outputs.putOutput(
          outputs.planStart(view.tableId(), nowMillis).createOutput(view, version, minMillis));
    } else {
      startView(view, settings, minMillis, nowMillis, entryVersion);
    }
    results.createStream(view.id(), version.partitionCount());
    outputs.droppedOffsets.continueStream(view.name(), results.findStream(view.id()).orElseThrow());
    results.skipLostOffsets(view.id());
  }

  /** Settles the provisional start of the view of {@code steps}, and returns whether it has. */
  boolean tryResolveStart(EventSteps steps, long nowMillis) {
    List<OutputProgress> members =
        isLevel1()
            ? List.of(steps.getOutput())
            : outputs.innerViews.listLatestMembers(steps.getOutput());
    return new ProvisionalStart(members, tableId -> outputs.planStart(tableId, nowMillis))
        .tryResolve();
  }

  /** A replacement can have given the view another step than the one of a stored restart. */
  void alignRestarts(EventSteps steps) {
    if (!isLevel1()) {
      steps.getOutput().findStateLog().ifPresent(StateLog::alignRestarts);
    }
  }

  /** The input before a new or changed WATERMARK column can have any time that was accepted. */
  private void invalidateEventTimes(TableDefinition next) {
    TableInput input = outputs.tables.get(next.id());
    boolean keepsTime =
        outputs
            .getCatalog()
            .findTable(next.id())
            .filter(next::extendsColumnsOf)
            .flatMap(TableDefinition::watermark)
            .map(WatermarkDefinition::time)
            .equals(next.watermark().map(WatermarkDefinition::time));
    if (input != null && input.hasEventTimes() && !keepsTime) {
      input
          .getWatermark()
          .raiseInputBound(input.getEarliestSwitchMillis() + next.getMaxLeadMillis());
    }
  }

  /** Adds the output of a view by arrival time, from {@code minMillis} or later. */
  private void startView(
      ViewDefinition view,
      ClusterSettings settings,
      long minMillis,
      long nowMillis,
      int entryVersion) {
    OutputId outputId = view.getOutputId();
    OutputVersion version = OutputVersion.forView(view, settings);
    TableDefinition table = outputs.getCatalog().findTable(view.tableId()).orElseThrow();
    TableInput input = Objects.requireNonNull(outputs.tables.get(table.id()));
    if (input.canStartEarly(view, table, nowMillis, entryVersion)) {
      outputs.putOutput(
          OutputProgress.create(
              outputId,
              view.name(),
              version,
              Math.max(minMillis, input.getLastSliceEnd()),
              nowMillis));
      long startMillis = outputs.findOutput(outputId).orElseThrow().getNextWindowStart();
      input
          .getViewColumns()
          .addEarlyVersion(view, table, startMillis, input.getColumnSwitchMillis());
    } else {
      long earliestMillis = Math.max(minMillis, input.getEarliestSwitchMillis());
      outputs.putOutput(
          OutputProgress.create(outputId, view.name(), version, earliestMillis, nowMillis));
    }
    outputs.findOutput(outputId).orElseThrow().setLostHistory(results.getLostHistory());
  }

  /** The first window is the earliest that has not ended and that no existing slice overlaps. */
  private void addOutput(OutputId id, String name, OutputVersion version, long nowMillis) {
    long earliestStart =
        Objects.requireNonNull(outputs.tables.get(version.tableId())).getEarliestSwitchMillis();
    outputs.putOutput(OutputProgress.create(id, name, version, earliestStart, nowMillis));
  }

  /** A scheduled column change stays only while a view remains to which its time was promised. */
  private void advanceColumnSwitches(Catalog catalog, long nowMillis) {
    outputs.tables.forEach(
        (tableId, table) -> {
          if (table.getColumnSwitchMillis() > Math.max(nowMillis, table.getLastSliceEnd())
              && outputs.views.values().stream()
                  .noneMatch(
                      view ->
                          view.readsTable(tableId)
                              && catalog
                                  .findEnclosingView(view.getId().definitionId())
                                  .isPresent())) {
            table.advanceColumnSwitch(table.getLastSliceEnd());
          }
        });
  }

  private void dropView(OutputProgress output, StateListener listener) {
    int viewId = output.getId().definitionId();
    outputs.tables.values().forEach(table -> table.getViewColumns().endEarlyVersions(viewId, 0));
    results.dropStream(viewId);
    Collection<PendingWindow> windows = output.getPendingWindows().values();
    listener.onViewDropped(
        new DiscardedWindows(
            viewId,
            output.getNextWindowStart(),
            windows.size(),
            output
                .findEventSteps()
                .map(EventSteps::getRecordCount)
                .orElseGet(() -> windows.stream().mapToLong(PendingWindow::getRecordCount).sum())));
    outputs.innerViews.listFamily(output).forEach(this::removeView);
  }

  void removeView(OutputProgress output) {
    output
        .findEventSteps()
        .ifPresent(steps -> List.copyOf(steps.getLogs()).forEach(this::removeCollector));
    outputs.views.remove(output.getId().definitionId());
    output.getPendingWindows().values().stream()
        .flatMap(PendingWindow::streamIntervals)
        .forEach(slices::discard);
    output.findDerivedInput().ifPresent(input -> chunks.releaseResults(input.listChunks()));
    output.findStateLog().ifPresent(log -> log.deleteBefore(Long.MAX_VALUE, chunks));
  }

  void removeCollector(CollectedLog log) {
    outputs.collectors.removeOutput(log);
    outputs
        .tables
        .values()
        .forEach(table -> table.getViewColumns().endEarlyVersions(log.getCollector().id(), 0));
    log.getOutput().getPendingWindows().values().forEach(slices::discard);
    log.delete(chunks);
  }

  /**
   * Gives a view's unpublished windows the functions of the catalog. Each incomplete interval that
   * this changes starts a new generation, so that no result mixes two versions.
   */
  void rebindFunctions(int viewId) {
    OutputProgress output = outputs.findOutput(new OutputId.Rows(viewId)).orElseThrow();
    var rebinder = new FunctionRebinder(outputs.getCatalog().functions());
    if (!output.rebindVersions(rebinder)) {
      return;
    }
    for (PendingWindow window : output.getPendingWindows().values()) {
      OutputVersion version = output.getVersion(window.startMillis());
      if (window instanceof ViewWindow viewWindow
          && !version.view().orElseThrow().equals(viewWindow.view())) {
        window
            .streamIntervals()
            .filter(interval -> !interval.isComplete())
            .forEach(interval -> chunks.releaseResults(interval.startGeneration()));
        viewWindow.setVersion(version);
      }
    }
    Map<TablePlan, TablePlan> reboundPlans = new HashMap<>();
    for (Slice slice : slices.getSlices()) {
      slice.setPlan(
          reboundPlans.computeIfAbsent(slice.plan(), plan -> rebinder.rebindPlan(plan, viewId)));
    }
  }
}
