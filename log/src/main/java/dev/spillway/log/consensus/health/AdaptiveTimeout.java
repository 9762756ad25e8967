package dev.spillway.log.consensus.health;

import dev.spillway.transport.Clock;

/**
 * A timeout that one stall leaves as it is, and that each further recent one doubles. A series
 * shows a cause that a failover cannot remove, such as slow disks or saturated CPUs on all nodes.
 */
public final class AdaptiveTimeout {
  private static final int MAX_DOUBLINGS = 3;
  private static final long MEMORY_MILLIS = 10_000;

  private final long baseMillis;
  private final RecentEvents stalls;

  public AdaptiveTimeout(Clock clock, long baseMillis) {
    this.baseMillis = baseMillis;
    stalls = new RecentEvents(clock, MEMORY_MILLIS);
  }

  public void recordStall() {
    stalls.record();
  }

  /** Sets the timeout to its maximum for {@link #MEMORY_MILLIS}. */
  public void expectStalls() {
    for (int count = 0; count <= MAX_DOUBLINGS; count++) {
      recordStall();
    }
  }

  public long getMillis() {
    return baseMillis << Math.clamp(stalls.count() - 1, 0, MAX_DOUBLINGS);
  }

  long getMaxMillis() {
    return baseMillis << MAX_DOUBLINGS;
  }
}
