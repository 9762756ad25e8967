package dev.spillway.log.storage;

import java.util.LinkedHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The newest chunks, up to a total size. A chunk leaves with its last expected read. Thread-safe.
 */
final class ChunkCache {
  private record Entry(DiskRecord chunk, int remainingReadCount) {}

  private final LinkedHashMap<Long, Entry> chunks = new LinkedHashMap<>();
  private final long capacityBytes;
  private long byteCount;

  ChunkCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  synchronized void put(DiskRecord chunk, int readCount) {
    if (chunks.putIfAbsent(chunk.getKey(), new Entry(chunk, readCount)) == null) {
      byteCount += chunk.getSize();
    }
    while (byteCount > capacityBytes && chunks.size() > 1) {
      remove(chunks.firstEntry().getKey());
    }
  }

  synchronized @Nullable DiskRecord read(long chunkId) {
    Entry entry = chunks.get(chunkId);
    if (entry == null) {
      return null;
    }
    if (entry.remainingReadCount > 1) {
      chunks.put(chunkId, new Entry(entry.chunk, entry.remainingReadCount - 1));
    } else {
      remove(chunkId);
    }
    return entry.chunk;
  }

  private void remove(long chunkId) {
    Entry removed = chunks.remove(chunkId);
    if (removed != null) {
      byteCount -= removed.chunk.getSize();
    }
  }

  synchronized void removeIf(LongPredicate condition) {
    chunks.keySet().stream().filter(condition::test).toList().forEach(this::remove);
  }
}
