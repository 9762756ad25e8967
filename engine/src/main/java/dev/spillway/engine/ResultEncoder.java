package dev.spillway.engine;

import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.result.RowSource;

/** Encodes one result on demand, so that only its table and one chunk are in memory. */
public final class ResultEncoder {
  private final RowSource rows;
  private final long timestampMillis;
  private final long recordCount;
  private final long deadLetterCount;
  private int chunkCount;

  ResultEncoder(RowSource rows, long timestampMillis, long recordCount, long deadLetterCount) {
    this.rows = rows;
    this.timestampMillis = timestampMillis;
    this.recordCount = recordCount;
    this.deadLetterCount = deadLetterCount;
  }

  /**
   * Returns the next chunk, which ends with the batch that reaches {@code targetBytes}, compressed.
   * Do not call it after the last chunk.
   */
  public ResultChunk encodeChunk(int targetBytes) {
    RecordBatchWriter writer = new RecordBatchWriter(timestampMillis, targetBytes);
    boolean isLast = rows.writeRows(writer);
    return new ResultChunk(
        chunkCount++,
        isLast,
        writer.finish(),
        writer.getRecordCount(),
        recordCount,
        deadLetterCount);
  }

  /** Returns all rows as one chunk. Only for results that are known to be small. */
  public ResultChunk encodeAll() {
    return encodeChunk(Integer.MAX_VALUE);
  }
}
