package dev.spillway.dataflow;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * The window state that this node's admitted input may add, from its admission until a {@link
 * UnitJob} takes it over. Main loop only.
 */
final class Reservations {
  private final Map<TableChunkId, Long> bytesByChunk = new HashMap<>();

  void reserve(long chunkId, int tableId, long byteCount) {
    bytesByChunk.merge(new TableChunkId(tableId, chunkId), byteCount, Long::sum);
  }

  /** Removes and returns the reservation of a committed chunk; 0 for another node's chunk. */
  long take(long chunkId, int tableId) {
    Long byteCount = bytesByChunk.remove(new TableChunkId(tableId, chunkId));
    return byteCount == null ? 0 : byteCount;
  }

  /** Frees what the sequencer has dropped, such as duplicates. No job takes those. */
  void removeDecided(LongPredicate isDecided) {
    bytesByChunk.keySet().removeIf(key -> isDecided.test(key.chunkId()));
  }

  long getBytes() {
    return bytesByChunk.values().stream().mapToLong(Long::longValue).sum();
  }
}
