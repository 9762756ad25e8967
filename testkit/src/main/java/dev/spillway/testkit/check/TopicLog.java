package dev.spillway.testkit.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.testkit.check.Violations.Kind;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/** What was received from one topic. It checks offsets and order on receipt. Thread-safe. */
public abstract class TopicLog {
  /** Exempts a row from the check of window order. */
  static final long UNORDERED = Long.MIN_VALUE;

  final Violations violations;
  private final String topic;
  private final boolean allowsOffsetGaps;
  private final Map<Integer, PartitionPosition> positions = new HashMap<>();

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

  public final synchronized void addRecord(
      int partition, long offset, byte[] value, long receivedMicros) {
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
      long windowStart = storeRow(partition, value, receivedMicros);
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
    } catch (IOException | RuntimeException e) {
      violations.add(
          Kind.MALFORMED_ROW,
          "%s-%d at offset %d: %s (%s)"
              .formatted(topic, partition, offset, new String(value, UTF_8), e.getMessage()));
    }
  }

  /**
   * Parses and stores a row, under this object's lock.
   *
   * @return the start of the row's window, which must not decrease within a partition, or {@link
   *     #UNORDERED}
   */
  abstract long storeRow(int partition, byte[] value, long receivedMicros) throws IOException;

  final String describeWindow(long windowStart) {
    return topic + " window " + Instant.ofEpochMilli(windowStart);
  }
}
