package dev.spillway.log.state.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.result.DeletedRows.Deletion;
import dev.spillway.log.state.time.LostHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The offsets and retained windows of one view, or of a system stream. The dead letters have one
 * {@link ResultHistory} for each table, and any other stream has one in all.
 */
public final class ResultStream {
  private final ChunkTable chunks;
  private final int streamId;
  private final long[] endOffsets;
  private final NavigableMap<Integer, ResultHistory> histories = new TreeMap<>();
  private final DeletedRows deletedRows = new DeletedRows();
  private final LatestReceipts latestReceipts = new LatestReceipts();
  private final List<OffsetGap> gaps = new ArrayList<>();

  /** The offset past the latest deleted row of partition 0. */
  private long deletedEndOffset;

  ResultStream(ChunkTable chunks, int streamId, int partitionCount) {
    this.chunks = chunks;
    this.streamId = streamId;
    endOffsets = new long[partitionCount];
  }

  public int getId() {
    return streamId;
  }

  public int getPartitionCount() {
    return endOffsets.length;
  }

  /**
   * Returns the first retained offset of {@code partition}, or the end offset if there is none. If
   * a gap ends there, it returns the start of that gap, since a reader there has missed no row.
   */
  public long getStartOffset(int partition) {
    long startOffset = endOffsets[partition];
    for (ResultHistory history : histories.values()) {
      startOffset = Math.min(startOffset, history.findStartOffset(partition).orElse(startOffset));
    }
    for (OffsetGap gap : gaps.reversed()) {
      startOffset =
          gap.endOffset() == startOffset ? gap.startOffsets().get(partition) : startOffset;
    }
    return startOffset;
  }

  /** Returns the gaps, by ascending offset. */
  public List<OffsetGap> getGaps() {
    return List.copyOf(gaps);
  }

  /** Returns the first gap that ends after {@code offset}. */
  public Optional<OffsetGap> findNextGap(long offset) {
    return gaps.stream().filter(gap -> gap.endOffset() > offset).findFirst();
  }

  /** Returns the number of offsets in a range that lie in no gap. */
  public long countOffsets(int partition, long startOffset, long endOffset) {
    long count = Math.max(0, endOffset - startOffset);
    for (OffsetGap gap : gaps) {
      long gapStart = Math.max(startOffset, gap.startOffsets().get(partition));
      count -= Math.max(0, Math.min(endOffset, gap.endOffset()) - gapStart);
    }
    return count;
  }

  /**
   * Skips to the offset after the latest interval of {@code lost}. The successor of a view that was
   * dropped since then is past that offset already, so its gap is empty.
   */
  void addGap(LostHistory lost, long nextWindowStartMillis) {
    List<Long> startOffsets =
        Arrays.stream(endOffsets).mapToObj(end -> Math.min(end, lost.minOffset())).toList();
    gaps.add(
        new OffsetGap(
            lost.intervals().getLast(), startOffsets, lost.minOffset(), nextWindowStartMillis));
    Arrays.setAll(endOffsets, partition -> Math.max(endOffsets[partition], lost.minOffset()));
  }

  /**
   * Returns the offset from which no row is deleted. Only dead letters can have a gap before it.
   */
  public long getCompleteOffset(int partition) {
    return streamId == ResultIndex.DEAD_LETTERS ? deletedEndOffset : getStartOffset(partition);
  }

  /**
   * Returns the offset from which no row is deleted whose table or view meets {@code isReadable}.
   * In a system stream, that can be below the start offset.
   */
  public long getCompleteOffset(int partition, Predicate<String> isReadable) {
    long completeOffset = getCompleteOffset(partition);
    if (streamId == ResultIndex.WINDOW_RECEIPTS) {
      return latestReceipts.getCompleteOffset(completeOffset, isReadable);
    }
    if (streamId > 0 || deletedRows.getEndOffset() < completeOffset) {
      return completeOffset;
    }
    return deletedRows.listDeletions(isReadable).stream()
        .mapToLong(deletion -> Math.min(completeOffset, deletion.endOffset()))
        .max()
        .orElse(0);
  }

  /** Returns the offset that the next row of {@code partition} will get. */
  public long getEndOffset(int partition) {
    return endOffsets[partition];
  }

  /** Returns the histories that are not empty, by output id, or for receipts by the stream's id. */
  public Map<Integer, ResultHistory> getHistories() {
    return Collections.unmodifiableMap(histories);
  }

  /** Returns the entries that are not archived, in publication order. */
  public List<PublishedWindows> getEntries() {
    return getEntriesFrom(_ -> true);
  }

  /**
   * Returns those of {@link #getEntries} from the first that meets {@code condition}, which all
   * later ones must. The list is valid until the next sequencer entry is applied.
   */
  public List<PublishedWindows> getEntriesFrom(Predicate<PublishedWindows> condition) {
    if (histories.size() == 1) {
      return histories.firstEntry().getValue().getEntriesFrom(condition);
    }
    return histories.values().stream()
        .flatMap(history -> history.getEntriesFrom(condition).stream())
        .sorted(Comparator.comparingLong(entry -> entry.parts().getFirst().baseOffset()))
        .toList();
  }

  /** Returns the first of {@code rowCount} new offsets. */
  long assignOffsets(int partition, long rowCount) {
    long baseOffset = endOffsets[partition];
    endOffsets[partition] += rowCount;
    return baseOffset;
  }

