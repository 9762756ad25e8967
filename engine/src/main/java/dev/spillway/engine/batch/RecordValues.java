package dev.spillway.engine.batch;

import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * What a node reads from the Kafka batch of a client that encodes its retries again.
 *
 * @param checksum covers the values, and the keys of tombstones, without create times and
 *     compression
 * @param valueHashSum covers the same bytes, and adds up over any division of records into batches
 * @param nullKeyCount the number of records without a key
 */
public record RecordValues(int checksum, long valueHashSum, int nullKeyCount) {
  /** Four times the default batch limit of such clients. */
  private static final int MAX_BYTES = 4 << 20;

  /** Returns nothing if the batch is corrupt, or so large that it would delay other clients. */
  public static Optional<RecordValues> read(ByteBuffer batch, int recordCount) {
    ByteArena arena = new ByteArena(0);
    RecordBatchReader reader = new RecordBatchReader(arena, MAX_BYTES);
    try {
      reader.enableKeys();
      reader.read(batch, recordCount, 0, recordCount);
    } catch (DataException e) {
      return Optional.empty();
    }
    CRC32C checksum = new CRC32C();
    CRC32C valueHash = new CRC32C();
    long valueHashSum = 0;
    for (int index = 0; index < recordCount; index++) {
      long value = reader.getValue(index);
      value = value == RecordBatchReader.NULL_VALUE ? reader.getKey(index) : value;
      if (value != RecordBatchReader.NULL_VALUE) {
        checksum.update(arena.getArray(), ByteArena.getOffset(value), ByteArena.getLength(value));
        valueHash.reset();
        valueHash.update(arena.getArray(), ByteArena.getOffset(value), ByteArena.getLength(value));
        valueHashSum += valueHash.getValue();
      }
      checksum.update(0);
    }
    return Optional.of(
        new RecordValues((int) checksum.getValue(), valueHashSum, reader.getNullKeyCount()));
  }
}
