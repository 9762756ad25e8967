package dev.spillway.log.state.time;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.time.Instant;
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
 * <p>Invariant: no window of a view overlaps an interval, so each holds all events between its
 * bounds. If 12:10 to 12:30 is lost, an hourly view publishes 12:00 to 12:10 and 12:30 to 13:00.
 *
 * @param intervals in time order
 * @param minOffset the lowest offset that a stream or table may issue now
 */
public record LostHistory(List<Interval> intervals, long minOffset) {
  public static final LostHistory NONE = new LostHistory(List.of(), 0);

  /** Far above the rate of one partition, and low enough to stay below 2^53 until 2053. */
  private static final long OFFSETS_PER_MILLISECOND = 10_000;

  private static final long EPOCH_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  /**
   * From the millisecond after the last kept entry to the first entry of the cluster that has
   * resumed.
   */
  public record Interval(long startMillis, long endMillis) {
    public boolean contains(long timeMillis) {
      return startMillis <= timeMillis && timeMillis < endMillis;
    }

    public boolean overlaps(Interval other) {
      return startMillis < other.endMillis && other.startMillis < endMillis;
    }

    public static Interval readFrom(WireReader reader) {
      return new Interval(reader.readVarLong(), reader.readVarLong());
    }

    public void writeTo(WireWriter writer) {
      writer.writeVarLong(startMillis).writeVarLong(endMillis);
    }
  }

  /**
   * Adds {@code lost}, and raises {@link #minOffset} above every offset that it may have used.
   *
   * @param maxEndOffset at least the end offset of each partition of a stream or table
   * @param stopMillis a time, at least the end of {@code lost}, by which the lost history has ended
   */
  public LostHistory withInterval(Interval lost, long maxEndOffset, long stopMillis) {
    // The second bound is the greater one only if the clocks are wrong.
    long nextOffset =
        Math.max(
            (stopMillis - EPOCH_MILLIS) * OFFSETS_PER_MILLISECOND,
            maxEndOffset + (stopMillis - lost.startMillis + 1) * OFFSETS_PER_MILLISECOND);
    return new LostHistory(Stream.concat(intervals.stream(), Stream.of(lost)).toList(), nextOffset);
  }

  /** Returns the end of the latest interval up to {@code timeMillis}, or the lowest long. */
  public long findPreviousEnd(long timeMillis) {
    for (Interval lost : intervals.reversed()) {
      if (lost.endMillis <= timeMillis) {
        return lost.endMillis;
      }
    }
    return Long.MIN_VALUE;
  }

  /** Returns the start of the first interval after {@code timeMillis}, or the highest long. */
  public long findNextStart(long timeMillis) {
    for (Interval lost : intervals) {
      if (lost.startMillis > timeMillis) {
        return lost.startMillis;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns the first time from {@code timeMillis} that is in none of {@code intervals}. */
  public static long skipIntervals(List<Interval> intervals, long timeMillis) {
    long keptMillis = timeMillis;
    for (Interval lost : intervals) {
      keptMillis = lost.contains(keptMillis) ? lost.endMillis : keptMillis;
    }
    return keptMillis;
  }

  public static LostHistory readFrom(WireReader reader) {
    return new LostHistory(List.copyOf(reader.readList(Interval::readFrom)), reader.readVarLong());
  }

  public void writeTo(WireWriter writer) {
    writer.writeList(intervals, Interval::writeTo).writeVarLong(minOffset);
  }
}