  void add(PublishedWindows entry) {
    getOrCreateHistory(entry.outputId()).add(entry);
    if (streamId == ResultIndex.WINDOW_RECEIPTS) {
      latestReceipts.add(entry.outputName(), entry.receiptOffset(), entry.getEndOffset(true, 0));
    }
  }

  /** Makes the stream of receipts record their views from now on, which needs feature level 2. */
  public void recordReceiptViews() {
    latestReceipts.startAt(endOffsets[0]);
  }

  private ResultHistory getOrCreateHistory(int outputId) {
    boolean isReceipts = streamId == ResultIndex.WINDOW_RECEIPTS;
    return histories.computeIfAbsent(
        isReceipts ? streamId : outputId, _ -> new ResultHistory(chunks, isReceipts));
  }

  /** Only a system stream records its deletions. */
  public DeletedRows getDeletedRows() {
    return deletedRows;
  }

  /** As {@link #deleteWhile}, for retention. */
  void expireWhile(long nowMillis, Predicate<ResultHistory> condition) {
    if (streamId > 0) {
      deleteWhile(condition);
      return;
    }
    recordEarlierDeletions(nowMillis);
    deleteWhile(
        history -> {
          boolean isExpired = condition.test(history);
          if (isExpired) {
            recordNextDeletion(history, nowMillis);
          }
          return isExpired;
        });
  }

  private void recordNextDeletion(ResultHistory history, long nowMillis) {
    boolean isReceipts = streamId == ResultIndex.WINDOW_RECEIPTS;
    String source = isReceipts ? DeletedRows.ANY_SOURCE : history.getName();
    Map<String, Long> endOffsetsBySource;
    long endMillis;
    if (history.getArchives().isEmpty()) {
      PublishedWindows entry = history.getEntries().getFirst();
      endOffsetsBySource =
          entry.hasJoinedTables()
              ? DeletedRows.computeEndOffsets(List.of(entry))
              : Map.of(source, entry.getEndOffset(isReceipts, 0));
      endMillis = entry.getEndMillis();
    } else {
      ResultArchive archive = history.getArchives().getFirst();
      endOffsetsBySource = archive.getEndOffsetsBySource(source);
      endMillis = archive.endMillis();
    }
    endOffsetsBySource.forEach(
        (name, offset) ->
            deletedRows.addDeletion(name, new Deletion(offset, endMillis, nowMillis)));
  }

  /** Earlier releases kept only an offset. Those windows ended before later ones were published. */
  private void recordEarlierDeletions(long nowMillis) {
    long endOffset = Math.max(deletedEndOffset, getStartOffset(0));
    if (endOffset > deletedRows.getEndOffset()) {
      long endMillis =
          histories.values().stream()
              .flatMap(history -> history.findPublishedMillis(0, endOffset).stream())
              .reduce(nowMillis, Math::min);
      deletedRows.addDeletion(
          DeletedRows.ANY_SOURCE, new Deletion(endOffset, endMillis, nowMillis));
    }
  }

  /** Deletes from the start of each history while it meets {@code condition}. */
  private void deleteWhile(Predicate<ResultHistory> condition) {
    for (ResultHistory history : histories.values()) {
      while (!history.isEmpty() && condition.test(history)) {
        deletedEndOffset = Math.max(deletedEndOffset, history.deleteFirst());
      }
    }
    histories.values().removeIf(ResultHistory::isEmpty);
  }

  /** Deletes the oldest entry of the history that holds the windows of {@code outputId}. */
  void deleteFirst(int outputId) {
    deletedEndOffset = Math.max(deletedEndOffset, getOrCreateHistory(outputId).deleteFirst());
    histories.values().removeIf(ResultHistory::isEmpty);
  }

  static ResultStream readFrom(ChunkTable chunks, WireReader reader) {
    ResultStream stream = new ResultStream(chunks, reader.readVarInt(), reader.readCount());
    Arrays.setAll(stream.endOffsets, _ -> reader.readVarLong());
    if (reader.getVersion() > 3) {
      stream.deletedEndOffset = reader.readVarLong();
      for (int count = reader.readCount(); count > 0; count--) {
        stream.getOrCreateHistory(reader.readVarInt()).restore(reader);
      }
    }
    if (reader.getVersion() > 4 && stream.streamId < 0) {
      stream.deletedRows.restore(reader);
    }
    if (reader.getVersion() > 8) {
      stream.gaps.addAll(reader.readList(OffsetGap::readFrom));
    }
    if (reader.getVersion() > 9 && stream.streamId == ResultIndex.WINDOW_RECEIPTS) {
      stream.latestReceipts.restore(reader);
    }
    return stream;
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(streamId).writeVarInt(endOffsets.length);
    Arrays.stream(endOffsets).forEach(writer::writeVarLong);
    writer.writeVarLong(deletedEndOffset).writeVarInt(histories.size());
    histories.forEach((historyId, history) -> history.writeTo(writer.writeVarInt(historyId)));
    if (streamId < 0) {
      deletedRows.writeTo(writer);
    }
    writer.writeList(gaps, OffsetGap::writeTo);
    if (streamId == ResultIndex.WINDOW_RECEIPTS && writer.getVersion() > 9) {
      latestReceipts.writeTo(writer);
    }
  }
}
