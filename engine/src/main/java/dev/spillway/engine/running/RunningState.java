package dev.spillway.engine.running;

import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.VirtualGroupRange;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.result.GroupClassifier;
import dev.spillway.engine.spill.BlockStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The aggregates of one key group of a view with long windows. A step costs what its changed groups
 * and its rows cost, whatever the window's length. Not thread-safe. See journal/running-state.md.
 *
 * <p>The <em>open step</em> is the one that contains {@link #getEndMillis}. The invariant: the
 * state holds exactly the committed input of the window that ends with the open step. So it is a
 * function of committed panes, which any node can compute again. Input that is not committed yet
 * only passes through {@link #finishStep}.
 *
 * <p>For example, a HOP of 3 s by 1 s with the end 10 s holds the input from 8 to 10 s. {@code
 * finishStep} adds the input until 11 s to its result. When that input has been committed as a
 * pane, {@link #addRows} adds it to the state, and {@link #advanceTo} expires that from 8 to 9 s.
 *
 * <p>After {@link #spillState}, any method can read the store, and {@link #finishStep} can write
 * temporary blocks to it. If that throws, close the state.
 */
public final class RunningState implements AutoCloseable {
  /** The fractional parts of its multiples are spread evenly, also within any short sequence. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  private final Window window;
  private final long startMillis;
  private final ShardLayout layout;
  private final List<Shard> shards;
  private ViewDefinition view;
  private long endMillis;
  private long maxGroupBytes;

  /** No window that ends before this time is finished. */
  private long minWindowEndMillis = Long.MIN_VALUE;

  /**
   * Creates the empty state of {@code keyGroup}. A view without group keys has only one.
   *
   * @param startMillis the start of the view's input, before which no window starts. If it is
   *     {@link Long#MIN_VALUE}, call {@link #advanceTo} first
   */
  public RunningState(ViewDefinition view, KeyGroups keyGroups, int keyGroup, long startMillis) {
    this.view = view;
    this.startMillis = startMillis;
    window = view.window();
    endMillis = startMillis;
    layout = new ShardLayout(view.groupKeys().isEmpty() ? KeyGroups.SINGLE : keyGroups, keyGroup);
    shards =
        IntStream.range(0, ShardLayout.SHARD_COUNT)
            .mapToObj(index -> new Shard(view, index * GOLDEN_RATIO % 1))
            .toList();
  }

  /** Lets {@code threads} share the work on a group with many values, if they are idle. */
  public void setHelperThreads(List<? extends Executor> threads) {
    shards.forEach(shard -> shard.setHelperThreads(threads));
  }

  /** Returns the time before which the state has all input. */
  public long getEndMillis() {
    return endMillis;
  }

  /** Returns the {@code window_start} of the window that ends at {@code windowEndMillis}. */
  public long getWindowStart(long windowEndMillis) {
    return Math.max(startMillis, window.getStart(window.getStepEnd(windowEndMillis - 1)));
  }

  public VirtualGroupRange getRange() {
    return layout.getRange();
  }

  public long getMemoryBytes() {
    return shards.stream().mapToLong(Shard::getMemoryBytes).sum();
  }

  /** Returns the number of groups. It omits the open step of a HOP, and lags while spilled. */
  public long getGroupCount() {
    return shards.stream().mapToLong(Shard::getGroupCount).sum();
  }

  /** Returns whether some groups are only on disk, so that each step reads all of those. */
  public boolean isSpilled() {
    return shards.stream().anyMatch(Shard::isEvicted);
  }

  /** Returns at least the length of the strings of any one group that has been added. */
  public long getMaxGroupBytes() {
    return maxGroupBytes;
  }

  /**
   * States that no window before the one that ends at {@code windowEndMillis} will be finished. A
   * group of an updating view has a row only in the step that changes it, so the groups of earlier
   * input can then move to disk as rarely used ones.
   */
  public void skipWindowsBefore(long windowEndMillis) {
    minWindowEndMillis = Math.max(minWindowEndMillis, windowEndMillis);
  }

  /** Adds a chunk of a committed pane to the open step. It skips the keys of other key groups. */
  public void addRows(ByteBuffer paneChunk) {
    WindowMerger merger = new WindowMerger(view.id(), Optional.of(view));
    merger.addSegment(paneChunk);
    GroupTable table = merger.getGroups();
    maxGroupBytes = Math.max(maxGroupBytes, table.getMaxGroupBytes());
    int[][] groupsByShard = layout.splitGroups(table);
    for (int index = 0; index < groupsByShard.length; index++) {
      if (groupsByShard[index].length > 0) {
        shards.get(index).addGroups(GroupBuffer.encodeBlocks(table, groupsByShard[index]));
      }
    }
  }

  /**
   * States that all input before {@code timeMillis} has been added, and drops what is in no later
   * window. It also evaluates the changed groups, which the next step would otherwise wait for.
   */
  public void advanceTo(long timeMillis) {
    replayTo(timeMillis);
    if (!GroupClassifier.dependsOnWindow(view)) {
      GroupClassifier classifier = createClassifier(window.getStepEnd(timeMillis));
      shards.forEach(shard -> shard.refreshIndex(classifier));
    }
  }

  /** As {@link #advanceTo}, without the evaluation. It is faster if no step is finished next. */
  public void replayTo(long timeMillis) {
    if (timeMillis < endMillis) {
      throw new IllegalArgumentException(
          "timeMillis %d is before the state's end %d".formatted(timeMillis, endMillis));
    }
    if (endMillis != Long.MIN_VALUE && timeMillis >= window.getStepEnd(endMillis)) {
      endOpenStep(window.getStart(window.getStepEnd(timeMillis)));
    }
    endMillis = timeMillis;
  }

  /**
   * Computes the window that ends with the open step, without changing any aggregate.
   *
   * @param uncommitted the step's input that {@link #addRows} has not added. It must be in memory
   * @param windowEndMillis the end of the open step, or an earlier time at which it was cut off
   * @param rows gets the arguments of {@link WindowMerger#add} for a merger of {@link
   *     ViewDefinition#withFinishedAggregates}: first the counts of {@code uncommitted}, and then
   *     each group that can affect the result
   */
  public void finishStep(
      WindowMerger uncommitted, long windowEndMillis, Consumer<ByteBuffer> rows) {
    if (window.getStepEnd(windowEndMillis - 1) != window.getStepEnd(endMillis)) {
      throw new IllegalArgumentException(
          "windowEndMillis is %d, but the open step ends at %d"
              .formatted(windowEndMillis, window.getStepEnd(endMillis)));
    }
    GroupTable input = uncommitted.getGroups();
    rows.accept(uncommitted.encodeCounts());
    int[][] groupsByShard = layout.splitGroups(input);
    StepOutput output =
        new StepOutput(
            createClassifier(windowEndMillis),
            view.topK().map(RankBound::new),
            groups -> rows.accept(uncommitted.encodeGroups(groups)));
    for (int index = 0; index < groupsByShard.length; index++) {
      shards.get(index).finishStep(input, groupsByShard[index], output);
    }
  }

  /** Keeps the aggregates for {@code replacement}, which differs only in what follows them. */
  public void replaceView(ViewDefinition replacement) {
    if (!view.hasSameAggregate(replacement)) {
      throw new IllegalArgumentException("view " + replacement.name() + " has another aggregate");
    }
    boolean hasSameIndex =
        view.having().equals(replacement.having()) && view.topK().equals(replacement.topK());
    view = replacement;
    if (!hasSameIndex) {
      shards.forEach(shard -> shard.replaceView(replacement));
    }
  }

  /**
   * Frees at least {@code byteCount} of memory, if it can. It starts with what steps read least. If
   * {@code store} throws, the state stays valid, and needs the blocks that were written before.
   */
  public void spillState(BlockStore store, long byteCount) {
    long targetBytes = getMemoryBytes() - byteCount;
    shards.forEach(shard -> shard.spillSteps(store));
    shrinkShards(targetBytes, shard -> shard.spillLargeSets(store));
    GroupClassifier classifier =
        createClassifier(Math.max(window.getStepEnd(endMillis), minWindowEndMillis));
    shrinkShards(
        targetBytes,
        shard -> {
          // An evicted shard has a buffer to spill, and that costs later steps nothing.
          if (!shard.trySpillColdGroups(classifier, store) && shard.isEvicted()) {
            shard.evict(store);
          }
        });
    shrinkShards(
        targetBytes,
        shard -> {
          if (shard.shouldEvict()) {
            shard.evict(store);
          }
        });
  }

  /**
   * Applies {@code spill} to the largest shards, until the memory is at most {@code targetBytes}.
   */
  private void shrinkShards(long targetBytes, Consumer<Shard> spill) {
    long memoryBytes = getMemoryBytes();
    List<Shard> ordered = new ArrayList<>(shards);
    ordered.sort(Comparator.comparing(Shard::isEvicted).thenComparingLong(Shard::getMemoryBytes));
    for (Shard shard : ordered.reversed()) {
      if (memoryBytes > targetBytes && !shard.isEmpty()) {
        memoryBytes -= shard.getMemoryBytes();
        spill.accept(shard);
        memoryBytes += shard.getMemoryBytes();
      }
    }
  }

  /** Reads spilled groups back into memory, as far as about {@code freeBytes} suffice. */
  public void loadSpilledState(long freeBytes) {
    long remainingBytes = freeBytes;
    // Cold groups slow a step only a little, so loading them must not delay it much either.
    boolean canLoadColdGroups = true;
    for (Shard shard : shards) {
      boolean isLoadable = shard.isEvicted() || (canLoadColdGroups && shard.hasColdGroups());
      if (isLoadable && shard.estimateLoadBytes() <= remainingBytes) {
        canLoadColdGroups = false;
        remainingBytes += shard.getMemoryBytes();
        shard.loadTable();
        remainingBytes -= shard.getMemoryBytes();
      } else if (shard.getSpilledSetBytes() > 0 && shard.getSpilledSetBytes() <= remainingBytes) {
        remainingBytes -= shard.getSpilledSetBytes();
        shard.loadSpilledSets();
      }
    }
  }

  /** Drops all groups, and releases their blocks in the store. */
  @Override
  public void close() {
    shards.forEach(Shard::clear);
  }

  private void endOpenStep(long nextWindowStart) {
    if (window.kind() == Window.Kind.HOP) {
      boolean hasShrunk = false;
      for (Shard shard : shards) {
        shard.slide(getStep(endMillis), getStep(nextWindowStart));
        // After a burst, all tables are too large at once.
        hasShrunk = hasShrunk || shard.tryShrinkTable();
      }
    } else if (nextWindowStart > endMillis) {
      shards.forEach(Shard::clear);
    }
  }

  private long getStep(long timeMillis) {
    return Math.floorDiv(timeMillis - window.offsetMillis(), window.stepMillis());
  }

  private GroupClassifier createClassifier(long windowEndMillis) {
    return new GroupClassifier(
        view, getWindowStart(windowEndMillis), windowEndMillis, WindowMerger.MAX_ROW_BYTES);
  }
}
