package dev.spillway.dataflow.exchange;

/** A retry timer whose interval doubles, so that retries do not add to an overload. */
public final class Backoff {
  private static final long MAX_INTERVAL_MILLIS = 1600;

  private long intervalMillis;
  private long deadlineMillis;

  public Backoff(long nowMillis, long firstIntervalMillis) {
    intervalMillis = firstIntervalMillis;
    deadlineMillis = nowMillis + firstIntervalMillis;
  }

  /** Returns whether a retry is due, and if so starts the next interval. */
  public boolean tryRetry(long nowMillis) {
    if (nowMillis < deadlineMillis) {
      return false;
    }
    intervalMillis = Math.min(2 * intervalMillis, MAX_INTERVAL_MILLIS);
    deadlineMillis = nowMillis + intervalMillis;
    return true;
  }
}
