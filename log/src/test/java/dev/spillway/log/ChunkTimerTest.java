package dev.spillway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.transport.Clock;
import org.junit.jupiter.api.Test;

class ChunkTimerTest {
  private static final long MILLISECOND = 1_000_000;

  private static final class ManualClock implements Clock {
    long wallNanos = 1_000_003 * MILLISECOND;
    long monotonicNanos = -77_123_456;

    @Override
    public long getMonotonicNanos() {
      return monotonicNanos;
    }

    @Override
    public long getWallMillis() {
      return wallNanos / MILLISECOND;
    }

    void advance(long nanos) {
      wallNanos += nanos;
      monotonicNanos += nanos;
    }
  }

  private final ManualClock clock = new ManualClock();
  private final ChunkTimer timer = new ChunkTimer(clock, 10);

  @Test
  void lateTimersDoNotShiftLaterSeals() {
    for (int seal = 0; seal < 100; seal++) {
      clock.advance(timer.computeNextSealNanos() - clock.monotonicNanos);
      assertThat(clock.wallNanos % (10 * MILLISECOND)).isZero();
      clock.advance(seal * 37_000L);
    }
  }

  @Test
  void wallClockStepDelaysASealByAtMostOneInterval() {
    for (long stepMillis : new long[] {-500_004, 3_600_001}) {
      clock.wallNanos += stepMillis * MILLISECOND;
      assertThat(timer.computeNextSealNanos() - clock.monotonicNanos)
          .isBetween(1L, 10 * MILLISECOND);
    }
  }
}
