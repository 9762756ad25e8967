package dev.spillway.log;

import dev.spillway.codec.BatchFormat;
import dev.spillway.engine.batch.RecordValues;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.input.InputBatch;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * One Kafka record batch to append to a table.
 *
 * @param recordCount the count that the batch declares, from 1 to {@link #MAX_RECORD_COUNT}
 * @param digest equal for every attempt of the same content, also under another sequence
 * @param valueDigest see {@link BatchDescriptor}
 * @param batch at most {@link #MAX_BYTES}; it must stay unchanged until the append completes
 * @param isPathChange see {@link BatchDescriptor}
 */
public record ProducerBatch(
    int tableId,
    int partition,
    ProducerKey key,
    int recordCount,
    long digest,
    int valueDigest,
    ByteBuffer batch,
    boolean isPathChange) {
  public static final int MAX_RECORD_COUNT = 1_000_000;
  public static final int MAX_BYTES = 16 << 20;

  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;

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

  public ProducerBatch(
      int tableId, int partition, ProducerKey key, int recordCount, long digest, ByteBuffer batch) {
    this(tableId, partition, key, recordCount, digest, BatchDescriptor.NO_VALUE_DIGEST, batch);
  }

  public ProducerBatch(
      int tableId,
      int partition,
      ProducerKey key,
      int recordCount,
      long digest,
      int valueDigest,
      ByteBuffer batch) {
    this(tableId, partition, key, recordCount, digest, valueDigest, batch, false);
  }

  /**
   * Hashes a batch that starts at index 0. The digest omits the producer id, epoch and sequence,
   * which an epoch bump rewrites. It covers the create times, which tell a renumbered batch from a
   * later one with equal values.
   *
   * @param values without them, a retry is recognized only if its records have the same bytes
   */
  public static ProducerBatch forKafka(
      int tableId,
      int partition,
      ProducerKey key,
      int recordCount,
      ByteBuffer batch,
      Optional<RecordValues> values) {
    int recordsCrc = BatchFormat.computeRecordsCrc(batch);
    long digest = hashRecords(batch, recordsCrc, recordCount);
    digest = mixHash(digest, batch.getLong(BatchFormat.BASE_TIMESTAMP));
    digest = mixHash(digest, batch.getLong(BatchFormat.MAX_TIMESTAMP));
    int valueDigest = values.map(RecordValues::checksum).orElse(recordsCrc);
    // The lowest bit keeps it from being NO_VALUE_DIGEST.
    return new ProducerBatch(tableId, partition, key, recordCount, digest, valueDigest | 1, batch);
  }

  /**
   * Returns this Kafka batch with the digest that sequencer entries of version 3 have for clients
   * without ApiVersions 3. It omits the create times, and those entries have no value digest.
   */
  public ProducerBatch withVersion3Digest() {
    long oldDigest = hashRecords(batch, BatchFormat.computeRecordsCrc(batch), recordCount);
    return new ProducerBatch(tableId, partition, key, recordCount, oldDigest, valueDigest, batch);
  }

  public ProducerBatch toPathChange() {
    return new ProducerBatch(
        tableId, partition, key, recordCount, digest, valueDigest, batch, true);
  }

  /** Returns the record count for estimates of work. A node has counted the lines of a batch. */
  public int getPlausibleRecordCount() {
    boolean hasLines =
        batch.remaining() > BatchFormat.HEADER_BYTES
            && (batch.getShort(batch.position() + BatchFormat.ATTRIBUTES) & BatchFormat.LINES_FLAG)
                != 0;
    return hasLines
        ? recordCount
        : InputBatch.getPlausibleRecordCount(recordCount, batch.remaining());
  }

  /** {@code length} is 0 if the batch is refused. */
  BatchDescriptor describe(int length) {
    return new BatchDescriptor(
        tableId, partition, key, recordCount, digest, valueDigest, length, isPathChange);
  }

  private static long hashRecords(ByteBuffer batch, int recordsCrc, int recordCount) {
    return mixHash(
        Integer.toUnsignedLong(recordsCrc) | (long) batch.limit() << Integer.SIZE, recordCount);
  }

  private static long mixHash(long hash, long value) {
    return Long.rotateLeft(hash * GOLDEN_RATIO_MULTIPLIER, 31) ^ value;
  }
}
