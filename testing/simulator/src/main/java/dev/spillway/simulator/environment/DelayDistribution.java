package dev.spillway.simulator.environment;

import java.util.random.RandomGenerator;

/**
 * A uniform delay in [{@code minNanos}, {@code maxNanos}], to which a stall of up to {@code
 * maxStallNanos} is added with probability {@code stallProbability}.
 */
public record DelayDistribution(
    long minNanos, long maxNanos, double stallProbability, long maxStallNanos) {
  public static final DelayDistribution NONE = uniform(0, 0);

  public static DelayDistribution uniform(long minNanos, long maxNanos) {
    return new DelayDistribution(minNanos, maxNanos, 0, 0);
  }

  public DelayDistribution withStalls(double probability, long maxDurationNanos) {
    return new DelayDistribution(minNanos, maxNanos, probability, maxDurationNanos);
  }

  public long sampleNanos(RandomGenerator random) {
    long delayNanos = minNanos == maxNanos ? minNanos : random.nextLong(minNanos, maxNanos + 1);
    if (stallProbability > 0 && random.nextDouble() < stallProbability) {
      delayNanos += random.nextLong(maxStallNanos + 1);
    }
    return delayNanos;
  }
}
