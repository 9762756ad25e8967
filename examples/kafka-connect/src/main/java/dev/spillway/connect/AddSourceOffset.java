package dev.spillway.connect;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.header.ConnectHeaders;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.transforms.Transformation;

/**
 * Labels each record of {@link TopicSourceConnector} with its source offset, which the table
 * commits together with the record.
 *
 * <p>The timestamp becomes a marker, which a node sees without decompressing the batch. The key
 * becomes the 8-byte id of the source partition, which also keeps its records in order. The first
 * header has two 8-byte numbers: the offset after the previous record that this task has sent from
 * that partition, or else the position at which it started; and the record's own offset. Three
 * 4-byte numbers follow: the generation, and the record's leader epoch and checksum. The record's
 * own key is in a second header, because it can name the row to delete from a keyed table.
 */
public final class AddSourceOffset implements Transformation<SourceRecord> {
  /** "SPILLWAY" in ASCII. */
  private static final long MARKER_TIMESTAMP = 0x5350494C4C574159L;

  private record Position(long requiredOffset, long offset) {}

  private final Map<Long, Position> positionsBySource = new HashMap<>();

  @Override
  public SourceRecord apply(SourceRecord record) {
    if (record.sourcePartition() == null
        || !record.topic().equals(record.sourcePartition().get("table"))) {
      throw new ConnectException(
          "AddSourceOffset needs connector.class=dev.spillway.connect.TopicSourceConnector, and no"
              + " transformation may change a record's topic");
    }
    Map<String, ?> sourceOffset = record.sourceOffset();
    RecordId id = RecordId.parseSourceOffset(sourceOffset);
    long sourceId = RecordId.getNumber(sourceOffset, "source_id");
    Position position =
        positionsBySource.merge(
            sourceId,
            new Position(RecordId.getNumber(sourceOffset, "required_offset"), id.offset()),
            // Connect transforms a record again after a retriable failure of send().
            (previous, next) ->
                previous.offset() == next.offset()
                    ? previous
                    : new Position(previous.offset() + 1, next.offset()));
    ByteBuffer header = ByteBuffer.allocate(2 * Long.BYTES + 3 * Integer.BYTES);
    header.putLong(position.requiredOffset()).putLong(id.offset());
    header.putInt((int) RecordId.getNumber(sourceOffset, "generation"));
    header.putInt(id.leaderEpoch()).putInt((int) id.checksum());
    ConnectHeaders headers = new ConnectHeaders();
    headers.addBytes("offsets", header.array());
    if (record.key() instanceof byte[] key) {
      headers.addBytes("key", key);
    }
    return record.newRecord(
        record.topic(),
        null,
        Schema.BYTES_SCHEMA,
        ByteBuffer.allocate(Long.BYTES).putLong(sourceId).array(),
        record.valueSchema(),
        record.value(),
        MARKER_TIMESTAMP,
        headers);
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef();
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
