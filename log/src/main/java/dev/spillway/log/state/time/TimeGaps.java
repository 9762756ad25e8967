package dev.spillway.log.state.time;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.time.LostHistory.Interval;
import java.util.List;
import java.util.stream.Stream;

/**
 * The latest jumps of the cluster's time between two entries. Each is an outage, a restore or a
 * step of the clocks, which the entries do not distinguish. Nothing ages in a gap, so no wrong
 * clock deletes data. Immutable.
 *
 * <p>For example, a window is published at 12:00, and at 13:00 the time jumps by two days. An hour
 * later the window is two hours old.
 *
 * @param intervals in time order
 */
public record TimeGaps(List<Interval> intervals) {
  public static final TimeGaps NONE = new TimeGaps(List.of());

  private static final int MAX_COUNT = 256;

  /** Returns the time from {@code sinceMillis} to {@code nowMillis} without the gaps. */
  public long computeAgeMillis(long sinceMillis, long nowMillis) {
    long ageMillis = nowMillis - sinceMillis;
    for (Interval gap : intervals.reversed()) {
      if (gap.endMillis() <= sinceMillis) {
        break;
      }
      ageMillis -=
          Math.max(
              0, Math.min(nowMillis, gap.endMillis()) - Math.max(sinceMillis, gap.startMillis()));
    }
    return ageMillis;
  }

  /** Returns the time before which everything is older than {@code ageMillis}. */
  public long computeCutoffMillis(long ageMillis, long nowMillis) {
    long cutoffMillis = nowMillis - ageMillis;
    for (Interval gap : intervals.reversed()) {
      if (gap.endMillis() < cutoffMillis) {
        break;
      }
      cutoffMillis -= Math.max(0, Math.min(nowMillis, gap.endMillis()) - gap.startMillis());
    }
    return cutoffMillis;
  }

  public TimeGaps withGap(long startMillis, long endMillis) {
    return new TimeGaps(
        Stream.concat(intervals.stream(), Stream.of(new Interval(startMillis, endMillis)))
            .skip(intervals.size() < MAX_COUNT ? 0 : 1)
            .toList());
  }

  public static TimeGaps readFrom(WireReader reader) {
    return new TimeGaps(List.copyOf(reader.readList(Interval::readFrom)));
  }

  public void writeTo(WireWriter writer) {
    writer.writeList(intervals, Interval::writeTo);
  }
}
