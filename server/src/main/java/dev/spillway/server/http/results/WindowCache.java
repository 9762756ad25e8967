package dev.spillway.server.http.results;

import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.ResultStreams.Window;
import dev.spillway.server.http.protocol.ApiException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Encodes each page of a window, and each distinct query of it, once for all clients of this node.
 * A page is a run of rows of bounded size, so no window is ever in memory as a whole.
 *
 * <p>Eviction is strictly least recently used: the newest window is the one in demand, and a cache
 * that admits by frequency would reject it. Recent windows and old ones are encoded on separate
 * threads, so that clients that catch up do not delay those that are current.
 */
public final class WindowCache {
  private static final Duration IDLE_EXPIRY = Duration.ofSeconds(5);

  /** The cache holds this many full pages. */
  private static final int PAGE_COUNT = 32;

  /** A page is decoded from at most its size divided by this, because rows compress well. */
  private static final int MIN_COMPRESSION_RATIO = 4;

  /** A sort that has been queued for this long fails, because its client has probably left. */
  private static final Duration SORT_QUEUE_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Names what {@code query} selects from the page at {@code firstRow}, or from the whole window if
   * it sorts.
   */
  record Key(int viewId, Window window, long firstRow, RowQuery query) {
    private Key toPageKey(long pageFirstRow) {
      return new Key(viewId, window, pageFirstRow, RowQuery.ALL);
    }
  }

  private static final class Entry {
    final CompletableFuture<RowSet> rows = new CompletableFuture<>();
    long weightBytes;
    long accessNanos;
  }

  private final ResultStreams results;
  private final long maxBytes;
  private final Executor recentEncoders;
  private final Executor backgroundEncoder;
  private final Executor sortThread;

  // Guarded by this.
  private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long totalBytes;

  public WindowCache(
      ResultStreams results,
      long maxBytes,
      Executor recentEncoders,
      Executor backgroundEncoder,
      Executor sortThread) {
    this.results = results;
    this.maxBytes = maxBytes;
    this.recentEncoders = recentEncoders;
    this.backgroundEncoder = backgroundEncoder;
    this.sortThread = sortThread;
  }

  public synchronized long getMemoryBytes() {
    return totalBytes;
  }

  /** Blocks. A sort has no timeout as a whole, only for each page that it reads. */
  RowSet awaitRows(Key key, boolean isRecent) {
    CompletableFuture<RowSet> rows = getRows(key, isRecent);
    return key.query().orderColumn() == null
        ? Futures.await(rows)
        : Futures.awaitWithoutTimeout(rows);
  }

  private CompletableFuture<RowSet> getRows(Key key, boolean isRecent) {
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
    String orderColumn = query.orderColumn();
    if (orderColumn != null) {
      long deadlineNanos = System.nanoTime() + SORT_QUEUE_TIMEOUT.toNanos();
      return CompletableFuture.supplyAsync(
          () -> sortWindow(key, orderColumn, isRecent, deadlineNanos), sortThread);
    }
    if (!query.equals(RowQuery.ALL)) {
      // Not asynchronous: a queued selection would keep its page in memory after an eviction.
      return getRows(key.toPageKey(key.firstRow()), isRecent).thenApply(query::selectRows);
    }
    return CompletableFuture.supplyAsync(
        () -> readPage(key), isRecent ? recentEncoders : backgroundEncoder);
  }

  /** The read blocks the encoder on purpose: a queued request must not hold any batches. */
  private RowSet readPage(Key key) {
    int pageBytes = Math.toIntExact(maxBytes / PAGE_COUNT);
    ByteBuffer batches =
        Futures.await(
            results.readWindow(
                key.viewId(),
                key.window().startMillis(),
                key.firstRow(),
                pageBytes / MIN_COMPRESSION_RATIO));
    return RowSet.decode(batches, key.firstRow(), Long.MAX_VALUE, pageBytes);
  }

  private RowSet sortWindow(Key key, String column, boolean isRecent, long deadlineNanos) {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw ApiException.forOverload("too many requests with order_by are waiting on this node");
    }
    RowSorter sorter = new RowSorter(key.query(), column, maxBytes / 2);
    while (sorter.getScannedCount() < key.window().rowCount()) {
      sorter.addPage(awaitRows(key.toPageKey(sorter.getScannedCount()), isRecent));
    }
    return sorter.toRowSet();
  }

  private synchronized void removeEntry(Key key) {
    entries.remove(key);
  }

  private synchronized void recordWeight(Entry added, long memoryBytes) {
    added.weightBytes = memoryBytes;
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
