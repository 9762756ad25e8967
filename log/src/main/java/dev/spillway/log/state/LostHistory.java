package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The times for which a restore or a forced recovery has lost the cluster's commits. Immutable.
 *
 * <p>Invariant: no history of a cluster issues an offset above {@link #OFFSETS_PER_MILLISECOND}
 * times the time since {@link #EPOCH_MILLIS}. A cluster that resumes continues at that bound, so it
 * reuses no offset of any earlier history, not even of an earlier restore of the same backup.
 *
 * <p>For example, a view has 10 rows at a backup, and 30 when its cluster is lost. After the
 * restore its next row has an offset of about 6 * 10^14. A reader at offset 10 continues with that
 * row, and one at offset 30 gets an error.
 *
 * @param intervals in time order
 * @param minOffset the lowest offset that a stream or table may issue now
 */
public record LostHistory(List<Interval> intervals, long minOffset) {
  public static final LostHistory NONE = new LostHistory(List.of(), 0);

  /** Far above the rate of one partition, and low enough to stay below 2^53 until 2053. */
  private static final long OFFSETS_PER_MILLISECOND = 10_000;

  private static final long EPOCH_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  /** From the last entry that was kept to the first entry of the cluster that has resumed. */
  public record Interval(long startMillis, long endMillis) {
    /** Returns whether the time from {@code fromMillis} to {@code toMillis} is entirely lost. */
    public boolean contains(long fromMillis, long toMillis) {
      return startMillis < fromMillis && toMillis < endMillis;
    }

    static Interval readFrom(WireReader reader) {
      return new Interval(reader.readVarLong(), reader.readVarLong());
    }

    void writeTo(WireWriter writer) {
      writer.writeVarLong(startMillis).writeVarLong(endMillis);
    }
  }

  /** Consecutive windows of one length. */
  record WindowRun(long startMillis, long windowCount) {}

  /** {@code maxEndOffset} is at least the end offset of each partition of a stream or table. */
  LostHistory withInterval(Interval lost, long maxEndOffset) {
    // The second bound is the greater one only if the clocks are wrong.
    long nextOffset =
        Math.max(
            (lost.endMillis - EPOCH_MILLIS) * OFFSETS_PER_MILLISECOND,
            maxEndOffset + (lost.endMillis - lost.startMillis + 1) * OFFSETS_PER_MILLISECOND);
    return new LostHistory(Stream.concat(intervals.stream(), Stream.of(lost)).toList(), nextOffset);
  }

  /**
   * Returns the parts of a run of windows without input that are known to be empty. A window that
   * ended in an interval may have had input, so it is not published.
   */
  List<WindowRun> removeLostWindows(WindowRun run, long windowMillis) {
    List<WindowRun> parts = new ArrayList<>();
    long index = 0;
    for (Interval lost : intervals) {
      long firstLost = countEndedWindows(run, windowMillis, lost.startMillis);
      if (firstLost > index) {
        parts.add(new WindowRun(run.startMillis + index * windowMillis, firstLost - index));
      }
      index = Math.max(index, countEndedWindows(run, windowMillis, lost.endMillis));
    }
    if (run.windowCount > index) {
      parts.add(new WindowRun(run.startMillis + index * windowMillis, run.windowCount - index));
    }
    return parts;
  }

  private static long countEndedWindows(WindowRun run, long windowMillis, long timeMillis) {
    return Math.clamp(
        Math.floorDiv(timeMillis - run.startMillis, windowMillis), 0, run.windowCount);
  }

  static LostHistory readFrom(WireReader reader) {
    return new LostHistory(List.copyOf(reader.readList(Interval::readFrom)), reader.readVarLong());
  }

  void writeTo(WireWriter writer) {
    writer.writeList(intervals, Interval::writeTo).writeVarLong(minOffset);
  }
}
