package dev.spillway.connect;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * Reads source partitions without skipping records at reused offsets.
 *
 * <p>A consumer does not tell a record's topic id. So the ids are read before the consumer is
 * opened and again after each poll, and its records are returned only if they are unchanged.
 */
final class SourceReader implements AutoCloseable {
  /** Keeps the lookups of a task below 50 per second. */
  private static final long MIN_LOOKUP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A consumer can wait for good at its position in a topic that was created again. */
  private static final long IDLE_LOOKUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** One lookup covers several polls, until their records reach this size. */
  private static final long MAX_READ_BYTES = 8 << 20;

  private static final int RECORD_OVERHEAD_BYTES = 500;

  /** What the reader needs from the source cluster and from the table. */
  interface Clusters {
    /** Creates a consumer of the source with {@code auto.offset.reset=earliest}. */
    Consumer<byte[], byte[]> createConsumer();

    /** Returns the ids of those {@code topics} that exist. */
    Map<String, Uuid> readTopicIds(Set<String> topics);

    /** Returns where to start each of the {@code partitions} of one topic. */
    Map<TopicPartition, Start> readStarts(
        String topic, Uuid topicId, List<TopicPartition> partitions);

    /** Returns whether retention or compaction can have removed the record at {@code offset}. */
    boolean mayHaveExpired(TopicPartition partition, long offset);
  }

  record IdentifiedRecord(Start start, RecordId id, ConsumerRecord<byte[], byte[]> record) {}

  private final Map<String, List<TopicPartition>> partitionsByTopic;
  private final Set<String> topics;
  private final Clusters clusters;
  private final LongSupplier nanoClock;
  private final Map<TopicPartition, PartitionCursor> cursors = new HashMap<>();
  private Optional<Consumer<byte[], byte[]>> openConsumer = Optional.empty();

  private Map<String, Uuid> topicIds = Map.of();

  /** The topics of the {@link #cursors}. One stays while a restarting source does not list it. */
  private final Map<String, Uuid> cursorTopicIds = new HashMap<>();

  private final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> uncheckedRecords =
      new HashMap<>();
  private long lookupNanos = System.nanoTime();
  private long fullLookupNanos = lookupNanos;

  SourceReader(Set<TopicPartition> partitions, Clusters clusters, LongSupplier nanoClock) {
    this.clusters = clusters;
    this.nanoClock = nanoClock;
    partitionsByTopic = partitions.stream().collect(Collectors.groupingBy(TopicPartition::topic));
    topics = partitionsByTopic.keySet();
  }

