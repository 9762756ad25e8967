package dev.spillway.log.consensus;

import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.Clock;

/**
 * A timeout that is longer than configured while the cluster is unsettled or slow. Each failover
 * costs the survivors CPU, so on saturated nodes one false suspicion would otherwise cause the
 * next. See journal/timeouts.md.
 */
final class FailureTimeout {
  /** How long a fence, a registration, an election or a gap between heartbeats counts as recent. */
  static final long MEMORY_MILLIS = 10_000;

  private static final int MAX_DOUBLINGS = 3;

  private final Clock clock;
  private final long configuredMillis;
  private long longestGapMillis;
  private long longestGapEndMillis;

  FailureTimeout(Clock clock, long configuredMillis) {
    this.clock = clock;
    this.configuredMillis = configuredMillis;
  }

  /**
   * Notes a silence after which the peer proved to be alive. Returns whether it lengthens the
   * timeout.
   */
  boolean recordGap(long gapMillis) {
    if (2 * gapMillis <= configuredMillis || gapMillis <= getRecentGapMillis()) {
      return false;
    }
    longestGapMillis = gapMillis;
    longestGapEndMillis = clock.getMonotonicMillis();
    return true;
  }

  /**
   * Returns the configured timeout, doubled for each recent change of a member or for each of
   * {@code recentElectionCount}, whichever are more, and at least twice the longest recent gap.
   */
  long getMillis(SequencerState state, int recentElectionCount) {
    long sinceMillis = state.getTimeMillis() - MEMORY_MILLIS;
    long changeCount =
        state.getMembership().getMembers().stream()
            .filter(member -> member.sinceMillis() > sinceMillis)
            .count();
    long doublings = Math.min(Math.max(changeCount, recentElectionCount), MAX_DOUBLINGS);
    return Math.clamp(2 * getRecentGapMillis(), configuredMillis << doublings, getMaxMillis());
  }

  long getMaxMillis() {
    return configuredMillis << MAX_DOUBLINGS;
  }

  private long getRecentGapMillis() {
    return clock.getMonotonicMillis() - longestGapEndMillis <= MEMORY_MILLIS ? longestGapMillis : 0;
  }
}
