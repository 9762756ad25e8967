package dev.spillway.log.consensus.leader;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides when queued input proposals are appended. Busy nodes propose at the same moment, so the
 * entry waits for the incarnations that proposed in the previous round, up to a limit. The last
 * quarter of them gets only a short time more, because those nodes are often stalled or idle.
 */
final class InputRound {
  private static final int STRAGGLER_DIVISOR = 4;

  /** Stragglers are awaited for this part of the longest wait. */
  private static final int STRAGGLER_WAIT_DIVISOR = 5;

  private final long maxWaitNanos;
  private final long chunkIntervalNanos;
  private final Map<Integer, Long> lastProposalNanos = new HashMap<>();
  private final Set<Integer> missingIncarnations = new HashSet<>();
  private boolean isOpen;
  private long deadlineNanos;
  private int maxStragglerCount;

  InputRound(long maxWaitNanos, long chunkIntervalNanos) {
    this.maxWaitNanos = maxWaitNanos;
    this.chunkIntervalNanos = chunkIntervalNanos;
  }

  void addProposal(int incarnation, long nowNanos) {
    if (!isOpen) {
      open(nowNanos);
    }
    lastProposalNanos.put(incarnation, nowNanos);
    missingIncarnations.remove(incarnation);
    long stragglerDeadlineNanos = nowNanos + maxWaitNanos / STRAGGLER_WAIT_DIVISOR;
    if (missingIncarnations.size() <= maxStragglerCount
        && stragglerDeadlineNanos - deadlineNanos < 0) {
      deadlineNanos = stragglerDeadlineNanos;
    }
  }

  /** A straggler waits for no node that has just proposed, and so will not do so again soon. */
  private void open(long nowNanos) {
    isOpen = true;
    deadlineNanos = nowNanos + maxWaitNanos;
    lastProposalNanos.values().removeIf(nanos -> nowNanos - nanos > chunkIntervalNanos * 3 / 2);
    lastProposalNanos.forEach(
        (incarnation, nanos) -> {
          if (nowNanos - nanos >= chunkIntervalNanos / 2) {
            missingIncarnations.add(incarnation);
          }
        });
    maxStragglerCount = Math.ceilDiv(missingIncarnations.size(), STRAGGLER_DIVISOR);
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
