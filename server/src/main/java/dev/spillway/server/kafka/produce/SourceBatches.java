package dev.spillway.server.kafka.produce;

import dev.spillway.codec.BatchFormat;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.ProducerKey;
import dev.spillway.log.state.SourcePosition;
import dev.spillway.log.state.SourceRange;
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
  private static final long MARKER_TIMESTAMP = 0x5350494C4C574159L;

  private static final int HEADER_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES;

  private record CopiedRecord(long sourceId, SourceRange range, SimpleRecord data) {}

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
      CopiedRecord record = parseRecord(data);
      var records = recordsBySource.computeIfAbsent(record.sourceId(), _ -> new ArrayList<>());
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
    return recordsBySource.values().stream()
        .map(records -> encodeBatch(tableId, partition, records))
        .toList();
  }

  /** Returns the records of one source from {@code sourceOffset}, which must be at least one. */
  static ProducerBatch removeRecordsBefore(ProducerBatch batch, long sourceOffset) {
    List<CopiedRecord> records =
        new ProducedBatch(batch.batch())
            .readRecords().stream()
                .map(SourceBatches::parseRecord)
                .filter(record -> record.range().firstOffset() >= sourceOffset)
                .toList();
    return encodeBatch(batch.tableId(), batch.partition(), records);
  }

  private static CopiedRecord parseRecord(SimpleRecord data) {
    ByteBuffer key = data.key();
    Header[] headers = data.headers();
    byte[] value = headers.length == 1 ? headers[0].value() : null;
    if (key != null
        && key.remaining() == Long.BYTES
        && value != null
        && value.length == HEADER_BYTES) {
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
        var range = new SourceRange(requiredOffset, offset, end);
        return new CopiedRecord(key.getLong(key.position()), range, data);
      }
    }
    throw Errors.INVALID_RECORD.exception(
        "a record has no valid source offset: spillway-connect.jar must be of this release,"
            + " AddSourceOffset must be the last transformation of every record, and key.converter"
            + " and header.converter must be ByteArrayConverter");
  }

  private static ProducerBatch encodeBatch(int tableId, int partition, List<CopiedRecord> records) {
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
    ProducerKey key = ProducerKey.forSource(records.getFirst().sourceId(), range);
    return new ProducerBatch(tableId, partition, key, records.size(), 0, batch);
  }
}
