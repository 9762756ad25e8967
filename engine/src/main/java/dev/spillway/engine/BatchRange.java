package dev.spillway.engine;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one committed Kafka record batch.
 *
 * @param batch the whole batch, from its position to its limit; never modified
 * @param baseOffset the offset of the batch's first record, not of the range's
 * @param declaredCount the record count for which the batch was acknowledged
 * @param firstRecord the index in the batch of the range's first record
 * @param poisonReason if not null, the records become dead letters without being evaluated
 */
public record BatchRange(
    ByteBuffer batch,
    int partition,
    long baseOffset,
    long arrivalMillis,
    int declaredCount,
    int firstRecord,
    int recordCount,
    @Nullable String poisonReason) {
  public BatchRange {
    if (firstRecord < 0 || recordCount < 0 || recordCount > declaredCount - firstRecord) {
      throw new IllegalArgumentException(
          "firstRecord %d and recordCount %d exceed declaredCount %d"
              .formatted(firstRecord, recordCount, declaredCount));
    }
  }
}
