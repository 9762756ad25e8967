package dev.spillway.log.replication;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The chunks that list this node as a replica and that it lacks, and the time before which it lacks
 * none. Chunks join the newer of two generations. Once the older one is empty, everything that was
 * assigned before the newer one began is stored.
 */
final class MissingReplicas {
  private Set<Long> olderIds = new HashSet<>();
  private Set<Long> newerIds = new HashSet<>();
  private long newerStartMillis;
  private long completeUntilMillis;

  /** Adds a chunk that has just been assigned to this node. */
  void addAssigned(long chunkId) {
    if (!olderIds.contains(chunkId)) {
      newerIds.add(chunkId);
    }
  }

  /** Adds a chunk that was assigned at an unknown time. */
  void addFound(long chunkId) {
    if (!newerIds.contains(chunkId)) {
      olderIds.add(chunkId);
    }
  }

  /** Returns whether the chunk was missing. */
  boolean remove(long chunkId) {
    return olderIds.remove(chunkId) || newerIds.remove(chunkId);
  }

  Stream<Long> streamChunkIds() {
    return Stream.concat(olderIds.stream(), newerIds.stream());
  }

  /** Requires that every chunk which is missing at the sequencer's {@code timeMillis} is added. */
  void advanceTo(long timeMillis) {
    if (olderIds.isEmpty()) {
      completeUntilMillis = newerStartMillis;
      newerStartMillis = timeMillis;
      olderIds = newerIds;
      newerIds = new HashSet<>();
    }
  }

  long getCompleteUntilMillis() {
    return completeUntilMillis;
  }
}
