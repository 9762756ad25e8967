package dev.spillway.log.consensus.leader;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time of a leader's entries. It follows the median of the nodes' clocks forward at once. It
 * never goes back, so when the median does, it runs slower until they meet, and windows keep
 * closing meanwhile.
 */
final class ClusterClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterClock.class);

  /** While it is ahead, the clock loses one part in this many. */
  private static final int SLEW_DIVISOR = 10;

  private static final long WARNING_LEAD_MILLIS = 1_000;
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private long anchorMillis;
  private long anchorNanos;
  private long nextWarningNanos;

  ClusterClock(long lastEntryMillis, long nowNanos) {
    anchorMillis = lastEntryMillis;
    anchorNanos = nowNanos;
    nextWarningNanos = nowNanos;
  }

  /**
   * Returns the time at monotonic time {@code nowNanos}, when the median is {@code medianMillis}.
   */
  long getTimeMillis(long nowNanos, long medianMillis) {
    long elapsedNanos = nowNanos - anchorNanos;
    return Math.max(
        medianMillis,
        anchorMillis + TimeUnit.NANOSECONDS.toMillis(elapsedNanos - elapsedNanos / SLEW_DIVISOR));
  }

  /** Notes that an entry is appended with the time that these arguments give. */
  void recordEntry(long nowNanos, long medianMillis) {
    long leadMillis = getTimeMillis(nowNanos, medianMillis) - medianMillis;
    if (leadMillis == 0) {
      anchorMillis = medianMillis;
      anchorNanos = nowNanos;
    } else if (leadMillis >= WARNING_LEAD_MILLIS && nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOGGER.warn(
          "The cluster's time is {} ms ahead of the median of the nodes' clocks, and cannot go"
              + " back. It runs {}% slower for about {} s, until they meet",
          leadMillis, 100 / SLEW_DIVISOR, leadMillis * SLEW_DIVISOR / 1_000);
    }
  }
}
