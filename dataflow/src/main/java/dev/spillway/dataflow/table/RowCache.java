package dev.spillway.dataflow.table;

import dev.spillway.engine.RowChunk;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The recently read chunks of all keyed tables, and the key range of each chunk that was ever read.
 * Chunks are immutable, so nothing here can be outdated. Thread-safe.
 */
final class RowCache {
  /** The ranges are not counted, so those with longer keys last only as long as their chunks. */
  private static final int MAX_RANGE_KEY_BYTES = 1024;

  private final long maxBytes;
  private final SequencedMap<Long, RowChunk> chunksByUse = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Long, KeyRange> ranges = new ConcurrentHashMap<>();
  private long byteCount;

  /** Both keys are inclusive. */
  record KeyRange(RowChunk.Key first, RowChunk.Key last) {
    static KeyRange of(RowChunk chunk) {
      return new KeyRange(chunk.getFirstKey(), chunk.getLastKey());
    }
  }

  RowCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized @Nullable RowChunk findChunk(long chunkId) {
    return chunksByUse.get(chunkId);
  }

  @Nullable KeyRange findRange(long chunkId) {
    return ranges.get(chunkId);
  }

  /** Returns the indexed form of {@code content}, which may be evicted at once. */
  RowChunk addChunk(long chunkId, ByteBuffer content) {
    RowChunk chunk = findChunk(chunkId);
    if (chunk == null) {
      chunk = new RowChunk(content);
      KeyRange range = KeyRange.of(chunk);
      if (range.first.getLength() + range.last.getLength() <= MAX_RANGE_KEY_BYTES) {
        ranges.put(chunkId, range);
      }
      putChunk(chunkId, chunk);
    }
    return chunk;
  }

  private synchronized void putChunk(long chunkId, RowChunk chunk) {
    byteCount += chunksByUse.putIfAbsent(chunkId, chunk) == null ? chunk.getMemoryBytes() : 0;
    while (byteCount > maxBytes) {
      byteCount -= Objects.requireNonNull(chunksByUse.pollFirstEntry()).getValue().getMemoryBytes();
    }
  }

  synchronized void removeChunks(LongPredicate isDeleted) {
    ranges.keySet().removeIf(isDeleted::test);
    chunksByUse.keySet().removeIf(isDeleted::test);
    byteCount = chunksByUse.values().stream().mapToLong(RowChunk::getMemoryBytes).sum();
  }
}
