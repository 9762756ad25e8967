package dev.spillway.engine.running;

import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.SortedRuns;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Run;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges encoded groups whose table may not fit the heap. A small table stays in memory, and a
 * large one passes through sorted runs, whose blocks {@link #close} releases.
 */
final class GroupSorter implements AutoCloseable {
  private final ViewDefinition view;
  private final List<Supplier<ByteBuffer>> writtenBlocks = new ArrayList<>();

  /** Null if the groups come from memory, and so fit there. */
  private final @Nullable BlockStore store;

  private GroupTable table;
  private @Nullable SortedRuns runs;
  private long spilledBytes;

  GroupSorter(ViewDefinition view, @Nullable BlockStore target) {
    this.view = view;
    table = new GroupTable(view);
    store =
        target == null
            ? null
            : new BlockStore(
                target.blockBytes(),
                bytes -> {
                  writtenBlocks.add(target.writer().apply(bytes));
                  return writtenBlocks.getLast();
                });
  }

  /** Adds an argument of {@link GroupTable#merge}. */
  void addGroups(ByteBuffer groups) {
    table.merge(groups);
    if (store != null
        && table.getMemoryBytes() > (long) Run.MAX_OPEN_BLOCK_COUNT * store.blockBytes()) {
      spillTable(store);
    }
  }

  /** Returns at least the memory of one table with all groups. */
  long getTableBytes() {
    return spilledBytes + table.getMemoryBytes();
  }

  /** Returns all groups, each in one range. Call it once. */
  Iterator<SortedRuns.Range> readRanges() {
    if (store == null || runs == null) {
      return List.of(new SortedRuns.Range(table, table.listGroups())).iterator();
    }
    SortedRuns allRuns = spillTable(store);
    allRuns.limitFanIn(store);
    return allRuns.readRanges();
  }

  private SortedRuns spillTable(BlockStore target) {
    runs = runs == null ? new SortedRuns(view, target.blockBytes()) : runs;
    runs.addRun(table, target);
    spilledBytes += table.getMemoryBytes();
    table = new GroupTable(view);
    return runs;
  }

  @Override
  public void close() {
    writtenBlocks.forEach(BlockStore::releaseBlock);
  }
}
