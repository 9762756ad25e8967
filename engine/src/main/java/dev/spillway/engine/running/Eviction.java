package dev.spillway.engine.running;

import dev.spillway.engine.aggregate.SortedRuns;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.spill.BlockStore;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finishes the steps of a {@link Shard} that has no table in memory, by merging all its input. */
final class Eviction {
  private static final int MAX_RESIDENT_ROW_BYTES = 16 << 10;

  private final BlockStore store;

  /** The output of a step without input, until the groups change. */
  private @Nullable BlockQueue cachedRows;

  private long groupCount;
  private long tableBytes;

  /** Provides all input of a window. */
  interface Input {
    void addTo(GroupSorter sorter);
  }

  /** {@code groupCount} and {@code tableBytes} are those of the shard's last table. */
  Eviction(BlockStore store, long groupCount, long tableBytes) {
    this.store = store;
    this.groupCount = groupCount;
    this.tableBytes = tableBytes;
  }

  /** Returns the number of groups when they were last merged. */
  long getGroupCount() {
    return groupCount;
  }

  /** Returns an estimate of the memory of a table with those groups. */
  long getTableBytes() {
    return tableBytes;
  }

  long getMemoryBytes() {
    return cachedRows == null ? 0 : cachedRows.getMemoryBytes();
  }

  /** Treats {@code input} as the pending input of an empty table, one key range at a time. */
  void finishStep(ViewDefinition view, Input input, StepOutput output) {
    try (GroupSorter sorter = new GroupSorter(view, store)) {
      input.addTo(sorter);
      // The sets of a HOP also have counts, which double their size.
      tableBytes = (view.window().kind() == Window.Kind.HOP ? 2 : 1) * sorter.getTableBytes();
      groupCount = 0;
      for (var ranges = sorter.readRanges(); ranges.hasNext(); ) {
        SortedRuns.Range range = ranges.next();
        groupCount += range.groups().length;
        IndexedTable.finishWithoutState(view, range.table(), range.groups(), output);
      }
    }
  }

  /** As {@link #finishStep}, and repeats the same rows until {@link #dropCachedRows}. */
  void finishUnchangedStep(ViewDefinition view, Input input, StepOutput output) {
    if (cachedRows == null) {
      BlockQueue rows = new BlockQueue();
      cachedRows = rows;
      Consumer<ByteBuffer> addRows =
          bytes -> {
            rows.add(new Block(bytes));
            if (rows.getContentBytes() > MAX_RESIDENT_ROW_BYTES) {
              rows.spillBlocks(store);
            }
          };
      // The bound of the other shards can be worse at a later step, so these rows get their own.
      finishStep(view, input, output.withOwnBound(view, addRows));
    }
    cachedRows.readBlocks(output.consumer());
  }

  void dropCachedRows() {
    if (cachedRows != null) {
      cachedRows.clear();
      cachedRows = null;
    }
  }
}
