package dev.spillway.server.streams;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Gives stored result batches, whose offsets count from 0, their published offsets. */
final class StoredBatches {
  private final ByteBuffer target;

  /** Holds at most {@code capacity} bytes. */
  StoredBatches(int capacity) {
    target = ByteBuffer.allocate(capacity);
  }

  /**
   * Returns the batches of {@code stored} that have a row at or after the relative {@code offset}.
   */
  static ByteBuffer skipTo(ByteBuffer stored, long offset) {
    int start = 0;
    for (MutableRecordBatch batch : MemoryRecords.readableRecords(stored.slice()).batches()) {
      if (batch.lastOffset() >= offset) {
        break;
      }
      start += batch.sizeInBytes();
    }
    return stored.slice(stored.position() + start, stored.remaining() - start);
  }

  /** Returns the first batch of {@code stored}, and as many more as fit in {@code maxBytes}. */
  static ByteBuffer limitTo(ByteBuffer stored, long maxBytes) {
    int length = 0;
    for (MutableRecordBatch batch : MemoryRecords.readableRecords(stored.slice()).batches()) {
      if (length > 0 && length + batch.sizeInBytes() > maxBytes) {
        break;
      }
      length += batch.sizeInBytes();
    }
    return stored.slice(stored.position(), length);
  }

  /** Returns a batch without rows, which moves a consumer from {@code offset} past a gap. */
  static ByteBuffer createGap(long offset, long endOffset) {
    ByteBuffer batch = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    long lastOffset = Math.min(endOffset - 1, offset + Integer.MAX_VALUE);
    DefaultRecordBatch.writeEmptyHeader(
        batch,
        RecordBatch.CURRENT_MAGIC_VALUE,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        offset,
        lastOffset,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        TimestampType.CREATE_TIME,
        RecordBatch.NO_TIMESTAMP,
        false,
        false);
    return batch.flip();
  }

  /** Copies {@code stored} and adds {@code baseOffset} to its offsets, which no checksum covers. */
  StoredBatches add(ByteBuffer stored, long baseOffset) {
    ByteBuffer copy = target.slice(target.position(), stored.remaining());
    target.put(stored.duplicate());
    for (MutableRecordBatch batch : MemoryRecords.readableRecords(copy).batches()) {
      batch.setLastOffset(baseOffset + batch.lastOffset());
    }
    return this;
  }

  ByteBuffer toBuffer() {
    return target.slice(0, target.position());
  }
}
