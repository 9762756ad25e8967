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
 * The recently read chunks and excerpts of all keyed tables, and the key range of each chunk that
 * was ever read. Chunks are immutable, so nothing here can be outdated. Thread-safe.
 */
final class RowCache {
  /** The ranges are not counted, so those with longer keys last only as long as their chunks. */
  private static final int MAX_RANGE_KEY_BYTES = 1024;

  private final long maxBytes;
  private final SequencedMap<Long, Entry> entriesByUse = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Long, KeyRange> ranges = new ConcurrentHashMap<>();
  private long byteCount;

  /** Both keys are inclusive. */
  record KeyRange(RowChunk.Key first, RowChunk.Key last) {
    static KeyRange of(RowChunk chunk) {
      return new KeyRange(chunk.getFirstKey(), chunk.getLastKey());
    }
  }

  /** Has either a whole chunk or an excerpt. */
  private record Entry(@Nullable RowChunk chunk, @Nullable ChunkExcerpt excerpt, long byteCount) {}

  RowCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized @Nullable RowChunk findChunk(long chunkId) {
    Entry entry = entriesByUse.get(chunkId);
    return entry == null ? null : entry.chunk;
  }

  synchronized @Nullable ChunkExcerpt findExcerpt(long chunkId) {
    Entry entry = entriesByUse.get(chunkId);
    return entry == null ? null : entry.excerpt;
  }

  @Nullable KeyRange findRange(long chunkId) {
    return ranges.get(chunkId);
  }

  /** Returns the indexed form of {@code content}, which may be evicted at once. */
  RowChunk addChunk(long chunkId, ByteBuffer content) {
    RowChunk chunk = findChunk(chunkId);
    if (chunk == null) {
      chunk = new RowChunk(content);
      putEntry(chunkId, KeyRange.of(chunk), new Entry(chunk, null, chunk.getMemoryBytes()));
    }
    return chunk;
  }

  /** Returns {@code excerpt} with the chunk's earlier keys. It may be evicted at once. */
  synchronized ChunkExcerpt addExcerpt(long chunkId, ChunkExcerpt excerpt) {
    ChunkExcerpt earlier = findExcerpt(chunkId);
    ChunkExcerpt merged = earlier == null ? excerpt : earlier.merge(excerpt);
    if (findChunk(chunkId) == null) {
      putEntry(chunkId, merged.range(), new Entry(null, merged, merged.getMemoryBytes()));
    }
    return merged;
  }

  private synchronized void putEntry(long chunkId, KeyRange range, Entry entry) {
    if (range.first.getLength() + range.last.getLength() <= MAX_RANGE_KEY_BYTES) {
      ranges.put(chunkId, range);
    }
    Entry replaced = entriesByUse.put(chunkId, entry);
    byteCount += entry.byteCount - (replaced == null ? 0 : replaced.byteCount);
    while (byteCount > maxBytes) {
      byteCount -= Objects.requireNonNull(entriesByUse.pollFirstEntry()).getValue().byteCount;
    }
  }

  synchronized void removeChunks(LongPredicate isDeleted) {
    ranges.keySet().removeIf(isDeleted::test);
    entriesByUse.keySet().removeIf(isDeleted::test);
    byteCount = entriesByUse.values().stream().mapToLong(Entry::byteCount).sum();
  }
}
