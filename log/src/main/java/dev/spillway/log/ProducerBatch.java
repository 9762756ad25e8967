package dev.spillway.log;

import dev.spillway.log.state.ProducerKey;
import java.nio.ByteBuffer;

/**
 * One Kafka record batch to append to a table.
 *
 * @param recordCount the count that the batch declares, from 1 to {@link #MAX_RECORD_COUNT}
 * @param digest equal for every attempt of the same content, also under another sequence
 * @param batch at most {@link #MAX_BYTES}; it must stay unchanged until the append completes
 */
public record ProducerBatch(
    int tableId, int partition, ProducerKey key, int recordCount, long digest, ByteBuffer batch) {
  public static final int MAX_RECORD_COUNT = 1_000_000;
  public static final int MAX_BYTES = 16 << 20;

  public ProducerBatch {
    if (recordCount < 1 || recordCount > MAX_RECORD_COUNT) {
      throw new IllegalArgumentException(
          "batch declares " + recordCount + " records, expected 1 to " + MAX_RECORD_COUNT);
    }
    if (!batch.hasRemaining() || batch.remaining() > MAX_BYTES) {
      throw new IllegalArgumentException(
          "batch has " + batch.remaining() + " bytes, expected 1 to " + MAX_BYTES);
    }
  }
}
