package dev.spillway.testkit.oracle;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.ShortArrayList;
import dev.spillway.testkit.workload.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the {@link ViewOracle}s need of one second's valid events, in about 9 bytes per event. It
 * depends on no other second, so that several can be filled concurrently. Not thread-safe.
 */
public final class SecondEvents {
  // The columns of the totals of one product.
  static final int EVENTS = 0;
  static final int AMOUNT = 1;
  private static final int COLUMN_COUNT = 2;

  /** One show can have a third of all events, so the threads divide the viewers. */
  static final int VIEWER_SHARD_COUNT = 64;

  final KeyedTotals products = new KeyedTotals(COLUMN_COUNT);
  final List<Event> purchases = new ArrayList<>();

  /** For each shard of viewers, a value per event that identifies its viewer and its show. */
  final List<IntArrayList> viewingsByShard =
      Stream.generate(IntArrayList::new).limit(VIEWER_SHARD_COUNT).toList();

  /** The dwell times of the show whose id is the index plus 1. */
  final List<ShortArrayList> dwellMillisByShow =
      Stream.generate(ShortArrayList::new).limit(Event.SHOW_COUNT).toList();

  /** Ignores an invalid event. */
  public void addEvent(Event event) {
    if (event.isBad()) {
      return;
    }
    int index = products.addKey(event.productId());
    products.addValue(index, EVENTS, 1);
    products.addValue(index, AMOUNT, event.amountCents());
    if (event.type() == Event.Type.PURCHASE) {
      purchases.add(event);
    }
    int showIndex = Event.getShowId(event.productId()) - 1;
    viewingsByShard
        .get((int) (event.viewerId() % VIEWER_SHARD_COUNT))
        .add(Math.toIntExact(event.viewerId() / VIEWER_SHARD_COUNT * Event.SHOW_COUNT + showIndex));
    dwellMillisByShow.get(showIndex).add((short) event.dwellMillis());
  }

  static int getShowIndex(int viewing) {
    return viewing % Event.SHOW_COUNT;
  }
}
