package dev.spillway.engine.running;

import dev.spillway.engine.aggregate.GroupBlocks;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Iterators;
import dev.spillway.engine.stage.StageGraph;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encoded groups that wait to be merged. Adding only appends, so a key can be in several blocks.
 * They are merged whenever their size has doubled, which costs constant time for each added group.
 */
final class GroupBuffer {
  private static final int BLOCK_BYTES = 256 << 10;
  private static final int MIN_COMPACTION_BYTES = 4 << 10;

  private final ViewDefinition view;

  /** A step of a HOP that is no longer than a pane repeats too few keys to be worth a merge. */
  private final boolean mergesBlocks;

  private BlockQueue blocks = new BlockQueue();

  /** The length of the first blocks, which come from one table. */
  private long distinctBytes;

  GroupBuffer(ViewDefinition view) {
    this.view = view;
    mergesBlocks =
        view.window().kind() != Window.Kind.HOP
            || view.window().stepMillis() > StageGraph.PANE_MILLIS;
  }

  /** Returns {@code groups} as arguments of {@link GroupTable#merge}, each of a limited size. */
  static Iterator<ByteBuffer> encodeBlocks(GroupTable table, int[] groups) {
    return new GroupBlocks(table, BLOCK_BYTES).encodeBlocks(groups);
  }

  boolean isEmpty() {
    return blocks.isEmpty();
  }

  long getMemoryBytes() {
    return blocks.getMemoryBytes();
  }

  long getContentBytes() {
    return blocks.getContentBytes();
  }

  /** Adds {@code encodedBlocks}, which come from one table. */
  void addBlocks(Iterator<ByteBuffer> encodedBlocks) {
    boolean wasEmpty = blocks.isEmpty();
    encodedBlocks.forEachRemaining(bytes -> blocks.add(new Block(bytes)));
    distinctBytes = wasEmpty ? blocks.getContentBytes() : distinctBytes;
    if (!blocks.hasSpilledBlocks()) {
      compactIfDoubled(null);
    }
  }

  /** Passes the bytes of each block to {@code consumer}. */
  void readBlocks(Consumer<ByteBuffer> consumer) {
    blocks.readBlocks(consumer);
  }

  /** Passes all blocks to {@code consumer}, which must release them. */
  void drainBlocks(Consumer<Block> consumer) {
    if (mergesBlocks && !blocks.hasSpilledBlocks() && distinctBytes < blocks.getContentBytes()) {
      compact(null);
    }
    while (!blocks.isEmpty()) {
      consumer.accept(blocks.remove());
    }
    distinctBytes = 0;
  }

  void spillBlocks(BlockStore store) {
    blocks.spillBlocks(store);
    compactIfDoubled(store);
  }

  /**
   * Replaces all blocks with {@code encodedBlocks}, which come from one table. With a {@code
   * store}, it moves each there before it takes the next. If that throws, nothing changes.
   */
  void replaceBlocks(Iterator<ByteBuffer> encodedBlocks, @Nullable BlockStore store) {
    BlockQueue replacement = new BlockQueue();
    try {
      while (encodedBlocks.hasNext()) {
        Block block = new Block(encodedBlocks.next());
        if (store != null) {
          block.spill(store);
        }
        replacement.add(block);
      }
    } catch (RuntimeException e) {
      replacement.clear();
      throw e;
    }
    blocks.clear();
    blocks = replacement;
    distinctBytes = blocks.getContentBytes();
  }

  void clear() {
    blocks.clear();
    distinctBytes = 0;
  }

  private void compactIfDoubled(@Nullable BlockStore store) {
    if (mergesBlocks && blocks.getContentBytes() > 2 * distinctBytes + MIN_COMPACTION_BYTES) {
      compact(store);
    }
  }

  /** Without a {@code store}, all blocks must be in memory, and they stay there. */
  private void compact(@Nullable BlockStore store) {
    try (GroupSorter sorter = new GroupSorter(view, store)) {
      blocks.readBlocks(sorter::addGroups);
      replaceBlocks(
          Iterators.flatten(
              sorter.readRanges(), range -> encodeBlocks(range.table(), range.groups())),
          store);
    }
  }
}
