package dev.spillway.log.consensus.health;

import java.util.Collection;

/**
 * What the leader measures of one node, or the highest values that are normal in its cluster.
 *
 * @param roundTripMillis the time from the leader through the node's main loop and back
 * @param inputDelayMillis the age of the node's oldest uncommitted input, or 0
 * @param stallPercent the result of the node's {@link StallMeter}
 */
public record HealthSample(long roundTripMillis, long inputDelayMillis, long stallPercent) {
  /** On a cluster whose best nodes are near 0, this corresponds to a steal time of about 30%. */
  private static final long STALL_MARGIN_PERCENT = 6;

  /** The limits follow the other nodes, so a cause that all nodes share makes none of them slow. */
  public static HealthSample computeLimits(Collection<HealthSample> samples) {
    return new HealthSample(
        SlownessDetector.computeLimitMillis(
            samples.stream().mapToLong(HealthSample::roundTripMillis)),
        SlownessDetector.computeLimitMillis(
            samples.stream()
                .mapToLong(HealthSample::inputDelayMillis)
                .filter(millis -> millis > 0)),
        computeStallLimit(samples));
  }

  /** Follows the best quarter of the nodes, because half of them can be starved at once. */
  private static long computeStallLimit(Collection<HealthSample> samples) {
    int referenceCount = Math.max(2, Math.ceilDiv(samples.size(), 4));
    long referencePercent =
        samples.stream()
            .mapToLong(HealthSample::stallPercent)
            .sorted()
            .limit(referenceCount)
            .max()
            .orElse(0);
    return 3 * referencePercent / 2 + STALL_MARGIN_PERCENT;
  }
}
