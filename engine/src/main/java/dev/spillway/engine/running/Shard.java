package dev.spillway.engine.running;

import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.RunningTable;
import dev.spillway.engine.aggregate.ValueSetAccumulator;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.result.GroupClassifier;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Iterators;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The running state of a small range of virtual groups. It is the unit of all work that is linear
 * in the state, such as rehashing and spilling, so none of that takes long.
 *
 * <p>The invariant: the window's committed input is the table, merged with the buffer and the cold
 * groups. A shard is in one of two states:
 *
 * <ul>
 *   <li><em>Resident.</em> The table of a HOP has the complete steps, and the buffer has the panes
 *       of the current one. In any other window the buffer is empty. Large sets of values in the
 *       table can be on disk, and so can the earlier input of rarely used groups. A step reads only
 *       what it changes of those.
 *   <li><em>Evicted.</em> There is no table in memory. A HOP has its complete steps in its log, and
 *       any other window has all its groups in the buffer. The cold groups stay as they are. Each
 *       step that changes any group merges them all again, so this is the last resort.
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

  /** Larger groups never become cold, because each change would read the whole group again. */
  private static final int MAX_COLD_GROUP_BYTES = 4 << 10;

  /** A step may load cold groups of up to this many blocks of the store into memory. */
  private static final int MAX_LOADED_BLOCK_COUNT = 512;

  private final double phase;
  private final boolean isSliding;
  private final ColdGroups cold;
  private StepLog log = new StepLog();
  private final GroupBuffer buffer;
  private ViewDefinition view;

  /** It is null while the shard is evicted, and before its first input. */
  private @Nullable IndexedTable table;

  /** The step that has the number 0 in the table. */
  private long baseStep;

  /** It is null while the shard is resident. */
  private @Nullable Eviction eviction;

  /** Where its cold groups are, if it has had any since its table was created. */
  private @Nullable BlockStore coldStore;

  /** The table's size after the last attempt to spill cold groups, and a group's before it. */
  private long hotTableBytes;

  private long bytesPerGroup;

  private List<? extends Executor> helperThreads = List.of();

  /** {@code phase} is from 0 to 1. Shards that differ in it do rare work at different steps. */
  Shard(ViewDefinition view, double phase) {
    this.view = view;
    this.phase = phase;
    isSliding = view.window().kind() == Window.Kind.HOP;
    buffer = new GroupBuffer(view);
    cold = new ColdGroups(view);
  }

  boolean isEmpty() {
    return table == null && buffer.isEmpty() && log.isEmpty() && cold.isEmpty();
  }

  boolean hasColdGroups() {
    return !cold.isEmpty();
  }

  boolean isEvicted() {
    return eviction != null;
  }

  long getGroupCount() {
    if (eviction != null) {
      return eviction.getGroupCount();
    }
    return table == null ? 0 : (long) table.getTable().getLiveGroupCount() + cold.getGroupCount();
  }

  long getMemoryBytes() {
    return log.getMemoryBytes()
        + buffer.getMemoryBytes()
        + cold.getMemoryBytes()
        + (eviction == null ? 0 : eviction.getMemoryBytes())
        + (table == null ? 0 : table.getMemoryBytes());
  }

  /** Returns an estimate of the memory that {@link #loadTable} would add. */
  long estimateLoadBytes() {
    long encodedBytes = log.getContentBytes() + buffer.getContentBytes() + cold.getContentBytes();
    long tableBytes = eviction == null ? getSpilledSetBytes() : eviction.getTableBytes();
    return bytesPerGroup * cold.getGroupCount() + Math.max(tableBytes, 2 * encodedBytes);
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
    cold.expireSteps(
        firstStep,
        groups -> {
          dropCachedRows();
          if (table != null) {
            table.expireColdStep(groups);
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
    if (log.isEmpty() && cold.isEmpty()) {
      clear();
    }
  }

  /** Rebuilds the table of a HOP and returns true, if most of its groups have expired. */
  boolean tryShrinkTable() {
    RunningTable groups = table == null ? null : table.getTable();
    if (!isSliding
        || groups == null
        || !cold.isEmpty()
        || getSpilledSetBytes() > 0
        || log.getContentBytes() > (long) MAX_LOG_BYTES_PER_FREED_GROUP * groups.getCapacity()
        || groups.getCapacity()
            < MIN_SHRUNK_CAPACITY + MAX_CAPACITY_FACTOR * (long) groups.getLiveGroupCount()) {
      return false;
    }
    dropTable();
    addLogToTable();
    return true;
  }

  void refreshIndex(GroupClassifier classifier) {
    if (table != null) {
      table.refreshIndex(classifier);
    }
  }

  /** Passes on the groups that can have a row, with the {@code inputGroups} of {@code input}. */
  void finishStep(GroupTable input, int[] inputGroups, StepOutput output) {
    if (eviction != null) {
      Eviction.Input allInput =
          sorter -> {
            log.readEntries().forEachRemaining(entry -> sorter.addGroups(entry.groups()));
            cold.readGroups(sorter::addGroups);
            readPendingInput(input, inputGroups, sorter::addGroups);
          };
      if (inputGroups.length > 0 || GroupClassifier.dependsOnWindow(view)) {
        eviction.finishStep(view, allInput, output);
      } else {
        eviction.finishUnchangedStep(view, allInput, output);
      }
    } else if (!tryFinishResidentStep(input, inputGroups, output)) {
      // The shared bound has already counted some of the groups.
      finishWithAllColdGroups(input, inputGroups, output.withOwnBound(view, output.consumer()));
    }
  }

  private boolean tryFinishResidentStep(GroupTable input, int[] inputGroups, StepOutput output) {
    GroupTable pending = input;
    int[] pendingGroups = inputGroups;
    if (!buffer.isEmpty()) {
      pending = new GroupTable(view);
      pending.setHelperThreads(helperThreads);
      readPendingInput(input, inputGroups, pending::merge);
      pendingGroups = pending.listGroups();
    }
    if (table == null) {
      if (pendingGroups.length > 0) {
        IndexedTable.finishWithoutState(view, pending, pendingGroups, output);
      }
      return true;
    }
    if (GroupClassifier.dependsOnWindow(view)) {
      table.markAllStale();
    }
    return table.tryFinishStep(pending, pendingGroups, output);
  }

  private void readPendingInput(
      GroupTable input, int[] inputGroups, Consumer<ByteBuffer> consumer) {
    buffer.readBlocks(consumer);
    GroupBuffer.encodeBlocks(input, inputGroups).forEachRemaining(consumer);
  }

  /** Loads the cold groups for one step, and then chooses anew which of them stay in memory. */
  private void finishWithAllColdGroups(GroupTable input, int[] inputGroups, StepOutput output) {
    BlockStore store = Objects.requireNonNull(coldStore);
    boolean hadColdGroups = !cold.isEmpty();
    if (!hadColdGroups) {
      // They have expired, and only the index still expects them.
      Objects.requireNonNull(table).resetIndex(view);
    } else if (estimateLoadBytes() > (long) MAX_LOADED_BLOCK_COUNT * store.blockBytes()) {
      evict(store);
    } else {
      loadTable();
    }
    finishStep(input, inputGroups, output);
    if (hadColdGroups && !trySpillColdGroups(output.classifier(), store) && shouldEvict()) {
      evict(store);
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

  /**
   * Moves the input of the rarely used groups to {@code store}. Returns false if that would free
   * too little: it rewrites the log and all cold groups, so the table must have doubled since.
   */
  boolean trySpillColdGroups(GroupClassifier classifier, BlockStore store) {
    if (table == null
        || GroupClassifier.selectsAllGroups(view)
        || GroupClassifier.dependsOnWindow(view)
        || getSpilledSetBytes() > 0
        || table.getMemoryBytes()
            > (long) MAX_COLD_GROUP_BYTES * table.getTable().getPeakGroupCount()
        || cold.getContentBytes() > (long) MAX_COLD_GROUP_BYTES * cold.getGroupCount()
        || table.getMemoryBytes() < 2 * hotTableBytes + cold.getMemoryBytes() / 2
        || log.getContentBytes() > MAX_READ_FACTOR * table.getMemoryBytes()) {
      return false;
    }
    table.refreshIndex(classifier);
    BitSet hotGroups = table.selectHotGroups();
    int groupCount = table.getTable().getPeakGroupCount();
    if (hotGroups.cardinality() > groupCount / 2) {
      hotTableBytes = table.getMemoryBytes();
      return false;
    }
    bytesPerGroup = table.getMemoryBytes() / groupCount;
    moveColdGroups(table, hotGroups, store);
    coldStore = store;
    table.refreshIndex(classifier);
    spillSteps(store);
    hotTableBytes = table.getMemoryBytes();
    return true;
  }

  /** If {@code store} throws, nothing changes. */
  private void moveColdGroups(IndexedTable indexed, BitSet hotGroups, BlockStore store) {
    RunningTable groups = indexed.getTable();
    Iterator<StepLog.Entry> entries =
        isSliding
            ? log.readEntries()
            : Iterators.transform(encodeTable(groups), block -> new StepLog.Entry(block, 0));
    ColdInput coldInput = new ColdInput(view);
    StepLog hotInput = coldInput.splitEntries(entries, groups, hotGroups);
    GroupTable hotKeys = groups.copyKeys(IndexedTable.listGroups(hotGroups));
    cold.addInput(coldInput, hotKeys, store).forEach(returned -> hotInput.append(returned, 0));
    indexed.retainKeys(hotGroups);
    setHelperThreads(helperThreads);
    log.clear();
    log = hotInput;
    addLogToTable();
    if (!isSliding) {
      log.clear();
    }
  }

  /** Returns whether {@link #evict} frees enough to justify what each later step would read. */
  boolean shouldEvict() {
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
    if (table != null && !isSliding) {
      buffer.replaceBlocks(encodeTable(table.getTable()), store);
    }
    if (eviction == null) {
      long tableBytes = table == null ? 0 : table.getMemoryBytes() + getSpilledSetBytes();
      eviction = new Eviction(store, getGroupCount(), tableBytes);
      dropTable();
    }
    log.spillPages(store);
    buffer.spillBlocks(store);
  }

  /** Reads the groups of an evicted shard, and the cold groups, into the table. */
  void loadTable() {
    dropCachedRows();
    eviction = null;
    hotTableBytes = 0;
    if (isSliding) {
      StepLog merged = new StepLog();
      StepLog.mergeEntries(log.readEntries(), cold.getLog().readEntries())
          .forEachRemaining(entry -> merged.append(entry.groups(), entry.step()));
      log.clear();
      log = merged;
      cold.clear();
      dropTable();
      addLogToTable();
      return;
    }
    cold.readGroups(block -> addToTable(block, 0));
    cold.clear();
    buffer.drainBlocks(
        block -> {
          addToTable(block.read(), 0);
          block.release();
        });
    if (table != null) {
      table.resetIndex(view);
    }
  }

  void clear() {
    log.clear();
    cold.clear();
    buffer.clear();
    dropCachedRows();
    dropTable();
    eviction = null;
    hotTableBytes = 0;
  }

  private void dropCachedRows() {
    if (eviction != null) {
      eviction.dropCachedRows();
    }
  }

  private static Iterator<ByteBuffer> encodeTable(RunningTable groups) {
    return GroupBuffer.encodeBlocks(groups.asGroupTable(), groups.listLiveGroups());
  }

  private void addLogToTable() {
    log.readEntries().forEachRemaining(entry -> addToTable(entry.groups(), entry.step()));
  }

  private void addToTable(ByteBuffer groups, long step) {
    if (table == null) {
      table = new IndexedTable(view, phase, cold);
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
