package dev.spillway.log;

import dev.spillway.transport.Clock;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The wall time that a node reports to the sequencer. The cluster's time cannot go back, so a
 * forward step of the system clock is reported only once it has lasted. Until then the time
 * continues with the monotonic clock. A new process has no earlier reading, so a restart confirms a
 * step.
 *
 * <p>For example, the system clock jumps two days ahead at 12:00:00 and returns 5 s later. The node
 * reports 12:00:00 to 12:00:05 meanwhile. Had the clock stayed, it would report the step at 12:10.
 */
final class ClockStepFilter {
  /** A smaller step is reported at once, and the cluster absorbs its reversal within 100 s. */
  static final long MAX_STEP_MILLIS = 10_000;

  static final long CONFIRMATION_MILLIS = Duration.ofMinutes(10).toMillis();

  private static final Logger LOGGER = LoggerFactory.getLogger(ClockStepFilter.class);

  private final Clock clock;

  // An offset is the wall time minus the monotonic time, and changes only if the clock is set.
  private long confirmedOffsetMillis;
  private long lastOffsetMillis;

  /** The monotonic time of the last step. */
  private long stepMillis;

  ClockStepFilter(Clock clock) {
    this.clock = clock;
    stepMillis = clock.getMonotonicMillis();
    confirmedOffsetMillis = clock.getWallMillis() - stepMillis;
    lastOffsetMillis = confirmedOffsetMillis;
  }

  long readWallMillis() {
    long wallMillis = clock.getWallMillis();
    // A pause between the two readings lowers the offset, which withholds nothing.
    long nowMillis = clock.getMonotonicMillis();
    long offsetMillis = wallMillis - nowMillis;
    long leadMillis = offsetMillis - confirmedOffsetMillis;
    if (Math.abs(offsetMillis - lastOffsetMillis) > MAX_STEP_MILLIS) {
      stepMillis = nowMillis;
      if (leadMillis > MAX_STEP_MILLIS) {
        LOGGER.warn(
            "The system clock has stepped {} s ahead. This node follows it if that lasts {} s, or"
                + " after a restart",
            leadMillis / 1_000,
            CONFIRMATION_MILLIS / 1_000);
      }
    }
    lastOffsetMillis = offsetMillis;
    if (Math.abs(leadMillis) <= MAX_STEP_MILLIS || nowMillis - stepMillis >= CONFIRMATION_MILLIS) {
      confirmedOffsetMillis = offsetMillis;
    }
    return nowMillis + Math.min(offsetMillis, confirmedOffsetMillis);
  }
}
