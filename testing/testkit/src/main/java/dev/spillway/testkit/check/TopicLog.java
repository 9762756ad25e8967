package dev.spillway.testkit.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.testkit.check.Violations.Kind;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** What was received from one topic. It checks offsets and order on receipt. Thread-safe. */
public abstract class TopicLog {
  /** Exempts a row from the check of window order. */
  static final long UNORDERED = Long.MIN_VALUE;

  final Violations violations;
  private final String topic;
  private final boolean allowsOffsetGaps;
  private final Map<Integer, PartitionPosition> positions = new HashMap<>();

  /** A row that has not been stored yet. */
  interface ParsedRow {
    /**
     * Stores the row, under the log's lock.
     *
     * @return the start of the row's window, which must not decrease within a partition, or {@link
     *     #UNORDERED}
     */
    long store(int partition, long receivedMicros);
  }

  private static final class PartitionPosition {
    long nextOffset = -1;
    long windowStart = Long.MIN_VALUE;
  }

  TopicLog(String topic, boolean allowsOffsetGaps, Violations violations) {
    this.topic = topic;
    this.allowsOffsetGaps = allowsOffsetGaps;
    this.violations = violations;
  }

  public final String getTopic() {
    return topic;
  }

  /** Adds consecutive records of one partition. Several threads can parse at the same time. */
  public final void addRecords(List<ConsumerRecord<byte[], byte[]>> records, long receivedMicros) {
    List<ParsedRow> rows = records.stream().map(this::parseRecord).toList();
    synchronized (this) {
      for (int index = 0; index < rows.size(); index++) {
        storeRecord(records.get(index), rows.get(index), receivedMicros);
      }
    }
  }

  private ParsedRow parseRecord(ConsumerRecord<byte[], byte[]> record) {
    try {
      return parseRow(getValue(record));
    } catch (IOException | RuntimeException e) {
      reportMalformedRow(record, e);
      return (_, _) -> UNORDERED;
    }
  }

  private void storeRecord(
      ConsumerRecord<byte[], byte[]> record, ParsedRow row, long receivedMicros) {
    int partition = record.partition();
    long offset = record.offset();
    PartitionPosition position = positions.computeIfAbsent(partition, _ -> new PartitionPosition());
    if (position.nextOffset >= 0
        && (allowsOffsetGaps ? offset < position.nextOffset : offset != position.nextOffset)) {
      violations.add(
          Kind.OFFSET_ORDER,
          "%s-%d has offset %d, expected %d"
              .formatted(topic, partition, offset, position.nextOffset));
    }
    position.nextOffset = offset + 1;
    try {
      long windowStart = row.store(partition, receivedMicros);
      if (windowStart != UNORDERED && windowStart < position.windowStart) {
        violations.add(
            Kind.WINDOW_ORDER,
            "%s at partition %d, offset %d follows window %s"
                .formatted(
                    describeWindow(windowStart),
                    partition,
                    offset,
                    Instant.ofEpochMilli(position.windowStart)));
      }
      position.windowStart = Math.max(position.windowStart, windowStart);
    } catch (RuntimeException e) {
      reportMalformedRow(record, e);
    }
  }

  private void reportMalformedRow(ConsumerRecord<byte[], byte[]> record, Exception cause) {
    violations.add(
        Kind.MALFORMED_ROW,
        "%s-%d at offset %d: %s (%s)"
            .formatted(
                topic,
                record.partition(),
                record.offset(),
                new String(getValue(record), UTF_8),
                cause.getMessage()));
  }

  private static byte[] getValue(ConsumerRecord<byte[], byte[]> record) {
    return record.value() == null ? new byte[0] : record.value();
  }

  /** Parses a row, without this object's lock. */
  abstract ParsedRow parseRow(byte[] value) throws IOException;

  final String describeWindow(long windowStart) {
    return topic + " window " + Instant.ofEpochMilli(windowStart);
  }
}
