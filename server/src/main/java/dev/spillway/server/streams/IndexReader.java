package dev.spillway.server.streams;

import dev.spillway.log.state.result.ArchiveContent;
import dev.spillway.log.state.result.OffsetGap;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.result.ResultArchive;
import dev.spillway.log.state.result.ResultHistory;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.result.ResultStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Finds the entries of a stream, archived or not. A future fails with {@link
 * java.util.NoSuchElementException} if its archive is deleted first. Main loop only.
 */
final class IndexReader {
  private static final int MAX_CACHED_ARCHIVE_COUNT = 4;

  private final ChunkSource source;

  /** An archive has thousands of small windows, and a reader asks for it once for each. */
  private final SequencedMap<Long, ArchiveContent> archivesByChunkId =
      new LinkedHashMap<>(16, 0.75f, true);

  IndexReader(ChunkSource source) {
    this.source = source;
  }

  /** Returns a view's entries that end after {@code timeMillis}, up to the end of an archive. */
  CompletableFuture<ArchiveContent> readFromTime(ResultStream view, long timeMillis) {
    ResultHistory history = view.getHistories().get(view.getId());
    if (history == null) {
      return CompletableFuture.completedFuture(new ArchiveContent(List.of(), Map.of()));
    }
    return read(
        history,
        history.getArchivesFrom(archive -> archive.endMillis() > timeMillis),
        entry -> entry.getEndMillis() > timeMillis);
  }

  /**
   * Returns the entries that have rows at or after {@code offset}, and whose view or table has a
   * name that meets {@code isReadable}, up to the end of an archive or the start of a gap. The page
   * of an offset in a gap is empty, and ends with that gap.
   */
  CompletableFuture<IndexPage> readFromOffset(
      ResultStream stream, int partition, long offset, Predicate<String> isReadable) {
    Optional<OffsetGap> gap = stream.findNextGap(offset);
    long gapStartOffset =
        gap.map(next -> next.startOffsets().get(partition)).orElse(Long.MAX_VALUE);
    if (offset >= gapStartOffset) {
      return CompletableFuture.completedFuture(
          new IndexPage(List.of(), Map.of(), gap.orElseThrow().endOffset()));
    }
    boolean isReceipts = stream.getId() == ResultIndex.WINDOW_RECEIPTS;
    Predicate<ResultArchive> isUnread = archive -> archive.endOffsets().get(partition) > offset;
    List<ResultHistory> histories =
        stream.getHistories().values().stream()
            .filter(history -> isReceipts || isReadable.test(history.getName()))
            .toList();
    long endOffset =
        histories.stream()
            .flatMap(history -> history.getArchivesFrom(isUnread).stream().limit(1))
            .mapToLong(archive -> archive.endOffsets().get(partition))
            .reduce(Math.min(gapStartOffset, stream.getEndOffset(partition)), Math::min);
    List<CompletableFuture<ArchiveContent>> reads = new ArrayList<>();
    for (ResultHistory history : histories) {
      List<ResultArchive> archives = history.getArchivesFrom(isUnread);
      if (archives.isEmpty() || archives.getFirst().baseOffsets().get(partition) < endOffset) {
        reads.add(
            read(history, archives, entry -> entry.getEndOffset(isReceipts, partition) > offset));
      }
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              Map<Long, ByteBuffer> contentByChunkId = new HashMap<>();
              reads.forEach(read -> contentByChunkId.putAll(read.resultNow().contentByChunkId()));
              List<PublishedWindows> entries =
                  reads.stream()
                      .flatMap(read -> read.resultNow().entries().stream())
                      .flatMap(entry -> entry.selectReadable(isReadable))
                      .filter(entry -> entry.getEndOffset(isReceipts, partition) > offset)
                      .filter(entry -> entry.getBaseOffset(isReceipts, partition) < endOffset)
                      .sorted(
                          Comparator.comparingLong(
                              entry -> entry.getBaseOffset(isReceipts, partition)))
                      .toList();
              return new IndexPage(entries, contentByChunkId, endOffset);
            });
  }

  /** Reads the first of {@code archives}, or without one the entries that are not archived. */
  private CompletableFuture<ArchiveContent> read(
      ResultHistory history, List<ResultArchive> archives, Predicate<PublishedWindows> isUnread) {
    if (archives.isEmpty()) {
      return CompletableFuture.completedFuture(
          new ArchiveContent(List.copyOf(history.getEntriesFrom(isUnread)), Map.of()));
    }
    return readArchive(archives.getFirst().chunkId())
        .thenApply(
            content ->
                new ArchiveContent(
                    content.entries().stream().filter(isUnread).toList(),
                    content.contentByChunkId()));
  }

  private CompletableFuture<ArchiveContent> readArchive(long chunkId) {
    ArchiveContent cached = archivesByChunkId.get(chunkId);
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return source
        .readChunk(chunkId)
        .thenApply(
            chunk -> {
              ArchiveContent content = ArchiveContent.decode(chunk);
              archivesByChunkId.put(chunkId, content);
              if (archivesByChunkId.size() > MAX_CACHED_ARCHIVE_COUNT) {
                archivesByChunkId.pollFirstEntry();
              }
              return content;
            });
  }
}
