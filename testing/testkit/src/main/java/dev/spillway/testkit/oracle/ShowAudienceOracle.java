package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.Column;
import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.View;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Each show's exact number of viewers and 95th percentile of dwell times in the window. */
final class ShowAudienceOracle implements ViewOracle {
  private static final double FRACTION = 0.95;

  private final List<ViewerShard> shards =
      Stream.generate(ViewerShard::new).limit(SecondEvents.VIEWER_SHARD_COUNT).toList();

  /** The dwell times of the show whose id is the index plus 1. */
  private final List<DwellTimes> shows =
      Stream.generate(DwellTimes::new).limit(Event.SHOW_COUNT).toList();

  @Override
  public List<Row> addSecond(long secondEnd, SecondEvents events) {
    IntStream.range(0, shards.size())
        .parallel()
        .forEach(index -> shards.get(index).addSecond(events.viewingsByShard.get(index).toArray()));
    IntStream.range(0, shows.size())
        .parallel()
        .forEach(
            index -> shows.get(index).addSecond(events.dwellMillisByShow.get(index).toArray()));
    return IntStream.range(0, shows.size())
        .parallel()
        .filter(index -> countViewers(index) > 0)
        .mapToObj(
            index ->
                new Row(index + 1, countViewers(index), shows.get(index).computePercentile(), 0))
        .toList();
  }

  private int countViewers(int showIndex) {
    return shards.stream().mapToInt(shard -> shard.viewerCountsByShow[showIndex]).sum();
  }

  private static final class ViewerShard {
    private final SlidingSeconds<int[]> seconds = new SlidingSeconds<>(View.SHOW_AUDIENCE);
    private final Multiset viewings = new Multiset();
    private final int[] viewerCountsByShow = new int[Event.SHOW_COUNT];

    void addSecond(int[] added) {
      countViewings(added, 1);
      seconds.addSecond(added).ifPresent(expired -> countViewings(expired, -1));
    }

    private void countViewings(int[] values, int count) {
      for (int viewing : values) {
        int previousCount = viewings.countDistinctValues();
        viewings.addValue(viewing, count);
        viewerCountsByShow[SecondEvents.getShowIndex(viewing)] +=
            viewings.countDistinctValues() - previousCount;
      }
    }
  }

  private static final class DwellTimes {
    private static final int BLOCK_LENGTH = 256;

    private final SlidingSeconds<short[]> seconds = new SlidingSeconds<>(View.SHOW_AUDIENCE);
    private final Multiset dwellTimes = new Multiset();

    /** The number of events in each range of {@link #BLOCK_LENGTH} dwell times. */
    private final int[] blockCounts = new int[Event.MAX_DWELL_MILLIS / BLOCK_LENGTH + 1];

    void addSecond(short[] added) {
      countEvents(added, 1);
      seconds.addSecond(added).ifPresent(expired -> countEvents(expired, -1));
    }

    private void countEvents(short[] dwellMillis, int count) {
      for (short millis : dwellMillis) {
        dwellTimes.addValue(millis, count);
        blockCounts[millis / BLOCK_LENGTH] += count;
      }
    }

    long computePercentile() {
      double rank = FRACTION * (Arrays.stream(blockCounts).sum() - 1);
      int lower = findDwellMillis((int) Math.floor(rank));
      int upper = findDwellMillis((int) Math.ceil(rank));
      double percentile = lower + (rank - Math.floor(rank)) * (upper - lower);
      return Math.round(percentile * Math.pow(10, Column.PERCENTILE_SCALE));
    }

    /** Returns the dwell time at a zero-based rank in ascending order. */
    private int findDwellMillis(int rank) {
      int remaining = rank;
      int block = 0;
      for (; remaining >= blockCounts[block]; block++) {
        remaining -= blockCounts[block];
      }
      int millis = block * BLOCK_LENGTH;
      for (; remaining >= dwellTimes.getCount(millis); millis++) {
        remaining -= dwellTimes.getCount(millis);
      }
      return millis;
    }
  }
}
