package dev.spillway.dataflow.routing.scaling;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

import dev.spillway.dataflow.runtime.Nanos;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The last three seconds of arrivals at a node or the cluster. Rates are in records per second. */
public final class ArrivalRate {
  public static final long SAMPLE_NANOS = 20 * MILLISECOND;

  private static final double SAMPLE_SECONDS = Nanos.toSeconds(SAMPLE_NANOS);

  /** A rise must exceed the baseline by this factor, plus {@link #RISE_DEVIATIONS} of its noise. */
  private static final double RISE_FACTOR = 1.4;

  private static final double RISE_DEVIATIONS = 3;

  /** A rise by this factor is a step, which needs less time to be told from noise. */
  private static final double STEP_FACTOR = 6;

  /** Each third of a rise must exceed the baseline by this factor. */
  private static final double SUSTAINED_FACTOR = 1.1;

  private static final int SAMPLE_COUNT = 150;
  private static final int SAMPLES_PER_BUCKET = 5;

  /** The baseline ends this many samples ago, so that it excludes the onset of a burst. */
  private static final int BASELINE_AGE = 25;

  /** A rate below this share of the baseline is a stall of the producers or of this node. */
  private static final double STALL_SHARE = 0.25;

  /** A stall may have held back more than the baseline. */
  private static final double STALL_MARGIN = 1.25;

  /** The baseline follows a lower rate before the deficit reaches this duration of it. */
  private static final double MAX_STALL_SECONDS = 2.5;

  private static final double DEFICIT_DECAY = 0.99;

  private final double[] recordCounts = new double[SAMPLE_COUNT];
  private int newestIndex;
  private long sampleNanos;
  private long sampledRecordCount;
  private double baseline;
  private double deviation;
  private int samplesUntilBaseline;

  /** Records that a stall has held back. Their arrival is no sign of a burst. */
  private double deficit;

  /**
   * A significant rise above the baseline.
   *
   * @param slope in records per second squared, never negative
   */
  public record Rise(double baseline, double rate, double slope) {}

  public ArrivalRate(long nowNanos, long recordCount) {
    sampleNanos = nowNanos;
    sampledRecordCount = recordCount;
  }

  /**
   * Takes the cumulative {@code recordCount}, and spreads its increase over the elapsed time.
   * Returns whether a sample was due.
   */
  public boolean update(long nowNanos, long recordCount) {
    long elapsedNanos = nowNanos - sampleNanos;
    long dueCount = elapsedNanos / SAMPLE_NANOS;
    if (dueCount == 0) {
      return false;
    }
    long increase = Math.max(0, recordCount - sampledRecordCount);
    long countPerSample = Math.round((double) increase * SAMPLE_NANOS / elapsedNanos);
    for (long index = 0; index < Math.min(dueCount, SAMPLE_COUNT); index++) {
      addSample((double) countPerSample);
    }
    sampleNanos += dueCount * SAMPLE_NANOS;
    sampledRecordCount = recordCount - (increase - countPerSample * dueCount);
    return true;
  }

  public double getMeanRate(int millis) {
    return getRate(0, (int) (millis * MILLISECOND / SAMPLE_NANOS));
  }

  /** Returns the median rate of the last 500 ms, which ignores a single large batch. */
  public double getSustainedRate() {
    return getMedian(getRates(0, 5, SAMPLES_PER_BUCKET));
  }

  /**
   * Returns the current rise, if it exceeds the baseline's noise and has lasted about 100 ms, or 50
   * ms in the case of a step.
   */
  public @Nullable Rise detectRise() {
    Rise step = detectRise(1, STEP_FACTOR);
    return step != null && step.rate() > 2 * getHighestEarlierRate()
        ? step
        : detectRise(2, RISE_FACTOR);
  }

  /** Judges the latest three buckets of {@code samplesPerBucket} samples. */
  private @Nullable Rise detectRise(int samplesPerBucket, double minFactor) {
    double[] rates = getRates(0, 3, samplesPerBucket);
    double rate = getMedian(rates);
    double lowestRate = rates[0];
    if (baseline == 0
        || rate < minFactor * baseline + RISE_DEVIATIONS * deviation
        || lowestRate < SUSTAINED_FACTOR * baseline) {
      return null;
    }
    double slope = (rate - getMedian(getRates(6, 3, 2))) / (6 * SAMPLE_SECONDS);
    return new Rise(baseline, rate, Math.max(0, slope));
  }

  /** Producers that send large batches cause short peaks all the time. */
  private double getHighestEarlierRate() {
    return Arrays.stream(getRates(6, SAMPLE_COUNT - 6, 1)).max().orElseThrow();
  }

  private void addSample(double recordCount) {
    double expectedCount = baseline * SAMPLE_SECONDS;
    double compensatedCount = Math.clamp(recordCount - expectedCount, 0, deficit);
    if (recordCount < STALL_SHARE * expectedCount) {
      deficit += STALL_MARGIN * expectedCount - recordCount;
    } else {
      deficit = (deficit - compensatedCount) * DEFICIT_DECAY;
    }
    fillStalledSamples(compensatedCount, expectedCount);
    newestIndex = (newestIndex + 1) % SAMPLE_COUNT;
    recordCounts[newestIndex] = recordCount - compensatedCount;
    if (--samplesUntilBaseline <= 0) {
      samplesUntilBaseline = SAMPLES_PER_BUCKET;
      updateBaseline();
    }
  }

  /**
   * Counts {@code compensatedCount} records in the latest samples that a stall has left empty.
   * Without that, input that always arrives in pulses would be measured as a fraction of its rate.
   */
  private void fillStalledSamples(double compensatedCount, double expectedCount) {
    double remainingCount = compensatedCount;
    for (int age = 0; age < SAMPLE_COUNT && remainingCount > 0; age++) {
      int index = Math.floorMod(newestIndex - age, SAMPLE_COUNT);
      if (recordCounts[index] < STALL_SHARE * expectedCount) {
        double count = Math.min(remainingCount, STALL_MARGIN * expectedCount - recordCounts[index]);
        recordCounts[index] += count;
        remainingCount -= count;
      }
    }
  }

  /** Uses the median and the median absolute deviation, which a starting burst does not move. */
  private void updateBaseline() {
    int bucketCount = (SAMPLE_COUNT - BASELINE_AGE) / SAMPLES_PER_BUCKET;
    double[] rates = getRates(BASELINE_AGE, bucketCount, SAMPLES_PER_BUCKET);
    baseline = getMedian(rates);
    if (deficit > MAX_STALL_SECONDS * baseline) {
      // The rate has fallen permanently, as after a burst, and the deficit would hide the next one.
      deficit = 0;
    }
    for (int index = 0; index < rates.length; index++) {
      rates[index] = Math.abs(rates[index] - baseline);
    }
    deviation = 1.48 * getMedian(rates);
  }

  private double[] getRates(int age, int bucketCount, int samplesPerBucket) {
    double[] rates = new double[bucketCount];
    for (int index = 0; index < bucketCount; index++) {
      rates[index] = getRate(age + index * samplesPerBucket, samplesPerBucket);
    }
    return rates;
  }

  private double getRate(int age, int sampleCount) {
    double recordCount = 0;
    for (int index = age; index < age + sampleCount; index++) {
      recordCount += recordCounts[Math.floorMod(newestIndex - index, SAMPLE_COUNT)];
    }
    return recordCount / (sampleCount * SAMPLE_SECONDS);
  }

  /** Sorts {@code values}, whose length is odd, and returns the middle one. */
  private static double getMedian(double[] values) {
    Arrays.sort(values);
    return values[values.length / 2];
  }
}
