package dev.spillway.engine.mirror;

import java.nio.ByteBuffer;

/**
 * Stores a signed value of 48 bits together with a checksum of 16, so that one aligned store
 * changes both. The checksum covers the word's offset. It detects any damage within 16 adjacent
 * bits, and any word of equal bytes, such as those of a zeroed page.
 */
final class CheckedWords {
  private static final int CHECKSUM_BITS = 16;
  private static final int VALUE_BITS = Long.SIZE - CHECKSUM_BITS;
  private static final long MAX_VALUE = Long.MAX_VALUE >> CHECKSUM_BITS;

  private CheckedWords() {}

  /** Clamps {@code value} to 48 bits. */
  static void putValue(ByteBuffer buffer, int offset, long value) {
    long bits = Math.clamp(value, ~MAX_VALUE, MAX_VALUE) << CHECKSUM_BITS >>> CHECKSUM_BITS;
    buffer.putLong(offset, bits | ((long) computeChecksum(bits, offset) << VALUE_BITS));
  }

  /** Throws {@link DamagedMirrorException} unless {@link #putValue} has stored the word. */
  static long getValue(ByteBuffer buffer, int offset) {
    long word = buffer.getLong(offset);
    if (computeChecksum(word, offset) != 0) {
      throw new DamagedMirrorException("word", offset);
    }
    return word << CHECKSUM_BITS >> CHECKSUM_BITS;
  }

  private static int computeChecksum(long word, int offset) {
    int halves = (int) (word ^ (word >>> 32));
    return (halves ^ (halves >>> 16) ^ (offset >>> 2) ^ 1) & 0xFFFF;
  }
}
