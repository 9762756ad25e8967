package dev.spillway.engine.batch;

import dev.spillway.codec.BatchFormat;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.zip.CRC32C;

/**
 * Opens a Kafka batch on a node, for a client that encodes its retries again. The results are empty
 * if the batch is corrupt, or so large that opening it would delay other clients.
 */
public final class RecordValues {
  /** Four times the default batch limit of such clients. */
  private static final int MAX_BYTES = 4 << 20;

  private RecordValues() {}

  /** Returns a checksum of the values alone, without create times and compression. */
  public static OptionalInt computeChecksum(ByteBuffer batch, int recordCount) {
    ByteArena arena = new ByteArena(0);
    RecordBatchReader reader = new RecordBatchReader(arena, MAX_BYTES);
    try {
      reader.read(batch, recordCount, 0, recordCount);
    } catch (DataException e) {
      return OptionalInt.empty();
    }
    CRC32C checksum = new CRC32C();
    for (int index = 0; index < recordCount; index++) {
      long value = reader.getValue(index);
      if (value != RecordBatchReader.NULL_VALUE) {
        checksum.update(arena.getArray(), ByteArena.getOffset(value), ByteArena.getLength(value));
      }
      checksum.update(0);
    }
    return OptionalInt.of((int) checksum.getValue());
  }

  /** Returns an uncompressed batch with the records after the first {@code removedCount}. */
  public static Optional<ByteBuffer> removeFirstRecords(
      ByteBuffer batch, int recordCount, int removedCount) {
    ByteArena arena = new ByteArena(0);
    RecordBatchReader reader = new RecordBatchReader(arena, MAX_BYTES);
    try {
      reader.read(batch, recordCount, 0, 0);
    } catch (DataException e) {
      return Optional.empty();
    }
    int start = reader.skipRecords(0, removedCount);
    ByteBuffer suffix = ByteBuffer.allocate(BatchFormat.HEADER_BYTES + arena.getSize() - start);
    suffix.put(batch.slice(batch.position(), BatchFormat.HEADER_BYTES));
    suffix.put(arena.getArray(), start, suffix.remaining()).flip();
    suffix.putInt(BatchFormat.LENGTH, suffix.limit() - BatchFormat.LEADER_EPOCH);
    suffix.putShort(BatchFormat.ATTRIBUTES, (short) BatchFormat.CODEC_NONE);
    suffix.putInt(BatchFormat.RECORD_COUNT, recordCount - removedCount);
    suffix.putInt(BatchFormat.CHECKSUM, BatchFormat.computeChecksum(suffix));
    return Optional.of(suffix);
  }
}
