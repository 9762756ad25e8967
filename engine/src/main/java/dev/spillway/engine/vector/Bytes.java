package dev.spillway.engine.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Word-at-a-time operations on byte arrays. They may read up to 7 bytes past a range's end. */
public final class Bytes {
  public static final long LOW_BITS = 0x0101010101010101L;
  public static final long HIGH_BITS = 0x8080808080808080L;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bytes() {}

  /** Returns 8 bytes, the one at {@code offset} in the lowest bits. */
  public static long getWord(byte[] bytes, int offset) {
    return (long) WORD.get(bytes, offset);
  }

  public static void setWord(byte[] bytes, int offset, long word) {
    WORD.set(bytes, offset, word);
  }

  /** Returns a mask of a word's first {@code byteCount} bytes, clamped to between 0 and 8. */
  public static long getMask(int byteCount) {
    int halfShift = Math.min(Math.max(byteCount, 0), Long.BYTES) * 4;
    return ~(-1L << halfShift << halfShift);
  }

  public static boolean isEqual(
      byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
    int index = 0;
    for (; index + Long.BYTES < length; index += Long.BYTES) {
      if (getWord(left, leftOffset + index) != getWord(right, rightOffset + index)) {
        return false;
      }
    }
    long difference = getWord(left, leftOffset + index) ^ getWord(right, rightOffset + index);
    return (difference & getMask(length - index)) == 0;
  }

  public static long computeHash(byte[] bytes, int offset, int length, long seed) {
    long hash = seed + length;
    int index = 0;
    for (; index + Long.BYTES < length; index += Long.BYTES) {
      hash = mixBits(hash ^ getWord(bytes, offset + index));
    }
    return mixBits(mixBits(hash ^ (getWord(bytes, offset + index) & getMask(length - index))));
  }

  /** Folds a 128-bit product, so that every input bit affects both halves of the result. */
  public static long mixBits(long value) {
    long multiplier = 0x9E3779B97F4A7C15L;
    return (value * multiplier) ^ Math.multiplyHigh(value, multiplier);
  }
}
