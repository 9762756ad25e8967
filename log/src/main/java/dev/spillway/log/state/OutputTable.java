package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.RowView;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.catalog.CollectorStart;
import dev.spillway.log.state.catalog.CollectorTable;
import dev.spillway.log.state.catalog.InnerViewTable;
import dev.spillway.log.state.catalog.TableInput;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.result.DroppedOffsets;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.window.Compaction;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.TableLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tables' inputs and the {@link OutputProgress} of every output, with the indexes over them.
 *
 * <p>An <em>output</em> is a sequence of windows: those of a view, of a collector, of a keyed
 * table's changes, or of a table's dead letters. Whoever adds or removes a view or collector must
 * call {@link #indexViews} before the indexes are read again.
 */
final class OutputTable {
  final NavigableMap<Integer, TableInput> tables = new TreeMap<>();

  final NavigableMap<Integer, OutputProgress> views = new TreeMap<>();

  /** By table id. Their order is that of publication, which replayed entries must keep. */
  final NavigableMap<Integer, OutputProgress> deadLetters =
      new TreeMap<>(Comparator.reverseOrder());

  /** The outputs of the {@link RowView}s, by table id. */
  final NavigableMap<Integer, OutputProgress> keyedTables = new TreeMap<>();

  final CollectorTable collectors = new CollectorTable(tables, views);

  final InnerViewTable innerViews = new InnerViewTable(tables, views);

  final DroppedOffsets droppedOffsets = new DroppedOffsets();

  private final ResultIndex results;

  /** Supplies the key groups of a new window. */
  private final Supplier<KeyGroups> keyGroups;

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

  OutputTable(ResultIndex results, Supplier<KeyGroups> keyGroups) {
    this.results = results;
    this.keyGroups = keyGroups;
  }

  /** Returns the key groups of a new window. */
  KeyGroups getKeyGroups() {
    return keyGroups.get();
  }

  Catalog getCatalog() {
    return catalog;
  }

  void setCatalog(Catalog catalog) {
    this.catalog = catalog;
  }

  Catalog getScanCatalog() {
    return scanCatalog;
  }

  Map<Integer, Integer> getPartitionCounts() {
    return partitionCounts;
  }

  List<StateLog> getStateLogs() {
    return stateLogs;
  }

  List<OutputProgress> getOrderedViews() {
    return orderedViews;
  }

  List<EventSteps> getEventSteps() {
    return eventSteps;
  }

  List<List<Integer>> getJoinedTableIds() {
    return joinedTableIds;
  }

  List<OutputProgress> getJoiningViews() {
    return joiningViews;
  }

  List<OutputProgress> listOutputs() {
    List<OutputProgress> outputs = new ArrayList<>(deadLetters.values());
    outputs.addAll(keyedTables.values());
    outputs.addAll(views.values());
    outputs.addAll(collectors.getOutputs().values());
    return outputs;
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

  void putOutput(OutputProgress output) {
    if (output.findCollectedLog().isPresent()) {
      collectors.addOutput(output);
      return;
    }
    Map<Integer, OutputProgress> outputs =
        output.findTableLog().isPresent() ? keyedTables : getOutputsLike(output.getId());
    outputs.put(output.getId().definitionId(), output);
  }

  boolean isDropped(OutputProgress tableOutput) {
    return !tables.containsKey(tableOutput.getId().definitionId());
  }

  Optional<PendingInterval> findInterval(IntervalId id) {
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

  List<PendingInterval> listIncompleteIntervals() {
    List<PendingInterval> intervals = new ArrayList<>();
    listOutputs()
        .forEach(output -> intervals.addAll(output.listIncompleteIntervals(Long.MAX_VALUE)));
    return intervals;
  }

  List<Compaction> listCompactions() {
    return Stream.of(
            stateLogs.stream().map(StateLog::findCompaction),
            listTableLogs().stream().map(TableLog::findCompaction),
            collectors.getOutputs().values().stream().map(OutputProgress::findCompaction))
        .flatMap(compactions -> compactions.flatMap(Optional::stream))
        .toList();
  }

  List<TableLog> listTableLogs() {
    return keyedTables.values().stream().flatMap(output -> output.findTableLog().stream()).toList();
  }

  Optional<EventSteps> findEventSteps(OutputId outputId) {
    return eventSteps.isEmpty()
        ? Optional.empty()
        : findOutput(outputId).flatMap(OutputProgress::findEventSteps);
  }

  Optional<Watermark> findWatermark(int tableId) {
    return Optional.ofNullable(tables.get(tableId)).map(TableInput::getWatermark);
  }

  CollectorStart planStart(int tableId, long nowMillis) {
    return new CollectorStart(
        catalog.findTable(tableId).orElseThrow(),
        Objects.requireNonNull(tables.get(tableId)),
        Objects.requireNonNull(deadLetters.get(tableId)),
        nowMillis);
  }

  void indexViews() {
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

  void restore(WireReader reader, Catalog catalog) {
    this.catalog = catalog;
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
  }

  void writeTo(WireWriter writer) {
    droppedOffsets.writeTo(writer);
    writer.writeVarInt(tables.size());
    tables.forEach((tableId, table) -> table.writeTo(writer.writeVarInt(tableId)));
    writer.writeList(listOutputs(), OutputProgress::writeTo);
  }
}
