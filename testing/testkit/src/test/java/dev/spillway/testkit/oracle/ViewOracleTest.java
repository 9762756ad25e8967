package dev.spillway.testkit.oracle;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.EventSettings;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.View;
import dev.spillway.testkit.workload.Viewers;
import dev.spillway.testkit.workload.Workload;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the incremental oracles with a direct aggregation of each window's events. */
class ViewOracleTest {
  /** Five minutes before midnight, so that the cumulative window restarts. */
  private static final long START = Instant.parse("2030-01-01T23:55:00Z").toEpochMilli();

  private static final int SECOND_COUNT = 700;
  private static final int RATE = 1000;
  private static final int COMPARISON_INTERVAL = 100;
  private static final List<Event> EVENTS = generateEvents();

  @Test
  void computesSellerTotals() {
    compareWindows(
        View.SELLER_TOTALS,
        events ->
            aggregate(
                filterPurchases(events),
                event -> Event.getSellerId(event.productId()),
                (key, group) ->
                    new Row(key, group.size(), streamAmounts(group).sum(), countViewers(group))));
  }

  @Test
  void computesShowAudience() {
    compareWindows(
        View.SHOW_AUDIENCE,
        events ->
            aggregate(
                events.stream(),
                event -> Event.getShowId(event.productId()),
                (key, group) -> new Row(key, countViewers(group), computePercentile(group), 0)));
  }

  @Test
  void computesBestsellers() {
    compareWindows(
        View.BESTSELLERS,
        events -> {
          List<Row> rows =
              aggregate(
                      events.stream(),
                      Event::productId,
                      (key, group) -> new Row(key, group.size(), 0, 0))
                  .sorted(
                      Comparator.<Row>comparingLong(row -> -row.first())
                          .thenComparingLong(Row::key))
                  .toList();
          return IntStream.range(0, 100)
              .mapToObj(
                  index ->
                      new Row(rows.get(index).key(), rows.get(index).first(), index + 1, Row.NULL));
        });
  }

  @Test
  void computesSharedAddresses() {
    compareWindows(
        View.SHARED_ADDRESSES,
        events ->
            aggregate(
                    filterPurchases(events),
                    event ->
                        View.SHARED_ADDRESSES
                            .keyColumns()
                            .getFirst()
                            .encodeString(Viewers.getIp(event.viewerId())),
                    (key, group) ->
                        new Row(
                            key, countViewers(group), streamAmounts(group).max().orElseThrow(), 0))
                .filter(row -> row.first() >= 5));
  }

  @Test
  void acceptsOnlyEstimatesWithinTheirTolerance() {
    Row exact = new Row(1, 1000, 2_000_000, 0);

    assertThat(exact.isSatisfiedBy(new Row(1, 1030, 1_981_000, 0), View.SHOW_AUDIENCE)).isTrue();
    assertThat(exact.isSatisfiedBy(new Row(1, 1060, 2_000_000, 0), View.SHOW_AUDIENCE)).isFalse();
    assertThat(exact.isSatisfiedBy(new Row(1, 1000, 2_021_000, 0), View.SHOW_AUDIENCE)).isFalse();
    assertThat(exact.isSatisfiedBy(new Row(1, Row.NULL, 2_000_000, 0), View.SHOW_AUDIENCE))
        .isFalse();
    assertThat(exact.isSatisfiedBy(new Row(1, 1001, 2_000_000, 0), View.SELLER_TOTALS)).isFalse();
  }

  private static void compareWindows(View view, Function<List<Event>, Stream<Row>> query) {
    ViewOracle oracle = ViewOracle.create(view, new JoinedTables());
    List<Row> rows = List.of();
    for (int second = 1; second <= SECOND_COUNT; second++) {
      long end = START + 1000L * second;
      SecondEvents events = new SecondEvents();
      EVENTS.subList((second - 1) * RATE, second * RATE).forEach(events::addEvent);
      rows = oracle.addSecond(end, events);
      if (second % COMPARISON_INTERVAL == 0) {
        int firstSecond = (int) Math.max(0, (view.windows().computeStart(end) - START) / 1000);
        Stream<Row> expected = query.apply(EVENTS.subList(firstSecond * RATE, second * RATE));
        assertThat(sortByKey(rows.stream())).isEqualTo(sortByKey(expected));
      }
    }
    assertThat(rows).isNotEmpty();
  }

  /** Few viewers, so that they repeat within a group. */
  private static List<Event> generateEvents() {
    LoadSpec spec =
        LoadSpec.of(Workload.SELLERS, 1, RateProfile.constant(RATE, SECOND_COUNT))
            .withEvents(new EventSettings(EventSettings.Keys.SKEWED, 500, 0, 0));
    return LongStream.range(0, (long) RATE * SECOND_COUNT)
        .mapToObj(new EventGenerator(spec)::generateEvent)
        .map(
            event ->
                new Event(
                    event.index(),
                    event.id(),
                    event.type(),
                    event.scheduledMicros(),
                    1 + event.viewerId() % 20_000,
                    event.productId(),
                    event.quantity(),
                    event.amountCents(),
                    event.dwellMillis(),
                    false))
        .toList();
  }

  private static Stream<Row> aggregate(
      Stream<Event> events, ToLongFunction<Event> key, BiFunction<Long, List<Event>, Row> toRow) {
    return events.collect(groupingBy(key::applyAsLong)).entrySet().stream()
        .map(entry -> toRow.apply(entry.getKey(), entry.getValue()));
  }

  private static List<Row> sortByKey(Stream<Row> rows) {
    return rows.sorted(Comparator.comparingLong(Row::key)).toList();
  }

  private static Stream<Event> filterPurchases(List<Event> events) {
    return events.stream().filter(event -> event.type() == Event.Type.PURCHASE);
  }

  private static LongStream streamAmounts(List<Event> events) {
    return events.stream().mapToLong(Event::amountCents);
  }

  private static long countViewers(List<Event> events) {
    return events.stream().mapToLong(Event::viewerId).distinct().count();
  }

  /** Returns the 95th percentile in hundredths, in integer arithmetic. */
  private static long computePercentile(List<Event> events) {
    long[] values = events.stream().mapToLong(Event::dwellMillis).sorted().toArray();
    int hundredths = 95 * (values.length - 1);
    int index = hundredths / 100;
    long next = values[Math.min(index + 1, values.length - 1)];
    return 100 * values[index] + hundredths % 100 * (next - values[index]);
  }
}
