package dev.spillway.connect;

import java.time.Duration;
import java.util.function.LongPredicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * The last record that a task has copied from one source partition.
 *
 * <p>A source that is truncated or restored has other records at the offsets that were copied. So
 * the task reads the last record again at its start, and after every silence in which the source
 * can have restarted, and continues only if that record is unchanged or has expired.
 */
final class PartitionCursor {
  private static final Duration MIN_RESTART_TIME = Duration.ofSeconds(3);

  private final TopicPartition partition;
  private final Start start;
  private RecordId lastRecord;
  private long lastReadNanos;

  /** Whether the consumer is positioned at {@link #lastRecord}, instead of after it. */
  private boolean isChecking;

  PartitionCursor(TopicPartition partition, Start start) {
    this.partition = partition;
    this.start = start;
    lastRecord = start.lastRecord();
  }

  Start getStart() {
    return start;
  }

  /** With a leader epoch, the consumer also asks the broker whether the log has diverged. */
  void seekConsumer(Consumer<?, ?> consumer) {
    isChecking = lastRecord.checksum() != RecordId.UNKNOWN;
    long offset = lastRecord.offset() + (isChecking ? 0 : 1);
    consumer.seek(partition, new OffsetAndMetadata(offset, lastRecord.findLeaderEpoch(), ""));
  }

  boolean needsCheck(long nowNanos) {
    return !isChecking
        && lastRecord.checksum() != RecordId.UNKNOWN
        && nowNanos - lastReadNanos >= MIN_RESTART_TIME.toNanos();
  }

  /**
   * Checks the first record of a poll. Changes nothing.
   *
   * @param mayHaveExpired tells whether retention or compaction can have removed an offset
   */
  void checkRecord(RecordId id, LongPredicate mayHaveExpired) {
    if (isChecking
        && id.offset() > lastRecord.offset()
        && !mayHaveExpired.test(lastRecord.offset())) {
      throw createMismatch();
    }
  }

  /** Moves to the next record that was read, and returns whether it is new. */
  boolean advanceTo(RecordId id, long nowNanos) {
    boolean isNew = id.offset() > lastRecord.offset();
    if (!isNew && !id.equals(lastRecord)) {
      throw createMismatch();
    }
    lastRecord = id;
    lastReadNanos = nowNanos;
    isChecking = false;
    return isNew;
  }

  private ConnectException createMismatch() {
    return new ConnectException(
        ("the source partition %s was truncated or rolled back: it no longer has the copied record"
                + " at offset %d. Restart the task. If it fails again, set %s to the offset of the"
                + " first record that is not yet copied")
            .formatted(
                partition,
                lastRecord.offset(),
                StartResolver.formatResumeSetting(partition, lastRecord)));
  }
}
