package dev.spillway.log.state;

import static dev.spillway.log.state.SourceRange.UNKNOWN_EPOCH;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The offsets of one source partition that a table has stored. A truncated partition reuses
 * offsets, so a record counts as stored only if a stored batch of its leader epoch has covered its
 * offset, and if it is not newer than every stored record. A newer one shows that the source was
 * rolled back, and reuses its epochs too. An unknown epoch matches every epoch.
 */
final class SourceOffsets {
  /**
   * A leader epoch adds an interval, as does a task that starts behind a transaction marker. Beyond
   * this count, the lowest is forgotten, which loses no record.
   */
  private static final int MAX_INTERVAL_COUNT = 4096;

  private static final int OBJECT_BYTES = 80;
  private static final int INTERVAL_BYTES = 88;

  private record Position(int epoch, long offset) implements Comparable<Position> {
    @Override
    public int compareTo(Position other) {
      return epoch == other.epoch
          ? Long.compare(offset, other.offset)
          : Integer.compare(epoch, other.epoch);
    }
  }

  /** The stored intervals. No two of one epoch are adjacent. */
  private final NavigableMap<Position, Long> endOffsetByStart = new TreeMap<>();

  private long maxTimestamp;

  long getByteCount() {
    return OBJECT_BYTES + (long) endOffsetByStart.size() * INTERVAL_BYTES;
  }

  /** Returns whether {@code range} may need an interval of its own. */
  boolean mayGrow(SourceRange range) {
    return range.requiredOffset() == 0 || getIntervalsFrom(range.leaderEpoch(), 0).isEmpty();
  }

  /** Returns whether the sender's previous batch, which can have another epoch, is stored. */
  boolean hasPredecessor(SourceRange range) {
    long offset = range.requiredOffset() - 1;
    return range.requiredTimestamp() <= maxTimestamp
        && (offset < 0
            || isCovered(range.leaderEpoch(), offset)
            || isCovered(UNKNOWN_EPOCH, offset));
  }

  /** Returns where to split {@code range}, unless its records are all stored or all new. */
  OptionalLong findSplitOffset(SourceRange range) {
    long firstOffset = range.firstOffset();
    for (int epoch : listMatchingEpochs(range.leaderEpoch())) {
      long border = findNextBorder(epoch, firstOffset);
      if (border < range.endOffset()) {
        return OptionalLong.of(border);
      }
    }
    // Bisection finds the first record that is newer than the stored ones.
    long halfLength = (range.endOffset() - firstOffset) / 2;
    return range.maxTimestamp() > maxTimestamp
            && halfLength > 0
            && isCovered(range.leaderEpoch(), firstOffset)
        ? OptionalLong.of(firstOffset + halfLength)
        : OptionalLong.empty();
  }

  /** {@code range} must have no split offset. */
  boolean isStored(SourceRange range) {
    return range.maxTimestamp() <= maxTimestamp
        && isCovered(range.leaderEpoch(), range.firstOffset());
  }

  /** {@code range} must have no split offset, and must not be stored. */
  void addRange(SourceRange range) {
    int epoch = range.leaderEpoch();
    if (isCovered(epoch, range.firstOffset())) {
      removeOffsetsFrom(range.firstOffset());
    }
    var start =
        new Position(
            epoch, range.requiredOffset() == 0 ? range.firstOffset() : range.requiredOffset());
    if (getPrecedingEnd(epoch, start.offset()) >= Math.max(1, start.offset())) {
      start = endOffsetByStart.floorKey(start);
    }
    long endOffset = Math.max(range.endOffset(), getPrecedingEnd(epoch, range.endOffset()));
    endOffsetByStart.subMap(start, true, new Position(epoch, range.endOffset()), true).clear();
    if (endOffsetByStart.size() >= MAX_INTERVAL_COUNT) {
      endOffsetByStart.pollFirstEntry();
    }
    endOffsetByStart.put(start, endOffset);
    maxTimestamp = Math.max(maxTimestamp, range.maxTimestamp());
  }

  private void removeOffsetsFrom(long offset) {
    endOffsetByStart.keySet().removeIf(start -> start.offset() >= offset);
    endOffsetByStart.replaceAll((_, endOffset) -> Math.min(endOffset, offset));
  }

  private List<Integer> listMatchingEpochs(int epoch) {
    if (epoch != UNKNOWN_EPOCH) {
      return List.of(epoch, UNKNOWN_EPOCH);
    }
    List<Integer> epochs = new ArrayList<>();
    for (Position start = endOffsetByStart.ceilingKey(new Position(UNKNOWN_EPOCH, 0));
        start != null;
        start = endOffsetByStart.higherKey(new Position(start.epoch(), Long.MAX_VALUE))) {
      epochs.add(start.epoch());
    }
    return epochs;
  }

  /** Returns whether an interval whose epoch matches {@code epoch} contains {@code offset}. */
  private boolean isCovered(int epoch, long offset) {
    return listMatchingEpochs(epoch).stream()
        .anyMatch(matchingEpoch -> offset < getPrecedingEnd(matchingEpoch, offset));
  }

  /** Returns the lowest start or end of an interval above {@code offset}, or the highest long. */
  private long findNextBorder(int epoch, long offset) {
    long endOffset = getPrecedingEnd(epoch, offset);
    if (offset < endOffset) {
      return endOffset;
    }
    Map.Entry<Position, Long> next = getIntervalsFrom(epoch, offset + 1).firstEntry();
    return next == null ? Long.MAX_VALUE : next.getKey().offset();
  }

  private NavigableMap<Position, Long> getIntervalsFrom(int epoch, long startOffset) {
    return endOffsetByStart.subMap(
        new Position(epoch, startOffset), true, new Position(epoch, Long.MAX_VALUE), true);
  }

  /** Returns the end of the last interval that starts at or before {@code offset}, or 0. */
  private long getPrecedingEnd(int epoch, long offset) {
    Map.Entry<Position, Long> interval = endOffsetByStart.floorEntry(new Position(epoch, offset));
    return interval == null || interval.getKey().epoch() != epoch ? 0 : interval.getValue();
  }

  void restore(WireReader reader) {
    maxTimestamp = reader.readVarLong();
    for (int count = reader.readCount(); count > 0; count--) {
      endOffsetByStart.put(
          new Position(SourceRange.readEpoch(reader), reader.readVarLong()), reader.readVarLong());
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(maxTimestamp).writeVarInt(endOffsetByStart.size());
    endOffsetByStart.forEach(
        (start, endOffset) ->
            writer.writeInt(start.epoch()).writeVarLong(start.offset()).writeVarLong(endOffset));
  }
}
