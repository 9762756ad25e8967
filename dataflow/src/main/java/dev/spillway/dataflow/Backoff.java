package dev.spillway.dataflow;

/** A retry timer whose interval doubles, so that retries do not add to an overload. */
final class Backoff {
  private static final long MAX_INTERVAL_MILLIS = 1600;

  private final long firstIntervalMillis;
  private long intervalMillis;
  private long deadlineMillis;

  Backoff(long nowMillis, long firstIntervalMillis) {
    this.firstIntervalMillis = firstIntervalMillis;
    intervalMillis = firstIntervalMillis;
    deadlineMillis = nowMillis + firstIntervalMillis;
  }

  void recordProgress(long nowMillis) {
    intervalMillis = firstIntervalMillis;
    deadlineMillis = Math.min(deadlineMillis, nowMillis + 2 * firstIntervalMillis);
  }

  /** Returns whether a retry is due, and if so starts the next interval. */
  boolean tryRetry(long nowMillis) {
    if (nowMillis < deadlineMillis) {
      return false;
    }
    intervalMillis = Math.min(2 * intervalMillis, MAX_INTERVAL_MILLIS);
    deadlineMillis = nowMillis + intervalMillis;
    return true;
  }
}
