package dev.spillway.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterTimeEstimateTest {
  private final ClusterTimeEstimate estimate = new ClusterTimeEstimate();

  @Test
  void lateEntryDoesNotMoveTheTimeBack() {
    estimate.recordEntry(50_000, 0);
    estimate.recordEntry(50_010, 3000);

    assertThat(estimate.getTimeMillis(3000)).isEqualTo(53_000);
  }

  @Test
  void followsASlowerClockWithinTwoIntervals() {
    for (long millis = 0; millis <= 60_000; millis += 10) {
      estimate.recordEntry(millis * 9 / 10, millis);
    }

    assertThat(estimate.getTimeMillis(60_000)).isBetween(54_000L, 54_200L);
  }
}
