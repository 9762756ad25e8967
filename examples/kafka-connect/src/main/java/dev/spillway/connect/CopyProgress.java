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

  /** The table has all records of a source before {@code endOffset}, unless it has lost them. */
  record Position(long sourceId, int generation, long endOffset) {
    static final Position NONE = new Position(0, 0, 0);
  }

  /**
   * @param copiedMillis 0 if the partition has not been caught up yet
   * @param position that time is true only for a table that has reached it
   */
  record Report(long copiedMillis, Position position) {
    static final Report NOT_COPIED = new Report(0, Position.NONE);
  }

  private static final class Partition {
    final Deque<Sample> samples = new ArrayDeque<>();
    long readOffset = -1;
    long unfinishedCount;
    Position position = Position.NONE;
    long copiedMillis;

    /** Transaction markers, aborted records and filtered records never reach the table. */
    boolean isCopied(long endOffset) {
      return position.endOffset >= endOffset || (readOffset >= endOffset && unfinishedCount == 0);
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

  /** Takes the table's position when the task starts a partition, or a topic of the same name. */
  synchronized void startPartition(TopicPartition key, Position position) {
    Partition partition = getPartition(key);
    partition.position = position;
    partition.readOffset = -1;
    partition.samples.clear();
  }

  /**
   * Takes the result of a poll.
   *
   * @param recordCounts the records that it returns
   * @param readOffsets the offsets before which all records have been returned
   */
  synchronized void addPoll(
      Map<TopicPartition, Long> recordCounts, Map<TopicPartition, Long> readOffsets) {
    recordCounts.forEach((key, count) -> getPartition(key).unfinishedCount += count);
    readOffsets.forEach((key, offset) -> getPartition(key).readOffset = offset);
  }

  /** Takes a record that the table has stored, and that ends at {@code position}. */
  synchronized void acknowledge(TopicPartition key, Position position) {
    Partition partition = getPartition(key);
    partition.unfinishedCount--;
    if (position.sourceId == partition.position.sourceId
        && position.endOffset > partition.position.endOffset) {
      partition.position = position;
    }
  }

  /** Takes a record that a transformation has dropped. Earlier ones can still be in flight. */
  synchronized void skipRecord(TopicPartition key) {
    getPartition(key).unfinishedCount--;
  }

  synchronized Report createReport(TopicPartition key) {
    Partition partition = getPartition(key);
    while (!partition.samples.isEmpty()
        && partition.isCopied(partition.samples.getFirst().endOffset)) {
      partition.copiedMillis = partition.samples.removeFirst().timeMillis;
    }
    return new Report(partition.copiedMillis, partition.position);
  }

  private Partition getPartition(TopicPartition key) {
    return partitions.computeIfAbsent(key, unused -> new Partition());
  }
}
