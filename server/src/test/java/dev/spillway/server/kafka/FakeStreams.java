package dev.spillway.server.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.codec.WireWriter;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.result.DeletedRows.Deletion;
import dev.spillway.log.state.result.OffsetGap;
import dev.spillway.server.api.ResultStreams;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** The results of {@link FakeCluster#VIEW}, as zstd batches. Every stream id reads them. */
final class FakeStreams implements ResultStreams {
  private static final int VIEW_ID = 3;

  private record Batch(int partition, OffsetRange range, long timestampMillis, ByteBuffer bytes) {}

  final AtomicInteger fetchCount = new AtomicInteger();
  final AtomicInteger copyCount = new AtomicInteger();
  volatile int unavailablePartition = -1;
  volatile long initialOffset;
  volatile List<Deletion> deletions = List.of();

  /** Fetches of partition 0 complete after this. */
  volatile CompletableFuture<Void> delivery = completedFuture(null);

  private final List<Batch> batches = new ArrayList<>();
  private final List<IntConsumer> listeners = new ArrayList<>();

  synchronized void publishRows(int partition, long timestampMillis, String... rows) {
    long offset = getRange(partition).endOffset();
    SimpleRecord[] records =
        Arrays.stream(rows)
            .map(row -> new SimpleRecord(timestampMillis, row.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    ByteBuffer bytes =
        MemoryRecords.withRecords(offset, Compression.zstd().build(), records).buffer();
    batches.add(
        new Batch(
            partition, new OffsetRange(offset, offset + rows.length), timestampMillis, bytes));
    listeners.forEach(listener -> listener.accept(VIEW_ID));
  }

  /** Adds one offset without a readable row to partition 0. */
  synchronized void publishGap() {
    long offset = getRange(0).endOffset();
    ByteBuffer gap = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    DefaultRecordBatch.writeEmptyHeader(
        gap,
        (byte) 2,
        -1,
        (short) -1,
        -1,
        offset,
        offset,
        -1,
        TimestampType.CREATE_TIME,
        -1,
        false,
        false);
    batches.add(new Batch(0, new OffsetRange(offset, offset + 1), -1, gap.flip()));
  }

  synchronized void deleteBatch(int index) {
    batches.remove(index);
  }

  synchronized void deleteOldestBatch() {
    batches.removeFirst();
  }

  @Override
  public CompletableFuture<OffsetRange> getOffsetRange(int streamId, int partition) {
    return completedFuture(getRange(partition));
  }

  @Override
  public CompletableFuture<Optional<TimedOffset>> findOffset(
      int streamId, int partition, long timestampMillis) {
    return completedFuture(
        getBatches(partition).stream()
            .filter(batch -> batch.timestampMillis() >= timestampMillis)
            .map(batch -> new TimedOffset(batch.range().startOffset(), batch.timestampMillis()))
            .findFirst());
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
    if (partition == unavailablePartition) {
      return CompletableFuture.failedFuture(new UnavailableException("no node has the chunk"));
    }
    var output = new WireWriter();
    OffsetRange range = getRange(partition);
    for (Batch batch : getBatches(partition)) {
      if (offset >= range.startOffset()
          && offset < batch.range().endOffset()
          && output.size() < maxBytes) {
        if (batch.range().endOffset() - batch.range().startOffset() > maxWindowRows) {
          break;
        }
        output.writeRaw(batch.bytes().duplicate());
      }
    }
    ByteBuffer rows = output.toBuffer();
    if (rows.hasRemaining() && !admission.test(List.of(rows))) {
      rows = ByteBuffer.allocate(0);
    }
    copyCount.addAndGet(rows.hasRemaining() ? 1 : 0);
    FetchResult result = new FetchResult(range, rows);
    CompletableFuture<FetchResult> delivered =
        partition == 0 ? delivery.thenApply(_ -> result) : completedFuture(result);
    fetchCount.incrementAndGet();
    return delivered;
  }

  @Override
  public CompletableFuture<List<OffsetGap>> listGaps(int streamId) {
    return completedFuture(List.of());
  }

  @Override
  public CompletableFuture<Retention> getRetention(int streamId, Predicate<String> isReadable) {
    return completedFuture(new Retention(getRange(0), deletions, 0));
  }

  @Override
  public CompletableFuture<Long> getInitialOffset(int viewId, int partition) {
    return completedFuture(initialOffset);
  }

  @Override
  public CompletableFuture<RowCount> countRows(
      int streamId, OffsetRange range, long maxCount, Predicate<String> isReadable) {
    throw new UnsupportedOperationException();
  }

  @Override
  public synchronized void addPublishListener(IntConsumer listener) {
    listeners.add(listener);
  }

  @Override
  public CompletableFuture<WindowPage> listWindows(int viewId, long fromMillis, int limit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ByteBuffer> readWindow(
      int viewId, long startMillis, long firstRow, int maxBytes) {
    throw new UnsupportedOperationException();
  }

  private synchronized List<Batch> getBatches(int partition) {
    return batches.stream().filter(batch -> batch.partition() == partition).toList();
  }

  private OffsetRange getRange(int partition) {
    List<Batch> retained = getBatches(partition);
    return retained.isEmpty()
        ? new OffsetRange(initialOffset, initialOffset)
        : new OffsetRange(
            retained.getFirst().range().startOffset(), retained.getLast().range().endOffset());
  }
}
