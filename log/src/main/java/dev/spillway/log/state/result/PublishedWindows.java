package dev.spillway.log.state.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.time.LostHistory;
import dev.spillway.log.state.window.WindowStarts;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One published window of an output, or a run of consecutive windows that had no input.
 *
 * @param outputName the view's name, or for dead letters the table's
 * @param parts one per partition of the output's stream
 * @param receiptOffset the offset of the first window's row in {@code window_receipts}
 * @param skippedCount the acknowledged records of a window that was given up, and otherwise 0
 * @param windowStarts for a view with running state. Its {@code startMillis} and {@code
 *     windowMillis} then describe the steps with which its windows end
 * @param lostSpan the {@link LostEvents} that one of its windows overlaps
 */
public record PublishedWindows(
    int outputId,
    String outputName,
    long startMillis,
    long windowMillis,
    long windowCount,
    long acknowledgedCount,
    long deadLetterCount,
    List<Part> parts,
    long receiptOffset,
    long publishedMillis,
    long skippedCount,
    Optional<WindowStarts> windowStarts,
    Optional<LostHistory.Interval> lostSpan) {

  /**
   * Consecutive rows of one partition. The offsets that the chunk stores count from 0.
   *
   * @param joinedTableNames for dead letters, the other tables whose values they can contain
   */
  public record Chunk(long baseOffset, int rowCount, long chunkId, List<String> joinedTableNames) {
    public Chunk(long baseOffset, int rowCount, long chunkId) {
      this(baseOffset, rowCount, chunkId, List.of());
    }

    public long getEndOffset() {
      return baseOffset + rowCount;
    }

    private static Chunk readFrom(WireReader reader) {
      return new Chunk(
          reader.readVarLong(),
          reader.readVarInt(),
          reader.readVarLong(),
          reader.getVersion() > 9
              ? List.copyOf(reader.readList(WireReader::readString))
              : List.of());
    }

    private void writeTo(WireWriter writer) {
      writer.writeVarLong(baseOffset).writeVarInt(rowCount).writeVarLong(chunkId);
      if (writer.getVersion() > 9) {
        writer.writeList(joinedTableNames, (name, output) -> output.writeString(name));
      }
    }
  }

  /** The rows of one partition. It has no chunks if there are none. */
  public record Part(long baseOffset, List<Chunk> chunks) {
    public long getEndOffset() {
      return chunks.isEmpty() ? baseOffset : chunks.getLast().getEndOffset();
    }

    public long getRowCount() {
      return getEndOffset() - baseOffset;
    }

    private static Part readFrom(WireReader reader) {
      return new Part(reader.readVarLong(), List.copyOf(reader.readList(Chunk::readFrom)));
    }

    private void writeTo(WireWriter writer) {
      writer.writeVarLong(baseOffset).writeList(chunks, Chunk::writeTo);
    }
  }

  /**
   * Returns the {@code window_start} of the window whose last step begins at {@code stepMillis}.
   */
  public long getWindowStart(long stepMillis) {
    return windowStarts.map(starts -> starts.getStart(stepMillis)).orElse(stepMillis);
  }

  /** Returns whether the window whose last step begins at {@code stepMillis} can lack events. */
  public boolean isIncomplete(long stepMillis) {
    return lostSpan.isPresent()
        && lostSpan
            .get()
            .overlaps(
                new LostHistory.Interval(getWindowStart(stepMillis), stepMillis + windowMillis));
  }

  /** Returns the end of the last window. */
  public long getEndMillis() {
    return startMillis + windowMillis * windowCount;
  }

  public long getRowCount() {
    return parts.stream().mapToLong(Part::getRowCount).sum();
  }

  /** Returns the first offset in the receipts, or else in {@code partition} of its own stream. */
  public long getBaseOffset(boolean isReceipts, int partition) {
    return isReceipts ? receiptOffset : parts.get(partition).baseOffset();
  }

  /** The counterpart of {@link #getBaseOffset}. */
  public long getEndOffset(boolean isReceipts, int partition) {
    return isReceipts ? receiptOffset + windowCount : parts.get(partition).getEndOffset();
  }

  /** Returns whether only the formats of feature level 2 can hold it. */
  boolean needsLevel2() {
    return lostSpan.isPresent() || hasJoinedTables();
  }

  boolean hasJoinedTables() {
    return OutputId.isDeadLetters(outputId)
        && listChunks().stream().anyMatch(chunk -> !chunk.joinedTableNames().isEmpty());
  }

  /**
   * Returns what a reader may see whose views and tables meet {@code isReadable}: nothing, this
   * entry, or one entry for each of its readable chunks. Those have the counts of the whole.
   */
  public Stream<PublishedWindows> selectReadable(Predicate<String> isReadable) {
    if (!isReadable.test(outputName)) {
      return Stream.empty();
    }
    if (!hasJoinedTables()) {
      return Stream.of(this);
    }
    return listChunks().stream()
        .filter(chunk -> chunk.joinedTableNames().stream().allMatch(isReadable))
        .map(chunk -> withParts(List.of(new Part(chunk.baseOffset(), List.of(chunk)))));
  }

  private PublishedWindows withParts(List<Part> otherParts) {
    return new PublishedWindows(
        outputId,
        outputName,
        startMillis,
        windowMillis,
        windowCount,
        acknowledgedCount,
        deadLetterCount,
        otherParts,
        receiptOffset,
        publishedMillis,
        skippedCount,
        windowStarts,
        lostSpan);
  }

  /** Returns whether this and {@code next}, of the same view, are one run without input. */
  boolean canMerge(PublishedWindows next) {
    return isEmpty()
        && next.isEmpty()
        && next.startMillis == getEndMillis()
        && next.windowMillis == windowMillis
        && next.windowStarts.equals(windowStarts)
        && next.lostSpan.equals(lostSpan);
  }

  private boolean isEmpty() {
    return acknowledgedCount == 0 && deadLetterCount == 0 && getRowCount() == 0;
  }

  /** The result is not valid in the receipts, where other views' windows lie between the two. */
  PublishedWindows mergeWith(PublishedWindows next) {
    return new PublishedWindows(
        outputId,
        outputName,
        startMillis,
        windowMillis,
        windowCount + next.windowCount,
        0,
        0,
        parts,
        receiptOffset,
        next.publishedMillis,
        0,
        windowStarts,
        lostSpan);
  }

  List<Long> listChunkIds() {
    return listChunks().stream().map(Chunk::chunkId).toList();
  }

  /** Returns the chunks of all partitions, in order. */
  public List<Chunk> listChunks() {
    return parts.stream().flatMap(part -> part.chunks().stream()).toList();
  }

  static PublishedWindows readFrom(WireReader reader) {
    return new PublishedWindows(
        reader.readVarInt(),
        reader.readString().intern(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(Part::readFrom),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.getVersion() > 8 ? reader.readVarLong() : 0,
        reader.getVersion() > 8 ? reader.readOptional(WindowStarts::readFrom) : Optional.empty(),
        reader.getVersion() > 9
            ? reader.readOptional(LostHistory.Interval::readFrom)
            : Optional.empty());
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(outputId).writeString(outputName).writeVarLong(startMillis);
    writer.writeVarLong(windowMillis).writeVarLong(windowCount).writeVarLong(acknowledgedCount);
    writer.writeVarLong(deadLetterCount).writeList(parts, Part::writeTo);
    writer.writeVarLong(receiptOffset).writeVarLong(publishedMillis).writeVarLong(skippedCount);
    writer.writeOptional(windowStarts, WindowStarts::writeTo);
    if (writer.getVersion() > 9) {
      writer.writeOptional(lostSpan, LostHistory.Interval::writeTo);
    }
  }
}
