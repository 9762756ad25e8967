package dev.spillway.testkit.nexmark;

import dev.spillway.testkit.nexmark.AuctionEvent.Auction;
import dev.spillway.testkit.nexmark.AuctionEvent.Bid;
import dev.spillway.testkit.nexmark.AuctionEvent.Person;
import dev.spillway.testkit.workload.Schedule;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Generates any event from its index, with Nexmark's proportions, sizes and skew. An event's time
 * is its scheduled send time. Thread-safe.
 */
final class AuctionGenerator {
  static final int LABEL_COUNT = 10_000;

  /** Each cycle has one person, then three auctions, then 46 bids. */
  private static final int CYCLE_LENGTH = 50;

  private static final int AUCTIONS_PER_CYCLE = 3;
  private static final int FIRST_ID = 1000;
  private static final int ACTIVE_PERSON_COUNT = 1000;
  private static final int ACTIVE_AUCTION_COUNT = 100;

  /** An event can refer to this many persons or auctions that do not exist yet. */
  private static final int FUTURE_ID_COUNT = 10;

  /** The hot person or auction changes after this many new ones. */
  private static final int HOT_ID_INTERVAL = 100;

  private static final int COLD_CHANNEL_COUNT = 10_000;
  private static final int TEXT_LENGTH = 1 << 20;
  private static final List<String> HOT_CHANNELS = List.of("Apple", "Google", "Facebook", "Baidu");
  private static final List<String> STATES = List.of("AZ", "CA", "ID", "OR", "WA", "WY");

  private record Channel(String name, String url) {}

  private final long seed;
  private final Schedule schedule;
  private final long startMillis;
  private final String text;

  /** The hot channels come first. */
  private final List<Channel> channels;

  AuctionGenerator(NexmarkSpec spec, long startMillis) {
    SplittableRandom random = new SplittableRandom(spec.seed());
    this.startMillis = startMillis;
    seed = random.nextLong();
    schedule = new Schedule(spec.rates());
    text = new String(random.ints(TEXT_LENGTH, 'a', 'z' + 1).toArray(), 0, TEXT_LENGTH);
    channels =
        IntStream.range(0, HOT_CHANNELS.size() + COLD_CHANNEL_COUNT)
            .mapToObj(index -> createChannel(index, random))
            .toList();
  }

  /** Returns the label of a row of table {@code auction_labels}. */
  static String formatLabel(long id) {
    return "label " + id;
  }

  Schedule getSchedule() {
    return schedule;
  }

  long getEventMillis(long index) {
    return startMillis + schedule.getScheduledMicros(index) / 1000;
  }

  /** Returns the number of events whose time is before {@code epochMillis}. */
  int findFirstIndex(long epochMillis) {
    // The schedule's two directions round independently.
    long index = schedule.countDueEvents((epochMillis - startMillis - 1) * 1000);
    while (index < schedule.getEventCount() && getEventMillis(index) < epochMillis) {
      index++;
    }
    return Math.toIntExact(index);
  }

  AuctionEvent generateEvent(long index) {
    SplittableRandom random = new SplittableRandom(seed + index);
    Instant time = Instant.ofEpochMilli(getEventMillis(index));
    long cycle = index / CYCLE_LENGTH;
    long position = index % CYCLE_LENGTH;
    if (position == 0) {
      return new Person(
          FIRST_ID + cycle,
          drawText(random, 5) + " " + drawText(random, 7),
          drawText(random, 8),
          STATES.get(random.nextInt(STATES.size())),
          time,
          drawText(random, 130));
    }
    if (position <= AUCTIONS_PER_CYCLE) {
      long initialBid = drawPrice(random);
      return new Auction(
          FIRST_ID + cycle * AUCTIONS_PER_CYCLE + position - 1,
          drawText(random, 50),
          initialBid,
          initialBid + drawPrice(random),
          time,
          time.plusMillis(random.nextInt(1, 1000)),
          drawId(random, cycle, ACTIVE_PERSON_COUNT, 0.75),
          random.nextInt(10, 15),
          drawText(random, 390));
    }
    Channel channel =
        channels.get(
            random.nextBoolean()
                ? random.nextInt(HOT_CHANNELS.size())
                : random.nextInt(HOT_CHANNELS.size(), channels.size()));
    return new Bid(
        drawId(random, (cycle + 1) * AUCTIONS_PER_CYCLE - 1, ACTIVE_AUCTION_COUNT, 0.5),
        drawId(random, cycle, ACTIVE_PERSON_COUNT, 0.75),
        drawPrice(random),
        channel.name(),
        channel.url(),
        time,
        drawText(random, 68));
  }

  /** One cold channel in ten has no id in its URL. */
  private Channel createChannel(int index, SplittableRandom random) {
    String url =
        "https://example.com/%s/%s/%s/item.htm?query=1"
            .formatted(drawText(random, 5), drawText(random, 5), drawText(random, 5));
    if (index < HOT_CHANNELS.size()) {
      return new Channel(HOT_CHANNELS.get(index), url);
    }
    return new Channel("channel-" + index, index % 10 == 0 ? url : url + "&channel_id=" + index);
  }

  private static long drawId(
      SplittableRandom random, long newestIndex, int activeCount, double hotShare) {
    if (random.nextDouble() < hotShare) {
      return FIRST_ID + newestIndex - newestIndex % HOT_ID_INTERVAL;
    }
    return FIRST_ID
        + random.nextLong(Math.max(0, newestIndex - activeCount), newestIndex + FUTURE_ID_COUNT);
  }

  /** Returns a log-uniform price from 100 to 100,000,000. */
  private static long drawPrice(SplittableRandom random) {
    return Math.round(StrictMath.pow(10, random.nextDouble(2, 8)));
  }

  private String drawText(SplittableRandom random, int meanLength) {
    int length = random.nextInt(meanLength * 4 / 5, meanLength * 6 / 5 + 1);
    int start = random.nextInt(TEXT_LENGTH - length);
    return text.substring(start, start + length);
  }
}