  /** A call that fails in the consumer or in a lookup can be repeated, and loses no record. */
  List<IdentifiedRecord> readRecords(Duration timeout) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(lookupNanos + MIN_LOOKUP_INTERVAL_NANOS - System.nanoTime());
    if (openConsumer.isEmpty()) {
      topicIds = readTopicIds(topics);
      if (topicIds.isEmpty()) {
        Thread.sleep(timeout.toMillis());
        return List.of();
      }
      openConsumer();
    }
    boolean isFullLookupDue = System.nanoTime() - fullLookupNanos >= IDLE_LOOKUP_INTERVAL_NANOS;
    if (uncheckedRecords.isEmpty() && !isFullLookupDue) {
      pollRecords(openConsumer.orElseThrow(), timeout);
    }
    Set<String> polledTopics =
        uncheckedRecords.keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet());
    if (!hasSameIds(isFullLookupDue ? topics : polledTopics)) {
      close();
      return List.of();
    }
    return takeNewRecords();
  }

  /**
   * Returns, by partition, the offset before which {@link #readRecords} has returned all records.
   */
  Map<TopicPartition, Long> getReadOffsets() {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (TopicPartition partition : openConsumer.map(Consumer::assignment).orElse(Set.of())) {
      try {
        offsets.put(partition, openConsumer.orElseThrow().position(partition, Duration.ZERO));
      } catch (TimeoutException e) {
        // The consumer is still validating the position.
      }
    }
    return offsets;
  }

  private List<IdentifiedRecord> takeNewRecords() {
    uncheckedRecords.forEach(
        (partition, polled) ->
            getCursor(partition)
                .checkRecord(
                    RecordId.forRecord(polled.get(0)),
                    offset -> clusters.mayHaveExpired(partition, offset)));
    long nowNanos = nanoClock.getAsLong();
    List<IdentifiedRecord> records = new ArrayList<>();
    uncheckedRecords.forEach(
        (partition, polled) -> {
          PartitionCursor cursor = getCursor(partition);
          if (cursor.needsCheck(nowNanos)) {
            cursor.seekConsumer(openConsumer.orElseThrow());
            return;
          }
          for (ConsumerRecord<byte[], byte[]> record : polled) {
            RecordId id = RecordId.forRecord(record);
            if (cursor.advanceTo(id, nowNanos)) {
              records.add(new IdentifiedRecord(cursor.getStart(), id, record));
            }
          }
        });
    uncheckedRecords.clear();
    return records;
  }

  private PartitionCursor getCursor(TopicPartition partition) {
    return Objects.requireNonNull(cursors.get(partition));
  }

  private void pollRecords(Consumer<byte[], byte[]> consumer, Duration timeout) {
    long byteCount = 0;
    ConsumerRecords<byte[], byte[]> records;
    do {
      records = consumer.poll(uncheckedRecords.isEmpty() ? timeout : Duration.ZERO);
      for (ConsumerRecord<byte[], byte[]> record : records) {
        uncheckedRecords
            .computeIfAbsent(
                new TopicPartition(record.topic(), record.partition()),
                partition -> new ArrayList<>())
            .add(record);
        byteCount +=
            (long) RECORD_OVERHEAD_BYTES
                + record.serializedKeySize()
                + record.serializedValueSize();
      }
    } while (!records.isEmpty() && byteCount < MAX_READ_BYTES);
  }

  private boolean hasSameIds(Set<String> checkedTopics) {
    if (checkedTopics.isEmpty()) {
      return true;
    }
    Map<String, Uuid> currentIds = readTopicIds(checkedTopics);
    return checkedTopics.stream()
        .allMatch(topic -> Objects.equals(currentIds.get(topic), topicIds.get(topic)));
  }

  private Map<String, Uuid> readTopicIds(Set<String> checkedTopics) {
    lookupNanos = System.nanoTime();
    Map<String, Uuid> ids = clusters.readTopicIds(checkedTopics);
    ids.forEach(
        (topic, id) -> {
          if (id.equals(Uuid.ZERO_UUID)) {
            throw new ConnectException(
                "the source topic %s has no topic id; use MirrorSourceConnector with ClearPartition"
                    .formatted(topic));
          }
        });
    if (checkedTopics.size() == topics.size()) {
      fullLookupNanos = System.nanoTime();
    }
    return ids;
  }

  private void startTopic(String topic, Uuid id) {
    clusters
        .readStarts(topic, id, Objects.requireNonNull(partitionsByTopic.get(topic)))
        .forEach(
            (partition, start) -> cursors.put(partition, new PartitionCursor(partition, start)));
    cursorTopicIds.put(topic, id);
  }

  private void openConsumer() {
    topicIds.forEach(
        (topic, id) -> {
          if (!id.equals(cursorTopicIds.get(topic))) {
            startTopic(topic, id);
          }
        });
    List<TopicPartition> partitions =
        cursors.keySet().stream()
            .filter(partition -> topicIds.containsKey(partition.topic()))
            .toList();
    Consumer<byte[], byte[]> consumer = clusters.createConsumer();
    openConsumer = Optional.of(consumer);
    consumer.assign(partitions);
    partitions.forEach(partition -> getCursor(partition).seekConsumer(consumer));
  }

  /** A later read continues after the last returned records, with a new consumer. */
  @Override
  public void close() {
    uncheckedRecords.clear();
    Optional<Consumer<byte[], byte[]>> closedConsumer = openConsumer;
    openConsumer = Optional.empty();
    closedConsumer.ifPresent(Consumer::close);
  }
}
