package dev.spillway.server.kafka.produce;

import dev.spillway.codec.BatchFormat;
import dev.spillway.engine.batch.DecompressedSize;
import dev.spillway.engine.batch.IterativeGzipInputStream;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.command.ProducerKey;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferInputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** A record batch from a producer. Its records are parsed only on demand. */
final class ProducedBatch {
  static final String NO_TRANSACTIONS =
      "Spillway does not support transactions: remove transactional.id and keep idempotence on";

  private static final int TRANSACTIONAL_AND_CONTROL_FLAGS = 0x30;

  /** Bounds the objects of {@link #readRecords}. */
  private static final int MAX_PARSED_RECORD_COUNT = 100_000;

  private final ByteBuffer bytes;

  /**
   * Checks the header and the checksum of a heap buffer that starts at index 0.
   *
   * @throws ApiException unless {@code bytes} is exactly one acceptable batch
   */
  ProducedBatch(ByteBuffer bytes) {
    this.bytes = bytes;
    if (bytes.limit() < BatchFormat.HEADER_BYTES
        || bytes.get(BatchFormat.MAGIC) != RecordBatch.MAGIC_VALUE_V2
        || bytes.getInt(BatchFormat.LENGTH) != bytes.limit() - BatchFormat.LEADER_EPOCH) {
      throw Errors.INVALID_RECORD.exception("expected exactly one record batch with magic 2");
    }
    if (bytes.getInt(BatchFormat.CHECKSUM) != BatchFormat.computeChecksum(bytes)) {
      throw Errors.CORRUPT_MESSAGE.exception("the record batch does not match its CRC");
    }
    validateAttributes(bytes.getShort(BatchFormat.ATTRIBUTES));
    validateCounts();
    validateDecompressedSize();
  }

  boolean isIdempotent() {
    return bytes.getLong(BatchFormat.PRODUCER_ID) >= 0;
  }

  int getRecordCount() {
    return bytes.getInt(BatchFormat.RECORD_COUNT);
  }

  ProducerKey getProducerKey() {
    return isIdempotent()
        ? ProducerKey.forKafka(
            bytes.getLong(BatchFormat.PRODUCER_ID),
            bytes.getShort(BatchFormat.PRODUCER_EPOCH),
            bytes.getInt(BatchFormat.BASE_SEQUENCE))
        : ProducerKey.ANONYMOUS;
  }

  /**
   * Decompresses and parses the records.
   *
   * @throws ApiException if they are too large or malformed
   */
  List<SimpleRecord> readRecords() {
    try (InputStream input = openRecords()) {
      ByteBuffer payload = ByteBuffer.wrap(input.readNBytes(ProducerBatch.MAX_BYTES));
      if (input.read() < 0 && getRecordCount() <= MAX_PARSED_RECORD_COUNT) {
        return parseRecords(payload);
      }
    } catch (IOException | RuntimeException e) {
      throw Errors.INVALID_RECORD.exception("cannot read the records of the batch: " + e);
    }
    throw Errors.MESSAGE_TOO_LARGE.exception(
        "a batch with source offsets may have %d records and %d bytes when decompressed"
            .formatted(MAX_PARSED_RECORD_COUNT, ProducerBatch.MAX_BYTES));
  }

  private List<SimpleRecord> parseRecords(ByteBuffer payload) throws IOException {
    long baseTimestamp = bytes.getLong(BatchFormat.BASE_TIMESTAMP);
    List<SimpleRecord> records = new ArrayList<>();
    while (records.size() < getRecordCount()) {
      checkHeaderCount(payload.duplicate());
      records.add(new SimpleRecord(DefaultRecord.readFrom(payload, 0, baseTimestamp, 0, null)));
    }
    if (payload.hasRemaining()) {
      throw new IOException(payload.remaining() + " bytes follow the last declared record");
    }
    return records;
  }

