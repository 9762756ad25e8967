package dev.spillway.simulator.environment;

/**
 * Fault rates of the network. Loss, duplication and reordering apply to peer messages; ordered
 * connections are only delayed. A reordered message is held for up to {@code maxReorderNanos} while
 * later ones pass it.
 */
public record NetworkConditions(
    DelayDistribution delay,
    double lossProbability,
    double duplicationProbability,
    double reorderProbability,
    long maxReorderNanos) {
  /** A healthy data-center network: 0.1 to 1 ms one way. */
  public static final NetworkConditions RELIABLE =
      new NetworkConditions(DelayDistribution.uniform(100_000, 1_000_000), 0, 0, 0, 0);
}
