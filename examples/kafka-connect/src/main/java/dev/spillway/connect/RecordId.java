package dev.spillway.connect;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Identifies a record of a source partition, by which a task notices that its offset was reused.
 *
 * @param leaderEpoch or {@link #UNKNOWN}
 * @param checksum covers the timestamp and the value, or is {@link #UNKNOWN}
 */
record RecordId(long offset, int leaderEpoch, long checksum) {
  static final int UNKNOWN = -1;

  /** Precedes every record. */
  static final RecordId NONE = createBefore(0);

  static RecordId forRecord(ConsumerRecord<byte[], byte[]> record) {
    var checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(record.timestamp()).array());
    if (record.value() != null) {
      checksum.update(record.value());
    }
    return new RecordId(record.offset(), record.leaderEpoch().orElse(UNKNOWN), checksum.getValue());
  }

  static RecordId createBefore(long nextOffset) {
    return new RecordId(nextOffset - 1, UNKNOWN, UNKNOWN);
  }

  /** An offset that MirrorSourceConnector or an operator has saved has only {@code offset}. */
  static RecordId parseSourceOffset(Map<String, ?> sourceOffset) {
    return new RecordId(
        getNumber(sourceOffset, "offset"),
        (int) getNumber(sourceOffset, "leader_epoch"),
        getNumber(sourceOffset, "checksum"));
  }

  static long getNumber(Map<String, ?> sourceOffset, String name) {
    return sourceOffset.get(name) instanceof Number number ? number.longValue() : UNKNOWN;
  }

  Optional<Integer> findLeaderEpoch() {
    return leaderEpoch < 0 ? Optional.empty() : Optional.of(leaderEpoch);
  }
}
