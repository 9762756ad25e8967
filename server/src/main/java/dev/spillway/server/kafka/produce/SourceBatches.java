package dev.spillway.server.kafka.produce;

import dev.spillway.codec.BatchFormat;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.SourcePosition;
import dev.spillway.log.state.command.SourceRange;
import dev.spillway.server.kafka.wire.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Splits a batch of the Kafka Connect transformation {@code AddSourceOffset} into one per source
 * partition. That class describes the format.
 */
final class SourceBatches {
  /** The offsets, and the record's own key. */
  static final int MAX_HEADER_COUNT = 2;

  private static final long MARKER_TIMESTAMP = 0x5350494C4C574159L;

  private static final int HEADER_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES;

  private record CopiedRecord(SourceRange range, SimpleRecord data) {}

  private SourceBatches() {}

  static boolean hasSourceOffsets(ByteBuffer batch) {
    return batch.getLong(BatchFormat.MAX_TIMESTAMP) == MARKER_TIMESTAMP;
  }

  /**
   * Returns one batch per source partition.
   *
   * @throws ApiException if {@code batch} is too large or malformed
   */
  static List<ProducerBatch> splitBySource(int tableId, int partition, ProducedBatch batch) {
    Map<Long, List<CopiedRecord>> recordsBySource = new LinkedHashMap<>();
    for (SimpleRecord data : batch.readRecords()) {
      CopiedRecord record = new CopiedRecord(parseRange(data), restoreKey(data));
      var records = recordsBySource.computeIfAbsent(parseSourceId(data), _ -> new ArrayList<>());
      SourceRange range = record.range();
      if (!records.isEmpty()
          && range.requiredOffset() != records.getLast().range().end().endOffset()) {
        throw Errors.INVALID_RECORD.exception(
            "source offset %d is not the successor of %d"
                .formatted(range.firstOffset(), records.getLast().range().firstOffset()));
      }
      records.add(record);
    }
    Request.checkEntryCount(recordsBySource.size());
    return recordsBySource.entrySet().stream()
        .map(source -> encodeBatch(tableId, partition, source.getKey(), source.getValue()))
        .toList();
  }

  /** Returns the records of one source from {@code sourceOffset}, which must be at least one. */
  static ProducerBatch removeRecordsBefore(ProducerBatch batch, long sourceOffset) {
    List<CopiedRecord> records =
        new ProducedBatch(batch.batch())
            .readRecords().stream()
                .map(data -> new CopiedRecord(parseRange(data), data))
                .filter(record -> record.range().firstOffset() >= sourceOffset)
                .toList();
    return encodeBatch(batch.tableId(), batch.partition(), batch.key().producerId(), records);
  }

  /** Gives a record its own key, or none. The source's id would name another row to delete. */
  private static SimpleRecord restoreKey(SimpleRecord data) {
    Header[] headers = data.headers();
    return new SimpleRecord(
        data.timestamp(),
        headers.length > 1 && headers[1].value() != null
            ? ByteBuffer.wrap(headers[1].value())
            : null,
        data.value(),
        new Header[] {headers[0]});
  }

  private static long parseSourceId(SimpleRecord data) {
    ByteBuffer key = data.key();
    if (key == null || key.remaining() != Long.BYTES) {
      throw createFormatException();
    }
    return key.getLong(key.position());
  }

  private static SourceRange parseRange(SimpleRecord data) {
    Header[] headers = data.headers();
    boolean hasExpectedHeaders = headers.length == 1 || headers.length == MAX_HEADER_COUNT;
    byte[] value = hasExpectedHeaders ? headers[0].value() : null;
    if (value != null && value.length == HEADER_BYTES) {
      ByteBuffer header = ByteBuffer.wrap(value);
      long requiredOffset = header.getLong();
      long offset = header.getLong();
      int generation = header.getInt();
      var end =
          new SourcePosition(
              generation, offset + 1, header.getInt(), Integer.toUnsignedLong(header.getInt()));
      if (requiredOffset >= 0
          && requiredOffset <= offset
          && offset < Long.MAX_VALUE
          && generation >= 0) {
        return new SourceRange(requiredOffset, offset, end);
      }
    }
    throw createFormatException();
  }

  private static ApiException createFormatException() {
    return Errors.INVALID_RECORD.exception(
        "a record has no valid source offset: spillway-connect.jar must be of this release,"
            + " AddSourceOffset must be the last transformation of every record, and key.converter"
            + " and header.converter must be ByteArrayConverter");
  }

  private static ProducerBatch encodeBatch(
      int tableId, int partition, long sourceId, List<CopiedRecord> records) {
    SourceRange first = records.getFirst().range();
    var range =
        new SourceRange(
            first.requiredOffset(), first.firstOffset(), records.getLast().range().end());
    ByteBuffer encoded =
        MemoryRecords.withRecords(
                Compression.zstd().level(1).build(),
                records.stream().map(CopiedRecord::data).toArray(SimpleRecord[]::new))
            .buffer();
    ProducedBatch.checkSize(records.size(), encoded.remaining());
    // The encoder's buffer has the size of the uncompressed records.
    ByteBuffer batch = ByteBuffer.allocate(encoded.remaining()).put(encoded).flip();
    ProducerKey key = ProducerKey.forSource(sourceId, range);
    return new ProducerBatch(tableId, partition, key, records.size(), 0, batch);
  }
}
