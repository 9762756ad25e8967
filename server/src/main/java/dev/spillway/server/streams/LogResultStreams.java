package dev.spillway.server.streams;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.LogListener;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.StageMetrics.Stage;
import dev.spillway.log.state.result.ArchiveContent;
import dev.spillway.log.state.result.OffsetGap;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.result.PublishedWindows.Chunk;
import dev.spillway.log.state.result.ResultArchive;
import dev.spillway.log.state.result.ResultHistory;
import dev.spillway.log.state.result.ResultStream;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.transport.Scheduler;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads published results from the log's index and chunks. */
public final class LogResultStreams implements ResultStreams {

  private final ReplicatedLog log;
  private final Executor mainLoop;
  private final IndexReader index;
  private final ChunkReader reader;
  private final Counter expiredReads;

  public LogResultStreams(ReplicatedLog log, Scheduler mainLoop, PrometheusRegistry registry) {
    this.log = log;
    this.mainLoop = mainLoop;
    ReceiptEncoder.loadClasses();
    ChunkSource source = new ChunkSource(log::readChunk, mainLoop);
    index = new IndexReader(source);
    reader = new ChunkReader(log, source);
    expiredReads =
        Counter.builder()
            .name("spillway_expired_reads_total")
            .help("Reads by offset that retention had overtaken, so that the reader lost rows")
            .withoutExemplars()
            .register(registry);
  }

  @Override
  public CompletableFuture<OffsetRange> getOffsetRange(int streamId, int partition) {
    return CompletableFuture.supplyAsync(() -> getRange(streamId, partition), mainLoop);
  }

  @Override
  public CompletableFuture<Long> getInitialOffset(int viewId, int partition) {
    return CompletableFuture.supplyAsync(
        () -> log.getState().getWindows().getInitialOffset(viewId, partition), mainLoop);
  }

  @Override
  public CompletableFuture<List<OffsetGap>> listGaps(int streamId) {
    return CompletableFuture.supplyAsync(() -> getStream(streamId, 0).getGaps(), mainLoop);
  }

  @Override
  public CompletableFuture<Retention> getRetention(int streamId, Predicate<String> isReadable) {
    return CompletableFuture.supplyAsync(
        () ->
            new Retention(
                streamId == DEAD_LETTERS
                    ? getReadableRange(getStream(streamId, 0), 0, isReadable)
                    : getRange(streamId, 0),
                getStream(streamId, 0).getDeletedRows().listDeletions(isReadable),
                log.getState().getTimeMillis()),
        mainLoop);
  }

  @Override
  public CompletableFuture<RowCount> countRows(
      int streamId, OffsetRange range, long maxCount, Predicate<String> isReadable) {
    return read(
        streamId,
        0,
        stream ->
            index
                .readFromOffset(stream, 0, range.startOffset(), isReadable)
                .thenApply(
                    page -> countPageRows(page, streamId == WINDOW_RECEIPTS, range, maxCount)));
  }

  private static RowCount countPageRows(
      IndexPage page, boolean isReceipts, OffsetRange range, long maxCount) {
    long count = 0;
    for (PublishedWindows entry : page.entries()) {
      long start = Math.max(range.startOffset(), entry.getBaseOffset(isReceipts, 0));
      long end = Math.min(range.endOffset(), entry.getEndOffset(isReceipts, 0));
      if (end - start >= maxCount - count) {
        return new RowCount(maxCount, start + maxCount - count);
      }
      count += Math.max(0, end - start);
    }
    return new RowCount(count, Math.min(range.endOffset(), page.endOffset()));
  }

  @Override
  public CompletableFuture<Optional<TimedOffset>> findOffset(
      int streamId, int partition, long timestampMillis) {
    return read(
        streamId,
        partition,
        stream ->
            searchPages(
                stream,
                partition,
                findSearchStart(stream, partition, timestampMillis),
                timestampMillis));
  }

  /** Returns an offset before which all rows are older than {@code timestampMillis}. */
  private static long findSearchStart(ResultStream stream, int partition, long timestampMillis) {
    // The system streams interleave outputs, so their timestamps are not sorted.
    long offset = stream.getEndOffset(partition);
    for (ResultHistory history : stream.getHistories().values()) {
      long startOffset = stream.getStartOffset(partition);
      for (ResultArchive archive : history.getArchives()) {
        if (archive.endMillis() > timestampMillis) {
          break;
        }
        startOffset = archive.endOffsets().get(partition);
      }
      offset = Math.min(offset, startOffset);
    }
    return offset;
  }

