package dev.spillway.connect;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds, for each source partition, a time at which it had no record that the table lacks now.
 * Thread-safe.
 *
 * <p>For example, a partition ends at offset 500 at 12:00:00. Once the table has acknowledged
 * offset 499, the partition is copied until 12:00:00, whenever that happens.
 */
final class CopyProgress {
  /** The samples of several minutes. A task that lags more reports in larger steps. */
  private static final int MAX_SAMPLE_COUNT = 2000;

  private final Map<TopicPartition, Partition> partitions = new HashMap<>();

  private record Sample(long timeMillis, long endOffset) {}

  private static final class Partition {
    final Deque<Sample> samples = new ArrayDeque<>();
    long readOffset = -1;
    long sentOffset;
    long acknowledgedOffset;
    long copiedMillis;

    /** The offsets of transaction markers and aborted records are read, but never sent. */
    boolean isCopied(long endOffset) {
      return acknowledgedOffset >= endOffset
          || (readOffset >= endOffset && acknowledgedOffset >= sentOffset);
    }
  }

  /** Takes end offsets that were requested at {@code timeMillis}. */
  synchronized void addEndOffsets(long timeMillis, Map<TopicPartition, Long> endOffsets) {
    endOffsets.forEach(
        (key, endOffset) -> {
          Deque<Sample> samples = getPartition(key).samples;
          if (samples.size() == MAX_SAMPLE_COUNT
              || (!samples.isEmpty() && samples.getLast().endOffset == endOffset)) {
            samples.removeLast();
          }
          samples.add(new Sample(timeMillis, endOffset));
        });
  }

  /**
   * Takes the result of a poll.
   *
   * @param sentOffsets the offset after the last record that it returns, for the partitions that
   *     have one
   * @param readOffsets the offsets before which all records have been returned
   */
  synchronized void addPoll(
      Map<TopicPartition, Long> sentOffsets, Map<TopicPartition, Long> readOffsets) {
    sentOffsets.forEach(
        (key, offset) -> {
          Partition partition = getPartition(key);
          // The offsets of a topic that is created again begin anew.
          partition.acknowledgedOffset =
              offset <= partition.sentOffset ? 0 : partition.acknowledgedOffset;
          partition.sentOffset = offset;
        });
    readOffsets.forEach((key, offset) -> getPartition(key).readOffset = offset);
  }

  synchronized void acknowledge(TopicPartition key, long offset) {
    Partition partition = getPartition(key);
    partition.acknowledgedOffset = Math.max(partition.acknowledgedOffset, offset + 1);
  }

  /** Returns 0 if the partition has not been caught up yet. */
  synchronized long getCopiedMillis(TopicPartition key) {
    Partition partition = getPartition(key);
    while (!partition.samples.isEmpty()
        && partition.isCopied(partition.samples.getFirst().endOffset)) {
      partition.copiedMillis = partition.samples.removeFirst().timeMillis;
    }
    return partition.copiedMillis;
  }

  private Partition getPartition(TopicPartition key) {
    return partitions.computeIfAbsent(key, unused -> new Partition());
  }
}
