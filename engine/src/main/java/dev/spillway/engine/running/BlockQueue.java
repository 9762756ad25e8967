package dev.spillway.engine.running;

import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Iterators;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.Consumer;

/** A queue of blocks, with their total sizes. */
final class BlockQueue {
  private final ArrayDeque<Block> blocks = new ArrayDeque<>(0);
  private long memoryBytes;
  private long contentBytes;
  private int spilledCount;

  boolean isEmpty() {
    return blocks.isEmpty();
  }

  boolean hasSpilledBlocks() {
    return spilledCount > 0;
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns the length of all blocks. */
  long getContentBytes() {
    return contentBytes;
  }

  void add(Block block) {
    blocks.addLast(block);
    countBlock(block, 1);
  }

  /** Removes the oldest block, which the caller must release. */
  Block remove() {
    countBlock(blocks.getFirst(), -1);
    return blocks.removeFirst();
  }

  /** Removes the oldest block, and returns its bytes. */
  ByteBuffer removeBytes() {
    ByteBuffer bytes = blocks.getFirst().read();
    remove().release();
    return bytes;
  }

  /** Passes the bytes of each block to {@code consumer}, the oldest first. */
  void readBlocks(Consumer<ByteBuffer> consumer) {
    readBlocks().forEachRemaining(consumer);
  }

  Iterator<ByteBuffer> readBlocks() {
    return Iterators.transform(blocks.iterator(), Block::read);
  }

  /** It starts at the newest block, so that it need not visit those of earlier calls. */
  void spillBlocks(BlockStore store) {
    for (var newest = blocks.descendingIterator(); spilledCount < blocks.size(); ) {
      Block block = newest.next();
      if (!block.isSpilled()) {
        block.spill(store);
        memoryBytes -= block.getLength();
        spilledCount++;
      }
    }
  }

  void clear() {
    while (!isEmpty()) {
      remove().release();
    }
  }

  private void countBlock(Block block, int sign) {
    memoryBytes += sign * block.getMemoryBytes();
    contentBytes += (long) sign * block.getLength();
    spilledCount += block.isSpilled() ? sign : 0;
  }
}
