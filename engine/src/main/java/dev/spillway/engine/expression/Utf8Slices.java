package dev.spillway.engine.expression;

import static dev.spillway.engine.vector.ByteArena.createSlice;
import static dev.spillway.engine.vector.ByteArena.getLength;
import static dev.spillway.engine.vector.ByteArena.getOffset;

import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;

/** Operations on the valid UTF-8 slices of one arena. The slice 0 is the empty string. */
final class Utf8Slices {
  private final ByteArena arena;

  Utf8Slices(ByteArena arena) {
    this.arena = arena;
  }

  static long takeBytes(long slice, int byteCount) {
    return createSlice(getOffset(slice), byteCount);
  }

  static long dropBytes(long slice, int byteCount) {
    return createSlice(getOffset(slice) + byteCount, getLength(slice) - byteCount);
  }

  void append(long slice) {
    arena.append(arena, slice);
  }

  /** Appends {@code count} copies of a slice, by doubling those that it has appended. */
  void appendRepeated(long slice, int count) {
    int offset = arena.getSize();
    int byteCount = count * getLength(slice);
    arena.reserve(byteCount);
    append(count == 0 ? 0 : slice);
    for (int copied; (copied = arena.getSize() - offset) < byteCount; ) {
      append(createSlice(offset, Math.min(copied, byteCount - copied)));
    }
  }

  int countCodePoints(long slice) {
    int length = getLength(slice);
    int count = length;
    for (int index = 0; index < length; index += Long.BYTES) {
      long word = Bytes.getWord(arena.getArray(), getOffset(slice) + index);
      long continuationBytes = word & ~(word << 1) & Bytes.HIGH_BITS;
      count -= Long.bitCount(continuationBytes & Bytes.getMask(length - index));
    }
    return count;
  }

  /** Returns the byte length of the first {@code codePointCount} code points, or of all. */
  int countBytes(long slice, long codePointCount) {
    int length = getLength(slice);
    if (codePointCount >= length) {
      return length;
    }
    int index = 0;
    for (long remaining = codePointCount; remaining > 0 && index < length; remaining--) {
      int lead = arena.getArray()[getOffset(slice) + index];
      index += lead >= 0 ? 1 : Integer.numberOfLeadingZeros(~lead << 24);
    }
    return index;
  }

  boolean startsWith(long slice, long prefix) {
    return getLength(prefix) <= getLength(slice) && matchesAt(getOffset(slice), prefix);
  }

  boolean endsWith(long slice, long suffix) {
    int index = getLength(slice) - getLength(suffix);
    return index >= 0 && matchesAt(getOffset(slice) + index, suffix);
  }

  /** Returns the byte index of the first occurrence, or -1. */
  int indexOf(long slice, long search) {
    int searchLength = getLength(search);
    if (searchLength == 0) {
      return 0;
    }
    byte[] bytes = arena.getArray();
    long firstBytes = (bytes[getOffset(search)] & 0xFF) * Bytes.LOW_BITS;
    long lastBytes = (bytes[getOffset(search) + searchLength - 1] & 0xFF) * Bytes.LOW_BITS;
    int offset = getOffset(slice);
    int lastIndex = getLength(slice) - searchLength;
    // Tests 8 positions at a time for the first and the last byte of the search string.
    for (int base = 0; base <= lastIndex; base += Long.BYTES) {
      long difference =
          (Bytes.getWord(bytes, offset + base) ^ firstBytes)
              | (Bytes.getWord(bytes, offset + base + searchLength - 1) ^ lastBytes);
      long candidates = (difference - Bytes.LOW_BITS) & ~difference & Bytes.HIGH_BITS;
      for (; candidates != 0; candidates &= candidates - 1) {
        int index = base + (Long.numberOfTrailingZeros(candidates) >>> 3);
        if (index <= lastIndex && matchesAt(offset + index, search)) {
          return index;
        }
      }
    }
    return -1;
  }

  long trimStart(long slice, long characters) {
    long rest = slice;
    while (getLength(rest) > 0) {
      int byteCount = countBytes(rest, 1);
      if (indexOf(characters, takeBytes(rest, byteCount)) < 0) {
        break;
      }
      rest = dropBytes(rest, byteCount);
    }
    return rest;
  }

  long trimEnd(long slice, long characters) {
    long rest = slice;
    while (getLength(rest) > 0) {
      int index = getLength(rest) - 1;
      while ((arena.getArray()[getOffset(rest) + index] & 0xC0) == 0x80) {
        index--;
      }
      if (indexOf(characters, dropBytes(rest, index)) < 0) {
        break;
      }
      rest = takeBytes(rest, index);
    }
    return rest;
  }

  private boolean matchesAt(int offset, long search) {
    byte[] bytes = arena.getArray();
    return Bytes.isEqual(bytes, offset, bytes, getOffset(search), getLength(search));
  }
}
