package dev.spillway.dataflow.routing.executor;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

/**
 * The recent time that a task and its result spend between the router and a worker. It is about 2
 * ms on a healthy node, and tens of milliseconds on one that lacks CPU time.
 */
final class RoundTripEstimate {
  private static final double SAMPLE_WEIGHT = 0.05;

  /** A longer sample is a pause of one process, which says nothing about the next task. */
  private static final long MAX_SAMPLE_NANOS = 100 * MILLISECOND;

  private double meanNanos;

  void addSample(long nanos) {
    meanNanos += SAMPLE_WEIGHT * (Math.clamp(nanos, 0, MAX_SAMPLE_NANOS) - meanNanos);
  }

  long getNanos() {
    return (long) meanNanos;
  }
}
