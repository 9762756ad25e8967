package dev.spillway.engine.aggregate.values;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Iterators;
import dev.spillway.engine.spill.Run;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ValueSet} for each group, from which a subclass computes a result.
 *
 * <p>A set can exceed any block and the heap. It is then encoded as several {@linkplain
 * #encodeSlices slices}, and a group's values are the union of its set in memory and the runs that
 * are {@linkplain #attachRuns attached} to it. The state of a long window instead {@linkplain
 * #spillLargeSets spills the leaves} of such a set.
 */
public abstract class GroupSets {
  /** What a page takes in memory without its entries, and does not take when it is encoded. */
  private static final int EMPTY_PAGE_BYTES = 64;

  /** A slice repeats its group's key and other aggregates, so a smaller one would save nothing. */
  private static final int MIN_SLICE_BYTES = 256;

  /** The format of the states in partials, contributions and panes. */
  private final ValueCodec stateCodec;

  /** The format of the runs, whose entries have the same columns as those in memory. */
  private final ValueCodec runCodec;

  private final ValuePage emptySet;
  private final RowBuffer rows;
  private final SpilledLeaves spilledLeaves;
  private final Map<Integer, List<Run>> runsByGroup = new HashMap<>();

  /** Null for a group without values in memory, or with its only one in {@link #singles}. */
  private @Nullable ValueSet[] sets = {};

  private final SingleValues singles;

  private long setBytes;
  private HelperThreads helpers = HelperThreads.NONE;

  /** If {@code isSliding}, the sets in memory have counts even if the encoded ones do not. */
  protected GroupSets(boolean hasCounts, boolean hasTexts, boolean isSliding) {
    stateCodec = new ValueCodec(hasCounts, hasTexts);
    runCodec = new ValueCodec(stateCodec.hasCounts() || isSliding, stateCodec.hasTexts());
    emptySet = runCodec.createBatch().entries;
    spilledLeaves = new SpilledLeaves(runCodec);
    rows = new RowBuffer(stateCodec.hasTexts());
    singles = new SingleValues(runCodec);
  }

  /** Sets the result of the union of two sets in memory, without building that union. */
  protected abstract void loadSets(ValueSet set, ValueSet pendingSet, ValueVector result, int row);

  /** Sets the result of consecutive key ranges. Each iteration reads them from the disk again. */
  protected abstract void loadRanges(Iterable<ValueSet> ranges, ValueVector result, int row);

  public final void grow(int capacity) {
    sets = Arrays.copyOf(sets, capacity);
    singles.grow(capacity);
  }

  public final long getMemoryBytes() {
    return 4L * sets.length + setBytes + singles.getMemoryBytes() + rows.getMemoryBytes();
  }

  public final void setHelperThreads(List<? extends Executor> threads) {
    helpers = new HelperThreads(threads);
  }

  /** Only one thread may read the leaves that are on disk. */
  private HelperThreads getHelperThreads() {
    return getSpilledBytes() > 0 ? HelperThreads.NONE : helpers;
  }

  /** Returns the number of entries of the union of the arguments of {@link #loadSets}. */
  protected final long countUnion(ValueSet set, ValueSet pendingSet) {
    if (set.getSize() == 0 || pendingSet.getSize() == 0) {
      return set.getSize() + pendingSet.getSize();
    }
    AtomicLong count = new AtomicLong(set.getSize());
    getHelperThreads()
        .runForEach(
            pendingSet.listLeaves(),
            pendingSet.getSize(),
            leaf ->
                count.addAndGet(
                    set.countMissing(ValueSet.readLeaf(leaf), 0, (int) leaf.getSize())));
    return count.get();
  }

  /** Returns the union of the arguments of {@link #loadSets}, as consecutive key ranges. */
  protected final Iterable<ValueSet> readUnion(ValueSet set, ValueSet pendingSet) {
    return pendingSet.getSize() == 0
        ? List.of(set)
        : () -> new SetMerger(List.of(set.readPages(), pendingSet.readPages()), runCodec);
  }

  /** Adds one row's value of a fixed width. */
  protected final void addValue(int group, long key) {
    addRow(group, key, ValueCodec.NO_TEXT);
  }

  /** Adds one row's value, which is a slice of {@code arena}. */
  protected final void addText(int group, ByteArena arena, long slice) {
    int offset = ByteArena.getOffset(slice);
    int length = ByteArena.getLength(slice);
    addRow(
        group,
        ValueCodec.hashText(arena.getArray(), offset, length),
        Arrays.copyOfRange(arena.getArray(), offset, offset + length));
  }

  private void addRow(int group, long key, byte[] text) {
    rows.addRow(group, key, text);
    if (rows.isFull()) {
      drainRows();
    }
  }

  private void drainRows() {
    ValueBatch batch = runCodec.createBatch();
    rows.drainRows(sets.length, batch, group -> addBatch(group, batch));
  }

  private ValueSet getSet(int group) {
    ValueSet set = getTree(group);
    return singles.contains(group) ? singles.createPage(group) : set;
  }

  /** As {@link #getSet}, but a group in {@link #singles} is empty. */
  private ValueSet getTree(int group) {
    if (!rows.isEmpty()) {
      drainRows();
    }
    ValueSet set = sets[group];
    return set == null ? emptySet : set;
  }

  @SuppressWarnings("ReferenceEquality")
  private void addBatch(int group, ValueBatch batch) {
    if (batch.entries.size == 0) {
      return;
    }
    ValueSet set = sets[group];
    if (set != null) {
      setBytes -= set.getMemoryBytes();
    } else if (singles.tryAdd(group, batch.entries)) {
      return;
    } else {
      set = singles.contains(group) ? singles.removePage(group) : emptySet.createEmpty();
    }
    set = set.addBatch(batch, getHelperThreads());
    setBytes += set.getSize() == 0 ? 0 : set.getMemoryBytes();
    // Storing the same reference again would make the collector scan that part of the array.
    if (set.getSize() == 0 || set != sets[group]) {
      sets[group] = set.getSize() == 0 ? null : set;
    }
  }

  /**
   * Adds one encoded set to each of {@code groups}. With counts, a {@code sign} of -1 removes it.
   */
  protected final void addStates(WireReader reader, int[] groups, int sign) {
    ValueCodec.Decoder decoder = new ValueCodec.Decoder(stateCodec, reader);
    ValueBatch batch = runCodec.createBatch();
    for (int group : groups) {
      boolean hasMore;
      do {
        hasMore = decoder.readBatch(batch, sign);
        addBatch(group, batch);
      } while (hasMore);
    }
    spilledLeaves.clearCache();
  }

  /** As {@link #addStates} with positive counts. Small sets wait with the rows, to be sorted. */
  protected final void bufferStates(WireReader reader, int[] groups) {
    ValueCodec.Decoder decoder = new ValueCodec.Decoder(stateCodec, reader);
    ValueBatch batch = runCodec.createBatch();
    for (int group : groups) {
      boolean hasMore;
      do {
        hasMore = decoder.readBatch(batch, 1);
        if (!rows.tryAddEntries(group, batch.entries)) {
          addBatch(group, batch);
        } else if (rows.isFull()) {
          drainRows();
        }
      } while (hasMore);
    }
  }

  /** Reads {@code groupCount} encoded sets, and throws unless they can be added. */
  protected final void validateStates(WireReader reader, int groupCount) {
    ValueCodec.Decoder decoder = new ValueCodec.Decoder(stateCodec, reader);
    ValueBatch batch = runCodec.createBatch();
    for (int readCount = 0; readCount < groupCount; ) {
      readCount += decoder.readBatch(batch, 1) ? 0 : 1;
      for (int index = 0; index < batch.entries.size; index++) {
        if (batch.entries.getCount(index) <= 0) {
          throw new FormatException("a value has the count " + batch.entries.getCount(index));
        }
      }
    }
  }

  public final int countValueBytes(int[] groups) {
    return countValueBytes(groups, Integer.MAX_VALUE);
  }

  /** As {@link #countValueBytes(int[])}, without the {@linkplain #isLarge large} sets. */
  public final int countValueBytes(int[] groups, int maxSetBytes) {
    long byteCount = 0;
    for (int group : groups) {
      byteCount +=
          isLarge(group, maxSetBytes) ? 0 : getTree(group).getMemoryBytes() - EMPTY_PAGE_BYTES;
      byteCount += singles.contains(group) ? Long.BYTES : 0;
    }
    return Math.clamp(byteCount, 0, Integer.MAX_VALUE);
  }

  /** Returns whether the group's values may be on disk, or take more than {@code maxSetBytes}. */
  public final boolean isLarge(int group, int maxSetBytes) {
    return hasRuns(group)
        || (getSpilledBytes() > 0 && getTree(group) instanceof ValueBranch)
        || exceedsMemory(group, maxSetBytes);
  }

  private boolean exceedsMemory(int group, int maxSetBytes) {
    ValueSet set = getTree(group);
    return set.getSize() > 0
        && set.getMemoryBytes() - EMPTY_PAGE_BYTES > Math.max(maxSetBytes, MIN_SLICE_BYTES);
  }

  private boolean hasRuns(int group) {
    return !runsByGroup.isEmpty() && runsByGroup.containsKey(group);
  }

  public final void write(WireWriter writer, int[] groups) {
    for (int group : groups) {
      writeSet(writer, group);
    }
  }

  /** As {@link #write}, with an empty set in place of each {@linkplain #isLarge large} one. */
  public final void writeSmallSets(WireWriter writer, int[] groups, int maxSetBytes) {
    for (int group : groups) {
      if (isLarge(group, maxSetBytes)) {
        ValueCodec.writeEnd(writer);
      } else {
        writeSet(writer, group);
      }
    }
  }

  private void writeSet(WireWriter writer, int group) {
    if (getSet(group) instanceof ValuePage page && page.size > 0 && !hasRuns(group)) {
      stateCodec.writeSection(writer, page);
      ValueCodec.writeEnd(writer);
    } else {
      stateCodec.writeSet(writer, readPages(group));
    }
  }

  /**
   * Returns disjoint states of one group, whose merge is its state. It must not change meanwhile.
   */
  public final Iterator<ByteBuffer> encodeSlices(int group, int sliceBytes) {
    return runCodec.encodeSlices(readPages(group), Math.max(sliceBytes, MIN_SLICE_BYTES));
  }

  /** Adds {@code runs} of {@link #encodeSlices} to the values of {@code group}. */
  public final void attachRuns(int group, List<Run> runs) {
    runsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).addAll(runs);
  }

  /** Merges {@code runs} of {@link #encodeSlices} until reading all at once needs little memory. */
  public final List<Run> limitFanIn(List<Run> runs, BlockStore store) {
    return Run.limitFanIn(
        runs,
        store,
        inputs ->
            runCodec.encodeSlices(
                new SetMerger(inputs.stream().map(this::readRun).toList(), runCodec).readPages(),
                store.blockBytes()));
  }

  private Iterator<ValuePage> readPages(int group) {
    return hasRuns(group)
        ? new SetMerger(listSources(group), runCodec).readPages()
        : getSet(group).readPages();
  }

  private List<Iterator<ValuePage>> listSources(int group) {
    List<Iterator<ValuePage>> sources = new ArrayList<>();
    sources.add(getSet(group).readPages());
    runsByGroup.getOrDefault(group, List.of()).forEach(run -> sources.add(readRun(run)));
    return sources;
  }

  private Iterator<ValuePage> readRun(Run run) {
    return Iterators.transform(run.readBlocks(), runCodec::decodePage);
  }

  /** Moves each set that exceeds a block to {@code store}, where it can still change. */
  public final void spillLargeSets(BlockStore store) {
    for (int group = 0; group < sets.length; group++) {
      if (exceedsMemory(group, store.blockBytes())) {
        replaceSet(group, set -> spilledLeaves.spillSet(set, store));
      }
    }
  }

  /** Returns the memory that {@link #loadSpilledSets} would add. */
  public final long getSpilledBytes() {
    return spilledLeaves.getSpilledBytes();
  }

  /** Reverses {@link #spillLargeSets}. */
  public final void loadSpilledSets() {
    for (int group = 0; group < sets.length && getSpilledBytes() > 0; group++) {
      if (getTree(group) instanceof ValueBranch) {
        replaceSet(group, spilledLeaves::loadSet);
      }
    }
  }

  /** Releases the blocks of {@link #spillLargeSets}. The accumulator cannot be used afterwards. */
  public final void releaseSpilledSets() {
    spilledLeaves.releaseAll();
  }

  private void replaceSet(int group, UnaryOperator<ValueSet> function) {
    ValueSet replacement = function.apply(getSet(group));
    setBytes += replacement.getMemoryBytes() - getSet(group).getMemoryBytes();
    sets[group] = replacement;
  }

  public final void load(int group, ValueVector result, int row) {
    if (hasRuns(group)) {
      loadRanges(() -> new SetMerger(listSources(group), runCodec), result, row);
    } else {
      loadSets(getSet(group), emptySet, result, row);
    }
    spilledLeaves.clearCache();
  }

  /** As {@link #load}, for the union with {@code pendingGroup} of {@code other}. */
  protected final void loadUnion(
      int group, GroupSets other, int pendingGroup, ValueVector result, int row) {
    if (hasRuns(group) || other.hasRuns(pendingGroup)) {
      loadRanges(
          () -> {
            List<Iterator<ValuePage>> sources = listSources(group);
            sources.add(other.readPages(pendingGroup));
            return new SetMerger(sources, runCodec);
          },
          result,
          row);
    } else {
      loadSets(getSet(group), other.getSet(pendingGroup), result, row);
    }
    spilledLeaves.clearCache();
  }
}
