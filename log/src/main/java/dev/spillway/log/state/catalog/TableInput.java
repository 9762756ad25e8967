package dev.spillway.log.state.catalog;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.ColumnBindings;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.window.Slice;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The offsets and the latest slice of one table. */
public final class TableInput {
  private final long[] endOffsets;

  /** Replaced definitions with other columns, by the time until which slices use them. */
  private final NavigableMap<Long, TableDefinition> replacedDefinitions = new TreeMap<>();

  private final ViewColumns viewColumns = new ViewColumns();
  private final Watermark watermark = new Watermark();
  private long lastSliceEnd;
  private long planVersion;
  private @Nullable Slice openSlice;

  public TableInput(int partitionCount) {
    endOffsets = new long[partitionCount];
  }

  /**
   * Returns the catalog version that last changed the table, or added or changed one of its views.
   */
  public long getPlanVersion() {
    return planVersion;
  }

  public void setPlanVersion(long planVersion) {
    this.planVersion = planVersion;
  }

  public boolean hasPartition(int partition) {
    return partition >= 0 && partition < endOffsets.length;
  }

  public long getEndOffset(int partition) {
    return endOffsets[partition];
  }

  public long getMaxEndOffset() {
    return Arrays.stream(endOffsets).max().orElse(0);
  }

  /** Raises the end offset of {@code partition} to at least {@code minOffset}. */
  public void skipTo(int partition, long minOffset) {
    endOffsets[partition] = Math.max(endOffsets[partition], minOffset);
  }

  public void advance(int partition, int recordCount) {
    endOffsets[partition] += recordCount;
  }

  /** Returns the end of the latest slice, or 0. No input has arrived at or after that time. */
  public long getLastSliceEnd() {
    return lastSliceEnd;
  }

  /** Returns the first time at which a view of the table's latest definition can start. */
  public long getEarliestSwitchMillis() {
    return Math.max(lastSliceEnd, getColumnSwitchMillis());
  }

  /**
   * Returns whether {@code view}, which is compiled for {@code latest}, need not wait for that
   * definition, because the columns that it reads are in effect already. Any column can change how
   * a record is read, so no scheduled change may lie inside one of its windows.
   */
  public boolean canStartEarly(
      ViewDefinition view, TableDefinition latest, long nowMillis, int entryVersion) {
    Map<Long, TableDefinition> pending =
        replacedDefinitions.tailMap(Math.max(lastSliceEnd, nowMillis), false);
    boolean splitsWindow =
        pending.keySet().stream()
            .anyMatch(switchMillis -> !view.window().isStepBoundary(switchMillis));
    if (entryVersion < 7 || pending.isEmpty() || (entryVersion > 7 && splitsWindow)) {
      return false;
    }
    Collection<Column> columns = ColumnBindings.getUsedColumns(view, latest).values();
    return pending.values().stream()
        .allMatch(table -> Set.copyOf(table.columns()).containsAll(columns));
  }

  /**
   * Returns whether it has had input or a watermark, which a new view by event time must follow.
   */
  public boolean hasEventTimes() {
    return lastSliceEnd > 0 || watermark.getMillis() > 0;
  }

  public Watermark getWatermark() {
    return watermark;
  }

  public ViewColumns getViewColumns() {
    return viewColumns;
  }

  /** Returns the time until which slices use a replaced definition, or 0. */
  public long getColumnSwitchMillis() {
    return replacedDefinitions.isEmpty() ? 0 : replacedDefinitions.lastKey();
  }

  /** Keeps a replaced definition for the slices before {@code endMillis}. */
  void retainDefinition(TableDefinition definition, long endMillis) {
    replacedDefinitions.putIfAbsent(endMillis, definition);
  }

  /** Lets the slices from {@code startMillis} use the table's latest definition. */
  public void advanceColumnSwitch(long startMillis) {
    TableDefinition replaced =
        replacedDefinitions.tailMap(startMillis, true).firstEntry().getValue();
    replacedDefinitions.tailMap(startMillis).clear();
    replacedDefinitions.put(startMillis, replaced);
  }

  public Optional<TableDefinition> findReplacedDefinition(long timeMillis) {
    return Optional.ofNullable(replacedDefinitions.higherEntry(timeMillis))
        .map(Map.Entry::getValue);
  }

  public @Nullable Slice findOpenSlice() {
    return openSlice == null || openSlice.isClosed() ? null : openSlice;
  }

  public void setOpenSlice(Slice slice) {
    openSlice = slice;
    lastSliceEnd = Math.max(lastSliceEnd, slice.endMillis());
    replacedDefinitions.headMap(slice.startMillis(), true).clear();
    viewColumns.removeEnded(slice.startMillis());
  }

  public static TableInput readFrom(WireReader reader) {
    TableInput input = new TableInput(reader.readCount());
    Arrays.setAll(input.endOffsets, _ -> reader.readVarLong());
    input.lastSliceEnd = reader.readVarLong();
    for (int count = reader.getVersion() == 3 ? 0 : reader.readCount(); count > 0; count--) {
      input.replacedDefinitions.put(reader.readVarLong(), TablePlan.readFrom(reader).table());
    }
    input.planVersion = reader.getVersion() < 5 ? 0 : reader.readVarLong();
    if (reader.getVersion() > 6) {
      input.viewColumns.restore(reader);
    }
    if (reader.getVersion() > 8) {
      input.watermark.restore(reader);
    }
    return input;
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(endOffsets.length);
    Arrays.stream(endOffsets).forEach(writer::writeVarLong);
    writer.writeVarLong(lastSliceEnd).writeVarInt(replacedDefinitions.size());
    replacedDefinitions.forEach(
        (endMillis, table) ->
            new TablePlan(table, List.of()).writeTo(writer.writeVarLong(endMillis)));
    writer.writeVarLong(planVersion);
    viewColumns.writeTo(writer);
    watermark.writeTo(writer);
  }
}
