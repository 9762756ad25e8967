package dev.spillway.server.kafka.produce;

import dev.spillway.codec.BatchFormat;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.ProducerKey;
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

  private record CopiedRecord(long sourceId, long requiredOffset, long offset, SimpleRecord data) {}

  private SourceBatches() {}

  static boolean hasSourceOffsets(ByteBuffer batch) {
    return batch.getLong(BatchFormat.MAX_TIMESTAMP) == MARKER_TIMESTAMP;
  }

  /**
   * Omits the records whose source offset is below {@code minOffset}.
   *
   * @throws ApiException if {@code batch} is too large or malformed
   */
  static List<ProducerBatch> splitBatch(
      int tableId, int partition, ProducedBatch batch, long minOffset) {
    Map<Long, List<CopiedRecord>> recordsBySource = new LinkedHashMap<>();
    for (SimpleRecord data : batch.readRecords()) {
      CopiedRecord record = parseRecord(data);
      if (record.offset() >= minOffset) {
        var records = recordsBySource.computeIfAbsent(record.sourceId(), _ -> new ArrayList<>());
        if (!records.isEmpty() && record.offset() <= records.getLast().offset()) {
          throw Errors.INVALID_RECORD.exception(
              "source offset " + record.offset() + " follows " + records.getLast().offset());
        }
        records.add(record);
      }
    }
    Request.checkEntryCount(recordsBySource.size());
    return recordsBySource.values().stream()
        .map(records -> encodeBatch(tableId, partition, records))
        .toList();
  }

  private static CopiedRecord parseRecord(SimpleRecord data) {
    ByteBuffer key = data.key();
    Header[] headers = data.headers();
    byte[] value = headers.length == 1 ? headers[0].value() : null;
    if (key != null
        && key.remaining() == Long.BYTES
        && value != null
        && value.length == 2 * Long.BYTES) {
      ByteBuffer offsets = ByteBuffer.wrap(value);
      long requiredOffset = offsets.getLong();
      long offset = offsets.getLong();
      if (requiredOffset >= 0 && requiredOffset <= offset && offset < Long.MAX_VALUE) {
        return new CopiedRecord(key.getLong(key.position()), requiredOffset, offset, data);
      }
    }
    throw Errors.INVALID_RECORD.exception(
        "a record has no valid source offset: AddSourceOffset must be the last transformation of"
            + " every record, and key.converter and header.converter must be ByteArrayConverter");
  }

  private static ProducerBatch encodeBatch(int tableId, int partition, List<CopiedRecord> records) {
    CopiedRecord first = records.getFirst();
    var range =
        new SourceRange(first.requiredOffset(), first.offset(), records.getLast().offset() + 1);
    ByteBuffer encoded =
        MemoryRecords.withRecords(
                Compression.zstd().level(1).build(),
                records.stream().map(CopiedRecord::data).toArray(SimpleRecord[]::new))
            .buffer();
    ProducedBatch.checkSize(records.size(), encoded.remaining());
    // The encoder's buffer has the size of the uncompressed records.
    ByteBuffer batch = ByteBuffer.allocate(encoded.remaining()).put(encoded).flip();
    ProducerKey key = ProducerKey.forSource(first.sourceId(), range);
    return new ProducerBatch(tableId, partition, key, records.size(), 0, batch);
  }
}
