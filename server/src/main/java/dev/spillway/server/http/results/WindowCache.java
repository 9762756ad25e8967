package dev.spillway.server.http.results;

import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.ResultStreams.FetchResult;
import dev.spillway.server.api.ResultStreams.OffsetRange;
import dev.spillway.server.api.ResultStreams.Window;
import dev.spillway.server.http.protocol.ApiException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Encodes each page of a window, and each distinct query of it, once for all clients of this node.
 * It holds the pages of the system streams too. A page is a run of rows of bounded size, so no
 * window is ever in memory as a whole.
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

  /** An encoder that has waited this long for stored rows continues with other pages. */
  private static final Duration ENCODER_READ_TIMEOUT = Duration.ofMillis(100);

  private static final int SYSTEM_FETCH_BYTES = 8 * 1024;
  private static final int SYSTEM_PAGE_BYTES = 32 * 1024;

  /** Names cached rows. */
  sealed interface CacheKey {}

  /** Names the first rows of {@code range} in a system stream that {@code user} may read. */
  record SystemKey(int streamId, OffsetRange range, User user, int maxPayloadLength)
      implements CacheKey {}

  /**
   * Names what {@code query} selects from the page at {@code firstRow}, or from the whole window if
   * it sorts.
   */
  record Key(int viewId, Window window, long firstRow, RowQuery query) implements CacheKey {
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
  private final Map<CacheKey, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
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

  long getMaxBytes() {
    return maxBytes;
  }

  /** Blocks. A sort has no timeout as a whole, only for each page that it reads. */
  RowSet awaitRows(Key key, boolean isRecent) {
    CompletableFuture<RowSet> rows = getRows(key, isRecent);
    return key.query().orderColumn() == null
        ? Futures.await(rows)
        : Futures.awaitWithoutTimeout(rows);
  }

  /** Blocks. */
  RowSet awaitSystemRows(SystemKey key, boolean isRecent) {
    return Futures.await(getOrLoadRows(key, () -> readSystemPage(key, isRecent)));
  }

  private CompletableFuture<RowSet> getRows(Key key, boolean isRecent) {
    return getOrLoadRows(key, () -> encodeRows(key, isRecent));
  }

  private CompletableFuture<RowSet> getOrLoadRows(
      CacheKey key, Supplier<CompletableFuture<RowSet>> loader) {
    Entry entry;
    boolean isAbsent;
    synchronized (this) {
      isAbsent = !entries.containsKey(key);
      entry = entries.computeIfAbsent(key, _ -> new Entry());
      entry.accessNanos = System.nanoTime();
    }
    if (isAbsent) {
      var _ =
          loader
              .get()
              .whenComplete(
                  (rows, failure) -> {
                    if (failure == null) {
                      admitRows(key, entry, rows);
                      entry.rows.complete(rows);
                    } else {
                      removeEntry(key);
                      entry.rows.completeExceptionally(failure);
                    }
                  });
    }
    return entry.rows;
  }

  private void admitRows(CacheKey key, Entry entry, RowSet rows) {
    RowQuery query = key instanceof Key windowKey ? windowKey.query() : RowQuery.ALL;
    if (rows.isLargeRow() && query.orderColumn() == null && !query.equals(RowQuery.ALL)) {
      // The selection is the page itself, which its own entry counts.
      removeEntry(key);
    } else {
      recordWeight(entry, rows.getMemoryBytes() + query.getMemoryBytes());
    }
  }

  private CompletableFuture<RowSet> encodeRows(Key key, boolean isRecent) {
    RowQuery query = key.query();
    if (query.equals(RowQuery.ALL)) {
      return readWindowPage(key, isRecent);
    }
    CompletableFuture<RowSet> firstPage = getRows(key.toPageKey(key.firstRow()), isRecent);
    String orderColumn = query.orderColumn();
    if (orderColumn == null) {
      // Not asynchronous: a queued selection would keep its page in memory after an eviction.
      return firstPage.thenApply(query::selectRows);
    }
    // A window that cannot be read does not occupy the sort thread.
    return firstPage
        .thenApply(_ -> System.nanoTime() + SORT_QUEUE_TIMEOUT.toNanos())
        .thenApplyAsync(
            deadlineNanos -> sortWindow(key, orderColumn, isRecent, deadlineNanos), sortThread);
  }

  private CompletableFuture<RowSet> readWindowPage(Key key, boolean isRecent) {
    int pageBytes = Math.toIntExact(maxBytes / PAGE_COUNT);
    return readPage(
        () ->
            results.readWindow(
                key.viewId(),
                key.window().startMillis(),
                key.firstRow(),
                pageBytes / MIN_COMPRESSION_RATIO),
        batches -> RowSet.decode(batches, key.firstRow(), Long.MAX_VALUE, pageBytes),
        isRecent);
  }

  /** The page has scanned nothing if its first offset is no longer retained. */
  private CompletableFuture<RowSet> readSystemPage(SystemKey key, boolean isRecent) {
    OffsetRange range = key.range();
    return readPage(
        () ->
            results
                .fetch(
                    key.streamId(),
                    0,
                    range.startOffset(),
                    SYSTEM_FETCH_BYTES,
                    Long.MAX_VALUE,
                    source -> key.user().canReadRows(key.streamId(), source),
                    _ -> true)
                .thenApply(FetchResult::batches),
        batches ->
            DeadLetterPayloads.truncatePayloads(
                RowSet.decode(batches, range.startOffset(), range.endOffset(), SYSTEM_PAGE_BYTES),
                key.maxPayloadLength()),
        isRecent);
  }

  /**
   * The read blocks the encoder on purpose: a queued request must not hold any batches. The timeout
   * of that wait also limits the rate of reads that continue without an encoder.
   */
  private CompletableFuture<RowSet> readPage(
      Supplier<CompletableFuture<ByteBuffer>> reader,
      Function<ByteBuffer, RowSet> decoder,
      boolean isRecent) {
    Executor encoder = isRecent ? recentEncoders : backgroundEncoder;
    return CompletableFuture.completedFuture(reader)
        .thenComposeAsync(
            _ -> {
              CompletableFuture<ByteBuffer> batches = reader.get();
              return Futures.waitUntilDone(batches, ENCODER_READ_TIMEOUT)
                  ? batches.thenApply(decoder)
                  : batches.thenApplyAsync(decoder, encoder);
            },
            encoder);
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

  private synchronized void removeEntry(CacheKey key) {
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