  /** A header of 2 bytes is parsed into objects of 100, so the count is checked first. */
  private static void checkHeaderCount(ByteBuffer record) throws IOException {
    ByteUtils.readVarint(record); // length
    record.get(); // attributes
    ByteUtils.readVarlong(record); // timestamp delta
    ByteUtils.readVarint(record); // offset delta
    skipBytesField(record); // key
    skipBytesField(record); // value
    int headerCount = ByteUtils.readVarint(record);
    if (headerCount > SourceBatches.MAX_HEADER_COUNT) {
      throw new IOException(
          "a record has "
              + headerCount
              + " headers; AddSourceOffset must be the last transformation");
    }
  }

  private static void skipBytesField(ByteBuffer record) {
    int length = Math.max(0, ByteUtils.readVarint(record));
    record.position(record.position() + length);
  }

  private InputStream openRecords() throws IOException {
    int codec = bytes.getShort(BatchFormat.ATTRIBUTES) & BatchFormat.CODEC_MASK;
    ByteBuffer payload = bytes.duplicate().position(BatchFormat.HEADER_BYTES);
    return codec == BatchFormat.CODEC_GZIP
        ? new IterativeGzipInputStream(new ByteBufferInputStream(payload))
        : Compression.of(CompressionType.forId(codec))
            .build()
            .wrapForInput(payload, RecordBatch.MAGIC_VALUE_V2, BufferSupplier.NO_CACHING);
  }

  private static void validateAttributes(short attributes) {
    if ((attributes & TRANSACTIONAL_AND_CONTROL_FLAGS) != 0) {
      throw Errors.INVALID_RECORD.exception(NO_TRANSACTIONS);
    }
    if ((attributes & BatchFormat.LINES_FLAG) != 0) {
      throw Errors.INVALID_RECORD.exception("the batch has an undefined attribute");
    }
    int codec = attributes & BatchFormat.CODEC_MASK;
    if (codec > CompressionType.ZSTD.id) {
      throw Errors.UNSUPPORTED_COMPRESSION_TYPE.exception("unknown compression codec " + codec);
    }
  }

  static void checkSize(int recordCount, int byteCount) {
    if (recordCount > ProducerBatch.MAX_RECORD_COUNT || byteCount > ProducerBatch.MAX_BYTES) {
      throw Errors.MESSAGE_TOO_LARGE.exception(
          "the batch has %d records and %d bytes; the limits are %d and %d"
              .formatted(
                  recordCount, byteCount, ProducerBatch.MAX_RECORD_COUNT, ProducerBatch.MAX_BYTES));
    }
  }

  private void validateCounts() {
    int recordCount = getRecordCount();
    checkSize(recordCount, bytes.limit());
    int lastOffsetDelta = bytes.getInt(BatchFormat.LAST_OFFSET_DELTA);
    if (recordCount < 1 || lastOffsetDelta != recordCount - 1) {
      throw Errors.INVALID_RECORD.exception(
          "the batch declares %d records and a last offset delta of %d"
              .formatted(recordCount, lastOffsetDelta));
    }
    if (isIdempotent()
        && (bytes.getShort(BatchFormat.PRODUCER_EPOCH) < 0
            || bytes.getInt(BatchFormat.BASE_SEQUENCE) < 0)) {
      throw Errors.INVALID_RECORD.exception("the producer epoch or base sequence is negative");
    }
  }

  /** The Java client limits only the compressed size, and splits a batch that is too large. */
  private void validateDecompressedSize() {
    if (!DecompressedSize.mayExceedLimit(bytes)) {
      return;
    }
    try (InputStream records = openRecords()) {
      records.skipNBytes(DecompressedSize.MAX_BYTES + 1L);
    } catch (IOException | KafkaException _) {
      // It ends within the limit, or it is corrupt and becomes a dead letter.
      return;
    }
    throw Errors.MESSAGE_TOO_LARGE.exception(
        "the batch exceeds " + DecompressedSize.MAX_BYTES + " bytes when decompressed");
  }
}
