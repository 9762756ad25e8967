package dev.spillway.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.result.DeletedRows.Deletion;
import dev.spillway.log.state.result.OffsetGap;
import dev.spillway.server.api.ResultStreams;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** One view with 1 s windows from {@link #ORIGIN_MILLIS}, and one list of system stream rows. */
final class FakeResults implements ResultStreams {
  /** 2030-01-01T00:00:00Z. */
  static final long ORIGIN_MILLIS = 1_893_456_000_000L;

  private static final int SYSTEM_BATCH_ROWS = 3;
  private static final int WINDOW_BATCH_ROWS = 10_000;

  private record StoredWindow(Window window, List<String> rows) {}

  private int viewId;
  private final TreeMap<Long, StoredWindow> windows = new TreeMap<>();
  private final List<String> systemRows = new ArrayList<>();
  private IntConsumer listener = _ -> {};
  private WindowRange range = new WindowRange(ORIGIN_MILLIS, ORIGIN_MILLIS, false);
  private boolean isDropped;
  private boolean areRowsExpired;
  private long expiringStartMillis;
  private int readCount;
  private long lostEndMillis;
  private long lostEndOffset;
  private OffsetRange gap = new OffsetRange(0, 0);
  private final List<Deletion> deletions = new ArrayList<>();
  private long timeMillis = ORIGIN_MILLIS;

  FakeResults(int viewId) {
    this.viewId = viewId;
  }

  synchronized void setViewId(int id) {
    viewId = id;
  }

  synchronized void publishWindow(List<String> rows) {
    long start = range.endMillis();

    windows.put(
        start,
        new StoredWindow(
            new Window(start, start + 1000, 7, 1, 0, rows.size(), start, false), rows));
    range = new WindowRange(range.startMillis(), start + 1000, range.hasDeletedRows());
    listener.accept(viewId);
  }

  synchronized void publishDeadLetter(String row) {
    systemRows.add(row);
    listener.accept(DEAD_LETTERS);
  }

  synchronized void expireWindows(int count) {
    range = new WindowRange(range.startMillis() + 1000L * count, range.endMillis(), true);
    windows.headMap(range.startMillis()).clear();
  }

  /** Deletes the windows up to the one at {@code index} when its rows are read. */
  synchronized void expireAtRead(int index) {
    expiringStartMillis = ORIGIN_MILLIS + 1000L * index;
  }

  synchronized void expireRowsAfterListing() {
    areRowsExpired = true;
  }

  /** Deletes system rows whose windows ended by {@code endMillis}. Call it once. */
  synchronized void deleteSystemRows(long startOffset, long endOffset, long endMillis) {
    gap = new OffsetRange(startOffset, endOffset);
    deletions.add(new Deletion(endOffset, endMillis, ++timeMillis));
  }

  /** Reads of the windows that are published so far never complete. */
  synchronized void loseRows() {
    lostEndMillis = range.endMillis();
  }

  /** Reads of the system rows that are published so far fail. */
  synchronized void loseSystemRows() {
    lostEndOffset = systemRows.size();
  }

  synchronized void dropView() {
    isDropped = true;
  }

  synchronized int getReadCount() {
    return readCount;
  }

  private static ByteBuffer encode(long baseOffset, List<String> rows) {
    SimpleRecord[] records =
        rows.stream()
            .map(row -> new SimpleRecord(row.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    return MemoryRecords.withRecords(baseOffset, Compression.zstd().build(), records).buffer();
  }

  @Override
  public synchronized CompletableFuture<OffsetRange> getOffsetRange(int streamId, int partition) {
    return completedFuture(new OffsetRange(0, systemRows.size()));
  }

  @Override
  public CompletableFuture<Long> getInitialOffset(int viewId, int partition) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<OffsetGap>> listGaps(int streamId) {
    return completedFuture(List.of());
  }

  @Override
  public synchronized CompletableFuture<Retention> getRetention(
      int streamId, Predicate<String> isReadable) {
    return completedFuture(
        new Retention(new OffsetRange(0, systemRows.size()), List.copyOf(deletions), timeMillis));
  }

  @Override
  public synchronized CompletableFuture<RowCount> countRows(
      int streamId, OffsetRange offsets, long maxCount, Predicate<String> isReadable) {
    long offset = offsets.startOffset();
    return completedFuture(new RowCount(isInGap(offset) ? 0 : 1, offset + 1));
  }

  private boolean isInGap(long offset) {
    return offset >= gap.startOffset() && offset < gap.endOffset();
  }

  @Override
  public CompletableFuture<Optional<TimedOffset>> findOffset(
      int streamId, int partition, long millis) {
    return completedFuture(Optional.empty());
  }

  @Override
  public synchronized CompletableFuture<FetchResult> fetch(
      int streamId,
      int partition,
      long offset,
      int maxBytes,
      long maxWindowRows,
      Predicate<String> isReadable,
      Predicate<List<ByteBuffer>> admission) {
    if (offset < lostEndOffset) {
      return CompletableFuture.failedFuture(new UnavailableException("the chunk is lost"));
    }
    if (isInGap(offset)) {
      ByteBuffer batch = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
      DefaultRecordBatch.writeEmptyHeader(
          batch,
          (byte) 2,
          -1,
          (short) -1,
          -1,
          offset,
          gap.endOffset() - 1,
          -1,
          TimestampType.CREATE_TIME,
          -1,
          false,
          false);
      return completedFuture(new FetchResult(new OffsetRange(0, systemRows.size()), batch.flip()));
    }
    readCount += offset < systemRows.size() ? 1 : 0;
    int start = (int) (offset - offset % SYSTEM_BATCH_ROWS);
    List<String> rows =
        offset >= systemRows.size()
            ? List.of()
            : systemRows.subList(start, Math.min(systemRows.size(), start + SYSTEM_BATCH_ROWS));
    return completedFuture(
        new FetchResult(new OffsetRange(0, systemRows.size()), encode(start, rows)));
  }

  @Override
  public synchronized CompletableFuture<WindowPage> listWindows(
      int id, long fromMillis, int limit) {
    if (isDropped) {
      return CompletableFuture.failedFuture(new NoSuchElementException());
    }
    List<Window> page =
        windows.values().stream()
            .map(StoredWindow::window)
            .filter(window -> window.endMillis() > fromMillis)
            .limit(limit)
            .toList();
    return completedFuture(new WindowPage(range, page));
  }

  @Override
  public synchronized CompletableFuture<ByteBuffer> readWindow(
      int id, long startMillis, long firstRow, int maxBytes) {
    readCount++;
    if (startMillis == expiringStartMillis) {
      expireWindows(windows.headMap(startMillis, true).size());
    }
    if (startMillis < lostEndMillis) {
      return new CompletableFuture<>();
    }
    if (areRowsExpired || !windows.containsKey(startMillis)) {
      return CompletableFuture.failedFuture(new NoSuchElementException());
    }
    List<String> rows = windows.get(startMillis).rows();
    return completedFuture(
        encode(firstRow, rows.stream().skip(firstRow).limit(WINDOW_BATCH_ROWS).toList()));
  }

  @Override
  public synchronized void addPublishListener(IntConsumer newListener) {
    listener = newListener;
  }
}
