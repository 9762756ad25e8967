package dev.spillway.dataflow.routing.scaling;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrivalRateTest {
  private static final int NORMAL_COUNT = 1_000;

  private final ArrivalRate arrivals = new ArrivalRate(0, 0);
  private long nowNanos;
  private long recordCount;

  @Test
  void measuresInputThatArrivesInPulsesAtItsFullRate() {
    ArrivalRate pulsed = new ArrivalRate(0, 0);
    for (int sample = 1; sample <= 1_000; sample++) {
      pulsed.update(sample * ArrivalRate.SAMPLE_NANOS, 500L * (sample / 5));
      if (sample > 150) {
        assertThat(pulsed.getMeanRate(2_000)).isBetween(4_500.0, 5_500.0);
      }
    }
  }

  @Test
  void detectsAStepAfterThreeSamples() {
    addSamples(200, NORMAL_COUNT);
    addSamples(2, 10 * NORMAL_COUNT);
    assertThat(arrivals.detectRise()).isNull();

    addSamples(1, 10 * NORMAL_COUNT);
    assertThat(arrivals.detectRise()).isNotNull();
  }

  @Test
  void takesNoShortPeakForAStepIfOneAsHighCameBefore() {
    addSamples(200, NORMAL_COUNT);
    addSamples(3, 10 * NORMAL_COUNT);
    addSamples(50, NORMAL_COUNT);
    addSamples(3, 10 * NORMAL_COUNT);
    assertThat(arrivals.detectRise()).isNull();

    addSamples(2, 10 * NORMAL_COUNT);
    assertThat(arrivals.detectRise()).isNotNull();
  }

  private void addSamples(int sampleCount, int recordsPerSample) {
    for (int index = 0; index < sampleCount; index++) {
      nowNanos += ArrivalRate.SAMPLE_NANOS;
      recordCount += recordsPerSample;
      arrivals.update(nowNanos, recordCount);
    }
  }
}
