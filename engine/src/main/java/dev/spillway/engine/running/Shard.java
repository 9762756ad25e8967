package dev.spillway.engine.running;

import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.RunningTable;
import dev.spillway.engine.aggregate.SortedRuns;
import dev.spillway.engine.aggregate.ValueSetAccumulator;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.result.GroupClassifier;
import dev.spillway.engine.spill.BlockStore;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The running state of a small range of virtual groups. It is the unit of all work that is linear
 * in the state, such as rehashing and spilling, so none of that takes long.
 *
 * <p>The invariant: the window's committed input is the table merged with the buffer. A shard is in
 * one of two states:
 *
 * <ul>
 *   <li><em>Resident.</em> The table of a HOP has the complete steps, and the buffer has the panes
 *       of the current one. In any other window the buffer is empty. Large sets of values in the
 *       table can be on disk.
 *   <li><em>Evicted.</em> There is no table in memory. A HOP has its complete steps in its log, and
 *       any other window has all its groups in the buffer. Each step that changes any of them
 *       merges them all again.
 * </ul>
 */
final class Shard {
  /** A table is rebuilt when it has this many times the capacity that its groups need. */
  private static final int MAX_CAPACITY_FACTOR = 4;

  private static final int MIN_SHRUNK_CAPACITY = 256;

  /** A rebuild reads the whole log, so it is worthwhile only up to this length per freed group. */
  private static final int MAX_LOG_BYTES_PER_FREED_GROUP = 64;

  /** A shard is not evicted if a step would then read this many times the memory that it frees. */
  private static final int MAX_READ_FACTOR = 16;

  /** A larger table is evicted however long its log is, because memory must be freed somewhere. */
  private static final int MAX_PINNED_TABLE_BYTES = 256 << 10;

  private static final int MAX_RESIDENT_ROW_BYTES = 16 << 10;

  private final double phase;
  private final boolean isSliding;
  private final StepLog log = new StepLog();
  private final GroupBuffer buffer;
  private ViewDefinition view;

  /** It is null while the shard is evicted, and before its first input. */
  private @Nullable IndexedTable table;

  /** The step that has the number 0 in the table. */
  private long baseStep;

  /** Where its groups are while it is evicted, and otherwise null. */
  private @Nullable BlockStore evictionStore;

  private List<? extends Executor> helperThreads = List.of();

  /** The output of an evicted shard for a step without input, until its groups change. */
  private @Nullable BlockQueue cachedRows;

  /** The sizes when the shard last had a table, which estimate those of an evicted shard. */
  private long evictedGroupCount;

  private long evictedTableBytes;

  /** {@code phase} is from 0 to 1. Shards that differ in it do rare work at different steps. */
  Shard(ViewDefinition view, double phase) {
    this.view = view;
    this.phase = phase;
    isSliding = view.window().kind() == Window.Kind.HOP;
    buffer = new GroupBuffer(view);
  }

  boolean isEmpty() {
    return table == null && buffer.isEmpty() && log.isEmpty();
  }

  boolean isEvicted() {
    return evictionStore != null;
  }

  long getGroupCount() {
    return table == null ? evictedGroupCount : table.getTable().getLiveGroupCount();
  }

  long getMemoryBytes() {
    return log.getMemoryBytes()
        + buffer.getMemoryBytes()
        + (cachedRows == null ? 0 : cachedRows.getMemoryBytes())
        + (table == null ? 0 : table.getMemoryBytes());
  }

  /** Returns an estimate of the memory that {@link #loadTable} would add. */
  long estimateLoadBytes() {
    return Math.max(evictedTableBytes, 2 * (log.getContentBytes() + buffer.getContentBytes()));
  }

  /** Returns the memory that {@link #loadSpilledSets} would add. */
  long getSpilledSetBytes() {
    return listSets().stream().mapToLong(ValueSetAccumulator::getSpilledBytes).sum();
  }

  void setHelperThreads(List<? extends Executor> threads) {
    helperThreads = threads;
    listSets().forEach(sets -> sets.setHelperThreads(threads));
  }

  void replaceView(ViewDefinition replacement) {
    view = replacement;
    dropCachedRows();
    if (table != null) {
      table.resetIndex(replacement);
    }
  }

  /** Adds input of the current step, which comes from one table. */
  void addGroups(Iterator<ByteBuffer> blocks) {
    dropCachedRows();
    if (!isSliding && !isEvicted()) {
      blocks.forEachRemaining(block -> addToTable(block, 0));
    } else {
      buffer.addBlocks(blocks);
    }
  }

  /** Ends {@code step} of a HOP, and expires the steps before {@code firstStep}. */
  void slide(long step, long firstStep) {
    if (step < firstStep) {
      clear();
      return;
    }
    log.removeBefore(
        firstStep,
        (groups, expiredStep) -> {
          dropCachedRows();
          if (table != null) {
            table.expireStep(groups, (int) (expiredStep - baseStep));
          }
        });
    buffer.drainBlocks(
        block -> {
          if (!isEvicted()) {
            addToTable(block.read(), step);
          }
          if (block.isSpilled()) {
            log.appendSpilled(block, step);
          } else {
            log.append(block.read(), step);
          }
        });
    if (log.isEmpty()) {
      clear();
    } else if (table != null) {
      table.removeExpiredGroups();
    }
  }

  /** Rebuilds the table of a HOP and returns true, if most of its groups have expired. */
  boolean tryShrinkTable() {
    RunningTable groups = table == null ? null : table.getTable();
    if (!isSliding
        || groups == null
        || getSpilledSetBytes() > 0
        || log.getContentBytes() > (long) MAX_LOG_BYTES_PER_FREED_GROUP * groups.getCapacity()
        || groups.getCapacity()
            < MIN_SHRUNK_CAPACITY + MAX_CAPACITY_FACTOR * (long) groups.getLiveGroupCount()) {
      return false;
    }
    dropTable();
    log.readEntries(this::addToTable);
    return true;
  }

