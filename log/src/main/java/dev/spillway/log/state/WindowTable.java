package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.catalog.TableInput;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.membership.FeatureLevels;
import dev.spillway.log.state.membership.KeyGroupOwners;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.window.Compaction;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.TableLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers queries about the unpublished windows and their input. Only this package can reach the
 * parts that change them: {@link SliceTable} takes the input, {@link IntervalCommitter} the
 * results, {@link WindowPublisher} publishes, and {@link OutputLifecycle} follows the catalog.
 */
public final class WindowTable {
  final OutputTable outputs;
  final SliceTable slices;
  final IntervalCommitter committer;
  final OutputLifecycle lifecycle;
  final WindowPublisher publisher;
  final WindowMigration migration;
  private final ResultIndex results;

  WindowTable(
      ChunkTable chunks,
      ResultIndex results,
      FeatureLevels featureLevels,
      Supplier<KeyGroups> keyGroups) {
    this.results = results;
    outputs = new OutputTable(results, keyGroups);
    slices = new SliceTable(outputs, chunks, featureLevels);
    committer = new IntervalCommitter(outputs, slices, chunks);
    lifecycle = new OutputLifecycle(outputs, slices, chunks, results, featureLevels);
    publisher =
        new WindowPublisher(outputs, slices, committer, lifecycle, chunks, results, featureLevels);
    migration = new WindowMigration(outputs, slices, chunks);
  }

  /** Returns the slices that a window or pane still needs, in the order of their first batch. */
  public Collection<Slice> getSlices() {
    return slices.getSlices();
  }

  /** Returns a new list: first the tables' dead letters, and each output's windows by start. */
  public List<PendingWindow> getPendingWindows() {
    List<PendingWindow> windows = new ArrayList<>();
    outputs.listOutputs().forEach(output -> windows.addAll(output.getPendingWindows().values()));
    return windows;
  }

  /** Returns the windows and panes that lack results, those of each output by their end. */
  public List<PendingInterval> listIncompleteIntervals() {
    return outputs.listIncompleteIntervals();
  }

  public Optional<PendingInterval> findInterval(IntervalId id) {
    return outputs.findInterval(id);
  }

  /** Returns the log of each view that has running state, or has had it, by ascending view id. */
  public List<StateLog> getStateLogs() {
    return outputs.getStateLogs();
  }

  public Optional<StateLog> findStateLog(int viewId) {
    return Optional.ofNullable(outputs.views.get(viewId)).flatMap(OutputProgress::findStateLog);
  }

  /** Returns the steps of each view by event time, by ascending view id. */
  public List<EventSteps> getEventSteps() {
    return outputs.getEventSteps();
  }

  public Optional<EventSteps> findEventSteps(OutputId outputId) {
    return outputs.findEventSteps(outputId);
  }

  public Optional<Watermark> findWatermark(int tableId) {
    return outputs.findWatermark(tableId);
  }

  /**
   * Returns the catalog with the views that executors run: for a view by event time, its
   * collectors.
   */
  public Catalog getScanCatalog() {
    return outputs.getScanCatalog();
  }

  /** Keeps a join by event time from waiting forever for a table that never gets input. */
  void startJoinedWatermarks(long nowMillis) {
    for (List<Integer> tableIds : outputs.getJoinedTableIds()) {
      List<Watermark> watermarks =
          tableIds.stream().flatMap(tableId -> outputs.findWatermark(tableId).stream()).toList();
      watermarks.forEach(joined -> watermarks.forEach(other -> other.startWith(joined, nowMillis)));
    }
  }

