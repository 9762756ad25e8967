package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.RowView;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.log.state.catalog.CatalogSwitch;
import dev.spillway.log.state.catalog.CollectorStart;
import dev.spillway.log.state.catalog.CollectorTable;
import dev.spillway.log.state.catalog.InnerViewTable;
import dev.spillway.log.state.catalog.SlicePlanCodec;
import dev.spillway.log.state.catalog.TableInput;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.FeatureRange;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.membership.FeatureLevels;
import dev.spillway.log.state.membership.KeyGroupOwners;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.membership.NodeTable;
import dev.spillway.log.state.result.DroppedOffsets;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.window.CollectedLog;
import dev.spillway.log.state.window.Compaction;
import dev.spillway.log.state.window.DeadLetterWindow;
import dev.spillway.log.state.window.DerivedInput;
import dev.spillway.log.state.window.DiscardedWindows;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.FunctionRebinder;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.Pane;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.StateCopy;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.StepWindow;
import dev.spillway.log.state.window.TableLog;
import dev.spillway.log.state.window.ViewWindow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assigns committed input to slices and windows, and publishes windows in order. */
public final class WindowTable {

  /**
   * Slices also end this long before a view's window does. Most of the window is then merged before
   * it closes, and a node's failure loses only its latest slice. See journal/close-to-commit.md.
   */
  private static final List<Long> EARLY_SLICE_LEAD_MILLIS = List.of(600L, 200L);

  private final ChunkTable chunks;
  private final ResultIndex results;
  private final FeatureLevels featureLevels;

  /** Supplies the key groups of a new window. */
  private final Supplier<KeyGroups> keyGroups;

  private final NavigableMap<Integer, TableInput> tables = new TreeMap<>();
  private final NavigableMap<Integer, OutputProgress> views = new TreeMap<>();

  /** By table id. Their order is that of publication, which replayed entries must keep. */
  private final NavigableMap<Integer, OutputProgress> deadLetters =
      new TreeMap<>(Comparator.reverseOrder());

  /** The outputs of the {@link RowView}s, by table id. */
  private final NavigableMap<Integer, OutputProgress> keyedTables = new TreeMap<>();

  private final CollectorTable collectors = new CollectorTable(tables, views);
  private final InnerViewTable innerViews = new InnerViewTable(tables, views);
  private final DroppedOffsets droppedOffsets = new DroppedOffsets();
  private final Set<Slice> slices = new LinkedHashSet<>();
  private final List<Slice> openSlices = new ArrayList<>();
  private Map<Integer, Integer> partitionCounts = Map.of();
  private List<StateLog> stateLogs = List.of();

  /** The outputs of {@link #views}, each inner view before its reader. */
  private List<OutputProgress> orderedViews = List.of();

  private List<EventSteps> eventSteps = List.of();

  /** The tables of each view by event time that reads several. */
  private List<List<Integer>> joinedTableIds = List.of();

  private Catalog catalog = Catalog.EMPTY;
  private Catalog scanCatalog = Catalog.EMPTY;

  /** Includes each view that has an unfinished version with a join. */
  private List<OutputProgress> joiningViews = List.of();

  WindowTable(
      ChunkTable chunks,
      ResultIndex results,
      FeatureLevels featureLevels,
      Supplier<KeyGroups> keyGroups) {
    this.featureLevels = featureLevels;
    this.keyGroups = keyGroups;
    this.chunks = chunks;
    this.results = results;
  }

  /** Returns the slices that a window or pane still needs, in the order of their first batch. */
  public Collection<Slice> getSlices() {
    return Collections.unmodifiableCollection(slices);
  }

  /** Returns a new list: first the tables' dead letters, and each output's windows by start. */
  public List<PendingWindow> getPendingWindows() {
    List<PendingWindow> windows = new ArrayList<>();
    listOutputs().forEach(output -> windows.addAll(output.getPendingWindows().values()));
    return windows;
  }

  /** Returns the windows and panes that lack results, those of each output by their end. */
  public List<PendingInterval> listIncompleteIntervals() {
    List<PendingInterval> intervals = new ArrayList<>();
    listOutputs()
        .forEach(output -> intervals.addAll(output.listIncompleteIntervals(Long.MAX_VALUE)));
    return intervals;
  }

  public Optional<PendingInterval> findInterval(IntervalId id) {
    return switch (id) {
      case IntervalId.Window window -> findWindow(window).map(PendingInterval.class::cast);
      case IntervalId.Pane pane ->
          findWindow(pane.window()).flatMap(whole -> whole.findPane(pane.endMillis()));
      case IntervalId.Compaction _ ->
          findOutput(id.outputId())
              .flatMap(OutputProgress::findCompaction)
              .filter(compaction -> compaction.getId().equals(id))
              .map(PendingInterval.class::cast);
    };
  }

  private Optional<PendingWindow> findWindow(IntervalId.Window id) {
    return findOutput(id.outputId())
        .map(output -> output.getPendingWindows().get(id.startMillis()));
  }

  /** Returns the log of each view that has running state, or has had it, by ascending view id. */
  public List<StateLog> getStateLogs() {
    return stateLogs;
  }

  public Optional<StateLog> findStateLog(int viewId) {
    return Optional.ofNullable(views.get(viewId)).flatMap(OutputProgress::findStateLog);
  }

  /** Returns the steps of each view by event time, by ascending view id. */
  public List<EventSteps> getEventSteps() {
    return eventSteps;
  }

  public Optional<EventSteps> findEventSteps(OutputId outputId) {
    return eventSteps.isEmpty()
        ? Optional.empty()
        : findOutput(outputId).flatMap(OutputProgress::findEventSteps);
  }

  public Optional<Watermark> findWatermark(int tableId) {
    return Optional.ofNullable(tables.get(tableId)).map(TableInput::getWatermark);
  }

