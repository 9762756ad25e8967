package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.batch.BatchExtent;
import dev.spillway.engine.eventtime.StepSummary;
import java.util.List;
import java.util.Optional;

/**
 * Names one chunk of the result of one group in one window or pane, and its counts.
 *
 * @param group the result group, see {@code PendingInterval}
 * @param chunkIndex counts the result's chunks from 0
 * @param rowCount of this chunk; 0 only if the whole result has no rows
 * @param recordCount the input records that the result covers, dead letters included
 * @param deadLetterDigest identifies the records outside panes that failed in this view only
 * @param generation see {@code PendingInterval.getGeneration}
 * @param partition that of the rows, if {@code PendingWindow.getPartitioning} splits them
 * @param steps present for a chunk of a collector
 * @param batches those of the chunk, if it has rows of an inner view
 */
public record ResultHeader(
    IntervalId intervalId,
    int group,
    int chunkIndex,
    boolean isLastChunk,
    int rowCount,
    long recordCount,
    long deadLetterCount,
    long deadLetterDigest,
    int generation,
    int partition,
    Optional<StepSummary> steps,
    List<BatchExtent> batches) {
  private static final int LAST_CHUNK_FLAG = 1;
  private static final int STEPS_FLAG = 2;
  private static final int BATCHES_FLAG = 4;

  public ResultHeader(
      IntervalId intervalId,
      int group,
      int chunkIndex,
      boolean isLastChunk,
      int rowCount,
      long recordCount,
      long deadLetterCount,
      long deadLetterDigest,
      int generation,
      int partition) {
    this(
        intervalId,
        group,
        chunkIndex,
        isLastChunk,
        rowCount,
        recordCount,
        deadLetterCount,
        deadLetterDigest,
        generation,
        partition,
        Optional.empty(),
        List.of());
  }

  public ResultHeader(
      IntervalId intervalId,
      int group,
      int chunkIndex,
      boolean isLastChunk,
      int rowCount,
      long recordCount,
      long deadLetterCount,
      long deadLetterDigest,
      int generation) {
    this(
        intervalId,
        group,
        chunkIndex,
        isLastChunk,
        rowCount,
        recordCount,
        deadLetterCount,
        deadLetterDigest,
        generation,
        0);
  }

  /**
   * Returns the header of this chunk as a result of its own, after results that cover its input.
   */
  public ResultHeader toAppendedChunk() {
    return new ResultHeader(
        intervalId, group, 0, true, rowCount, 0, isLastChunk ? deadLetterCount : 0, 0, generation);
  }

  static ResultHeader readFrom(WireReader reader) {
    boolean isVersion3 = reader.getVersion() == 3;
    IntervalId intervalId = IntervalId.readFrom(reader);
    int group = reader.readVarInt();
    int chunkIndex = reader.readVarInt();
    int flags = reader.readByte();
    return new ResultHeader(
        intervalId,
        group,
        chunkIndex,
        (flags & LAST_CHUNK_FLAG) != 0,
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        isVersion3 ? 0 : reader.readVarLong(),
        isVersion3 ? 0 : reader.readVarInt(),
        reader.getVersion() > 4 ? reader.readVarInt() : 0,
        (flags & STEPS_FLAG) == 0 ? Optional.empty() : Optional.of(StepSummary.readFrom(reader)),
        (flags & BATCHES_FLAG) == 0 ? List.of() : reader.readList(BatchExtent::readFrom));
  }

  void writeTo(WireWriter writer) {
    intervalId.writeTo(writer);
    writer.writeVarInt(group).writeVarInt(chunkIndex);
    writer.writeByte(
        (isLastChunk ? LAST_CHUNK_FLAG : 0)
            | (steps.isPresent() ? STEPS_FLAG : 0)
            | (batches.isEmpty() ? 0 : BATCHES_FLAG));
    writer.writeVarInt(rowCount).writeVarLong(recordCount).writeVarLong(deadLetterCount);
    writer.writeVarLong(deadLetterDigest).writeVarInt(generation).writeVarInt(partition);
    steps.ifPresent(summary -> summary.writeTo(writer));
    if (!batches.isEmpty()) {
      writer.writeList(batches, BatchExtent::writeTo);
    }
  }
}
