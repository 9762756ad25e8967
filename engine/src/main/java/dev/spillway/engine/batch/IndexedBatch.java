package dev.spillway.engine.batch;

import dev.spillway.codec.BatchFormat;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** A valid, decompressed record batch, any range of which can be copied into a batch of its own. */
public final class IndexedBatch {
  private final byte[] header = new byte[BatchFormat.HEADER_BYTES];
  private final byte[] records;

  /** The index in {@link #records} of each record, and last their end. */
  private final int[] recordStarts;

  private IndexedBatch(ByteBuffer batch, byte[] records, int[] recordStarts) {
    batch.get(batch.position(), header);
    this.records = records;
    this.recordStarts = recordStarts;
  }

  /** Returns nothing if {@code batch} is invalid, or would take more than {@code maxBytes}. */
  public static Optional<IndexedBatch> tryCreate(
      ByteBuffer batch, int declaredCount, int maxBytes) {
    long maxRecordBytes = maxBytes - Integer.BYTES * (declaredCount + 1L);
    if (maxRecordBytes <= 0) {
      return Optional.empty();
    }
    ByteArena arena = new ByteArena(0);
    RecordBatchReader reader =
        new RecordBatchReader(arena, (int) Math.min(maxRecordBytes, Decompressor.MAX_BYTES));
    try {
      reader.read(batch, declaredCount, 0, 0);
    } catch (DataException e) {
      return Optional.empty();
    }
    int[] recordStarts = new int[declaredCount + 1];
    for (int index = 0; index < declaredCount; index++) {
      recordStarts[index + 1] = reader.findRecordEnd(recordStarts[index]);
    }
    byte[] records = Arrays.copyOf(arena.getArray(), arena.getSize());
    return Optional.of(new IndexedBatch(batch, records, recordStarts));
  }

  public int getMemoryBytes() {
    return records.length + Integer.BYTES * recordStarts.length;
  }

  /** Returns the length of the result of {@link #copyRange}. */
  public int getRangeBytes(int firstRecord, int recordCount) {
    return header.length + recordStarts[firstRecord + recordCount] - recordStarts[firstRecord];
  }

  /** Returns an uncompressed batch for a {@link RecordBatchReader}, which ignores offset deltas. */
  public ByteBuffer copyRange(int firstRecord, int recordCount) {
    ByteBuffer batch = ByteBuffer.allocate(getRangeBytes(firstRecord, recordCount));
    batch.put(header).put(records, recordStarts[firstRecord], batch.remaining()).flip();
    int attributes = batch.getShort(BatchFormat.ATTRIBUTES) & ~BatchFormat.CODEC_MASK;
    batch.putInt(BatchFormat.LENGTH, batch.limit() - BatchFormat.LEADER_EPOCH);
    batch.putShort(BatchFormat.ATTRIBUTES, (short) attributes);
    batch.putInt(BatchFormat.RECORD_COUNT, recordCount);
    return batch.putInt(BatchFormat.CHECKSUM, BatchFormat.computeChecksum(batch));
  }
}
