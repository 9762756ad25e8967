package dev.spillway.testkit.nexmark;

import static java.time.ZoneOffset.UTC;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.carrotsearch.hppc.LongHashSet;
import dev.spillway.testkit.check.DigestLog.ExpectedRow;
import dev.spillway.testkit.nexmark.AuctionEvent.Auction;
import dev.spillway.testkit.nexmark.AuctionEvent.Bid;
import dev.spillway.testkit.nexmark.AuctionEvent.Person;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the rows of each query from the generator and the acknowledged arrival times. */
final class NexmarkOracle {
  /** The size of every window but a day's, and the step of a day's. */
  static final long WINDOW_MILLIS = 10_000;

  private static final long UPDATE_MILLIS = 1000;
  private static final long HOP_MILLIS = 2000;
  private static final long DAY_MILLIS = 86_400_000;
  private static final BigDecimal EUROS_PER_DOLLAR = new BigDecimal("0.908");
  private static final List<String> CHANNELS_BY_ID =
      List.of("apple", "google", "facebook", "baidu");

  private final AuctionGenerator generator;
  private final IntToLongFunction arrivalMillis;
  private final IntToLongFunction positions;
  private final long lastWindowEnd;
  private final int eventCount;

  /**
   * Creates the oracle of a run whose events have all been acknowledged.
   *
   * @param arrivalMillis the arrival time of the event with an index
   * @param positions orders the events with the same time
   * @param lastWindowEnd windows that end later are omitted
   */
  NexmarkOracle(
      AuctionGenerator generator,
      IntToLongFunction arrivalMillis,
      IntToLongFunction positions,
      long lastWindowEnd) {
    this.generator = generator;
    this.arrivalMillis = arrivalMillis;
    this.positions = positions;
    this.lastWindowEnd = lastWindowEnd;
    eventCount = Math.toIntExact(generator.getSchedule().getEventCount());
  }

  /** Returns the rows, whose values are in the order of the query's columns. */
  Stream<ExpectedRow> computeRows(Query query) {
    Stream<Bid> bids = selectEvents(Bid.class, 0, eventCount);
    return switch (query) {
      case Q0 -> bids.map(bid -> createRow(bid, bid.price(), bid.time(), bid.extra()));
      case Q1 -> bids.map(bid -> createRow(bid, toEuros(bid), bid.time(), bid.extra()));
      case Q2 ->
          bids.filter(bid -> bid.auction() % 123 == 0)
              .map(bid -> new ExpectedRow(bid.time(), List.of(bid.auction(), bid.price())));
      case Q5 -> computeWindows(HOP_MILLIS, this::findHotAuctions);
      case Q7 -> computeWindows(WINDOW_MILLIS, this::findHighestBids);
      case Q8 -> computeWindows(WINDOW_MILLIS, this::findNewSellers);
      case Q10 ->
          bids.map(
              bid ->
                  createRow(
                      bid,
                      bid.price(),
                      bid.time(),
                      bid.extra(),
                      formatDay(bid),
                      formatMinute(bid.time())));
      case Q12 -> countBidsByArrival();
      case Q13 -> bids.map(bid -> createRow(bid, bid.price(), bid.time(), findLabel(bid)));
      case Q14 -> bids.filter(NexmarkOracle::isInEuroRange).map(NexmarkOracle::describeBid);
      case Q15 -> computeUpdates(bid -> List.of(formatDay(bid)), BidTotals::listCounts);
      case Q16 ->
          computeUpdates(
              bid -> List.of(formatDay(bid), bid.channel()),
              totals -> concatenate(List.of(formatMinute(totals.lastTime)), totals.listCounts()));
      case Q17 ->
          computeUpdates(
              bid -> List.of(formatDay(bid), bid.auction()), BidTotals::listPriceFigures);
      case Q18 -> computeLastBids();
      case Q15_CUMULATE -> computeDays(_ -> "", (_, totals) -> totals.listCounts());
      case Q16_CUMULATE ->
          computeDays(
              Bid::channel,
              (channel, totals) ->
                  concatenate(
                      List.of(channel, formatMinute(totals.lastTime)), totals.listCounts()));
      case Q17_CUMULATE ->
          computeDays(
              Bid::auction,
              (auction, totals) -> concatenate(List.of(auction), totals.listPriceFigures()));
      case Q21 ->
          bids.filter(bid -> findChannelId(bid) != null)
              .map(bid -> createRow(bid, bid.price(), bid.channel(), findChannelId(bid)));
      case Q22 -> bids.map(NexmarkOracle::splitUrl);
    };
  }

