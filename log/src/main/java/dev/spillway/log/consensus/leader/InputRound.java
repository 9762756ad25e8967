package dev.spillway.log.consensus.leader;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides when queued input proposals are appended. Busy nodes propose at the same moment, so the
 * entry waits for every incarnation that proposed recently, up to a limit.
 */
final class InputRound {
  private final long maxWaitNanos;
  private final long recentNanos;
  private final Map<Integer, Long> lastProposalNanos = new HashMap<>();
  private final Set<Integer> missingIncarnations = new HashSet<>();
  private boolean isOpen;
  private long deadlineNanos;

  /** An incarnation is awaited if it has proposed within {@code recentNanos}. */
  InputRound(long maxWaitNanos, long recentNanos) {
    this.maxWaitNanos = maxWaitNanos;
    this.recentNanos = recentNanos;
  }

  void addProposal(int incarnation, long nowNanos) {
    if (!isOpen) {
      isOpen = true;
      deadlineNanos = nowNanos + maxWaitNanos;
      lastProposalNanos.values().removeIf(nanos -> nowNanos - nanos > recentNanos);
      missingIncarnations.addAll(lastProposalNanos.keySet());
    }
    lastProposalNanos.put(incarnation, nowNanos);
    missingIncarnations.remove(incarnation);
  }

  /** Returns whether input is queued. */
  boolean isOpen() {
    return isOpen;
  }

  /** Returns how much longer the queued proposals wait; they are due at 0 or less. */
  long getWaitNanos(long nowNanos) {
    return missingIncarnations.isEmpty() ? 0 : deadlineNanos - nowNanos;
  }

  void close() {
    isOpen = false;
    missingIncarnations.clear();
  }
}
