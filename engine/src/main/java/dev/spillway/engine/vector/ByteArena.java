package dev.spillway.engine.vector;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A growing byte array for decompressed input, string values and encoded keys. A <em>slice</em>
 * packs an offset and a length into a long, so it stays valid when the array grows.
 */
public final class ByteArena {
  /** Bytes that can always be read or overwritten past the reserved space. */
  public static final int PADDING = 40;

  private static final int MAX_CAPACITY = Integer.MAX_VALUE - 16;
  private static final int MAX_IDLE_CAPACITY = 512 << 10;

  /** A larger array grows by an eighth, because doubling it would take too much of a small heap. */
  private static final int MAX_DOUBLED_CAPACITY = 16 << 20;

  private byte[] array;
  private int size;
  private int maxSize = Integer.MAX_VALUE;

  public ByteArena(int initialCapacity) {
    array = new byte[initialCapacity + PADDING];
  }

  public static long createSlice(int offset, int length) {
    return (long) offset << 32 | length;
  }

  public static int getOffset(long slice) {
    return (int) (slice >>> 32);
  }

  public static int getLength(long slice) {
    return (int) slice;
  }

  /** Returns the current array, which any later append may replace. */
  public byte[] getArray() {
    return array;
  }

  public int getSize() {
    return size;
  }

  /** Truncates, or extends over reserved bytes that the caller has written. */
  public void setSize(int newSize) {
    size = newSize;
  }

  /** Returns how many bytes can be appended without growing. */
  public int getFreeBytes() {
    return array.length - PADDING - size;
  }

  /** Ensures that {@code byteCount} bytes can be appended, and returns the array. */
  public byte[] reserve(int byteCount) {
    if (byteCount > getFreeBytes()) {
      grow(byteCount);
    }
    return array;
  }

  /** Makes any growth of the array for more than {@code maxSize} bytes a {@link DataException}. */
  public void setMaxSize(int maxSize) {
    this.maxSize = maxSize;
  }

  /** Empties the arena, and releases an array that only an unusually long value needed. */
  public void clearAndTrim() {
    size = 0;
    if (array.length > MAX_IDLE_CAPACITY) {
      shrink(0);
    }
  }

  /** Releases the array if it exceeds {@code maxCapacity}, which must be at least the size. */
  public void shrink(int maxCapacity) {
    if (array.length > maxCapacity + PADDING) {
      array = Arrays.copyOf(array, maxCapacity + PADDING);
    }
  }

  public void appendByte(int value) {
    reserve(1)[size++] = (byte) value;
  }

  public void append(byte[] source) {
    append(source, 0, source.length);
  }

  public void append(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserve(length), size, length);
    size += length;
  }

  /** Appends a slice of {@code source}, which may be this arena, and returns the copy's slice. */
  public long append(ByteArena source, long slice) {
    int offset = size;
    append(source.array, getOffset(slice), getLength(slice));
    return getSliceFrom(offset);
  }

  /** Appends the remaining bytes of {@code source}, whose position does not change. */
  public void append(ByteBuffer source) {
    source.get(source.position(), reserve(source.remaining()), size, source.remaining());
    size += source.remaining();
  }

  /** Returns the slice from {@code offset} to the end. */
  public long getSliceFrom(int offset) {
    return createSlice(offset, size - offset);
  }

  /** Returns whether two slices have the same bytes. */
  public boolean isSameText(long left, long right) {
    int length = getLength(left);
    return length == getLength(right)
        && Bytes.isEqual(array, getOffset(left), array, getOffset(right), length);
  }

  public String getString(long slice) {
    return new String(array, getOffset(slice), getLength(slice), StandardCharsets.UTF_8);
  }

  public byte[] toArray() {
    return Arrays.copyOf(array, size);
  }

  /** Returns a view of the content, without a copy. */
  public ByteBuffer toBuffer() {
    return ByteBuffer.wrap(array, 0, size).slice();
  }

  private void grow(int byteCount) {
    long required = (long) size + byteCount + PADDING;
    if (required - PADDING > maxSize && maxSize < MAX_CAPACITY) {
      throw new DataException("the strings of the row exceed the limit of " + maxSize + " bytes");
    }
    if (required > MAX_CAPACITY) {
      throw new IllegalStateException("buffer of " + required + " bytes exceeds 2 GiB");
    }
    long capacity = required <= MAX_DOUBLED_CAPACITY ? 2L * array.length : required + required / 8;
    capacity = Math.min(capacity, (long) maxSize + PADDING);
    array = Arrays.copyOf(array, Math.clamp(capacity, (int) required, MAX_CAPACITY));
  }
}
