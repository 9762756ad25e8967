package dev.spillway.log;

import java.util.concurrent.TimeUnit;

/** The mean time from sealing a chunk to its verdict, over the last complete interval. */
final class InputLatency {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A lower latency is reported as 0, so that a healthy node's report does not change. */
  private static final long MIN_REPORTED_MILLIS = 50;

  private long startNanos;
  private long totalNanos;
  private int chunkCount;
  private long meanMillis;

  InputLatency(long nowNanos) {
    startNanos = nowNanos;
  }

  void record(long latencyNanos) {
    totalNanos += latencyNanos;
    chunkCount++;
  }

  /**
   * Called many times per interval.
   *
   * @param oldestPendingNanos the age of the oldest chunk without a verdict, or 0. It stands for
   *     the mean of an interval in which no verdict arrived
   */
  long getMillis(long nowNanos, long oldestPendingNanos) {
    if (nowNanos - startNanos >= INTERVAL_NANOS) {
      meanMillis =
          TimeUnit.NANOSECONDS.toMillis(
              chunkCount == 0 ? oldestPendingNanos : totalNanos / chunkCount);
      startNanos = nowNanos;
      totalNanos = 0;
      chunkCount = 0;
    }
    return meanMillis < MIN_REPORTED_MILLIS ? 0 : meanMillis;
  }
}
