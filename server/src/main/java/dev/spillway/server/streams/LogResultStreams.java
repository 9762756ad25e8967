package dev.spillway.server.streams;

import dev.spillway.log.LogListener;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.StageMetrics.Stage;
import dev.spillway.log.state.PublishedWindows;
import dev.spillway.log.state.PublishedWindows.Chunk;
import dev.spillway.log.state.ResultStream;
import dev.spillway.server.api.ResultStreams;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads published results from the log's index and chunks. */
public final class LogResultStreams implements ResultStreams {

  private final ReplicatedLog log;
  private final Executor mainLoop;
  private final ChunkReader reader;

  public LogResultStreams(ReplicatedLog log, Executor mainLoop) {
    this.log = log;
    this.mainLoop = mainLoop;
    ReceiptEncoder.loadClasses();
    reader = new ChunkReader(log);
  }

  @Override
  public CompletableFuture<OffsetRange> getOffsetRange(int streamId, int partition) {
    return CompletableFuture.supplyAsync(() -> getRange(streamId, partition), mainLoop);
  }

  @Override
  public CompletableFuture<Optional<TimedOffset>> findOffset(
      int streamId, int partition, long timestampMillis) {
    // The system streams interleave outputs, so their timestamps are not sorted.
    return CompletableFuture.supplyAsync(
        () ->
            getStream(streamId, partition).getEntries().stream()
                .filter(entry -> entry.getEndMillis() > timestampMillis)
                .filter(
                    entry ->
                        streamId == WINDOW_RECEIPTS
                            || entry.parts().get(partition).getRowCount() > 0)
                .findFirst()
                .map(
                    entry -> {
                      long skipped =
                          Math.max(0, timestampMillis - entry.startMillis()) / entry.windowMillis();
                      return new TimedOffset(
                          getBaseOffset(streamId, partition, entry) + skipped,
                          entry.startMillis() + (skipped + 1) * entry.windowMillis() - 1);
                    }),
        mainLoop);
  }

  @Override
  public CompletableFuture<FetchResult> fetch(
      int streamId, int partition, long offset, int maxBytes) {
    return callOnMainLoop(
        () -> {
          OffsetRange range = getRange(streamId, partition);
          if (offset < range.startOffset() || offset >= range.endOffset()) {
            return CompletableFuture.completedFuture(
                new FetchResult(range, ByteBuffer.allocate(0)));
          }
          ResultStream stream = getStream(streamId, partition);
          if (streamId == WINDOW_RECEIPTS) {
            List<PublishedWindows> entries =
                stream.getEntriesFrom(
                    entry -> entry.receiptOffset() + entry.windowCount() > offset);
            return CompletableFuture.completedFuture(
                new FetchResult(range, ReceiptEncoder.encode(entries, offset, maxBytes)));
          }
          long startNanos = System.nanoTime();
          Stream<Chunk> chunks =
              stream
                  .getEntriesFrom(entry -> entry.parts().get(partition).getEndOffset() > offset)
                  .stream()
                  .flatMap(entry -> entry.parts().get(partition).chunks().stream());
          return reader
              .readBatches(chunks, offset, maxBytes)
              .thenApply(
                  batches -> {
                    log.getStages().record(Stage.FETCH, System.nanoTime() - startNanos);
                    return new FetchResult(range, batches);
                  })
              // Retention has overtaken the read. The second attempt reports the new range.
              .exceptionallyCompose(
                  failure ->
                      failure.getCause() instanceof NoSuchElementException
                          ? fetch(streamId, partition, offset, maxBytes)
                          : CompletableFuture.failedFuture(failure));
        });
  }

  @Override
  public CompletableFuture<WindowPage> listWindows(int viewId, long fromMillis, int limit) {
    return CompletableFuture.supplyAsync(
        () -> {
          ResultStream stream = getStream(viewId, 0);
          long endMillis = log.getState().getWindows().findNextWindowStart(viewId).orElseThrow();
          long startMillis =
              stream.getEntries().isEmpty()
                  ? endMillis
                  : stream.getEntries().getFirst().startMillis();
          List<Window> windows =
              stream.getEntriesFrom(entry -> entry.getEndMillis() > fromMillis).stream()
                  .flatMap(entry -> expand(entry, Math.max(fromMillis, entry.startMillis())))
                  .limit(limit)
                  .toList();
          return new WindowPage(new WindowRange(startMillis, endMillis), windows);
        },
        mainLoop);
  }

  @Override
  public CompletableFuture<ByteBuffer> readWindow(
      int viewId, long startMillis, long firstRow, int maxBytes) {
    return callOnMainLoop(
        () -> {
          PublishedWindows window =
              getStream(viewId, 0)
                  .getEntriesFrom(entry -> entry.getEndMillis() > startMillis)
                  .stream()
                  .findFirst()
                  .filter(entry -> entry.startMillis() <= startMillis)
                  .orElseThrow(
                      () ->
                          new NoSuchElementException(
                              "view " + viewId + " has no retained window at " + startMillis));
          List<Chunk> chunks = new ArrayList<>();
          long rowCount = 0;
          for (Chunk chunk : window.listChunks()) {
            chunks.add(new Chunk(rowCount, chunk.rowCount(), chunk.chunkId()));
            rowCount += chunk.rowCount();
          }
          return reader.readBatches(chunks.stream(), firstRow, maxBytes);
        });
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

  private <T> CompletableFuture<T> callOnMainLoop(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(call).thenComposeAsync(Supplier::get, mainLoop);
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
    long endOffset = stream.getEndOffset(partition);
    List<PublishedWindows> entries = stream.getEntries();
    return new OffsetRange(
        entries.isEmpty() ? endOffset : getBaseOffset(streamId, partition, entries.getFirst()),
        endOffset);
  }

  private static long getBaseOffset(int streamId, int partition, PublishedWindows entry) {
    return streamId == WINDOW_RECEIPTS
        ? entry.receiptOffset()
        : entry.parts().get(partition).baseOffset();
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
                    entry.getRowCount()));
  }
}
