package dev.spillway.server.api;

import dev.spillway.log.state.result.DeletedRows.Deletion;
import dev.spillway.log.state.result.OffsetGap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/**
 * Published results, by offset and by window. Every method may be called from any thread; futures
 * and listeners run on the node's main loop, so callers must move real work to their own thread.
 *
 * <p>A stream id is a view's id, {@link #DEAD_LETTERS} or {@link #WINDOW_RECEIPTS}; the last two
 * have one partition. A future fails with {@link java.util.NoSuchElementException} if the stream,
 * partition or window does not exist. Another node may be a few milliseconds ahead of this one, so
 * an offset or window past the end is not an error: wait for it. A read of rows that no node
 * delivers fails with {@link dev.spillway.log.UnavailableException}.
 */
public interface ResultStreams {
  int DEAD_LETTERS = -1;
  int WINDOW_RECEIPTS = -2;
  String DEAD_LETTERS_NAME = "dead_letters";
  String WINDOW_RECEIPTS_NAME = "window_receipts";

  /** The first retained offset and the offset that the next row will get. */
  record OffsetRange(long startOffset, long endOffset) {}

  /** An offset and its row's timestamp, which is the last millisecond of the row's window. */
  record TimedOffset(long offset, long timestampMillis) {}

  /**
   * Whole Kafka record batches with their final offsets, compressed with zstd or not at all. The
   * first may start before the requested offset. Empty if that offset is outside {@code range}.
   *
   * @param isLost whether the offset lies inside an {@link OffsetGap}, also of a dropped view with
   *     the same name. For an offset in the stream's own gap, or at its start, {@code batches} is
   *     one batch without rows that ends with the gap
   */
  record FetchResult(OffsetRange range, ByteBuffer batches, boolean isLost) {
    public FetchResult(OffsetRange range, ByteBuffer batches) {
      this(range, batches, false);
    }
  }

  /**
   * The start of the oldest retained window, and the end of the latest one.
   *
   * @param hasDeletedRows whether retention has deleted any row of the view
   */
  record WindowRange(long startMillis, long endMillis, boolean hasDeletedRows) {}

  /**
   * The receipt of one published window.
   *
   * @param startMillis its position among the view's windows, which is the end of the previous one
   * @param windowStartMillis its {@code window_start}, which is earlier if windows overlap
   * @param isIncomplete whether it can lack events that a restore has lost
   */
  record Window(
      long startMillis,
      long endMillis,
      long acknowledgedCount,
      long deadLetterCount,
      long skippedCount,
      long rowCount,
      long windowStartMillis,
      boolean isIncomplete) {}

  /** Consecutive windows, empty ones included. */
  record WindowPage(WindowRange range, List<Window> windows) {}

  /** What a system stream retains, and has deleted, at the cluster's time {@code timeMillis}. */
  record Retention(OffsetRange range, List<Deletion> deletions, long timeMillis) {}

  /** The number of rows below {@code endOffset}. */
  record RowCount(long count, long endOffset) {}

  CompletableFuture<OffsetRange> getOffsetRange(int streamId, int partition);

  /** Returns the offset at which a view's partition began. Lower ones belong to dropped views. */
  CompletableFuture<Long> getInitialOffset(int viewId, int partition);

  /** Returns what restores and forced recoveries have made the stream skip, oldest first. */
  CompletableFuture<List<OffsetGap>> listGaps(int streamId);

  /** Describes a system stream. {@code isReadable} is as for {@link #fetch}. */
  CompletableFuture<Retention> getRetention(int streamId, Predicate<String> isReadable);

  /**
   * Counts up to {@code maxCount} retained and readable rows of a system stream, in a prefix of
   * {@code range} that is not empty.
   */
  CompletableFuture<RowCount> countRows(
      int streamId, OffsetRange range, long maxCount, Predicate<String> isReadable);

  /** Returns the first row whose timestamp is at least {@code timestampMillis}. */
  CompletableFuture<Optional<TimedOffset>> findOffset(
      int streamId, int partition, long timestampMillis);

  /**
   * Returns at once what is published: at least one batch, and no more past {@code maxBytes}. A
   * system stream can have gaps, which a batch without rows may span. Deleted offsets that had no
   * readable row count as such a gap, and the result's range includes them.
   *
   * @param maxWindowRows if the view's window at {@code offset} has more rows, none is read
   * @param isReadable selects rows by the name of their view, or for dead letters of their table
   * @param admission gets the stored batches, and returns whether they may be copied. If not, the
   *     result has none
   */
  CompletableFuture<FetchResult> fetch(
      int streamId,
      int partition,
      long offset,
      int maxBytes,
      long maxWindowRows,
      Predicate<String> isReadable,
      Predicate<List<ByteBuffer>> admission);

  /** Returns up to {@code limit} retained windows that end after {@code fromMillis}. */
  CompletableFuture<WindowPage> listWindows(int viewId, long fromMillis, int limit);

  /**
   * Returns record batches of a window, from the one that contains {@code firstRow}: at least one,
   * and no more past {@code maxBytes}. Their offsets are row indexes, which count from 0 through
   * all partitions. Equal arguments give equal batches.
   */
  CompletableFuture<ByteBuffer> readWindow(
      int viewId, long startMillis, long firstRow, int maxBytes);

  /** Calls {@code listener} with a stream's id whenever the stream gains windows or rows. */
  void addPublishListener(IntConsumer listener);
}
