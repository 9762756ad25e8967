package dev.spillway.log.replication;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/** Chunk ids that each become due a fixed time after they were added. */
final class CheckQueue {
  private final long delayMillis;
  private final LinkedHashMap<Long, Long> dueMillisByChunkId = new LinkedHashMap<>();

  CheckQueue(long delayMillis) {
    this.delayMillis = delayMillis;
  }

  /** A chunk that is queued already keeps its time. */
  void add(long chunkId, long nowMillis) {
    dueMillisByChunkId.putIfAbsent(chunkId, nowMillis + delayMillis);
  }

  boolean contains(long chunkId) {
    return dueMillisByChunkId.containsKey(chunkId);
  }

  void remove(long chunkId) {
    dueMillisByChunkId.remove(chunkId);
  }

  /** Removes and passes on at most {@code maxCount} due chunks. Returns whether more are due. */
  boolean pollDue(long nowMillis, int maxCount, LongConsumer action) {
    for (int count = 0; ; count++) {
      Map.Entry<Long, Long> first = dueMillisByChunkId.firstEntry();
      if (first == null || first.getValue() > nowMillis) {
        return false;
      }
      if (count == maxCount) {
        return true;
      }
      dueMillisByChunkId.remove(first.getKey());
      action.accept(first.getKey());
    }
  }
}
