package dev.spillway.testkit.workload;

import java.util.Arrays;

/**
 * Computes each event as a pure function of the specification and the event's index. The oracle
 * regenerates the acknowledged events after the run, so none is stored. Thread-safe.
 */
public final class EventGenerator {
  private static final double ZIPF_EXPONENT = 1.1;
  private static final double HOT_SHARE_OF_EXTRA_TRAFFIC = 0.8;
  private static final double HOTTEST_SHARE_OF_HOT_TRAFFIC = 0.4;
  private static final int HOT_PRODUCT_COUNT = 50;
  private static final long HOT_SET_MICROS = 30_000_000;

  /** A prime above every product count, so multiplication permutes the ranks. */
  private static final long RANK_MULTIPLIER = 2_654_435_761L;

  private final LoadSpec spec;
  private final Schedule schedule;
  private final long seedBits;
  private final double[] cumulativeZipfWeights;

  public EventGenerator(LoadSpec spec) {
    this.spec = spec;
    schedule = new Schedule(spec.rates());
    seedBits = Hashing.mix(spec.seed());
    boolean isUniform = spec.events().keys() == EventSettings.Keys.UNIFORM;
    cumulativeZipfWeights = new double[isUniform ? 0 : spec.events().productCount()];
    Arrays.setAll(cumulativeZipfWeights, rank -> StrictMath.pow(rank + 1, -ZIPF_EXPONENT));
    for (int rank = 1; rank < cumulativeZipfWeights.length; rank++) {
      cumulativeZipfWeights[rank] += cumulativeZipfWeights[rank - 1];
    }
  }

  public LoadSpec getSpec() {
    return spec;
  }

  public Schedule getSchedule() {
    return schedule;
  }

  /** Returns the first event that is not due before {@code micros}, or else the last one. */
  Event generateEventAt(long micros) {
    return generateEvent(Math.min(schedule.countDueEvents(micros), schedule.getEventCount() - 1));
  }

  public Event generateEvent(long index) {
    long id = Hashing.mix(seedBits + index);
    long scheduledMicros = schedule.getScheduledMicros(index);
    int productId = chooseProduct(index, scheduledMicros, Hashing.mix(id + 1));
    int percentile = Hashing.toRange(Hashing.mix(id + 2), 100);
    Event.Type type =
        percentile < 90
            ? Event.Type.CLICK
            : percentile < 97 ? Event.Type.ADD_TO_CART : Event.Type.PURCHASE;
    int quantity = type == Event.Type.CLICK ? 0 : 1 + Hashing.toRange(Hashing.mix(id + 3), 3);
    long priceCents = 99L + Hashing.toRange(Hashing.mix(-productId), 20_000);
    int badRecordInterval = spec.events().badRecordInterval();
    return new Event(
        index,
        id,
        type,
        scheduledMicros,
        1 + Hashing.toRange(Hashing.mix(id + 4), Viewers.COUNT),
        productId,
        quantity,
        quantity * priceCents,
        Hashing.toRange(Hashing.mix(id + 5), Event.MAX_DWELL_MILLIS + 1),
        badRecordInterval > 0 && Hashing.toRange(Hashing.mix(id + 6), badRecordInterval) == 0);
  }

  private int chooseProduct(long index, long scheduledMicros, long bits) {
    int productCount = spec.events().productCount();
    if (cumulativeZipfWeights.length == 0) {
      return 1 + Hashing.toRange(bits, productCount);
    }
    double hotShare =
        HOT_SHARE_OF_EXTRA_TRAFFIC * (1 - spec.rates().baseRate() / schedule.getRate(index));
    if (Hashing.toFraction(Hashing.mix(bits)) < hotShare) {
      int hotIndex =
          Hashing.toFraction(bits) < HOTTEST_SHARE_OF_HOT_TRAFFIC
              ? 0
              : 1 + Hashing.toRange(Hashing.mix(bits + 1), HOT_PRODUCT_COUNT - 1);
      long hotSet = scheduledMicros / HOT_SET_MICROS;
      return 1
          + Hashing.toRange(
              Hashing.mix(~seedBits + hotSet * HOT_PRODUCT_COUNT + hotIndex), productCount);
    }
    double weight = Hashing.toFraction(bits) * cumulativeZipfWeights[productCount - 1];
    int found = Arrays.binarySearch(cumulativeZipfWeights, weight);
    int rank = found >= 0 ? found : -found - 1;
    return 1 + (int) ((rank + 1) * RANK_MULTIPLIER % productCount);
  }
}
