package dev.spillway.engine;

import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.eventtime.StepSummary;
import dev.spillway.engine.result.RowSource;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Encodes one result or pane on demand, so that only its table and one chunk are in memory. */
public final class ResultEncoder {
  private final Content content;
  private final long recordCount;
  private final long deadLetterCount;
  private final long deadLetterDigest;
  private final EventTimes eventTimes;
  private int chunkCount;

  /** The rows or groups that are not encoded yet. */
  interface Content {
    Piece encodeNext(int targetBytes);
  }

  record Piece(
      ByteBuffer bytes, int rowCount, boolean isLast, int partition, Optional<StepSummary> steps) {
    Piece(ByteBuffer bytes, int rowCount, boolean isLast, int partition) {
      this(bytes, rowCount, isLast, partition, Optional.empty());
    }
  }

  ResultEncoder(
      Content content,
      long recordCount,
      long deadLetterCount,
      long deadLetterDigest,
      EventTimes eventTimes) {
    this.eventTimes = eventTimes;
    this.content = content;
    this.recordCount = recordCount;
    this.deadLetterCount = deadLetterCount;
    this.deadLetterDigest = deadLetterDigest;
  }

  /** Each piece ends with the record batch that reaches the target size, compressed. */
  static Content createBatchContent(RowSource rows, long timestampMillis) {
    return targetBytes -> {
      RecordBatchWriter writer = new RecordBatchWriter(timestampMillis, targetBytes);
      boolean isLast = rows.writeRows(writer);
      return new Piece(writer.finish(), writer.getRecordCount(), isLast, rows.getPartition());
    };
  }

  /** Returns the next chunk, of about {@code targetBytes}. Do not call it after the last chunk. */
  public ResultChunk encodeChunk(int targetBytes) {
    Piece piece = content.encodeNext(targetBytes);
    return new ResultChunk(
        chunkCount++,
        piece.isLast,
        piece.bytes,
        piece.rowCount,
        recordCount,
        deadLetterCount,
        deadLetterDigest,
        piece.partition,
        piece.isLast && !eventTimes.isEmpty()
            ? Optional.of(piece.steps.orElse(StepSummary.EMPTY).withEventTimes(eventTimes))
            : piece.steps);
  }

  /** Returns all rows as one chunk. Only for results that are known to be small. */
  public ResultChunk encodeAll() {
    return encodeChunk(Integer.MAX_VALUE);
  }
}
