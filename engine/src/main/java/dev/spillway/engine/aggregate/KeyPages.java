package dev.spillway.engine.aggregate;

import dev.spillway.engine.vector.ByteArena;
import java.util.Arrays;
import java.util.Objects;

/**
 * Stores encoded keys in small, padded arrays. One growing array would need three times their size
 * in contiguous memory. An <em>address</em> packs a key's page, offset and length into a long.
 */
final class KeyPages {
  private static final int LENGTH_BITS = 29;
  private static final int OFFSET_BITS = 18;
  private static final int MAX_PAGE_BYTES = 1 << OFFSET_BITS;

  /** A longer key gets a page of its own, so that at most an eighth of a page is unused. */
  private static final int MAX_SHARED_KEY_BYTES = MAX_PAGE_BYTES / 8;

  private byte[][] pages = new byte[8][];
  private int pageCount;
  private long memoryBytes;
  private int sharedPage;
  private int sharedCapacity = 256;
  private int sharedSize;

  KeyPages() {
    addPage(sharedCapacity);
  }

  static int getOffset(long address) {
    return (int) (address >>> LENGTH_BITS) & (MAX_PAGE_BYTES - 1);
  }

  static int getLength(long address) {
    return (int) address & ((1 << LENGTH_BITS) - 1);
  }

  byte[] getPage(long address) {
    return pages[(int) (address >>> (LENGTH_BITS + OFFSET_BITS))];
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Copies a key, and returns its address. */
  long addKey(byte[] source, int sourceOffset, int length) {
    Objects.checkIndex(length, 1 << LENGTH_BITS);
    int page;
    int offset = 0;
    if (length > MAX_SHARED_KEY_BYTES) {
      page = addPage(length);
    } else {
      if (length > sharedCapacity - sharedSize) {
        sharedCapacity = Math.clamp(2L * sharedCapacity, length, MAX_PAGE_BYTES - 1);
        sharedPage = addPage(sharedCapacity);
        sharedSize = 0;
      }
      page = sharedPage;
      offset = sharedSize;
      sharedSize += length;
    }
    System.arraycopy(source, sourceOffset, pages[page], offset, length);
    return ((long) page << OFFSET_BITS | offset) << LENGTH_BITS | length;
  }

  private int addPage(int capacity) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    pages[pageCount] = new byte[capacity + ByteArena.PADDING];
    memoryBytes += pages[pageCount].length;
    return pageCount++;
  }
}
