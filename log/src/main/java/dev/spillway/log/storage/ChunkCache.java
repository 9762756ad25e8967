package dev.spillway.log.storage;

import java.util.LinkedHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The newest chunks, up to a total size. */
final class ChunkCache {
  private final LinkedHashMap<Long, DiskRecord> chunks = new LinkedHashMap<>();
  private final long capacityBytes;
  private long byteCount;

  ChunkCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  void put(DiskRecord chunk) {
    if (chunks.putIfAbsent(chunk.getKey(), chunk) == null) {
      byteCount += chunk.getSize();
    }
    while (byteCount > capacityBytes && chunks.size() > 1) {
      remove(chunks.firstEntry().getKey());
    }
  }

  @Nullable DiskRecord get(long chunkId) {
    return chunks.get(chunkId);
  }

  @Nullable DiskRecord remove(long chunkId) {
    DiskRecord removed = chunks.remove(chunkId);
    if (removed != null) {
      byteCount -= removed.getSize();
    }
    return removed;
  }

  void removeIf(LongPredicate condition) {
    chunks.keySet().stream().filter(condition::test).toList().forEach(this::remove);
  }
}
