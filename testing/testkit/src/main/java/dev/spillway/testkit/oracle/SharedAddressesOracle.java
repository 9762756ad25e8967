package dev.spillway.testkit.oracle;

import static java.util.stream.Collectors.groupingBy;

import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.View;
import dev.spillway.testkit.workload.Viewers;
import java.util.List;

/** The addresses with many distinct buyers. One that a single viewer has cannot be among them. */
final class SharedAddressesOracle implements ViewOracle {
  private static final int MIN_BUYER_COUNT = 5;

  private final SlidingSeconds<List<Event>> seconds = new SlidingSeconds<>(View.SHARED_ADDRESSES);

  @Override
  public List<Row> addSecond(long secondEnd, List<Event> events) {
    seconds.addSecond(
        events.stream()
            .filter(event -> event.type() == Event.Type.PURCHASE)
            .filter(event -> Viewers.hasSharedIp(event.viewerId()))
            .toList());
    return seconds
        .streamValues()
        .flatMap(List::stream)
        .collect(groupingBy(event -> Integer.toUnsignedLong(Viewers.getIpBits(event.viewerId()))))
        .entrySet()
        .stream()
        .map(entry -> createRow(entry.getKey(), entry.getValue()))
        .filter(row -> row.first() >= MIN_BUYER_COUNT)
        .toList();
  }

  private static Row createRow(long ipBits, List<Event> purchases) {
    return new Row(
        ipBits,
        purchases.stream().mapToLong(Event::viewerId).distinct().count(),
        purchases.stream().mapToLong(Event::amountCents).max().orElseThrow(),
        0);
  }
}
