package dev.spillway.dataflow.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class WindowDelaysTest {
  private static final Map<Integer, Long> OLDEST_ENDS = Map.of(1, 1_000L);

  private final WindowDelays delays = new WindowDelays(3_000);

  @Test
  void onlyTheLateTableHasADelay() {
    run(0, 5_000);

    assertThat(delays.computeDelayMillis(1)).isEqualTo(4_000);
    assertThat(delays.isRecovering(1)).isTrue();
    assertThat(delays.computeDelayMillis(2)).isZero();
    assertThat(delays.isRecovering(2)).isFalse();
  }

  @Test
  void aWaitCountsFromTheEndOfAnOutage() {
    run(0, 1_000);
    run(60_000, 63_000);
    assertThat(delays.computeDelayMillis(1)).isEqualTo(3_000);
    assertThat(delays.isRecovering(1)).isFalse();

    run(63_000, 64_000);
    assertThat(delays.isRecovering(1)).isTrue();
  }

  @Test
  void laterInputCountsAcrossAnOutage() {
    delays.update(OLDEST_ENDS, Map.of(1, 3_500L), 60_000, true);

    assertThat(delays.computeDelayMillis(1)).isEqualTo(3_500);
    assertThat(delays.isRecovering(1)).isTrue();
  }

  @Test
  void repeatedOutagesDoNotRestartAWait() {
    run(0, 3_000);
    run(5_000, 7_000);
    run(9_000, 11_000);

    assertThat(delays.computeDelayMillis(1)).isEqualTo(6_000);
  }

  private void run(long startMillis, long endMillis) {
    for (long timeMillis = startMillis; timeMillis <= endMillis; timeMillis += 50) {
      delays.update(OLDEST_ENDS, Map.of(), timeMillis, true);
    }
  }
}