  /**
   * Returns the catalog with the views that executors run: for a view by event time, its
   * collectors.
   */
  public Catalog getScanCatalog() {
    return scanCatalog;
  }

  /** Keeps a join by event time from waiting forever for a table that never gets input. */
  void startJoinedWatermarks(long nowMillis) {
    for (List<Integer> tableIds : joinedTableIds) {
      List<Watermark> watermarks =
          tableIds.stream().flatMap(tableId -> findWatermark(tableId).stream()).toList();
      watermarks.forEach(joined -> watermarks.forEach(other -> other.startWith(joined, nowMillis)));
    }
  }

  /** Returns the highest watermark that the views of a table allow now. */
  long getMaxWatermark(int tableId) {
    return eventSteps.stream()
        .filter(steps -> steps.getTableId() == tableId)
        .mapToLong(EventSteps::getMaxWatermark)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private CollectorStart planStart(int tableId, long nowMillis) {
    return new CollectorStart(
        catalog.findTable(tableId).orElseThrow(),
        Objects.requireNonNull(tables.get(tableId)),
        Objects.requireNonNull(deadLetters.get(tableId)),
        nowMillis);
  }

  /** Returns the rows of a keyed table. */
  public Optional<TableLog> findTableLog(int tableId) {
    return Optional.ofNullable(keyedTables.get(tableId)).flatMap(OutputProgress::findTableLog);
  }

  public List<TableLog> listTableLogs() {
    return keyedTables.values().stream().flatMap(output -> output.findTableLog().stream()).toList();
  }

  /** Returns the compactions that are in progress. */
  public List<Compaction> listCompactions() {
    return Stream.of(
            stateLogs.stream().map(StateLog::findCompaction),
            listTableLogs().stream().map(TableLog::findCompaction),
            collectors.getOutputs().values().stream().map(OutputProgress::findCompaction))
        .flatMap(compactions -> compactions.flatMap(Optional::stream))
        .toList();
  }

  /** Follows the nodes' reports and the membership, after the commands of an entry. */
  void updatePlacements(KeyGroupOwners owners, Membership membership, long nowMillis) {
    for (StateLog log : stateLogs) {
      if (log.getHolders().update(owners, membership, keyGroups.get())) {
        log.findLatestWindow()
            .ifPresent(step -> step.updatePlacement(log.getHolders().getPlacement(), nowMillis));
      }
    }
  }

  /** Returns the start of an output's first window that is not published. */
  public Optional<Long> findNextWindowStart(OutputId outputId) {
    return findOutput(outputId).map(OutputProgress::getNextWindowStart);
  }

  /** Returns the offset at which a view's partition began. Lower ones belong to dropped views. */
  public long getInitialOffset(int viewId, int partition) {
    return findOutput(new OutputId.Rows(viewId))
        .map(output -> droppedOffsets.getOffset(output.getName(), partition))
        .orElse(0L);
  }

  /** Returns the end of an output's first window that is not published. */
  public Optional<Long> findNextWindowEnd(OutputId outputId) {
    return findOutput(outputId).map(output -> output.getWindowEnd(output.getNextWindowStart()));
  }

  /** Returns the time from which a view counts events by its definition in the catalog. */
  public Optional<Long> findDefinitionStart(int viewId) {
    return findOutput(new OutputId.Rows(viewId)).map(output -> output.getLatestVersion().getKey());
  }

  /** Returns {@link #findDefinitionStart} of each view, by id. */
  public Map<Integer, Long> getDefinitionStarts() {
    return views.entrySet().stream()
        .collect(
            Collectors.toUnmodifiableMap(
                Map.Entry::getKey, entry -> entry.getValue().getLatestVersion().getKey()));
  }

  /** Returns the time until which a table's input is read by replaced columns, or 0. */
  public long getColumnSwitchMillis(int tableId) {
    TableInput table = tables.get(tableId);
    return table == null ? 0 : table.getColumnSwitchMillis();
  }

  /** Returns the offset of the next record of a table's partition, if that exists. */
  public Optional<Long> findEndOffset(int tableId, int partition) {
    return Optional.ofNullable(tables.get(tableId))
        .filter(input -> input.hasPartition(partition))
        .map(input -> input.getEndOffset(partition));
  }

  /** Returns whether any input of the table has been committed. */
  public boolean hasHadInput(int tableId) {
    TableInput input = tables.get(tableId);
    return input != null && input.getLastSliceEnd() > 0;
  }

  /**
   * Returns the Kafka partition count of each view, by id. It is that of the view's first version,
   * because a consumer would notice an added partition late, and skip its first rows.
   */
  public Map<Integer, Integer> getPartitionCounts() {
    return partitionCounts;
  }

  /** Returns each version of a view that a present or a future slice computes. */
  Stream<ViewDefinition> listUnfinishedViews() {
    return Stream.concat(
        listOutputs().stream()
            .flatMap(output -> output.getVersions().stream())
            .flatMap(version -> version.view().stream()),
        slices.stream().flatMap(slice -> slice.plan().views().stream()));
  }

  /** Returns the first time after {@code timeMillis} at which a window ends. */
  public long getNextBoundary(long timeMillis) {
    long boundary = Long.MAX_VALUE;
    for (OutputProgress output : listOutputs()) {
      // Nobody waits for a window of a keyed table that has no changes.
      if (output.isByArrivalTime()
          && (output.findTableLog().isEmpty() || !output.getPendingWindows().isEmpty())) {
        boundary = Math.min(boundary, output.getWindowEnd(timeMillis));
      }
    }
    return boundary;
  }

  Optional<OutputProgress> findOutput(OutputId outputId) {
    return Optional.ofNullable(getOutputsLike(outputId).get(outputId.definitionId()));
  }

  private Map<Integer, OutputProgress> getOutputsLike(OutputId outputId) {
    return switch (outputId) {
      case OutputId.Rows(int id) when Collector.getViewId(id) != id -> collectors.getOutputs();
      case OutputId.Rows(int id) -> keyedTables.containsKey(id) ? keyedTables : views;
      case OutputId.DeadLetters _ -> deadLetters;
    };
  }

  private void putOutput(OutputProgress output) {
    if (output.findCollectedLog().isPresent()) {
      collectors.addOutput(output);
      return;
    }
    Map<Integer, OutputProgress> outputs =
        output.findTableLog().isPresent() ? keyedTables : getOutputsLike(output.getId());
    outputs.put(output.getId().definitionId(), output);
  }

  /** Takes a new lost interval out of the windows of all views. */
  void applyLostHistory() {
    listOutputs().forEach(output -> output.setLostHistory(results.getLostHistory()));
    // Lost events that are sent again reach their steps, so only the running state begins again.
    long endMillis = results.getLostHistory().intervals().getLast().endMillis();
    for (EventSteps steps : eventSteps) {
      steps
          .getOutput()
          .findStateLog()
          .ifPresent(log -> log.addRestart(steps.getOutput().getWindowEnd(endMillis - 1)));
    }
  }

  /** Returns whether a dropped view with the name of this one had a gap at {@code offset}. */
  public boolean isLostInDroppedView(int viewId, int partition, long offset) {
    return findOutput(new OutputId.Rows(viewId))
        .filter(output -> droppedOffsets.isLost(output.getName(), partition, offset))
        .isPresent();
  }

  List<OutputProgress> listOutputs() {
    List<OutputProgress> outputs = new ArrayList<>(deadLetters.values());
    outputs.addAll(keyedTables.values());
    outputs.addAll(views.values());
    outputs.addAll(collectors.getOutputs().values());
    return outputs;
  }

  @Nullable TableInput findTable(int tableId) {
    return tables.get(tableId);
  }

  CatalogSwitch planSwitch(
      Catalog current, Catalog next, ClusterSettings settings, long nowMillis, int entryVersion) {
    return new CatalogSwitch(
        collectors.createScanCatalog(current),
        collectors.planScanCatalog(current, next),
        tables,
        collectors.getScanningOutputs(),
        innerViews,
        settings,
        nowMillis,
        entryVersion);
  }

  /** Returns why the views by event time cannot follow {@code next}. */
  Optional<String> findEventTimeRefusalReason(Catalog current, Catalog next) {
    return innerViews
        .findRefusalReason(current, next)
        .or(() -> collectors.findRefusalReason(current, next));
  }

  /** Starts the outputs that {@code catalog} adds, and stops those that it drops. */
  void applyCatalog(
      Catalog catalog,
      ClusterSettings settings,
      long nowMillis,
      int entryVersion,
      StateListener listener) {
    catalog.tables().forEach(this::forgetEventTimes);
    this.catalog = catalog;
    for (TableDefinition table : catalog.tables()) {
      if (tables.putIfAbsent(table.id(), new TableInput(settings.partitionCount())) == null) {
        addOutput(
            new OutputId.DeadLetters(table.id()),
            table.name(),
            OutputProgress.Version.forDeadLetters(table, settings),
            nowMillis);
        if (table.isKeyed()) {
          ViewDefinition view = RowView.create(table);
          addOutput(
              view.getOutputId(),
              view.name(),
              OutputProgress.Version.forView(view, settings),
              nowMillis);
          findOutput(view.getOutputId()).orElseThrow().setLostHistory(results.getLostHistory());
        }
      }
    }
    if (entryVersion > 4) {
      advanceColumnSwitches(catalog, nowMillis);
    }
    List<ViewDefinition> newViews =
        catalog.views().stream().filter(view -> !views.containsKey(view.id())).toList();
    for (ViewDefinition view : catalog.views()) {
      if (!views.containsKey(view.id())) {
        OutputProgress.Version version = OutputProgress.Version.forView(view, settings);
        if (view.isDerived()) {
          innerViews.startFamily(view, catalog, settings, results.getLostHistory(), nowMillis);
        } else if (view.window().isByEventTime()) {
          putOutput(planStart(view.tableId(), nowMillis).createOutput(view, version));
        } else {
          startView(view, settings, nowMillis, entryVersion);
        }
        results.createStream(view.id(), version.partitionCount());
        droppedOffsets.continueStream(view.name(), results.findStream(view.id()).orElseThrow());
        results.skipLostOffsets(view.id());
      }
      if (view.isByEventTime()) {
        innerViews.switchByEventTime(view, settings, entryVersion);
        for (ViewDefinition scan : view.listScans()) {
          planStart(scan.tableId(), nowMillis)
              .applyView(collectors.getSteps(scan.id()), scan, settings, entryVersion)
              .ifPresent(collector -> startView(collector, settings, nowMillis, entryVersion));
        }
      }
    }
    tables.keySet().retainAll(catalog.tables().stream().map(TableDefinition::id).toList());
    for (OutputProgress output : List.copyOf(keyedTables.values())) {
      if (isDropped(output)) {
        keyedTables.remove(output.getId().definitionId());
        output.getPendingWindows().values().forEach(this::discard);
        output.findTableLog().orElseThrow().delete(chunks);
      }
    }
    List<Integer> viewIds = catalog.views().stream().map(ViewDefinition::id).toList();
    for (OutputProgress output : List.copyOf(views.values())) {
      int viewId = output.getId().definitionId();
      if (output.findInnerRole().isEmpty() && !viewIds.contains(viewId)) {
        if (entryVersion > 4) {
          droppedOffsets.addStream(output.getName(), results.findStream(viewId).orElseThrow());
        }
        dropView(output, listener);
      }
    }
    indexViews();
    newViews.forEach(view -> StateCopy.planCopies(view, catalog, views));
  }

  /** The input before a new or changed WATERMARK column can have any time that was accepted. */
  private void forgetEventTimes(TableDefinition next) {
    TableInput input = tables.get(next.id());
    boolean keepsTime =
        catalog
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

  /** Adds the output of a view by arrival time. */
  private void startView(
      ViewDefinition view, ClusterSettings settings, long nowMillis, int entryVersion) {
    OutputId outputId = view.getOutputId();
    OutputProgress.Version version = OutputProgress.Version.forView(view, settings);
    TableDefinition table = catalog.findTable(view.tableId()).orElseThrow();
    TableInput input = Objects.requireNonNull(tables.get(table.id()));
    if (input.canStartEarly(view, table, nowMillis, entryVersion)) {
      putOutput(
          OutputProgress.create(
              outputId, view.name(), version, input.getLastSliceEnd(), nowMillis));
      long startMillis = findNextWindowStart(outputId).orElseThrow();
      input
          .getViewColumns()
          .addEarlyVersion(view, table, startMillis, input.getColumnSwitchMillis());
    } else {
      addOutput(outputId, view.name(), version, nowMillis);
    }
    findOutput(outputId).orElseThrow().setLostHistory(results.getLostHistory());
  }

  /** A scheduled column change stays only while a view remains to which its time was promised. */
  private void advanceColumnSwitches(Catalog catalog, long nowMillis) {
    tables.forEach(
        (tableId, table) -> {
          if (table.getColumnSwitchMillis() > Math.max(nowMillis, table.getLastSliceEnd())
              && views.values().stream()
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

  /**
   * Returns the repairs of the windows that an entry of version 4 gave a second version. Only a
   * state that has applied that entry knows the first one, so the leader sends it to all in a
   * command.
   */
  public List<Command> listVersionRepairs() {
    List<Command> repairs = new ArrayList<>();
    for (OutputProgress output : views.values()) {
      for (PendingWindow window : output.getPendingWindows().values()) {
        OutputProgress.Version scheduled = output.getVersion(window.startMillis());
        if (!scheduled.isDerived()
            && scheduled.tableId() != window.tableId()
            && window instanceof ViewWindow viewWindow) {
          long inputEndMillis =
              window
                  .streamIntervals()
                  .mapToLong(PendingInterval::getOwnInputEndMillis)
                  .max()
                  .orElseThrow();
          repairs.add(
              new Command.RestoreWindowVersion(
                  viewWindow.view(), window.startMillis(), inputEndMillis));
        }
      }
    }
    return repairs;
  }

  boolean restoreVersion(Command.RestoreWindowVersion command, ClusterSettings settings) {
    ViewDefinition view = command.view();
    OutputProgress output = views.get(view.id());
    if (output == null
        || !(output.getPendingWindows().get(command.startMillis()) instanceof ViewWindow window)
        || output.getVersion(command.startMillis()).windowMillis() != view.windowMillis()) {
      return false;
    }
    OutputProgress.Version version = OutputProgress.Version.forView(view, settings);
    output.insertVersion(command.startMillis(), version);
    for (PendingInterval interval : window.streamIntervals().toList()) {
      boolean keepsResults =
          isCompletePane(interval) && interval.startMillis() < command.inputEndMillis();
      if (!keepsResults) {
        releaseChunks(interval.removeResults());
      }
      releaseSlices(interval, interval.removeSlicesOfOtherTables(view.tableId()));
    }
    window.restoreVersion(version, command.inputEndMillis());
    return true;
  }

  /**
   * Gives a view's unpublished windows the functions of its latest version. Each incomplete
   * interval that this changes starts a new generation, so that no result mixes two versions.
   */
  void rebindFunctions(int viewId) {
    OutputProgress output = findOutput(new OutputId.Rows(viewId)).orElseThrow();
    if (output.getVersions().size() == 1 && output.findCollectedLog().isEmpty()) {
      return;
    }
    // A collector gets the functions of its view.
    OutputProgress owner = Objects.requireNonNull(views.get(Collector.getViewId(viewId)));
    var rebinder = new FunctionRebinder(owner.getLatestVersion().getValue().view().orElseThrow());
    if (!output.rebindVersions(rebinder)) {
      return;
    }
    for (PendingWindow window : output.getPendingWindows().values()) {
      OutputProgress.Version version = output.getVersion(window.startMillis());
      if (window instanceof ViewWindow viewWindow
          && !version.view().orElseThrow().equals(viewWindow.view())) {
        window
            .streamIntervals()
            .filter(interval -> !interval.isComplete())
            .forEach(interval -> releaseChunks(interval.startGeneration()));
        viewWindow.setVersion(version);
      }
    }
    Map<TablePlan, TablePlan> reboundPlans = new HashMap<>();
    for (Slice slice : slices) {
      slice.setPlan(
          reboundPlans.computeIfAbsent(slice.plan(), plan -> rebinder.rebindPlan(plan, viewId)));
    }
  }

  private void indexViews() {
    scanCatalog = collectors.createScanCatalog(catalog);
    eventSteps = views.values().stream().flatMap(view -> view.findEventSteps().stream()).toList();
    joiningViews =
        collectors.getScanningOutputs().values().stream()
            .filter(view -> view.joinsTable(_ -> true))
            .toList();
    views.values().forEach(view -> view.openStateLog(keyGroups.get()));
    stateLogs = views.values().stream().flatMap(view -> view.findStateLog().stream()).toList();
    orderedViews = innerViews.listInPublicationOrder();
    joinedTableIds =
        catalog.views().stream()
            .filter(ViewDefinition::isByEventTime)
            .map(view -> view.listScans().stream().map(ViewDefinition::tableId).distinct().toList())
            .filter(tableIds -> tableIds.size() > 1)
            .toList();
    partitionCounts =
        views.keySet().stream()
            .filter(id -> results.findStream(id).isPresent())
            .collect(
                Collectors.toUnmodifiableMap(
                    id -> id, id -> results.findStream(id).orElseThrow().getPartitionCount()));
  }

  /** The first window is the earliest that has not ended and that no existing slice overlaps. */
  private void addOutput(OutputId id, String name, OutputProgress.Version version, long nowMillis) {
    long earliestStart =
        Objects.requireNonNull(tables.get(version.tableId())).getEarliestSwitchMillis();
    putOutput(OutputProgress.create(id, name, version, earliestStart, nowMillis));
  }

  private void dropView(OutputProgress output, StateListener listener) {
    int viewId = output.getId().definitionId();
    tables.values().forEach(table -> table.getViewColumns().endEarlyVersions(viewId, 0));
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
    innerViews.listFamily(output).forEach(this::removeView);
  }

  private void removeView(OutputProgress output) {
    output
        .findEventSteps()
        .ifPresent(steps -> List.copyOf(steps.getLogs()).forEach(this::removeCollector));
    views.remove(output.getId().definitionId());
    output.getPendingWindows().values().stream()
        .flatMap(PendingWindow::streamIntervals)
        .forEach(this::discard);
    output.findDerivedInput().ifPresent(input -> releaseChunks(input.listChunks()));
    output.findStateLog().ifPresent(log -> log.deleteBefore(Long.MAX_VALUE, chunks));
  }

  private void removeCollector(CollectedLog log) {
    collectors.removeOutput(log);
    tables
        .values()
        .forEach(table -> table.getViewColumns().endEarlyVersions(log.getCollector().id(), 0));
    log.getOutput().getPendingWindows().values().forEach(this::discard);
    log.delete(chunks);
  }

  /**
   * Gives up a closed interval, and with a pane also its window. The window keeps its own slices
   * until it is published, as any other does.
   */
  void skipInterval(PendingInterval interval) {
    if (interval instanceof DeadLetterWindow window) {
      raiseInputBound(
          window, findWatermark(window.tableId()).map(Watermark::getHorizonMillis).orElse(0L));
    }
    findEventSteps(interval.outputId())
        .ifPresent(steps -> steps.getLogs().forEach(log -> log.cancelCompaction(chunks)));
    releaseChunks(interval.skip());
    if (interval instanceof Pane pane) {
      releaseSlices(pane);
      if (pane.getWindow() instanceof StepWindow step) {
        step.removePane(pane);
        skipState(step, pane.startMillis(), pane.endMillis());
      } else {
        skipInterval(pane.getWindow());
      }
    }
  }

  /** Gives up a span of the input of a view with running state, which begins again after it. */
  void skipState(StepWindow step, long startMillis, long endMillis) {
    releaseChunks(step.getLog().skipInput(startMillis, endMillis));
  }

  /** Discards the results of an interval that still has its input, so that it is merged again. */
  void restartInterval(PendingInterval interval) {
    releaseChunks(interval.startGeneration());
  }

  private void discard(PendingInterval interval) {
    releaseSlices(interval);
    releaseChunks(interval.listResultChunks());
  }

  /**
   * Discards the unpublished dead letters of dropped tables that need a lost chunk. Nothing else
   * could release that chunk, so a drain of its replicas would never end. A window stays while a
   * view can add to it.
   */
  void discardLostDeadLetters(LongPredicate isLost) {
    for (OutputProgress output : deadLetters.values()) {
      if (isDropped(output)) {
        for (PendingWindow window : List.copyOf(output.getPendingWindows().values())) {
          if (window.getSlices().stream().noneMatch(Slice::awaitsViewDeadLetters)
              && window.streamChunkIds().anyMatch(isLost::test)) {
            output.getPendingWindows().remove(window.startMillis());
            discard(window);
          }
        }
      }
    }
  }

  private void releaseChunks(List<Command.CommitResult> commands) {
    commands.forEach(
        command -> command.chunk().ifPresent(chunk -> chunks.release(chunk.chunkId())));
  }

  /** Frees the staged chunks of incarnations that are no longer live. */
  void releaseAbandonedChunks(NodeTable nodes) {
    Stream.concat(listIncompleteIntervals().stream(), listCompactions().stream())
        .forEach(interval -> releaseAbandonedChunks(interval, nodes));
  }

  private void releaseAbandonedChunks(PendingInterval interval, NodeTable nodes) {
    releaseChunks(
        interval.getResults().removeStaged(incarnation -> nodes.findLive(incarnation).isPresent()));
  }

  void addInput(
      int tableId, InputChunk chunk, Catalog catalog, boolean isVersion3, StateListener listener) {
    TableInput table = Objects.requireNonNull(tables.get(tableId));
    Slice slice = table.findOpenSlice();
    if (slice == null) {
      slice = createSlice(tableId, table, catalog, chunk.arrivalMillis(), isVersion3);
      addSlice(slice);
    }
    listener.onInputCommitted(slice, slice.add(chunk), chunk);
  }

  Slice createSlice(
      int tableId, TableInput input, Catalog catalog, long nowMillis, boolean isVersion3) {
    long start = input.getLastSliceEnd();
    long end = Long.MAX_VALUE;
    List<ViewDefinition> activeViews = new ArrayList<>();
    for (OutputProgress output : listOutputs()) {
      if (output.isByArrivalTime() && output.readsTable(tableId)) {
        start = Math.max(start, output.getWindowStart(nowMillis));
        end = Math.min(end, getSliceEnd(output, nowMillis));
      }
      if (output.takesInput(tableId, nowMillis)) {
        output.getVersion(nowMillis).view().ifPresent(activeViews::add);
      }
    }
    TableDefinition table =
        input.findReplacedDefinition(nowMillis).or(() -> catalog.findTable(tableId)).orElseThrow();
    TablePlan plan = input.getViewColumns().createPlan(table, activeViews, nowMillis);
    long watermarkMillis = input.getWatermark().pinInSlice(plan.table(), end);
    return new Slice(plan, start, end, isVersion3, featureLevels.getCommittedLevel())
        .withWatermark(watermarkMillis);
  }

  private static long getSliceEnd(OutputProgress output, long nowMillis) {
    long windowEnd = output.getWindowEnd(nowMillis);
    boolean isView = output.getId() instanceof OutputId.Rows;
    for (long leadMillis : EARLY_SLICE_LEAD_MILLIS) {
      if (isView
          && 3 * leadMillis <= 2 * output.getVersion(nowMillis).windowMillis()
          && nowMillis < windowEnd - leadMillis) {
        return windowEnd - leadMillis;
      }
    }
    return windowEnd;
  }

  /** Adds {@code slice} to each unpublished window or incomplete pane that contains it. */
  private void addSlice(Slice slice) {
    slices.add(slice);
    openSlices.add(slice);
    TableInput table = tables.get(slice.tableId());
    if (table != null) {
      table.setOpenSlice(slice);
    }
    for (OutputProgress output : listOutputs()) {
      if (output.takesInput(slice.tableId(), slice.startMillis())
          && output
              .findStateLog()
              .filter(log -> log.containsInput(slice.startMillis()))
              .isEmpty()) {
        PendingInterval interval =
            output
                .getOrCreateWindow(slice.startMillis(), keyGroups.get())
                .getOrCreateInterval(slice.startMillis());
        if (!isCompletePane(interval)) {
          interval.addSlice(slice);
        }
      }
    }
  }

  /** Such a pane has replaced its input. A window keeps its input until it is published. */
  private static boolean isCompletePane(PendingInterval interval) {
    return interval instanceof Pane && interval.isComplete();
  }

  /**
   * Accepts chunks of results that cover a closed window or pane exactly, until their group has a
   * complete one.
   */
  boolean addResultChunk(Command.CommitResult result, NodeTable nodes, long nowMillis) {
    ResultHeader header = result.header();
    PendingInterval interval = findInterval(header.intervalId()).orElse(null);
    if (interval == null
        || interval.isComplete()
        || interval.getGeneration() != header.generation()
        || !interval.isClosed(nowMillis)
        || header.group() >= interval.getResultGroupCount()
        || interval.hasResult(header.group())
        || !interval.acceptsRecordCount(header.group(), header.recordCount())
        || !interval.getResults().add(result)) {
      return false;
    }
    result.chunk().ifPresent(chunk -> chunks.add(chunk, 1));
    if (interval instanceof DeadLetterWindow window) {
      header
          .steps()
          .ifPresent(steps -> raiseInputBound(window, steps.eventTimes().greatestMillis()));
    }
    if (interval.hasResult(header.group())) {
      releaseAbandonedChunks(interval, nodes);
      releaseChunks(interval.checkResults());
    }
    if (isCompletePane(interval)) {
      moveDeadLetters(interval, nowMillis);
      releaseSlices(interval);
      if (interval instanceof Pane pane && pane.getWindow() instanceof StepWindow step) {
        releaseChunks(step.commitPane(pane));
      }
    }
    return true;
  }

  private void raiseInputBound(DeadLetterWindow window, long timeMillis) {
    findWatermark(window.tableId()).ifPresent(watermark -> watermark.raiseInputBound(timeMillis));
  }

  /** The dead letters of a view are published with those of its table in the same second. */
  private void moveDeadLetters(PendingInterval interval, long nowMillis) {
    if (interval.getWindow() instanceof ViewWindow window) {
      List<Command.CommitResult> moved = interval.removeDeadLetters();
      if (!moved.isEmpty()) {
        // No second of a table waits for the rows of inner views, so these join the present one.
        boolean isDerived = window.view().isDerived();
        int tableId =
            isDerived ? innerViews.getTableId(window.outputId().definitionId()) : window.tableId();
        OutputProgress output = Objects.requireNonNull(deadLetters.get(tableId));
        ((DeadLetterWindow)
                output.getOrCreateWindow(
                    isDerived ? nowMillis : interval.endMillis() - 1, keyGroups.get()))
            .addViewDeadLetters(moved);
      }
    }
  }

  /**
   * Entry version 3 published the dead letters of each second, and kept its input for longer
   * windows. Other records can fail under the present rules, so those seconds get dead letters once
   * more. Returns whether there are any such seconds.
   */
  boolean reopenDeadLetters() {
    boolean hasReopened = false;
    for (Slice slice : slices) {
      OutputProgress output = deadLetters.get(slice.tableId());
      if (output != null && slice.lacksDeadLetterWindow()) {
        hasReopened = true;
        slice.removeCompleteViews();
        output.reopenWindow(slice.startMillis(), keyGroups.get()).addSlice(slice);
      }
    }
    return hasReopened;
  }

  /**
   * The rows join the oldest unpublished window, or else the last ended one, which has no input.
   */
  boolean appendDeadLetters(Command.AppendDeadLetters rows, long nowMillis) {
    OutputProgress output = deadLetters.get(rows.tableId());
    if (output == null) {
      return false;
    }
    PendingWindow window =
        output.getPendingWindows().isEmpty()
            ? output.reopenWindow(nowMillis - DeadLetterWindow.LENGTH_MILLIS, keyGroups.get())
            : output.getPendingWindows().firstEntry().getValue();
    ResultHeader header =
        new ResultHeader(window.getId(), 0, 0, true, rows.rowCount(), 0, rows.recordCount(), 0, 0);
    ((DeadLetterWindow) window)
        .addViewDeadLetters(List.of(new Command.CommitResult(header, Optional.of(rows.chunk()))));
    chunks.add(rows.chunk(), 1);
    return true;
  }

  void closeSlices(long nowMillis) {
    openSlices.forEach(slice -> slice.closeIfEnded(nowMillis));
    openSlices.removeIf(Slice::isClosed);
  }

  void publishWindows(long nowMillis, boolean isVersion3, StateListener listener) {
    for (StateLog log : stateLogs) {
      log.findPendingCopy()
          .ifPresent(
              copy ->
                  releaseChunks(
                      copy.tryComplete(
                          log,
                          Optional.ofNullable(views.get(copy.sourceId())),
                          chunks,
                          nowMillis)));
    }
    for (OutputProgress output : keyedTables.values()) {
      publishWindows(output, nowMillis, listener);
      output
          .findTableLog()
          .orElseThrow()
          .update(chunks, getMinVersionMillis(output.getId().definitionId(), nowMillis));
    }
    for (OutputProgress output : collectors.getOutputs().values()) {
      publishWindows(output, nowMillis, listener);
    }
    for (EventSteps steps : eventSteps) {
      if (steps.findCheckMillis().isPresent()
          && planStart(steps.getTableId(), nowMillis).trySettle(steps)) {
        indexViews();
      }
      steps.seal(findWatermark(steps.getTableId()).orElseThrow().getMillis(), nowMillis);
    }
    // Version 3 published dead letters first, and its retention deletes in publication order.
    for (OutputProgress output : isVersion3 ? listOutputs() : orderedViews) {
      output
          .findDerivedInput()
          .ifPresent(input -> input.readFinishedWindows(new InnerRowReader(nowMillis, listener)));
      publishWindows(output, nowMillis, listener);
    }
    List<OutputProgress> endedViews =
        orderedViews.stream()
            .filter(view -> view.getNextWindowStart() >= view.getEndMillis())
            .toList();
    if (!endedViews.isEmpty()) {
      endedViews.forEach(this::removeView);
      indexViews();
    }
    for (OutputProgress output : deadLetters.values()) {
      publishWindows(output, nowMillis, listener);
    }
    stateLogs.forEach(log -> log.update(chunks));
    eventSteps.forEach(steps -> updateCollectors(steps, nowMillis));
    // A dropped table's dead letters are still published.
    deadLetters
        .values()
        .removeIf(output -> isDropped(output) && output.getPendingWindows().isEmpty());
  }

  /**
   * Deletes what the unpublished steps do not need, which can be the collector of a replaced view.
   */
  private void updateCollectors(EventSteps steps, long nowMillis) {
    steps.removePublished(nowMillis);
    long publishedMillis = steps.getOutput().getNextWindowStart();
    steps.getLogs().forEach(log -> log.update(chunks, publishedMillis));
    while (steps.getLogs().getFirst().getAssignment().endMillis() <= publishedMillis) {
      removeCollector(steps.getLogs().getFirst());
      indexViews();
    }
  }

  /** Returns the earliest version of a keyed table that a window, also of a new view, can join. */
  private long getMinVersionMillis(int tableId, long nowMillis) {
    long minMillis = Lookup.getVersionMillis(nowMillis);
    for (OutputProgress view : joiningViews) {
      long versionMillis =
          Math.min(
              Lookup.getVersionMillis(view.getWindowEnd(view.getNextWindowStart())),
              Lookup.getRecordVersionMillis(view.getMinArrivalMillis()));
      if (versionMillis < minMillis && view.joinsTable(id -> id == tableId)) {
        minMillis = versionMillis;
      }
    }
    return minMillis;
  }

  /** Returns the views that join a keyed table, before or after their aggregate. */
  public List<Integer> listJoiningViewIds(int tableId) {
    return joiningViews.stream()
        .filter(view -> view.joinsTable(id -> id == tableId))
        .map(view -> view.getId().definitionId())
        .toList();
  }

  /** Returns the columns that views and their unpublished windows join before the aggregate. */
  public List<Projection> listProjections() {
    return joiningViews.stream().flatMap(OutputProgress::streamProjections).distinct().toList();
  }

  private boolean isDropped(OutputProgress tableOutput) {
    return !tables.containsKey(tableOutput.getId().definitionId());
  }

  private void publishWindows(OutputProgress output, long nowMillis, StateListener listener) {
    long openStart = output.getWindowStart(output.getClockMillis(nowMillis));
    Optional<TableLog> tableLog = output.findTableLog();
    Optional<CollectedLog> collectedLog = output.findCollectedLog();
    while (createSteps(output, nowMillis) < openStart) {
      Map.Entry<Long, PendingWindow> first = output.getPendingWindows().firstEntry();
      if (first == null || first.getKey() > output.getNextWindowStart()) {
        long windowCount = output.countEqualWindows(first == null ? openStart : first.getKey());
        if (tableLog.isEmpty() && collectedLog.isEmpty()) {
          publishResults(output, windowCount, List.of(), nowMillis, listener);
        }
        output.advance(windowCount);
        collectedLog.ifPresent(log -> reportInput(log, EventTimes.NONE));
        continue;
      }
      PendingWindow window = first.getValue();
      if (!window.isPublishable()) {
        return;
      }
      moveDeadLetters(window, nowMillis);
      EventTimes times = EventTimes.NONE;
      if (tableLog.isPresent()) {
        tableLog.get().addWindow(window);
      } else if (collectedLog.isPresent()) {
        times =
            collectors
                .getSteps(output.getId().definitionId())
                .addWindow(collectedLog.get(), window);
      } else {
        publishResults(output, 1, window.listPublishedResults(), nowMillis, listener);
      }
      output.advance(1);
      if (collectedLog.isPresent()) {
        reportInput(collectedLog.get(), times);
      }
      window.getPanes().forEach(this::discard);
      releaseSlices(window);
    }
  }

  /**
   * Creates the intervals that have no slices, and returns the start of the first unpublished
   * window.
   */
  private long createSteps(OutputProgress output, long nowMillis) {
    output
        .findEventSteps()
        .ifPresentOrElse(
            steps -> steps.advanceIntervals(keyGroups.get(), nowMillis).forEach(this::skipInterval),
            () -> output.createStepsWithoutInput(output.getClockMillis(nowMillis)));
    output.findDerivedInput().ifPresent(input -> input.closeIntervals(nowMillis));
    return output.getNextWindowStart();
  }

  /** The results of an inner view go to its reader instead. */
  private void publishResults(
      OutputProgress output,
      long windowCount,
      List<List<Command.CommitResult>> groups,
      long nowMillis,
      StateListener listener) {
    if (output.findInnerRole().isPresent()) {
      innerViews.passToReader(output, windowCount, groups);
    } else {
      results.publish(output, windowCount, groups, nowMillis, listener::onPublished);
    }
  }

  /** Applies the finished windows of inner views to their reader, in one entry. */
  private final class InnerRowReader implements DerivedInput.Effects {
    private final long nowMillis;
    private final StateListener listener;

    InnerRowReader(long nowMillis, StateListener listener) {
      this.nowMillis = nowMillis;
      this.listener = listener;
    }

    /** Each unit is reported once, because it already has all its chunks. */
    @Override
    public void addSlice(ViewDefinition view, long endMillis, List<InputChunk> rows) {
      Slice slice =
          new Slice(
              view.createInputPlan(),
              endMillis - 1,
              endMillis,
              false,
              featureLevels.getCommittedLevel());
      rows.forEach(slice::add);
      WindowTable.this.addSlice(slice);
      openSlices.remove(slice);
      slice.closeAt(nowMillis);
      slice
          .getUnits()
          .forEach(unit -> listener.onInputCommitted(slice, unit, unit.getChunks().getFirst()));
    }

    @Override
    public long skipInput(OutputProgress output, long timeMillis, long recordCount) {
      PendingWindow window = output.getOrCreateWindow(timeMillis, keyGroups.get());
      PendingInterval interval = window.getOrCreateInterval(timeMillis);
      window.addReleasedRecords(recordCount);
      skipInterval(interval);
      return window instanceof StepWindow ? interval.endMillis() : window.endMillis();
    }

    @Override
    public void releaseChunks(List<Command.CommitResult> unread) {
      WindowTable.this.releaseChunks(unread);
    }

    @Override
    public long restartInnerViews(ViewDefinition view) {
      return innerViews.restartState(view, this::releaseChunks);
    }
  }

  /** Tells the watermark what a collector has found in the input before its next window. */
  private void reportInput(CollectedLog log, EventTimes times) {
    findWatermark(log.getCollector().tableId())
        .orElseThrow()
        .addInput(log.getOutput().getNextWindowStart(), times);
  }

  private void releaseSlices(PendingInterval interval) {
    releaseSlices(interval, interval.removeSlices());
  }

  private void releaseSlices(PendingInterval interval, List<Slice> removed) {
    for (Slice slice : removed) {
      if (slice.release(interval)) {
        slices.remove(slice);
        slice.listChunks().forEach(chunk -> chunks.release(chunk.chunkId()));
      }
    }
  }

  void restore(WireReader reader, Catalog catalog, long nowMillis) {

    this.catalog = catalog;
    boolean isVersion3 = reader.getVersion() == 3;
    droppedOffsets.restore(reader);
    for (int count = reader.readCount(); count > 0; count--) {
      tables.put(reader.readVarInt(), TableInput.readFrom(reader));
    }
    reader
        .readList(
            input ->
                OutputProgress.readFrom(input, catalog, keyGroups.get(), results.getLostHistory()))
        .forEach(this::putOutput);
    indexViews();
    List<TablePlan> plans = SlicePlanCodec.readPlans(catalog, reader);
    for (int count = reader.readCount(); count > 0; count--) {
      Slice slice =
          new Slice(
              plans.get(reader.readVarInt()),
              reader.readVarLong(),
              reader.readVarLong(),
              isVersion3 || reader.readBoolean(),
              reader.getVersion() > 8 ? reader.readVarInt() : FeatureRange.FIRST_LEVEL);
      slice.withWatermark(reader.getVersion() > 8 ? reader.readVarLong() : 0);
      reader.readList(InputChunk::readFrom).forEach(slice::add);
      addSlice(slice);
    }
    closeSlices(nowMillis);
    if (isVersion3) {
      PendingWindow.readChunks(reader).forEach(this::restoreVersion3Chunk);
    }
  }

  private void restoreVersion3Chunk(Command.CommitResult result) {
    PendingInterval window = findInterval(result.header().intervalId()).orElseThrow();
    window.getResults().add(result);
    releaseChunks(window.checkResults());
  }

  void writeTo(WireWriter writer, Catalog catalog) {
    droppedOffsets.writeTo(writer);
    writer.writeVarInt(tables.size());
    tables.forEach((tableId, table) -> table.writeTo(writer.writeVarInt(tableId)));
    writer.writeList(listOutputs(), OutputProgress::writeTo);
    List<TablePlan> plans = slices.stream().map(Slice::plan).distinct().toList();
    SlicePlanCodec.writePlans(plans, catalog, writer);
    writer.writeVarInt(slices.size());
    for (Slice slice : slices) {
      writer.writeVarInt(plans.indexOf(slice.plan())).writeVarLong(slice.startMillis());
      writer.writeVarLong(slice.endMillis()).writeBoolean(slice.hasJointDeadLetters());
      writer.writeVarInt(slice.getFeatureLevel()).writeVarLong(slice.getWatermarkMillis());
      writer.writeList(slice.listChunks(), InputChunk::writeTo);
    }
  }
}
