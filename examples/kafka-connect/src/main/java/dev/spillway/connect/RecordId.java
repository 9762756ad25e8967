package dev.spillway.connect;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Uuid;

/**
 * Identifies a record of a source partition. Connect saves it as the record's source offset.
 *
 * @param topicId differs after the topic was created again
 * @param leaderEpoch differs after the partition was truncated, or is {@link #UNKNOWN}
 * @param checksum covers the timestamp and the value, or is {@link #UNKNOWN}. It differs after the
 *     source cluster was rolled back, which reuses leader epochs
 */
record RecordId(Uuid topicId, int leaderEpoch, long offset, long checksum) {
  static final int UNKNOWN = -1;

  private static final String TOPIC_ID = "topic_id";
  private static final String LEADER_EPOCH = "leader_epoch";
  private static final String OFFSET = "offset";
  private static final String CHECKSUM = "checksum";

  static RecordId forRecord(Uuid topicId, ConsumerRecord<byte[], byte[]> record) {
    var checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(record.timestamp()).array());
    if (record.value() != null) {
      checksum.update(record.value());
    }
    return new RecordId(
        topicId, record.leaderEpoch().orElse(UNKNOWN), record.offset(), checksum.getValue());
  }

  boolean hasTopicId() {
    return !topicId.equals(Uuid.ZERO_UUID);
  }

  RecordId withTopicId(Uuid id) {
    return new RecordId(id, leaderEpoch, offset, checksum);
  }

  /** An offset that MirrorSourceConnector or an operator has saved has only {@code offset}. */
  static Optional<RecordId> parseSourceOffset(Map<String, ?> sourceOffset) {
    if (sourceOffset == null || getNumber(sourceOffset, OFFSET) < 0) {
      return Optional.empty();
    }
    return Optional.of(
        new RecordId(
            sourceOffset.get(TOPIC_ID) instanceof String id ? Uuid.fromString(id) : Uuid.ZERO_UUID,
            (int) getNumber(sourceOffset, LEADER_EPOCH),
            getNumber(sourceOffset, OFFSET),
            getNumber(sourceOffset, CHECKSUM)));
  }

  Map<String, Object> toSourceOffset() {
    return Map.of(
        TOPIC_ID,
        topicId.toString(),
        LEADER_EPOCH,
        leaderEpoch,
        OFFSET,
        offset,
        CHECKSUM,
        checksum);
  }

  private static long getNumber(Map<String, ?> sourceOffset, String name) {
    return sourceOffset.get(name) instanceof Number number ? number.longValue() : UNKNOWN;
  }
}
