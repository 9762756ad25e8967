package dev.spillway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.spillway.transport.Clock;
import org.junit.jupiter.api.Test;

class ChunkTimerTest {
  private static final long MILLISECOND = 1_000_000;

  private static final class ManualClock implements Clock {
    long monotonicNanos = -77_123_456;

    @Override
    public long getMonotonicNanos() {
      return monotonicNanos;
    }

    @Override
    public long getWallMillis() {
      throw new UnsupportedOperationException("the wall clock may be wrong");
    }
  }

  private final ManualClock clock = new ManualClock();
  private final ChunkTimer timer = new ChunkTimer(clock, 10);

  @Test
  void lateTimersDoNotShiftLaterSeals() {
    timer.recordEntry(1_000_003);
    long firstSealNanos = clock.monotonicNanos + 7 * MILLISECOND;

    for (int seal = 0; seal < 100; seal++) {
      assertThat(timer.computeNextSealNanos()).isEqualTo(firstSealNanos + seal * 10L * MILLISECOND);
      clock.monotonicNanos = timer.computeNextSealNanos() + seal * 37_000L;
    }
  }

  @Test
  void followsTheFastestEntryAndADriftingClock() {
    long startNanos = clock.monotonicNanos;
    for (int entry = 0; entry < 6_000; entry++) {
      // This clock gains 6 ms a minute, and nine entries in ten arrive 4 ms late.
      long arrivalNanos = startNanos + entry * 10_001_000L;
      clock.monotonicNanos = arrivalNanos + (entry % 10 == 0 ? 0 : 4 * MILLISECOND);
      timer.recordEntry(1_000_000 + entry * 10L);

      assertThat(timer.computeNextSealNanos() - arrivalNanos)
          .isCloseTo(10 * MILLISECOND, within(100_000L));
    }
  }

  @Test
  void stepOfTheSequencersTimeDelaysASealByLittleMoreThanAnInterval() {
    for (long timeMillis : new long[] {1_000_003, 4_600_001, 4_600_001}) {
      timer.recordEntry(timeMillis);

      assertThat(timer.computeNextSealNanos() - clock.monotonicNanos)
          .isBetween(1L, 13 * MILLISECOND);
      clock.monotonicNanos += 500_004 * MILLISECOND;
    }
  }
}
