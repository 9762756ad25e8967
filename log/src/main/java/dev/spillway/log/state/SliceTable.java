package dev.spillway.log.state;

import dev.spillway.codec.Release;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.catalog.SlicePlanCodec;
import dev.spillway.log.state.catalog.TableInput;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.membership.FeatureLevels;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.StateStartBinder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Assigns committed input to {@link Slice}s, and retains each slice while an interval needs it.
 *
 * <p>The invariant is that a slice lies inside one window or pane of every output that reads its
 * table. It is <em>open</em> until the sequencer's time reaches its end, then <em>closed</em>, and
 * is <em>released</em> with its chunks once the last of its intervals has let go of it.
 *
 * <p>For example, a table has a view of 1 s and one of 10 s. A batch at 12:00:00.100 opens the
 * slice that ends at 12:00:00.400. It is released once the short window and the dead letters of
 * that second are published, and the long window's first pane has committed.
 */
final class SliceTable {
  /**
   * Slices also end this long before a view's window does. Most of the window is then merged before
   * it closes, and a node's failure loses only its latest slice. See journal/close-to-commit.md.
   */
  private static final List<Long> EARLY_SLICE_LEAD_MILLIS = List.of(600L, 200L);

  private final Set<Slice> slices = new LinkedHashSet<>();
  private final List<Slice> openSlices = new ArrayList<>();
  private final OutputTable outputs;
  private final ChunkTable chunks;
  private final FeatureLevels featureLevels;

  SliceTable(OutputTable outputs, ChunkTable chunks, FeatureLevels featureLevels) {
    this.outputs = outputs;
    this.chunks = chunks;
    this.featureLevels = featureLevels;
  }

  int getCommittedLevel() {
    return featureLevels.getCommittedLevel();
  }

  Collection<Slice> getSlices() {
    return Collections.unmodifiableCollection(slices);
  }

  void addInput(
      int tableId, InputChunk chunk, Catalog catalog, boolean isVersion3, StateListener listener) {
    TableInput table = Objects.requireNonNull(outputs.tables.get(tableId));
    Slice slice = table.findOpenSlice();
    if (slice == null) {
      slice = createSlice(tableId, table, catalog, chunk.arrivalMillis(), isVersion3);
      addSlice(slice, _ -> true);
    }
    listener.onInputCommitted(slice, slice.add(chunk), chunk);
  }

  Slice createSlice(
      int tableId, TableInput input, Catalog catalog, long nowMillis, boolean isVersion3) {
    long start = input.getLastSliceEnd();
    long end = Long.MAX_VALUE;
    List<ViewDefinition> activeViews = new ArrayList<>();
    for (OutputProgress output : outputs.listOutputs()) {
      if (output.isByArrivalTime() && output.readsTable(tableId)) {
        start = Math.max(start, output.getWindowStart(nowMillis));
        end = Math.min(end, getSliceEnd(output, nowMillis));
      }
      if (output.takesInput(tableId, nowMillis)) {
        output.getVersion(nowMillis).view().ifPresent(activeViews::add);
      }
    }
    StateStartBinder binder = new StateStartBinder(outputs.views);
    activeViews.replaceAll(view -> binder.bindView(view, nowMillis));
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

  /**
   * Adds {@code slice} to each unpublished window or incomplete pane that contains it, in the
   * selected outputs.
   */
  private void addSlice(Slice slice, Predicate<OutputId> isSelected) {
    slices.add(slice);
    openSlices.add(slice);
    TableInput table = outputs.tables.get(slice.tableId());
    if (table != null) {
      table.setOpenSlice(slice);
    }
    for (OutputProgress output : outputs.listOutputs()) {
      if (output.takesInput(slice.tableId(), slice.startMillis())
          && isSelected.test(output.getId())
          && output
              .findStateLog()
              .filter(log -> log.containsInput(slice.startMillis()))
              .isEmpty()) {
        PendingInterval interval =
            output
                .getOrCreateWindow(slice.startMillis(), outputs.getKeyGroups())
                .getOrCreateInterval(slice.startMillis());
        if (!interval.isCompletePane()) {
          interval.addSlice(slice);
        }
      }
    }
  }

  /** Adds the finished rows of inner views as a closed slice of the input of {@code view}. */
  Slice addInnerRows(ViewDefinition view, long endMillis, List<InputChunk> rows, long nowMillis) {
    Slice slice =
        new Slice(
            new StateStartBinder(outputs.views).bindView(view, endMillis - 1).createInputPlan(),
            endMillis - 1,
            endMillis,
            false,
            featureLevels.getCommittedLevel());
    rows.forEach(slice::add);
    addSlice(slice, _ -> true);
    openSlices.remove(slice);
    slice.closeAt(nowMillis);
    return slice;
  }

  void closeSlices(long nowMillis) {
    openSlices.forEach(slice -> slice.closeIfEnded(nowMillis));
    openSlices.removeIf(Slice::isClosed);
  }

  /** Releases both the input and the results of {@code interval}. */
  void discard(PendingInterval interval) {
    releaseSlices(interval);
    chunks.releaseResults(interval.listResultChunks());
  }

  void releaseSlices(PendingInterval interval) {
    releaseSlices(interval, interval.removeSlices());
  }

  void releaseSlices(PendingInterval interval, List<Slice> removed) {
    for (Slice slice : removed) {
      if (slice.release(interval)) {
        slices.remove(slice);
        slice.listChunks().forEach(chunk -> chunks.release(chunk.chunkId()));
      }
    }
  }

  void restore(WireReader reader, Catalog catalog, long nowMillis) {
    boolean isVersion3 = reader.getVersion() == 3;
    List<TablePlan> plans = SlicePlanCodec.readPlans(catalog, reader);
    for (int count = reader.readCount(); count > 0; count--) {
      Slice slice =
          new Slice(
              plans.get(reader.readVarInt()),
              reader.readVarLong(),
              reader.readVarLong(),
              isVersion3 || reader.readBoolean(),
              reader.getVersion() > 8 ? reader.readVarInt() : Release.FIRST_LEVEL);
      slice.withWatermark(reader.getVersion() > 8 ? reader.readVarLong() : 0);
      reader.readList(InputChunk::readFrom).forEach(slice::add);
      // An output that has given up the slice must not take it again.
      addSlice(
          slice,
          reader.getVersion() > 9
              ? Set.copyOf(reader.readList(input -> OutputId.decode(input.readVarInt())))::contains
              : _ -> true);
    }
    closeSlices(nowMillis);
  }

  void writeTo(WireWriter writer, Catalog catalog) {
    List<TablePlan> plans = slices.stream().map(Slice::plan).distinct().toList();
    SlicePlanCodec.writePlans(plans, catalog, writer);
    writer.writeVarInt(slices.size());
    for (Slice slice : slices) {
      writer.writeVarInt(plans.indexOf(slice.plan())).writeVarLong(slice.startMillis());
      writer.writeVarLong(slice.endMillis()).writeBoolean(slice.hasJointDeadLetters());
      writer.writeVarInt(slice.getFeatureLevel()).writeVarLong(slice.getWatermarkMillis());
      writer.writeList(slice.listChunks(), InputChunk::writeTo);
      if (writer.getVersion() > 9) {
        writer.writeList(slice.listOutputIds(), (id, output) -> output.writeVarInt(id));
      }
    }
  }
}
