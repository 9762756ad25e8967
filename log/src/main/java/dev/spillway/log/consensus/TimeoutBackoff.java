package dev.spillway.log.consensus;

/**
 * Lengthens failure timeouts while the cluster is unsettled. Each failover costs the survivors CPU,
 * so on saturated nodes one false suspicion would otherwise cause the next. See
 * journal/timeouts.md.
 */
final class TimeoutBackoff {
  /** How long a fence, a registration or an election counts as recent. */
  static final long MEMORY_MILLIS = 15_000;

  private static final int MAX_DOUBLINGS = 2;

  private TimeoutBackoff() {}

  static int getFactor(long recentEventCount) {
    return 1 << Math.min(recentEventCount, MAX_DOUBLINGS);
  }
}
