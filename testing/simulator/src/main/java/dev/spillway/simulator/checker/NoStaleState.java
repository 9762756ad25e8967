package dev.spillway.simulator.checker;

import dev.spillway.log.state.SequencerState;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that a node with an old, empty or damaged disk neither votes nor answers from it. A stale
 * vote shows as two histories, so all nodes must agree on the state after each entry, across
 * restarts and snapshots. A restarted node must not serve before it has what was applied before its
 * start.
 */
final class NoStaleState implements Checker {
  /** Entries between comparisons of the whole state, which are expensive. */
  private static final int SNAPSHOT_INTERVAL = 128;

  private final Map<Long, Digest> digestsByEntry = new HashMap<>();
  private final Map<Integer, Long> requiredEntryCounts = new HashMap<>();
  private long maxEntryCount;

  private record Digest(
      long clusterId, long timeMillis, long eventCount, int epoch, int snapshotHash) {}

  @Override
  public void onProcessStarted(int nodeId) {
    requiredEntryCounts.put(nodeId, maxEntryCount);
  }

  @Override
  public void onEntryApplied(int nodeId, SequencerState state, boolean isServing) {
    long entryCount = state.getEntryCount();
    maxEntryCount = Math.max(maxEntryCount, entryCount);
    Digest digest =
        new Digest(
            state.getClusterId(),
            state.getTimeMillis(),
            state.getEventCount(),
            state.getMembership().getEpoch(),
            entryCount % SNAPSHOT_INTERVAL == 0 ? state.encodeSnapshot().hashCode() : 0);
    Digest first = digestsByEntry.computeIfAbsent(entryCount, _ -> digest);
    if (!first.equals(digest)) {
      throw new InvariantViolation(
          NoStaleState.class,
          "after entry %d node %d has %s, but another had %s",
          entryCount,
          nodeId,
          digest,
          first);
    }
    long requiredCount = requiredEntryCounts.getOrDefault(nodeId, 0L);
    if (isServing && entryCount < requiredCount) {
      throw new InvariantViolation(
          NoStaleState.class,
          "node %d serves from entry %d, but entry %d was applied before it started",
          nodeId,
          entryCount,
          requiredCount);
    }
  }
}
