package dev.spillway.log.consensus.health;

import dev.spillway.transport.Clock;

/**
 * Delays the return of a node's work after a relapse, which is a second or later loss of its work
 * to slowness within {@link #MEMORY_MILLIS}. A node that is slow only under load looks healthy
 * without work, so only its history can show the fault. The delay counts from when the node was last
 * slow, and doubles with each relapse: 8, 16, 32 and then 64 s.
 */
public final class RelapseBackoff {
  private static final long FIRST_DELAY_MILLIS = 8_000;
  private static final int MAX_DOUBLINGS = 3;
  private static final long MEMORY_MILLIS = 300_000;

  private final Clock clock;
  private final RecentEvents workLosses;
  private boolean hadWork;
  private long endMillis = Long.MIN_VALUE;

  public RelapseBackoff(Clock clock) {
    this.clock = clock;
    workLosses = new RecentEvents(clock, MEMORY_MILLIS);
  }

  /** Notes the node's current state. */
  public void record(boolean isSlow, boolean hasWork) {
    if (isSlow && !hasWork) {
      if (hadWork) {
        workLosses.record();
      }
      endMillis = clock.getMonotonicMillis() + computeDelayMillis();
    }
    hadWork = hasWork;
  }

  /** Returns whether the node has no work and must not get any yet. */
  public boolean isActive() {
    return !hadWork && clock.getMonotonicMillis() < endMillis;
  }

  private long computeDelayMillis() {
    int relapseCount = workLosses.count() - 1;
    return relapseCount <= 0 ? 0 : FIRST_DELAY_MILLIS << Math.min(relapseCount - 1, MAX_DOUBLINGS);
  }
}
