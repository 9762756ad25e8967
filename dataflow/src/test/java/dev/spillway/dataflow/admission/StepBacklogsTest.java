package dev.spillway.dataflow.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class StepBacklogsTest {
  private static final int VIEW_ID = 2;
  private static final long MAX_DELAY_MILLIS = 30_000;

  private final StepBacklogs backlogs = new StepBacklogs(MAX_DELAY_MILLIS);

  @Test
  void viewCatchesUpAfterAnOutageWhileItsLagShrinks() {
    backlogs.update(Map.of(VIEW_ID, 3_600_000L), 0, true);
    for (long timeMillis = 1000; timeMillis <= 600_000; timeMillis += 1000) {
      assertThat(isCatchingUp(timeMillis, 3_600_000 - timeMillis)).isTrue();
    }

    assertThat(isCatchingUp(600_000 + MAX_DELAY_MILLIS, 3_000_000)).isTrue();
    assertThat(isCatchingUp(601_000 + MAX_DELAY_MILLIS, 3_000_000)).isFalse();
  }

  @Test
  void viewThatWasOnTimeDoesNotCatchUpUntilTheNextOutage() {
    assertThat(isCatchingUp(0, 0)).isFalse();
    assertThat(isCatchingUp(40_000, 35_000)).isFalse();
    assertThat(isCatchingUp(41_000, 34_000)).isFalse();

    backlogs.update(Map.of(VIEW_ID, 50_000L), 60_000, true);

    assertThat(backlogs.isCatchingUp(VIEW_ID)).isTrue();
  }

  @Test
  void viewByEventTimeCatchesUpFromWhenTheWatermarkPassesTheOutage() {
    long outageEndMillis = 36_000_000;
    backlogs.followWatermarks(Map.of(VIEW_ID, 1000L));
    backlogs.update(Map.of(VIEW_ID, 0L), outageEndMillis, true);

    backlogs.followWatermarks(Map.of(VIEW_ID, outageEndMillis + 10_000));
    assertThat(isCatchingUp(outageEndMillis + 12_000, outageEndMillis)).isTrue();

    backlogs.followWatermarks(Map.of(VIEW_ID, outageEndMillis + 100_000));
    assertThat(isCatchingUp(outageEndMillis + 102_000, outageEndMillis + 50_000))
        .as("with a lag that grows")
        .isFalse();
  }

  private boolean isCatchingUp(long timeMillis, long lagMillis) {
    backlogs.update(Map.of(VIEW_ID, lagMillis), timeMillis, false);
    return backlogs.isCatchingUp(VIEW_ID);
  }
}
