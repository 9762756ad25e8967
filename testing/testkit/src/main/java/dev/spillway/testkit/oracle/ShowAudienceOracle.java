package dev.spillway.testkit.oracle;

import com.carrotsearch.hppc.IntArrayList;
import dev.spillway.testkit.workload.Column;
import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.View;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Each show's exact number of viewers and 95th percentile of dwell times in the window. */
final class ShowAudienceOracle implements ViewOracle {
  private static final double FRACTION = 0.95;

  /** The audience of the show whose id is the index plus 1. */
  private final List<Audience> audiences =
      IntStream.rangeClosed(1, Event.SHOW_COUNT).mapToObj(Audience::new).toList();

  @Override
  public List<Row> addSecond(long secondEnd, List<Event> events) {
    events.forEach(event -> audiences.get(Event.getShowId(event.productId()) - 1).addEvent(event));
    audiences.parallelStream().forEach(Audience::endSecond);
    return audiences.parallelStream().filter(Audience::hasEvents).map(Audience::createRow).toList();
  }

  private static final class Audience {
    private static final int BLOCK_LENGTH = 256;

    private final int showId;

    /** Each array has the viewer id and the dwell time of one event after another. */
    private final SlidingSeconds<int[]> seconds = new SlidingSeconds<>(View.SHOW_AUDIENCE);

    private final IntArrayList currentSecond = new IntArrayList();
    private final Multiset viewerIds = new Multiset();
    private final Multiset dwellTimes = new Multiset();

    /** The number of events in each range of {@link #BLOCK_LENGTH} dwell times. */
    private final int[] blockCounts = new int[Event.MAX_DWELL_MILLIS / BLOCK_LENGTH + 1];

    Audience(int showId) {
      this.showId = showId;
    }

    void addEvent(Event event) {
      currentSecond.add(Math.toIntExact(event.viewerId()), event.dwellMillis());
    }

    void endSecond() {
      int[] added = currentSecond.toArray();
      currentSecond.release();
      countEvents(added, 1);
      seconds.addSecond(added).ifPresent(expired -> countEvents(expired, -1));
    }

    private void countEvents(int[] pairs, int count) {
      for (int index = 0; index < pairs.length; index += 2) {
        viewerIds.addValue(pairs[index], count);
        dwellTimes.addValue(pairs[index + 1], count);
        blockCounts[pairs[index + 1] / BLOCK_LENGTH] += count;
      }
    }

    boolean hasEvents() {
      return viewerIds.countDistinctValues() > 0;
    }

    Row createRow() {
      double rank = FRACTION * (Arrays.stream(blockCounts).sum() - 1);
      int lower = findDwellMillis((int) Math.floor(rank));
      int upper = findDwellMillis((int) Math.ceil(rank));
      double percentile = lower + (rank - Math.floor(rank)) * (upper - lower);
      long scaledPercentile = Math.round(percentile * Math.pow(10, Column.PERCENTILE_SCALE));
      return new Row(showId, viewerIds.countDistinctValues(), scaledPercentile, 0);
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
