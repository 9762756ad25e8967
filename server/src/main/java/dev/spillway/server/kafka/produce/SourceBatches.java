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
import java.util.function.Function;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Splits a batch of the Kafka Connect transformation {@code AddSourceOffset} into one per source
 * partition and leader epoch. That class describes the format.
 */
final class SourceBatches {
  private static final long MARKER_TIMESTAMP = 0x5350494C4C574159L;

  /** The size of a header without its leader epoch, which the plugin of release 0.5.0 omits. */
  private static final int POSITION_BYTES = 4 * Long.BYTES;

  private record CopiedRecord(long sourceId, SourceRange range, SimpleRecord data) {}

  private SourceBatches() {}

  static boolean hasSourceOffsets(ByteBuffer batch) {
    return batch.getLong(BatchFormat.MAX_TIMESTAMP) == MARKER_TIMESTAMP;
  }

  /**
   * Returns one batch per source partition and leader epoch.
   *
   * @throws ApiException if {@code batch} is too large or malformed
   */
  static List<ProducerBatch> splitBySource(int tableId, int partition, ProducedBatch batch) {
    return splitBatch(
        tableId,
        partition,
        batch,
        record -> Map.entry(record.sourceId(), record.range().leaderEpoch()));
  }

  /** Returns the records of one source below {@code splitOffset}, and then the others. */
  static List<ProducerBatch> splitAtOffset(ProducerBatch batch, long splitOffset) {
    return splitBatch(
        batch.tableId(),
        batch.partition(),
        new ProducedBatch(batch.batch()),
        record -> record.range().firstOffset() < splitOffset);
  }

  private static <T> List<ProducerBatch> splitBatch(
      int tableId, int partition, ProducedBatch batch, Function<CopiedRecord, T> classifier) {
    Map<T, List<CopiedRecord>> parts = new LinkedHashMap<>();
    for (SimpleRecord data : batch.readRecords()) {
      CopiedRecord record = parseRecord(data);
      var records = parts.computeIfAbsent(classifier.apply(record), _ -> new ArrayList<>());
      long offset = record.range().firstOffset();
      if (!records.isEmpty() && offset < records.getLast().range().endOffset()) {
        throw Errors.INVALID_RECORD.exception(
            "source offset " + offset + " follows " + records.getLast().range().firstOffset());
      }
      records.add(record);
    }
    Request.checkEntryCount(parts.size());
    return parts.values().stream()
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
        && (value.length == POSITION_BYTES || value.length == POSITION_BYTES + Integer.BYTES)) {
      ByteBuffer position = ByteBuffer.wrap(value);
      long requiredOffset = position.getLong();
      long offset = position.getLong();
      long requiredTimestamp = position.getLong();
      long maxTimestamp = position.getLong();
      int leaderEpoch = position.hasRemaining() ? position.getInt() : SourceRange.UNKNOWN_EPOCH;
      if (leaderEpoch >= SourceRange.UNKNOWN_EPOCH
          && requiredOffset >= 0
          && requiredOffset <= offset
          && offset < Long.MAX_VALUE
          && requiredTimestamp >= 0
          && requiredTimestamp <= maxTimestamp) {
        var range =
            new SourceRange(
                requiredOffset, offset, offset + 1, requiredTimestamp, maxTimestamp, leaderEpoch);
        return new CopiedRecord(key.getLong(key.position()), range, data);
      }
    }
    throw Errors.INVALID_RECORD.exception(
        "a record has no valid source offset: AddSourceOffset must be the last transformation of"
            + " every record, and key.converter and header.converter must be ByteArrayConverter");
  }

  private static ProducerBatch encodeBatch(int tableId, int partition, List<CopiedRecord> records) {
    SourceRange first = records.getFirst().range();
    SourceRange last = records.getLast().range();
    var range =
        new SourceRange(
            first.requiredOffset(),
            first.firstOffset(),
            last.endOffset(),
            first.requiredTimestamp(),
            last.maxTimestamp(),
            first.leaderEpoch());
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
