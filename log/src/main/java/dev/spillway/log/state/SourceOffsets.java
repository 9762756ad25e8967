package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The offsets of one source partition that a table has stored. A record counts as stored only if a
 * stored batch has covered its offset, and if it is not newer than every stored record. A newer one
 * shows that the partition was truncated and reuses offsets.
 */
final class SourceOffsets {
  /** Beyond this, the least recently extended interval is forgotten, which loses no record. */
  private static final int MAX_INTERVAL_COUNT = 32;

  private static final int OBJECT_BYTES = 64;
  private static final int INTERVAL_BYTES = 40;

  private record Interval(long startOffset, long endOffset) {}

  /** No two are adjacent. The most recently extended is last. */
  private final List<Interval> intervals = new ArrayList<>(1);

  private long maxTimestamp;

  long getByteCount() {
    return OBJECT_BYTES + (long) intervals.size() * INTERVAL_BYTES;
  }

  /** Returns whether the sender's previous batch is stored. */
  boolean hasPredecessor(SourceRange range) {
    return range.requiredTimestamp() <= maxTimestamp
        && (range.requiredOffset() == 0 || findInterval(range.requiredOffset() - 1).isPresent());
  }

  /** Returns where to split {@code range}, unless its records are all stored or all new. */
  OptionalLong findSplitOffset(SourceRange range) {
    long firstOffset = range.firstOffset();
    Optional<Interval> covering = findInterval(firstOffset);
    if (covering.isEmpty()) {
      return intervals.stream()
          .mapToLong(Interval::startOffset)
          .filter(offset -> offset > firstOffset && offset < range.endOffset())
          .min();
    }
    if (covering.get().endOffset() < range.endOffset()) {
      return OptionalLong.of(covering.get().endOffset());
    }
    // Bisection finds the first record that is newer than the stored ones.
    long halfLength = (range.endOffset() - firstOffset) / 2;
    return range.maxTimestamp() > maxTimestamp && halfLength > 0
        ? OptionalLong.of(firstOffset + halfLength)
        : OptionalLong.empty();
  }

  /** {@code range} must have no split offset. */
  boolean isStored(SourceRange range) {
    return range.maxTimestamp() <= maxTimestamp && findInterval(range.firstOffset()).isPresent();
  }

  /** {@code range} must have no split offset, and must not be stored. */
  void addRange(SourceRange range) {
    findInterval(range.firstOffset())
        .ifPresent(covering -> truncateAt(covering, range.firstOffset()));
    long firstOffset = range.requiredOffset() == 0 ? range.firstOffset() : range.requiredOffset();
    long startOffset = firstOffset;
    long endOffset = range.endOffset();
    for (Interval interval : List.copyOf(intervals)) {
      if (interval.startOffset() <= range.endOffset() && interval.endOffset() >= firstOffset) {
        intervals.remove(interval);
        startOffset = Math.min(startOffset, interval.startOffset());
        endOffset = Math.max(endOffset, interval.endOffset());
      }
    }
    intervals.add(new Interval(startOffset, endOffset));
    if (intervals.size() > MAX_INTERVAL_COUNT) {
      intervals.removeFirst();
    }
    maxTimestamp = Math.max(maxTimestamp, range.maxTimestamp());
  }

  private void truncateAt(Interval covering, long offset) {
    intervals.removeIf(interval -> interval.endOffset() > offset);
    intervals.add(new Interval(covering.startOffset(), offset));
  }

  private Optional<Interval> findInterval(long offset) {
    return intervals.stream()
        .filter(interval -> interval.startOffset() <= offset && offset < interval.endOffset())
        .findAny();
  }

  void restore(WireReader reader) {
    maxTimestamp = reader.readVarLong();
    intervals.addAll(
        reader.readList(source -> new Interval(source.readVarLong(), source.readVarLong())));
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(maxTimestamp);
    writer.writeList(
        intervals,
        (interval, target) ->
            target.writeVarLong(interval.startOffset()).writeVarLong(interval.endOffset()));
  }
}
