package dev.spillway.engine.aggregate;

import dev.spillway.engine.spill.BlockStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * A stack of byte strings. They share pages, so that millions of short ones are few objects. After
 * a {@link #pop}, it must be emptied before the next {@link #push}.
 */
final class RecordStack {
  private static final int MIN_PAGE_BYTES = 128;
  private static final int MAX_PAGE_BYTES = 16 << 10;
  private static final long SPILLED_PAGE_BYTES = 128;

  /** Each page ends at its position, and none is empty. A record is followed by its length. */
  private final ArrayDeque<ByteBuffer> pages = new ArrayDeque<>(1);

  /** The pages below {@link #pages}. */
  private final ArrayDeque<Supplier<ByteBuffer>> spilledPages = new ArrayDeque<>(0);

  private long memoryBytes;

  boolean isEmpty() {
    return pages.isEmpty() && spilledPages.isEmpty();
  }

  long getMemoryBytes() {
    return memoryBytes + SPILLED_PAGE_BYTES * spilledPages.size();
  }

  void push(ByteBuffer bytes) {
    int length = bytes.remaining();
    int requiredBytes = length + Integer.BYTES;
    if (pages.isEmpty() || pages.getLast().remaining() < requiredBytes) {
      // A large record gets a page of its own size, which leaves no unused space.
      int sharedBytes = Math.clamp(memoryBytes, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
      pages.addLast(
          ByteBuffer.allocate(requiredBytes > sharedBytes / 4 ? requiredBytes : sharedBytes));
      memoryBytes += pages.getLast().capacity();
    }
    pages.getLast().put(bytes).putInt(length);
  }

  /** Removes the newest record. */
  ByteBuffer pop() {
    if (pages.isEmpty()) {
      ByteBuffer loaded = spilledPages.getLast().get().slice();
      BlockStore.releaseBlock(spilledPages.removeLast());
      pages.addLast(loaded.position(loaded.limit()));
      memoryBytes += loaded.capacity();
    }
    ByteBuffer page = pages.getLast();
    int end = page.position() - Integer.BYTES;
    int start = end - page.getInt(end);
    page.position(start);
    if (start == 0) {
      memoryBytes -= pages.removeLast().capacity();
    }
    return page.slice(start, end - start);
  }

  /** Moves all pages but the top one to {@code store}. */
  void spillPages(BlockStore store) {
    while (pages.size() > 1) {
      spilledPages.addLast(store.writer().apply(pages.getFirst().duplicate().flip()));
      memoryBytes -= pages.removeFirst().capacity();
    }
  }

  /** Frees the spilled pages of a stack that is no longer used. */
  void releasePages() {
    spilledPages.forEach(BlockStore::releaseBlock);
    spilledPages.clear();
  }
}