  private static BigDecimal toEuros(Bid bid) {
    return BigDecimal.valueOf(bid.price()).multiply(EUROS_PER_DOLLAR);
  }

  private static String findLabel(Bid bid) {
    return AuctionGenerator.formatLabel(bid.auction() % AuctionGenerator.LABEL_COUNT);
  }

  private static boolean isInEuroRange(Bid bid) {
    long thousandths = bid.price() * 908;
    return thousandths > 1_000_000_000L && thousandths < 50_000_000_000L;
  }

  private static ExpectedRow describeBid(Bid bid) {
    int hour = bid.time().atZone(UTC).getHour();
    String timeOfDay =
        hour <= 6 || hour >= 20 ? "nightTime" : hour >= 8 && hour <= 18 ? "dayTime" : "otherTime";
    long count = bid.extra().chars().filter(character -> character == 'c').count();
    return createRow(bid, toEuros(bid), timeOfDay, bid.time(), bid.extra(), count);
  }

  private static @Nullable String findChannelId(Bid bid) {
    int fixedId = CHANNELS_BY_ID.indexOf(bid.channel().toLowerCase(Locale.ROOT));
    if (fixedId >= 0) {
      return Integer.toString(fixedId);
    }
    String prefix = "channel_id=";
    return Arrays.stream(bid.url().split("&", -1))
        .filter(parameter -> parameter.startsWith(prefix))
        .map(parameter -> parameter.substring(prefix.length()))
        .findFirst()
        .orElse(null);
  }

  private static ExpectedRow splitUrl(Bid bid) {
    String[] parts = bid.url().split("/", -1);
    return createRow(bid, bid.price(), bid.channel(), parts[3], parts[4], parts[5]);
  }

  private static String formatDay(Bid bid) {
    return bid.time().atZone(UTC).toLocalDate().toString();
  }

  private static String formatMinute(Instant time) {
    return time.toString().substring(11, 16);
  }

  private Stream<List<?>> findHotAuctions(long start, long end) {
    Map<Long, Long> counts =
        selectWindow(Bid.class, start, end)
            .collect(Collectors.groupingBy(Bid::auction, Collectors.counting()));
    long maxCount = counts.isEmpty() ? 0 : Collections.max(counts.values());
    return counts.entrySet().stream()
        .filter(entry -> entry.getValue() == maxCount)
        .map(entry -> List.of(entry.getKey(), maxCount));
  }

  private Stream<List<?>> findHighestBids(long start, long end) {
    long maxPrice = selectWindow(Bid.class, start, end).mapToLong(Bid::price).max().orElse(0);
    Map<List<?>, Long> counts =
        selectWindow(Bid.class, start, end)
            .filter(bid -> bid.price() == maxPrice)
            .collect(
                Collectors.groupingBy(
                    bid -> List.of(bid.auction(), bid.bidder(), maxPrice, bid.time(), bid.extra()),
                    Collectors.counting()));
    return counts.entrySet().stream()
        .map(entry -> concatenate(entry.getKey(), List.of(entry.getValue())));
  }

  private Stream<List<?>> findNewSellers(long start, long end) {
    Set<Long> sellers =
        selectWindow(Auction.class, start, end).map(Auction::seller).collect(toSet());
    return selectWindow(Person.class, start, end)
        .filter(person -> sellers.contains(person.id()))
        .map(person -> List.of(person.id(), person.name()));
  }

