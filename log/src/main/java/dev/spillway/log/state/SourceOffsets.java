package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The offsets of one source partition that a table has stored. A record counts as stored only if a
 * stored batch has covered its offset, and if it is not newer than every stored record. A newer one
 * shows that the partition was truncated and reuses offsets.
 */
final class SourceOffsets {
  /**
   * A task that starts behind a transaction marker adds an interval. Beyond this count, the lowest
   * is forgotten, which loses no record.
   */
  private static final int MAX_INTERVAL_COUNT = 4096;

  private static final int OBJECT_BYTES = 80;
  private static final int INTERVAL_BYTES = 88;

  /** The stored intervals. No two are adjacent. */
  private final NavigableMap<Long, Long> endByStartOffset = new TreeMap<>();

  private long maxTimestamp;

  long getByteCount() {
    return OBJECT_BYTES + (long) endByStartOffset.size() * INTERVAL_BYTES;
  }

  /** Returns whether the sender's previous batch is stored. */
  boolean hasPredecessor(SourceRange range) {
    return range.requiredTimestamp() <= maxTimestamp
        && (range.requiredOffset() == 0 || isCovered(range.requiredOffset() - 1));
  }

  /** Returns where to split {@code range}, unless its records are all stored or all new. */
  OptionalLong findSplitOffset(SourceRange range) {
    long firstOffset = range.firstOffset();
    boolean isCovered = isCovered(firstOffset);
    Long border =
        isCovered
            ? Long.valueOf(getPrecedingEnd(firstOffset))
            : endByStartOffset.higherKey(firstOffset);
    if (border != null && border < range.endOffset()) {
      return OptionalLong.of(border);
    }
    // Bisection finds the first record that is newer than the stored ones.
    long halfLength = (range.endOffset() - firstOffset) / 2;
    return isCovered && range.maxTimestamp() > maxTimestamp && halfLength > 0
        ? OptionalLong.of(firstOffset + halfLength)
        : OptionalLong.empty();
  }

  /** {@code range} must have no split offset. */
  boolean isStored(SourceRange range) {
    return range.maxTimestamp() <= maxTimestamp && isCovered(range.firstOffset());
  }

  /** {@code range} must have no split offset, and must not be stored. */
  void addRange(SourceRange range) {
    if (isCovered(range.firstOffset())) {
      endByStartOffset.tailMap(range.firstOffset(), false).clear();
      endByStartOffset.put(endByStartOffset.lastKey(), range.firstOffset());
    }
    long startOffset = range.requiredOffset() == 0 ? range.firstOffset() : range.requiredOffset();
    Map.Entry<Long, Long> preceding = endByStartOffset.floorEntry(startOffset);
    if (preceding != null && preceding.getValue() >= startOffset) {
      startOffset = preceding.getKey();
    }
    long endOffset = Math.max(range.endOffset(), getPrecedingEnd(range.endOffset()));
    endByStartOffset.subMap(startOffset, true, range.endOffset(), true).clear();
    if (endByStartOffset.size() >= MAX_INTERVAL_COUNT) {
      endByStartOffset.pollFirstEntry();
    }
    endByStartOffset.put(startOffset, endOffset);
    maxTimestamp = Math.max(maxTimestamp, range.maxTimestamp());
  }

  private boolean isCovered(long offset) {
    return offset < getPrecedingEnd(offset);
  }

  /** Returns the end of the last interval that starts at or before {@code offset}, or 0. */
  private long getPrecedingEnd(long offset) {
    Map.Entry<Long, Long> interval = endByStartOffset.floorEntry(offset);
    return interval == null ? 0 : interval.getValue();
  }

  void restore(WireReader reader) {
    maxTimestamp = reader.readVarLong();
    for (int count = reader.readCount(); count > 0; count--) {
      endByStartOffset.put(reader.readVarLong(), reader.readVarLong());
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(maxTimestamp).writeVarInt(endByStartOffset.size());
    endByStartOffset.forEach((start, end) -> writer.writeVarLong(start).writeVarLong(end));
  }
}