  private CompletableFuture<Optional<TimedOffset>> searchPages(
      ResultStream stream, int partition, long offset, long timestampMillis) {
    if (offset >= stream.getEndOffset(partition)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    boolean isReceipts = stream.getId() == WINDOW_RECEIPTS;
    return index
        .readFromOffset(stream, partition, offset, _ -> true)
        .thenComposeAsync(
            page -> {
              for (PublishedWindows entry : page.entries()) {
                long baseOffset = entry.getBaseOffset(isReceipts, partition);
                if (entry.getEndMillis() > timestampMillis
                    && entry.getEndOffset(isReceipts, partition) > baseOffset) {
                  long skipped =
                      Math.max(0, timestampMillis - entry.startMillis()) / entry.windowMillis();
                  long endMillis = entry.startMillis() + (skipped + 1) * entry.windowMillis();
                  return CompletableFuture.completedFuture(
                      Optional.of(new TimedOffset(baseOffset + skipped, endMillis - 1)));
                }
              }
              return searchPages(
                  getStream(stream.getId(), partition),
                  partition,
                  page.endOffset(),
                  timestampMillis);
            },
            mainLoop);
  }

  @Override
  public CompletableFuture<FetchResult> fetch(
      int streamId,
      int partition,
      long offset,
      int maxBytes,
      long maxWindowRows,
      Predicate<String> isReadable,
      Predicate<List<ByteBuffer>> admission) {
    return read(
        streamId,
        partition,
        stream -> {
          OffsetRange range =
              offset < stream.getStartOffset(partition)
                  ? getReadableRange(stream, partition, isReadable)
                  : getRange(streamId, partition);
          OffsetGap gap = stream.findNextGap(offset).orElse(null);
          if (gap != null
              && offset >= Math.max(range.startOffset(), gap.startOffsets().get(partition))) {
            ByteBuffer batch = StoredBatches.createGap(gap.endOffset() - 1, gap.endOffset());
            return CompletableFuture.completedFuture(
                new FetchResult(range, batch, gap.isLost(partition, offset)));
          }
          if (streamId > 0
              && offset < range.startOffset()
              && log.getState().getWindows().isLostInDroppedView(streamId, partition, offset)) {
            return CompletableFuture.completedFuture(
                new FetchResult(range, ByteBuffer.allocate(0), true));
          }
          if (offset < range.startOffset()
              && (streamId < 0
                  || range.startOffset()
                      > log.getState().getWindows().getInitialOffset(streamId, partition))) {
            expiredReads.inc();
          }
          if (offset < range.startOffset() || offset >= range.endOffset()) {
            return CompletableFuture.completedFuture(
                new FetchResult(range, ByteBuffer.allocate(0)));
          }
          long startNanos = System.nanoTime();
          return index
              .readFromOffset(stream, partition, offset, isReadable)
              .thenCompose(
                  page ->
                      streamId > 0 && getFirstRowCount(page) > maxWindowRows
                          ? CompletableFuture.completedFuture(ByteBuffer.allocate(0))
                          : readBatches(page, streamId, partition, offset, maxBytes, admission))
              .thenApply(
                  batches -> {
                    log.getStages().record(Stage.FETCH, System.nanoTime() - startNanos);
                    return new FetchResult(range, batches);
                  });
        });
  }

  /** A reader that is behind only the deleted rows of other tables or views has lost none. */
  private static OffsetRange getReadableRange(
      ResultStream stream, int partition, Predicate<String> isReadable) {
    return new OffsetRange(
        Math.min(stream.getStartOffset(partition), stream.getCompleteOffset(partition, isReadable)),
        stream.getEndOffset(partition));
  }

  private static long getFirstRowCount(IndexPage page) {
    return page.entries().isEmpty() ? 0 : page.entries().getFirst().getRowCount();
  }

  private CompletableFuture<ByteBuffer> readBatches(
      IndexPage page,
      int streamId,
      int partition,
      long offset,
      int maxBytes,
      Predicate<List<ByteBuffer>> admission) {
    if (page.entries().isEmpty()) {
      return CompletableFuture.completedFuture(StoredBatches.createGap(offset, page.endOffset()));
    }
    if (streamId == WINDOW_RECEIPTS) {
      ByteBuffer batch = ReceiptEncoder.encode(page.entries(), offset, maxBytes);
      return CompletableFuture.completedFuture(
          admission.test(List.of(batch)) ? batch : ByteBuffer.allocate(0));
    }
    Stream<Chunk> chunks =
        page.entries().stream().flatMap(entry -> entry.parts().get(partition).chunks().stream());
    return reader.readBatches(chunks, page.contentByChunkId(), offset, maxBytes, true, admission);
  }

  @Override
  public CompletableFuture<WindowPage> listWindows(int viewId, long fromMillis, int limit) {
    return read(viewId, 0, _ -> collectWindows(viewId, fromMillis, limit, new ArrayList<>()));
  }

  /** Adds to {@code windows}, archive by archive. */
  private CompletableFuture<WindowPage> collectWindows(
      int viewId, long fromMillis, int limit, List<Window> windows) {
    ResultStream stream = getStream(viewId, 0);
    Optional<ResultHistory> history = Optional.ofNullable(stream.getHistories().get(viewId));
    // After a restore, the next window to be published does not follow the latest one directly.
    long endMillis =
        history
            .flatMap(ResultHistory::findEndMillis)
            .or(() -> log.getState().getWindows().findNextWindowStart(new OutputId.Rows(viewId)))
            .orElseThrow();
    long startMillis = history.flatMap(ResultHistory::findStartMillis).orElse(endMillis);
    windows.removeIf(window -> window.startMillis() < startMillis);
    if (windows.size() >= limit || Math.max(fromMillis, startMillis) >= endMillis) {
      boolean hasDeletedRows =
          IntStream.range(0, stream.getPartitionCount())
              .anyMatch(
                  partition ->
                      stream.getStartOffset(partition)
                          > log.getState().getWindows().getInitialOffset(viewId, partition));
      return CompletableFuture.completedFuture(
          new WindowPage(
              new WindowRange(startMillis, endMillis, hasDeletedRows), List.copyOf(windows)));
    }
    return index
        .readFromTime(stream, fromMillis)
        .thenCompose(
            page -> {
              page.entries().stream()
                  .flatMap(entry -> expand(entry, Math.max(fromMillis, entry.startMillis())))
                  .limit(limit - windows.size())
                  .forEachOrdered(windows::add);
              long nextMillis =
                  page.entries().isEmpty() ? endMillis : page.entries().getLast().getEndMillis();
              return collectWindows(viewId, nextMillis, limit, windows);
            });
  }

  @Override
  public CompletableFuture<ByteBuffer> readWindow(
      int viewId, long startMillis, long firstRow, int maxBytes) {
    return read(
            viewId,
            0,
            stream ->
                index
                    .readFromTime(stream, startMillis)
                    .thenCompose(page -> readRows(page, startMillis, firstRow, maxBytes)))
        .thenApply(
            rows ->
                rows.orElseThrow(
                    () ->
                        new NoSuchElementException(
                            "view " + viewId + " has no retained window at " + startMillis)));
  }

  private CompletableFuture<Optional<ByteBuffer>> readRows(
      ArchiveContent page, long startMillis, long firstRow, int maxBytes) {
    if (page.entries().isEmpty() || page.entries().getFirst().startMillis() > startMillis) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    List<Chunk> chunks = new ArrayList<>();
    long rowCount = 0;
    for (Chunk chunk : page.entries().getFirst().listChunks()) {
      chunks.add(new Chunk(rowCount, chunk.rowCount(), chunk.chunkId()));
      rowCount += chunk.rowCount();
    }
    // An empty selection would fail with the exception that means a deleted chunk.
    Objects.checkIndex(firstRow, rowCount);
    return reader
        .readBatches(chunks.stream(), page.contentByChunkId(), firstRow, maxBytes, false, _ -> true)
        .thenApply(Optional::of);
  }

  @Override
  public void addPublishListener(IntConsumer listener) {
    log.addListener(
        new LogListener() {
          @Override
          public void onPublished(int streamId, PublishedWindows windows) {
            listener.accept(streamId);
          }

          @Override
          public void onReset() {
            // A snapshot may have added windows to any stream.
            log.getState().getCatalog().views().forEach(view -> listener.accept(view.id()));
            listener.accept(DEAD_LETTERS);
            listener.accept(WINDOW_RECEIPTS);
          }
        });
  }

  /** Runs {@code query} on the main loop, and again if retention or archiving deletes its chunk. */
  private <T> CompletableFuture<T> read(
      int streamId, int partition, Function<ResultStream, CompletableFuture<T>> query) {
    return CompletableFuture.completedFuture(query)
        .thenComposeAsync(
            _ ->
                query
                    .apply(getStream(streamId, partition))
                    .exceptionallyCompose(
                        failure ->
                            failure.getCause() instanceof NoSuchElementException
                                ? read(streamId, partition, query)
                                : CompletableFuture.failedFuture(failure)),
            mainLoop);
  }

  private ResultStream getStream(int streamId, int partition) {
    return log.getState()
        .getResults()
        .findStream(streamId)
        .filter(stream -> partition >= 0 && partition < stream.getPartitionCount())
        .orElseThrow(
            () ->
                new NoSuchElementException(
                    "stream " + streamId + " or its partition " + partition + " does not exist"));
  }

  private OffsetRange getRange(int streamId, int partition) {
    ResultStream stream = getStream(streamId, partition);
    return new OffsetRange(stream.getStartOffset(partition), stream.getEndOffset(partition));
  }

  private static Stream<Window> expand(PublishedWindows entry, long fromMillis) {
    long first = Math.floorDiv(fromMillis - entry.startMillis(), entry.windowMillis());
    return java.util.stream.LongStream.range(first, entry.windowCount())
        .map(index -> entry.startMillis() + index * entry.windowMillis())
        .mapToObj(
            start ->
                new Window(
                    start,
                    start + entry.windowMillis(),
                    entry.acknowledgedCount(),
                    entry.deadLetterCount(),
                    entry.skippedCount(),
                    entry.getRowCount(),
                    entry.getWindowStart(start),
                    entry.isIncomplete(start)));
  }
}