  private Stream<ExpectedRow> countBidsByArrival() {
    record Group(long windowStart, long bidder) {}
    Map<Group, Long> counts = new HashMap<>();
    for (int index = 0; index < eventCount; index++) {
      if (generator.generateEvent(index) instanceof Bid bid) {
        long windowStart = roundDown(arrivalMillis.applyAsLong(index), WINDOW_MILLIS);
        counts.merge(new Group(windowStart, bid.bidder()), 1L, Long::sum);
      }
    }
    return counts.entrySet().stream()
        .map(
            entry ->
                createWindowRow(
                    entry.getKey().windowStart(),
                    entry.getKey().windowStart() + WINDOW_MILLIS,
                    List.of(entry.getKey().bidder(), entry.getValue())));
  }

  /** Returns the rows of the windows of {@link #WINDOW_MILLIS} that end with each step. */
  private Stream<ExpectedRow> computeWindows(
      long stepMillis, BiFunction<Long, Long, Stream<List<?>>> computeWindow) {
    return listStepEnds(stepMillis)
        .flatMap(
            end ->
                computeWindow
                    .apply(end - WINDOW_MILLIS, end)
                    .map(values -> createWindowRow(end - WINDOW_MILLIS, end, values)));
  }

  /** Returns a row for each key of the day so far, after each step. */
  private <K> Stream<ExpectedRow> computeDays(
      Function<Bid, K> getKey, BiFunction<K, BidTotals, List<?>> listValues) {
    Map<K, BidTotals> totals = new HashMap<>();
    return listStepEnds(WINDOW_MILLIS)
        .flatMap(
            end -> {
              long stepStart = end - WINDOW_MILLIS;
              long dayStart = roundDown(stepStart, DAY_MILLIS);
              if (stepStart == dayStart) {
                totals.clear();
              }
              selectWindow(Bid.class, stepStart, end)
                  .forEach(
                      bid ->
                          totals.computeIfAbsent(getKey.apply(bid), _ -> new BidTotals()).add(bid));
              return totals.entrySet().stream()
                  .map(entry -> listValues.apply(entry.getKey(), entry.getValue()))
                  .map(values -> createWindowRow(dayStart, end, values));
            });
  }

  private Stream<ExpectedRow> computeUpdates(
      Function<Bid, List<?>> getKey, Function<BidTotals, List<?>> listValues) {
    Map<List<?>, BidTotals> totals = new HashMap<>();
    return replayBids(
        getKey,
        (key, index) -> totals.computeIfAbsent(key, _ -> new BidTotals()).add(getBid(index)),
        key -> listValues.apply(requireNonNull(totals.get(key))));
  }

  private Stream<ExpectedRow> computeLastBids() {
    Map<List<?>, Integer> lastIndexes = new HashMap<>();
    BinaryOperator<Integer> selectLater =
        BinaryOperator.maxBy(
            Comparator.<Integer>comparingLong(generator::getEventMillis)
                .thenComparingLong(positions::applyAsLong));
    return replayBids(
        bid -> List.of(bid.auction(), bid.bidder()),
        (key, index) -> lastIndexes.merge(key, index, selectLater),
        key -> {
          Bid bid = getBid(requireNonNull(lastIndexes.get(key)));
          return List.of(bid.price(), bid.channel(), bid.url(), bid.time(), bid.extra());
        });
  }

