package dev.spillway.log.state.migration;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The offsets of one source partition that sequencer entries up to version 8 have stored. A
 * truncated partition reuses offsets, so a record counts as stored only if a stored batch of its
 * leader epoch has covered its offset, and if it is not newer than every stored record. A newer one
 * shows that the source was rolled back, and reuses its epochs too. An unknown epoch matches every
 * epoch.
 */
public final class Version8SourceOffsets {
  private static final int UNKNOWN_EPOCH = -1;

  /**
   * The source offsets of a batch.
   *
   * @param requiredOffset the end offset of the sender's previous batch, or 0 for its first
   * @param requiredTimestamp the {@code maxTimestamp} of the sender's previous batch, or 0
   * @param maxTimestamp the highest source timestamp of this batch and the sender's previous ones
   */
  public record Range(
      long requiredOffset,
      long firstOffset,
      long endOffset,
      long requiredTimestamp,
      long maxTimestamp,
      int leaderEpoch) {
    public static Range readFrom(WireReader reader) {
      return new Range(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          readEpoch(reader));
    }
  }

  /**
   * A leader epoch adds an interval, as does a task that starts behind a transaction marker. Beyond
   * this count, the lowest is forgotten, which loses no record.
   */
  private static final int MAX_INTERVAL_COUNT = 4096;

  private static final int OBJECT_BYTES = 80;
  private static final int INTERVAL_BYTES = 88;

  /** An offset within a leader epoch. */
  public record Position(int epoch, long offset) implements Comparable<Position> {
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

  public long getByteCount() {
    return OBJECT_BYTES + (long) endOffsetByStart.size() * INTERVAL_BYTES;
  }

  /** Returns whether {@code range} may need an interval of its own. */
  public boolean mayGrow(Range range) {
    return range.requiredOffset() == 0 || getIntervalsFrom(range.leaderEpoch(), 0).isEmpty();
  }

  /** Returns whether the sender's previous batch, which can have another epoch, is stored. */
  public boolean hasPredecessor(Range range) {
    long offset = range.requiredOffset() - 1;
    return range.requiredTimestamp() <= maxTimestamp
        && (offset < 0
            || isCovered(range.leaderEpoch(), offset)
            || isCovered(UNKNOWN_EPOCH, offset));
  }

  /**
   * Returns whether the batch was stored whole. Any other was acknowledged, or split and resent.
   */
  public boolean isNew(Range range) {
    long firstOffset = range.firstOffset();
    return listMatchingEpochs(range.leaderEpoch()).stream()
            .allMatch(epoch -> findNextBorder(epoch, firstOffset) >= range.endOffset())
        && (!isCovered(range.leaderEpoch(), firstOffset)
            || (range.maxTimestamp() > maxTimestamp && range.endOffset() - firstOffset < 2));
  }

  /** Returns the end of the last interval of the highest leader epoch. */
  public Optional<Position> findEnd() {
    return Optional.ofNullable(endOffsetByStart.lastEntry())
        .map(last -> new Position(last.getKey().epoch(), last.getValue()));
  }

  /** {@code range} must be new. */
  public void addRange(Range range) {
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

  private static int readEpoch(WireReader reader) {
    return reader.getVersion() > 7 ? reader.readInt() : UNKNOWN_EPOCH;
  }

  public void restore(WireReader reader) {
    maxTimestamp = reader.readVarLong();
    for (int count = reader.readCount(); count > 0; count--) {
      endOffsetByStart.put(
          new Position(readEpoch(reader), reader.readVarLong()), reader.readVarLong());
    }
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarLong(maxTimestamp).writeVarInt(endOffsetByStart.size());
    endOffsetByStart.forEach(
        (start, endOffset) ->
            writer.writeInt(start.epoch()).writeVarLong(start.offset()).writeVarLong(endOffset));
  }
}
