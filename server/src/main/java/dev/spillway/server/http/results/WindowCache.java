package dev.spillway.server.http.results;

import dev.spillway.server.api.ResultStreams;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Encodes each window, and each distinct query of it, once for all clients of this node.
 *
 * <p>Eviction is strictly least recently used: the newest window is the one in demand, and a cache
 * that admits by frequency would reject it. Recent windows and old ones are encoded on separate
 * threads, so that clients that catch up do not delay those that are current.
 */
public final class WindowCache {
  private static final Duration IDLE_EXPIRY = Duration.ofSeconds(5);

  /** A window counts for at most this share of the cache, so that it cannot evict itself. */
  private static final int MIN_ENTRY_COUNT = 4;

  record Key(int viewId, long startMillis, RowQuery query) {}

  private static final class Entry {
    final CompletableFuture<RowSet> rows = new CompletableFuture<>();
    long weightBytes;
    long accessNanos;
  }

  private final ResultStreams results;
  private final long maxBytes;
  private final Executor recentEncoders;
  private final Executor backgroundEncoder;

  // Guarded by this.
  private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long totalBytes;

  public WindowCache(
      ResultStreams results, long maxBytes, Executor recentEncoders, Executor backgroundEncoder) {
    this.results = results;
    this.maxBytes = maxBytes;
    this.recentEncoders = recentEncoders;
    this.backgroundEncoder = backgroundEncoder;
  }

  public synchronized long getMemoryBytes() {
    return totalBytes;
  }

  CompletableFuture<RowSet> getRows(Key key, boolean isRecent) {
    Entry entry;
    boolean isAbsent;
    synchronized (this) {
      isAbsent = !entries.containsKey(key);
      entry = entries.computeIfAbsent(key, _ -> new Entry());
      entry.accessNanos = System.nanoTime();
    }
    if (isAbsent) {
      var _ =
          encodeRows(key, isRecent)
              .whenComplete(
                  (rows, failure) -> {
                    if (failure == null) {
                      recordWeight(entry, rows.getMemoryBytes());
                      entry.rows.complete(rows);
                    } else {
                      removeEntry(key);
                      entry.rows.completeExceptionally(failure);
                    }
                  });
    }
    return entry.rows;
  }

  private CompletableFuture<RowSet> encodeRows(Key key, boolean isRecent) {
    RowQuery query = key.query();
    Executor executor =
        isRecent && query.orderColumn() == null ? recentEncoders : backgroundEncoder;
    if (!query.equals(RowQuery.ALL)) {
      return getRows(new Key(key.viewId(), key.startMillis(), RowQuery.ALL), isRecent)
          .thenApplyAsync(query::apply, executor);
    }
    // The read blocks the encoder on purpose: a queued request must not hold a window's batches.
    return CompletableFuture.supplyAsync(
        () ->
            RowSet.decode(
                Futures.await(results.readWindow(key.viewId(), key.startMillis())), Long.MIN_VALUE),
        executor);
  }

  private synchronized void removeEntry(Key key) {
    entries.remove(key);
  }

  private synchronized void recordWeight(Entry added, long memoryBytes) {
    added.weightBytes = Math.clamp(maxBytes / MIN_ENTRY_COUNT, 1, memoryBytes);
    added.accessNanos = System.nanoTime();
    totalBytes += added.weightBytes;
    for (Iterator<Entry> oldestFirst = entries.values().iterator(); oldestFirst.hasNext(); ) {
      Entry entry = oldestFirst.next();
      if (totalBytes <= maxBytes && added.accessNanos - entry.accessNanos < IDLE_EXPIRY.toNanos()) {
        return;
      }
      boolean isEncoded = entry.weightBytes > 0;
      if (isEncoded && entry != added) {
        totalBytes -= entry.weightBytes;
        oldestFirst.remove();
      }
    }
  }
}