  /**
   * Passes the index of each bid to {@code addBid}, second by second of their arrival. Returns a
   * row for each key with a bid in that second: the key, and then {@code listValues} of it.
   */
  private Stream<ExpectedRow> replayBids(
      Function<Bid, List<?>> getKey,
      ObjIntConsumer<List<?>> addBid,
      Function<List<?>, List<?>> listValues) {
    Map<Long, List<Integer>> indexesBySecond =
        IntStream.range(0, eventCount)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    index -> roundDown(arrivalMillis.applyAsLong(index), UPDATE_MILLIS),
                    TreeMap::new,
                    Collectors.toList()));
    return indexesBySecond.entrySet().stream()
        .flatMap(
            second -> {
              Set<List<?>> changedKeys = new HashSet<>();
              for (int index : second.getValue()) {
                if (generator.generateEvent(index) instanceof Bid bid) {
                  changedKeys.add(getKey.apply(bid));
                  addBid.accept(getKey.apply(bid), index);
                }
              }
              Instant endTime = Instant.ofEpochMilli(second.getKey() + UPDATE_MILLIS);
              return changedKeys.stream()
                  .map(key -> new ExpectedRow(endTime, concatenate(key, listValues.apply(key))));
            });
  }

  private Bid getBid(int index) {
    return (Bid) generator.generateEvent(index);
  }

  private Stream<Long> listStepEnds(long stepMillis) {
    return LongStream.iterate(
            roundDown(generator.getEventMillis(0), stepMillis) + stepMillis,
            end -> end <= lastWindowEnd,
            end -> end + stepMillis)
        .boxed();
  }

  private <T> Stream<T> selectWindow(Class<T> type, long start, long end) {
    return selectEvents(type, generator.findFirstIndex(start), generator.findFirstIndex(end));
  }

  private <T> Stream<T> selectEvents(Class<T> type, int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(generator::generateEvent)
        .filter(type::isInstance)
        .map(type::cast);
  }

  /** Returns a row that starts with the bid's auction and bidder. */
  private static ExpectedRow createRow(Bid bid, @Nullable Object... values) {
    return new ExpectedRow(
        bid.time(), concatenate(List.of(bid.auction(), bid.bidder()), Arrays.asList(values)));
  }

  private static ExpectedRow createWindowRow(long start, long end, List<?> values) {
    Instant endTime = Instant.ofEpochMilli(end);
    return new ExpectedRow(
        endTime, concatenate(List.of(Instant.ofEpochMilli(start), endTime), values));
  }

  private static List<?> concatenate(List<?> first, List<?> second) {
    List<Object> values = new ArrayList<>(first);
    values.addAll(second);
    return values;
  }

  private static long roundDown(long millis, long unitMillis) {
    return millis - millis % unitMillis;
  }

  /** The aggregates of a group of bids. */
  private static final class BidTotals {
    /** All bids, and then those of the low, the medium and the high price band. */
    private final List<Band> bands = List.of(new Band(), new Band(), new Band(), new Band());

    private final LongSummaryStatistics prices = new LongSummaryStatistics();
    private Instant lastTime = Instant.MIN;

    private static final class Band {
      long bidCount;
      final LongHashSet bidders = new LongHashSet();
      final LongHashSet auctions = new LongHashSet();
    }

    void add(Bid bid) {
      int bandIndex = bid.price() < 10_000 ? 1 : bid.price() < 1_000_000 ? 2 : 3;
      for (Band band : List.of(bands.getFirst(), bands.get(bandIndex))) {
        band.bidCount++;
        band.bidders.add(bid.bidder());
        band.auctions.add(bid.auction());
      }
      prices.accept(bid.price());
      lastTime = Collections.max(List.of(lastTime, bid.time()));
    }

    List<?> listCounts() {
      List<Number> counts = new ArrayList<>();
      bands.forEach(band -> counts.add(band.bidCount));
      bands.forEach(band -> counts.add(band.bidders.size()));
      bands.forEach(band -> counts.add(band.auctions.size()));
      return counts;
    }

    List<?> listPriceFigures() {
      long mean = prices.getSum() / prices.getCount();
      return concatenate(
          listCounts().subList(0, bands.size()),
          List.of(prices.getMin(), prices.getMax(), mean, prices.getSum()));
    }
  }
}
