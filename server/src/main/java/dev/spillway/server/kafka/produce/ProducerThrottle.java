package dev.spillway.server.kafka.produce;

/**
 * Computes the {@code throttle_time_ms} that holds a node's small Produce requests near a rate. A
 * request costs as much as dozens of events, and a producer that pauses sends the same events in
 * fewer requests. Nothing is refused or enforced. See journal/width.md. Thread-safe.
 */
public final class ProducerThrottle {
  /** A larger request may hold a full batch, and a pause would then limit its producer's rate. */
  static final int MAX_SMALL_REQUEST_BYTES = 8 << 10;

  /** Below the {@code partitioner.availability.timeout.ms} of docs/kafka-clients.md. */
  static final int MAX_THROTTLE_MILLIS = 200;

  /** Exceeds the longest pause, so that a measurement shows the effect of the last adjustment. */
  private static final long INTERVAL_NANOS = 250_000_000;

  /** Added to the pause before it is scaled, so that it can grow from 0 and return to it. */
  private static final int OFFSET_MILLIS = 10;

  private final double targetRequestsPerSecond;
  private long intervalStartNanos;
  private int requestCount;
  private double throttleMillis;

  public ProducerThrottle(double targetRequestsPerSecond, long nowNanos) {
    this.targetRequestsPerSecond = targetRequestsPerSecond;
    intervalStartNanos = nowNanos;
  }

  /** Counts a request, and returns the milliseconds for which its producer should then pause. */
  synchronized int recordRequest(int requestBytes, long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      double ratio = requestCount * 1e9 / elapsedNanos / targetRequestsPerSecond;
      double scaledMillis = (throttleMillis + OFFSET_MILLIS) * ratio - OFFSET_MILLIS;
      throttleMillis = Math.clamp(scaledMillis, 0, MAX_THROTTLE_MILLIS);
      intervalStartNanos = nowNanos;
      requestCount = 0;
    }
    if (requestBytes > MAX_SMALL_REQUEST_BYTES) {
      return 0;
    }
    requestCount++;
    return (int) throttleMillis;
  }
}
