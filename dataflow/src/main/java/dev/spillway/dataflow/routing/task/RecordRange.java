package dev.spillway.dataflow.routing.task;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.log.state.input.InputBatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Consecutive records of one committed batch. */
public record RecordRange(ChunkContent chunk, InputBatch batch, int firstRecord, int recordCount) {
  public long getFirstOffset() {
    return batch.baseOffset() + firstRecord;
  }

  /** Returns this range's share of the batch's plausible count. The shares add up exactly. */
  long getPlausibleRecordCount() {
    long batchCount = batch.getPlausibleRecordCount();
    return batchCount * (firstRecord + recordCount) / batch.recordCount()
        - batchCount * firstRecord / batch.recordCount();
  }

  /** Returns the first {@code count} records. */
  RecordRange getPrefix(int count) {
    return new RecordRange(chunk, batch, firstRecord, count);
  }

  /** Returns the records after the first {@code count}. */
  RecordRange getSuffix(int count) {
    return new RecordRange(chunk, batch, firstRecord + count, recordCount - count);
  }

  /** Requires that its chunk is loaded. */
  ByteBuffer getBatchBytes() {
    return chunk.slice(batch.byteOffset(), batch.length());
  }

  /**
   * Appends this range to {@code output}, with each poison record as a range of its own.
   *
   * @param excerpt a batch with exactly this range's records, or null to use the committed one
   */
  public void resolve(
      @Nullable ByteBuffer excerpt,
      NavigableMap<Long, Map<Integer, String>> poisonReasons,
      List<BatchRange> output) {
    if (excerpt == null) {
      appendRanges(getBatchBytes(), poisonReasons, output);
      return;
    }
    InputBatch excerptBatch =
        new InputBatch(0, excerpt.remaining(), batch.partition(), getFirstOffset(), recordCount);
    new RecordRange(chunk, excerptBatch, 0, recordCount)
        .appendRanges(excerpt, poisonReasons, output);
  }

  /** The ranges share {@code bytes}, so that the batch is sent and decompressed once. */
  private void appendRanges(
      ByteBuffer bytes,
      NavigableMap<Long, Map<Integer, String>> poisonReasons,
      List<BatchRange> output) {
    int startRecord = firstRecord;
    if (!poisonReasons.isEmpty()) {
      for (Map.Entry<Long, Map<Integer, String>> mark :
          poisonReasons.subMap(getFirstOffset(), getFirstOffset() + recordCount).entrySet()) {
        int poisonRecord = (int) (mark.getKey() - batch.baseOffset());
        addRange(bytes, startRecord, poisonRecord, null, output);
        addRange(bytes, poisonRecord, poisonRecord + 1, mark.getValue(), output);
        startRecord = poisonRecord + 1;
      }
    }
    addRange(bytes, startRecord, firstRecord + recordCount, null, output);
  }

  private void addRange(
      ByteBuffer bytes,
      int startRecord,
      int endRecord,
      @Nullable Map<Integer, String> poisonReasons,
      List<BatchRange> output) {
    if (startRecord < endRecord) {
      output.add(
          new BatchRange(
              bytes,
              batch.partition(),
              batch.baseOffset(),
              chunk.getArrivalMillis(),
              batch.recordCount(),
              startRecord,
              endRecord - startRecord,
              poisonReasons,
              chunk.chunk.watermarkMillis()));
    }
  }
}
