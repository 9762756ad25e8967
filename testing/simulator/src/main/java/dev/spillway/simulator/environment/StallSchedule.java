package dev.spillway.simulator.environment;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The times at which one thread gets no CPU, because the hypervisor or other threads have it. Runs
 * and stalls alternate. Stalls become longer as their share grows, and one in ten is a long one.
 */
final class StallSchedule {
  private static final long MIN_MEAN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_MEAN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(12);
  private static final double LONG_STALL_PROBABILITY = 0.1;
  private static final double LONG_STALL_FACTOR = 5;

  private long stallStartNanos;
  private long stallEndNanos;

  /** Returns the rest of the stall at {@code nowNanos}, which must not decrease between calls. */
  long getDelayNanos(long nowNanos, double stallShare, RandomGenerator random) {
    if (stallShare == 0) {
      stallEndNanos = nowNanos;
      return 0;
    }
    double meanNanos =
        MIN_MEAN_STALL_NANOS + stallShare * (MAX_MEAN_STALL_NANOS - MIN_MEAN_STALL_NANOS);
    double shortMeanNanos = meanNanos / (1 + LONG_STALL_PROBABILITY * (LONG_STALL_FACTOR - 1));
    while (stallEndNanos <= nowNanos) {
      double runNanos = meanNanos * (1 - stallShare) / stallShare * random.nextExponential();
      double factor = random.nextDouble() < LONG_STALL_PROBABILITY ? LONG_STALL_FACTOR : 1;
      stallStartNanos = stallEndNanos + (long) runNanos;
      stallEndNanos = stallStartNanos + (long) (factor * shortMeanNanos * random.nextExponential());
    }
    return nowNanos >= stallStartNanos ? stallEndNanos - nowNanos : 0;
  }

  /** Returns the elapsed time of {@code cpuNanos} of work that starts at {@code nowNanos}. */
  long getElapsedNanos(long nowNanos, long cpuNanos, double stallShare, RandomGenerator random) {
    if (stallShare == 0) {
      return cpuNanos;
    }
    long timeNanos = nowNanos;
    for (long remainingNanos = cpuNanos; remainingNanos > 0; ) {
      long delayNanos = getDelayNanos(timeNanos, stallShare, random);
      long runNanos = delayNanos > 0 ? 0 : Math.min(remainingNanos, stallStartNanos - timeNanos);
      timeNanos += delayNanos + runNanos;
      remainingNanos -= runNanos;
    }
    return timeNanos - nowNanos;
  }
}
