package dev.spillway.dataflow.routing.executor;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

/**
 * Finds a worker whose messages take much longer than those of others. With two credits it is
 * mostly idle, although its tasks are as fast as any.
 */
final class SlowLinkDetector {
  /** The duration of two full tasks. */
  private static final long SLOW_ROUND_TRIP_NANOS = 80 * MILLISECOND;

  /** A node that lacks CPU time has a long round trip to all its workers. */
  private static final int MIN_RATIO = 4;

  /** A stall of the node or of the worker's process delays fewer consecutive results. */
  private static final int MIN_SAMPLE_COUNT = 8;

  private int slowSampleCount;

  /** {@code minRoundTripNanos} is the shortest recent round trip of any worker. */
  void addSample(long roundTripNanos, long minRoundTripNanos) {
    if (roundTripNanos < SLOW_ROUND_TRIP_NANOS) {
      slowSampleCount = 0;
    } else if (roundTripNanos > MIN_RATIO * minRoundTripNanos) {
      slowSampleCount = Math.min(MIN_SAMPLE_COUNT, slowSampleCount + 1);
    }
  }

  boolean isSlow() {
    return slowSampleCount == MIN_SAMPLE_COUNT;
  }
}
