package dev.spillway.connect;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.header.ConnectHeaders;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.transforms.Transformation;

/**
 * Labels each record of {@link TopicSourceConnector} with its source offset, by which Spillway
 * recognizes it when Connect sends it again.
 *
 * <p>The timestamp becomes a marker, which a node sees without decompressing the batch. The key
 * becomes the 8-byte id of the source partition, which also keeps its records in order. The only
 * header has four 8-byte numbers: the offset after the previous record that this task has sent from
 * that partition, or 0; the record's own offset; and the highest source timestamp that the task has
 * sent from that partition, without and with this record. The record's 4-byte leader epoch follows,
 * or -1.
 */
public final class AddSourceOffset implements Transformation<SourceRecord> {
  /** "SPILLWAY" in ASCII. */
  private static final long MARKER_TIMESTAMP = 0x5350494C4C574159L;

  private record Position(
      RecordId id, long sourceId, long requiredOffset, long requiredTimestamp, long maxTimestamp) {}

  private final Map<Map<String, ?>, Position> positionsByPartition = new HashMap<>();

  @Override
  public SourceRecord apply(SourceRecord record) {
    Position position = computePosition(record);
    positionsByPartition.put(record.sourcePartition(), position);
    ByteBuffer offsets = ByteBuffer.allocate(4 * Long.BYTES + Integer.BYTES);
    offsets.putLong(position.requiredOffset()).putLong(position.id().offset());
    offsets.putLong(position.requiredTimestamp()).putLong(position.maxTimestamp());
    offsets.putInt(position.id().leaderEpoch());
    return record.newRecord(
        record.topic(),
        null,
        Schema.BYTES_SCHEMA,
        ByteBuffer.allocate(Long.BYTES).putLong(position.sourceId()).array(),
        record.valueSchema(),
        record.value(),
        MARKER_TIMESTAMP,
        new ConnectHeaders().addBytes("offsets", offsets.array()));
  }

  private Position computePosition(SourceRecord record) {
    RecordId id =
        RecordId.parseSourceOffset(record.sourceOffset())
            .filter(RecordId::hasTopicId)
            .orElseThrow(
                () ->
                    new ConnectException(
                        "the record has no source topic id; AddSourceOffset needs connector.class="
                            + "dev.spillway.connect.TopicSourceConnector"));
    Position previous = positionsByPartition.get(record.sourcePartition());
    if (previous != null && id.equals(previous.id())) {
      // Connect transforms a record again after a retriable failure of send().
      return previous;
    }
    long timestamp = Math.max(0, Objects.requireNonNullElse(record.timestamp(), 0L));
    if (previous != null
        && id.topicId().equals(previous.id().topicId())
        && id.offset() > previous.id().offset()) {
      return new Position(
          id,
          previous.sourceId(),
          previous.id().offset() + 1,
          previous.maxTimestamp(),
          Math.max(timestamp, previous.maxTimestamp()));
    }
    return new Position(
        id, computeSourceId(record.sourcePartition(), id.topicId()), 0, 0, timestamp);
  }

  /** The id covers the topic's id, because a topic that is created again reuses its offsets. */
  private static long computeSourceId(Map<String, ?> partition, Uuid topicId) {
    String name =
        partition.get("cluster")
            + "/"
            + partition.get("topic")
            + "/"
            + topicId
            + "/"
            + partition.get("partition");
    UUID hash = UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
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
