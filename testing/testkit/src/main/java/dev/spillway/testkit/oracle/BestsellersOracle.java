package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.View;
import java.util.List;

/** The products with the most events in the window. */
final class BestsellersOracle implements OverlappingWindowOracle {
  private static final int TOP_COUNT = 100;

  private final SlidingSeconds<Multiset> seconds = new SlidingSeconds<>(View.BESTSELLERS);
  private final Multiset productIds = new Multiset();

  @Override
  public List<Row> addSecond(long secondEnd, List<Event> events) {
    Multiset added = new Multiset();
    events.forEach(event -> added.addValue(event.productId(), 1));
    productIds.addAll(added, 1);
    seconds.addSecond(added).ifPresent(expired -> productIds.addAll(expired, -1));
    return Ranking.selectTop(TOP_COUNT, productIds.streamRows());
  }
}
