package dev.spillway.server.kafka.fetch;

/**
 * A token bucket for the rows that the leader sends to consumers. They share its link with every
 * commit, so further consumers are sent to read replicas. See journal/result-serving.md.
 * Thread-safe.
 */
final class ResponseBudget {
  /** Also the size of the bucket, because all consumers fetch at the end of a second. */
  private static final int BYTES_PER_SECOND = 4 << 20;

  /** Sending this much costs no more than a redirect. */
  private static final int MAX_EXEMPT_BYTES = 16 << 10;

  private double availableBytes = BYTES_PER_SECOND;
  private long lastNanos;

  ResponseBudget(long nowNanos) {
    lastNanos = nowNanos;
  }

  /** Returns whether {@code byteCount} may be sent, and if so counts it. */
  synchronized boolean tryAcquire(int byteCount, long nowNanos) {
    double refillBytes = (nowNanos - lastNanos) / 1e9 * BYTES_PER_SECOND;
    availableBytes = Math.min(BYTES_PER_SECOND, availableBytes + refillBytes);
    lastNanos = nowNanos;
    if (byteCount <= MAX_EXEMPT_BYTES) {
      return true;
    }
    if (availableBytes < byteCount) {
      return false;
    }
    availableBytes -= byteCount;
    return true;
  }
}
