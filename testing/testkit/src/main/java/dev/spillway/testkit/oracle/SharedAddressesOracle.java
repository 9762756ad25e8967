package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.View;
import dev.spillway.testkit.workload.Viewers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The addresses with many distinct buyers. One that a single viewer has cannot be among them. */
final class SharedAddressesOracle implements ViewOracle {
  private static final int MIN_BUYER_COUNT = 5;

  private record Purchases(Multiset viewerIds, TreeMap<Long, Integer> countsByAmount) {}

  private final SlidingSeconds<List<Event>> seconds = new SlidingSeconds<>(View.SHARED_ADDRESSES);
  private final Map<Long, Purchases> purchasesByIp = new HashMap<>();

  @Override
  public List<Row> addSecond(long secondEnd, SecondEvents events) {
    List<Event> added =
        events.purchases.stream().filter(event -> Viewers.hasSharedIp(event.viewerId())).toList();
    countPurchases(added, 1);
    seconds.addSecond(added).ifPresent(expired -> countPurchases(expired, -1));
    return purchasesByIp.entrySet().stream()
        .filter(entry -> entry.getValue().viewerIds.countDistinctValues() >= MIN_BUYER_COUNT)
        .map(
            entry ->
                new Row(
                    entry.getKey(),
                    entry.getValue().viewerIds.countDistinctValues(),
                    entry.getValue().countsByAmount.lastKey(),
                    0))
        .toList();
  }

  private void countPurchases(List<Event> events, int count) {
    for (Event event : events) {
      Purchases purchases =
          purchasesByIp.computeIfAbsent(
              Integer.toUnsignedLong(Viewers.getIpBits(event.viewerId())),
              _ -> new Purchases(new Multiset(), new TreeMap<>()));
      purchases.viewerIds.addValue(Math.toIntExact(event.viewerId()), count);
      purchases.countsByAmount.merge(event.amountCents(), count, Integer::sum);
      purchases.countsByAmount.remove(event.amountCents(), 0);
    }
  }
}