  /** Returns the highest watermark that the views of a table allow now. */
  long getMaxWatermark(int tableId) {
    return outputs.getEventSteps().stream()
        .filter(steps -> steps.getTableId() == tableId)
        .mapToLong(EventSteps::getMaxWatermark)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the rows of a keyed table. */
  public Optional<TableLog> findTableLog(int tableId) {
    return Optional.ofNullable(outputs.keyedTables.get(tableId))
        .flatMap(OutputProgress::findTableLog);
  }

  public List<TableLog> listTableLogs() {
    return outputs.listTableLogs();
  }

  /** Returns the compactions that are in progress. */
  public List<Compaction> listCompactions() {
    return outputs.listCompactions();
  }

  /** Follows the nodes' reports and the membership, after the commands of an entry. */
  void updatePlacements(KeyGroupOwners owners, Membership membership, long nowMillis) {
    for (StateLog log : outputs.getStateLogs()) {
      if (log.getHolders().update(owners, membership, outputs.getKeyGroups())) {
        log.findLatestWindow()
            .ifPresent(step -> step.updatePlacement(log.getHolders().getPlacement(), nowMillis));
      }
    }
  }

  /** Returns the start of an output's first window that is not published. */
  public Optional<Long> findNextWindowStart(OutputId outputId) {
    return outputs.findOutput(outputId).map(OutputProgress::getNextWindowStart);
  }

  /** Returns the offset at which a view's partition began. Lower ones belong to dropped views. */
  public long getInitialOffset(int viewId, int partition) {
    return outputs
        .findOutput(new OutputId.Rows(viewId))
        .map(output -> outputs.droppedOffsets.getOffset(output.getName(), partition))
        .orElse(0L);
  }

  /** Returns the end of an output's first window that is not published. */
  public Optional<Long> findNextWindowEnd(OutputId outputId) {
    return outputs
        .findOutput(outputId)
        .map(output -> output.getWindowEnd(output.getNextWindowStart()));
  }

  /** Returns the time from which a view counts events by its definition in the catalog. */
  public Optional<Long> findDefinitionStart(int viewId) {
    return outputs
        .findOutput(new OutputId.Rows(viewId))
        .map(output -> output.getLatestVersion().getKey());
  }

  /**
   * Returns when the running state of {@code view} begins, if it does so with its definition in the
   * catalog, and so lacks the earlier input.
   */
  public Optional<Long> findStateRestart(ViewDefinition view) {
    return view.listMembers().stream()
        .filter(member -> member.window().hasRunningState())
        .flatMap(member -> Stream.ofNullable(outputs.views.get(member.id())))
        .flatMap(output -> output.findStateRestart().stream())
        .findFirst();
  }

  /** Returns {@link #findDefinitionStart} of each view, by id. */
  public Map<Integer, Long> getDefinitionStarts() {
    return outputs.views.entrySet().stream()
        .collect(
            Collectors.toUnmodifiableMap(
                Map.Entry::getKey, entry -> entry.getValue().getLatestVersion().getKey()));
  }

  /** Returns the time until which a table's input is read by replaced columns, or 0. */
  public long getColumnSwitchMillis(int tableId) {
    TableInput table = outputs.tables.get(tableId);
    return table == null ? 0 : table.getColumnSwitchMillis();
  }

  /** Returns the offset of the next record of a table's partition, if that exists. */
  public Optional<Long> findEndOffset(int tableId, int partition) {
    return Optional.ofNullable(outputs.tables.get(tableId))
        .filter(input -> input.hasPartition(partition))
        .map(input -> input.getEndOffset(partition));
  }

  /** Returns whether any input of the table has been committed. */
  public boolean hasHadInput(int tableId) {
    TableInput input = outputs.tables.get(tableId);
    return input != null && input.getLastSliceEnd() > 0;
  }

  /**
   * Returns the Kafka partition count of each view, by id. It is that of the view's first version,
   * because a consumer would notice an added partition late, and skip its first rows.
   */
  public Map<Integer, Integer> getPartitionCounts() {
    return outputs.getPartitionCounts();
  }

  /** Returns each version of a view that a present or a future slice computes. */
  Stream<ViewDefinition> listUnfinishedViews() {
    return Stream.concat(
        outputs.listOutputs().stream()
            .flatMap(output -> output.getVersions().stream())
            .flatMap(version -> version.view().stream()),
        slices.getSlices().stream().flatMap(slice -> slice.plan().views().stream()));
  }

  /** Returns the first time after {@code timeMillis} at which a window ends. */
  public long getNextBoundary(long timeMillis) {
    long boundary = Long.MAX_VALUE;
    for (OutputProgress output : outputs.listOutputs()) {
      // Nobody waits for a window of a keyed table that has no changes.
      if (output.isByArrivalTime()
          && (output.findTableLog().isEmpty() || !output.getPendingWindows().isEmpty())) {
        boundary = Math.min(boundary, output.getWindowEnd(timeMillis));
      }
    }
    return boundary;
  }

  /** Takes a new lost interval out of the windows of all views. */
  void applyLostHistory(int entryVersion) {
    outputs.listOutputs().forEach(output -> output.setLostHistory(results.getLostHistory()));
    // Lost events that are sent again reach their steps, so only the running state begins again.
    long endMillis = results.getLostHistory().intervals().getLast().endMillis();
    if (entryVersion <= 9) {
      outputs.getEventSteps().forEach(steps -> restartState(steps.getOutput(), endMillis));
      return;
    }
    // All views take the same time, so the sides of a join agree. No step after it has begun.
    long restartMillis =
        outputs.getEventSteps().stream()
            .mapToLong(steps -> steps.getSealedMillis() + 1)
            .reduce(endMillis, Math::max);
    for (OutputProgress output : outputs.views.values()) {
      if (!output.isByArrivalTime()) {
        restartState(output, restartMillis);
      }
    }
  }

  private static void restartState(OutputProgress output, long minMillis) {
    output.findStateLog().ifPresent(log -> log.addRestart(output.getWindowEnd(minMillis - 1)));
  }

  /** Returns whether a dropped view with the name of this one had a gap at {@code offset}. */
  public boolean isLostInDroppedView(int viewId, int partition, long offset) {
    return outputs
        .findOutput(new OutputId.Rows(viewId))
        .filter(output -> outputs.droppedOffsets.isLost(output.getName(), partition, offset))
        .isPresent();
  }

  @Nullable TableInput findTable(int tableId) {
    return outputs.tables.get(tableId);
  }

  /**
   * Returns the repairs of the windows that an entry of version 4 gave a second version. Only a
   * state that has applied that entry knows the first one, so the leader sends it to all in a
   * command.
   */
  public List<Command> listVersionRepairs() {
    return migration.listVersionRepairs();
  }

  /** Returns the views that join a keyed table, before or after their aggregate. */
  public List<Integer> listJoiningViewIds(int tableId) {
    return outputs.getJoiningViews().stream()
        .filter(view -> view.joinsTable(id -> id == tableId))
        .map(view -> view.getId().definitionId())
        .toList();
  }

  /** Returns the columns that views and their unpublished windows join before the aggregate. */
  public List<Projection> listProjections() {
    return outputs.getJoiningViews().stream()
        .flatMap(OutputProgress::streamProjections)
        .distinct()
        .toList();
  }

  void restore(WireReader reader, Catalog catalog, long nowMillis) {
    outputs.restore(reader, catalog);
    slices.restore(reader, catalog, nowMillis);
    if (reader.getVersion() == 3) {
      PendingWindow.readChunks(reader).forEach(migration::restoreVersion3Chunk);
    }
  }

  void writeTo(WireWriter writer, Catalog catalog) {
    outputs.writeTo(writer);
    slices.writeTo(writer, catalog);
  }
}