  void refreshIndex(GroupClassifier classifier) {
    if (table != null) {
      table.refreshIndex(classifier);
    }
  }

  /** Passes on the groups that can have a row, with the {@code inputGroups} of {@code input}. */
  void finishStep(GroupTable input, int[] inputGroups, StepOutput output) {
    if (isEmpty() && inputGroups.length == 0) {
      return;
    }
    if (evictionStore != null) {
      if (inputGroups.length > 0 || GroupClassifier.dependsOnWindow(view)) {
        finishEvictedStep(input, inputGroups, output);
      } else {
        getCachedRows(output.classifier(), evictionStore).readBlocks(output.consumer());
      }
      return;
    }
    IndexedTable current = table == null ? new IndexedTable(view, phase) : table;
    if (GroupClassifier.dependsOnWindow(view)) {
      current.markAllStale();
    }
    if (buffer.isEmpty()) {
      current.finishStep(input, inputGroups, output);
    } else {
      GroupTable pending = new GroupTable(view);
      pending.setHelperThreads(helperThreads);
      buffer.readBlocks(pending::merge);
      GroupBuffer.encodeBlocks(input, inputGroups).forEachRemaining(pending::merge);
      current.finishStep(pending, pending.listGroups(), output);
    }
  }

  private BlockQueue getCachedRows(GroupClassifier classifier, BlockStore store) {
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
      // The bound of the other shards can be lower at a later step, so these rows get their own.
      finishEvictedStep(
          new GroupTable(view),
          new int[0],
          new StepOutput(classifier, view.topK().map(RankBound::new), addRows));
    }
    return cachedRows;
  }

  private void dropCachedRows() {
    if (cachedRows != null) {
      cachedRows.clear();
      cachedRows = null;
    }
  }

  /** Treats the whole window as pending input of an empty table, one key range at a time. */
  private void finishEvictedStep(GroupTable input, int[] inputGroups, StepOutput output) {
    try (GroupSorter sorter = new GroupSorter(view, evictionStore)) {
      log.readEntries((groups, _) -> sorter.addGroups(groups));
      buffer.readBlocks(sorter::addGroups);
      GroupBuffer.encodeBlocks(input, inputGroups).forEachRemaining(sorter::addGroups);
      // The sets of a HOP also have counts, which double their size.
      evictedTableBytes = (isSliding ? 2 : 1) * sorter.getTableBytes();
      evictedGroupCount = 0;
      for (var ranges = sorter.readRanges(); ranges.hasNext(); ) {
        SortedRuns.Range range = ranges.next();
        evictedGroupCount += range.groups().length;
        new IndexedTable(view, phase).finishStep(range.table(), range.groups(), output);
      }
    }
  }

  /**
   * Moves the large sets of values to {@code store}. A step then reads only the parts it changes.
   */
  void spillLargeSets(BlockStore store) {
    listSets().forEach(sets -> sets.spillLargeSets(store));
  }

  void loadSpilledSets() {
    listSets().forEach(ValueSetAccumulator::loadSpilledSets);
  }

  /** Moves a HOP's steps to {@code store}. They are read once, in order, so that costs little. */
  void spillSteps(BlockStore store) {
    log.spillPages(store);
    if (table != null) {
      table.getTable().spillSteps(store);
    }
  }

  /** Returns whether {@link #evict} frees enough to justify what each later step would read. */
  boolean isWorthEvicting() {
    if (table == null) {
      return true;
    }
    long freedBytes = table.getMemoryBytes() + buffer.getMemoryBytes();
    long maxReadBytes = MAX_READ_FACTOR * freedBytes;
    return getSpilledSetBytes() <= maxReadBytes
        && (log.getContentBytes() <= maxReadBytes || freedBytes > MAX_PINNED_TABLE_BYTES);
  }

  /** Moves everything to {@code store}. */
  void evict(BlockStore store) {
    if (table != null) {
      if (!isSliding) {
        RunningTable groups = table.getTable();
        buffer.replaceBlocks(
            GroupBuffer.encodeBlocks(groups.asGroupTable(), groups.listLiveGroups()), store);
      }
      evictedGroupCount = getGroupCount();
      evictedTableBytes = table.getMemoryBytes() + getSpilledSetBytes();
      dropTable();
    }
    evictionStore = store;
    log.spillPages(store);
    buffer.spillBlocks(store);
  }

  /** Makes an evicted shard resident. */
  void loadTable() {
    dropCachedRows();
    evictionStore = null;
    evictedGroupCount = 0;
    evictedTableBytes = 0;
    log.readEntries(this::addToTable);
    if (!isSliding) {
      buffer.drainBlocks(
          block -> {
            addToTable(block.read(), 0);
            block.release();
          });
    }
  }

  void clear() {
    log.clear();
    buffer.clear();
    dropCachedRows();
    dropTable();
    evictionStore = null;
    evictedGroupCount = 0;
    evictedTableBytes = 0;
  }

  private void addToTable(ByteBuffer groups, long step) {
    if (table == null) {
      table = new IndexedTable(view, phase);
      baseStep = step;
      setHelperThreads(helperThreads);
    }
    table.addStep(groups, (int) (step - baseStep));
  }

  private void dropTable() {
    if (table != null) {
      table.getTable().releaseBlocks();
      table = null;
    }
  }

  private List<ValueSetAccumulator> listSets() {
    return table == null ? List.of() : table.getTable().listSets();
  }
}
