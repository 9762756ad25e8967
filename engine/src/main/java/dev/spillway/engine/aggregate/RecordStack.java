package dev.spillway.engine.aggregate;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** A stack of byte strings. They share pages, so that millions of short ones are few objects. */
final class RecordStack {
  private static final int MIN_PAGE_BYTES = 128;
  private static final int MAX_PAGE_BYTES = 16 << 10;

  /** Each page ends at its position, and none is empty. A record is followed by its length. */
  private final ArrayDeque<ByteBuffer> pages = new ArrayDeque<>(1);

  private long memoryBytes;

  boolean isEmpty() {
    return pages.isEmpty();
  }

  long getMemoryBytes() {
    return memoryBytes;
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

  /** Removes the newest record. Its bytes are valid until the next {@link #push}. */
  ByteBuffer pop() {
    ByteBuffer page = pages.getLast();
    int end = page.position() - Integer.BYTES;
    int start = end - page.getInt(end);
    page.position(start);
    if (start == 0) {
      memoryBytes -= pages.removeLast().capacity();
    }
    return page.slice(start, end - start);
  }
}
