package dev.spillway.log.replication;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/** Starts transfers of chunks in order, while the active ones total less than {@code maxBytes}. */
final class TransferQueue {
  private final long maxBytes;
  private final LongConsumer starter;
  private final LinkedHashMap<Long, Integer> waitingLengths = new LinkedHashMap<>();
  private final Map<Long, Integer> activeLengths = new HashMap<>();
  private long activeBytes;
  private boolean isStarting;

  /** {@code starter} receives a chunk id, and may call {@link #finish} at once. */
  TransferQueue(long maxBytes, LongConsumer starter) {
    this.maxBytes = maxBytes;
    this.starter = starter;
  }

  /** Does nothing if the chunk is waiting or active. */
  void add(long chunkId, int length) {
    if (!activeLengths.containsKey(chunkId)) {
      waitingLengths.put(chunkId, length);
      startWaiting();
    }
  }

  boolean contains(long chunkId) {
    return waitingLengths.containsKey(chunkId) || activeLengths.containsKey(chunkId);
  }

  /** Removes a waiting or active chunk. */
  void finish(long chunkId) {
    waitingLengths.remove(chunkId);
    Integer length = activeLengths.remove(chunkId);
    if (length != null) {
      activeBytes -= length;
      startWaiting();
    }
  }

  private void startWaiting() {
    // Transfers that finish at once would otherwise recurse as deep as the queue is long.
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (activeBytes < maxBytes && !waitingLengths.isEmpty()) {
      Map.Entry<Long, Integer> next = waitingLengths.pollFirstEntry();
      activeLengths.put(next.getKey(), next.getValue());
      activeBytes += next.getValue();
      starter.accept(next.getKey());
    }
    isStarting = false;
  }
}
