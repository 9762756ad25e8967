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
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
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

  interface TopicIdReader {
    /** Returns the ids of those {@code topics} that exist. */
    Map<String, Uuid> readTopicIds(Set<String> topics) throws InterruptedException;
  }

  record IdentifiedRecord(RecordId id, ConsumerRecord<byte[], byte[]> record) {}

  private final Set<TopicPartition> partitions;
  private final Set<String> topics;
  private boolean startsAtEnd;
  private final Supplier<Consumer<byte[], byte[]>> consumerFactory;
  private final TopicIdReader topicIdReader;
  private final Function<TopicPartition, Optional<RecordId>> savedIdReader;
  private final Map<TopicPartition, RecordId> lastIds = new HashMap<>();
  private Optional<Consumer<byte[], byte[]>> openConsumer = Optional.empty();
  private Map<String, Uuid> topicIds = Map.of();
  private final List<ConsumerRecord<byte[], byte[]>> uncheckedRecords = new ArrayList<>();
  private long lookupNanos = System.nanoTime();
  private long fullLookupNanos = lookupNanos;

  /**
   * @param startsAtEnd whether a partition without a saved offset starts at its end
   * @param consumerFactory creates consumers with {@code auto.offset.reset=earliest}
   * @param savedIdReader returns the saved offset of a partition
   */
  SourceReader(
      Set<TopicPartition> partitions,
      boolean startsAtEnd,
      Supplier<Consumer<byte[], byte[]>> consumerFactory,
      TopicIdReader topicIdReader,
      Function<TopicPartition, Optional<RecordId>> savedIdReader) {
    this.partitions = partitions;
    this.startsAtEnd = startsAtEnd;
    this.consumerFactory = consumerFactory;
    this.topicIdReader = topicIdReader;
    this.savedIdReader = savedIdReader;
    topics = partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet());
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
        uncheckedRecords.stream().map(ConsumerRecord::topic).collect(Collectors.toSet());
    if (!hasSameIds(isFullLookupDue ? topics : polledTopics)) {
      close();
      return List.of();
    }
    List<IdentifiedRecord> records = new ArrayList<>(uncheckedRecords.size());
    for (ConsumerRecord<byte[], byte[]> record : uncheckedRecords) {
      var partition = new TopicPartition(record.topic(), record.partition());
      var id = RecordId.forRecord(Objects.requireNonNull(topicIds.get(record.topic())), record);
      RecordId lastId = lastIds.get(partition);
      if (!id.equals(lastId)) {
        if (lastId != null) {
          checkSuccessor(partition, lastId, id);
        }
        lastIds.put(partition, id);
        records.add(new IdentifiedRecord(id, record));
      }
    }
    uncheckedRecords.clear();
    return records;
  }

  private void pollRecords(Consumer<byte[], byte[]> consumer, Duration timeout) {
    long byteCount = 0;
    ConsumerRecords<byte[], byte[]> records;
    do {
      records = consumer.poll(uncheckedRecords.isEmpty() ? timeout : Duration.ZERO);
      for (ConsumerRecord<byte[], byte[]> record : records) {
        uncheckedRecords.add(record);
        byteCount +=
            (long) RECORD_OVERHEAD_BYTES
                + record.serializedKeySize()
                + record.serializedValueSize();
      }
    } while (!records.isEmpty() && byteCount < MAX_READ_BYTES);
  }

  private static void checkSuccessor(TopicPartition partition, RecordId lastId, RecordId id) {
    if (lastId.topicId().equals(id.topicId())
        && id.offset() <= lastId.offset()
        && id.leaderEpoch() <= lastId.leaderEpoch()) {
      throw new ConnectException(
          ("the source partition %s was rolled back: offset %d of leader epoch %d follows another"
                  + " record at offset %d of epoch %d; stop the connector and reset its offsets")
              .formatted(
                  partition, id.offset(), id.leaderEpoch(), lastId.offset(), lastId.leaderEpoch()));
    }
  }

  private boolean hasSameIds(Set<String> checkedTopics) throws InterruptedException {
    if (checkedTopics.isEmpty()) {
      return true;
    }
    Map<String, Uuid> currentIds = readTopicIds(checkedTopics);
    return checkedTopics.stream()
        .allMatch(topic -> Objects.equals(currentIds.get(topic), topicIds.get(topic)));
  }

  private Map<String, Uuid> readTopicIds(Set<String> checkedTopics) throws InterruptedException {
    lookupNanos = System.nanoTime();
    Map<String, Uuid> ids = topicIdReader.readTopicIds(checkedTopics);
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

  private void openConsumer() {
    List<TopicPartition> existingPartitions =
        partitions.stream().filter(partition -> topicIds.containsKey(partition.topic())).toList();
    loadSavedIds(existingPartitions);
    if (startsAtEnd) {
      loadEndOffsets(existingPartitions);
      startsAtEnd = false;
    }
    Consumer<byte[], byte[]> consumer = consumerFactory.get();
    openConsumer = Optional.of(consumer);
    consumer.assign(existingPartitions);
    existingPartitions.forEach(partition -> seekPartition(consumer, partition));
  }

  /** An offset without a topic id belongs to a former topic if another offset of its topic does. */
  private void loadSavedIds(List<TopicPartition> existingPartitions) {
    Map<TopicPartition, RecordId> savedIds = new HashMap<>();
    Map<String, Uuid> assumedTopicIds = new HashMap<>(topicIds);
    for (TopicPartition partition : existingPartitions) {
      if (!lastIds.containsKey(partition)) {
        savedIdReader.apply(partition).ifPresent(id -> savedIds.put(partition, id));
      }
    }
    savedIds.forEach(
        (partition, id) -> {
          if (id.hasTopicId() && !id.topicId().equals(topicIds.get(partition.topic()))) {
            assumedTopicIds.put(partition.topic(), id.topicId());
          }
        });
    savedIds.forEach(
        (partition, id) ->
            lastIds.put(
                partition,
                id.hasTopicId()
                    ? id
                    : id.withTopicId(
                        Objects.requireNonNull(assumedTopicIds.get(partition.topic())))));
  }

  /** Fixes where the partitions without a saved offset start, also for a later consumer. */
  private void loadEndOffsets(List<TopicPartition> existingPartitions) {
    try (Consumer<byte[], byte[]> consumer = consumerFactory.get()) {
      consumer
          .endOffsets(
              existingPartitions.stream()
                  .filter(partition -> !lastIds.containsKey(partition))
                  .toList())
          .forEach(
              (partition, endOffset) -> {
                Uuid topicId = Objects.requireNonNull(topicIds.get(partition.topic()));
                lastIds.put(
                    partition,
                    new RecordId(topicId, RecordId.UNKNOWN, endOffset - 1, RecordId.UNKNOWN));
              });
    }
  }

  private void seekPartition(Consumer<byte[], byte[]> consumer, TopicPartition partition) {
    RecordId lastId = lastIds.get(partition);
    if (lastId == null || !lastId.topicId().equals(topicIds.get(partition.topic()))) {
      consumer.seekToBeginning(List.of(partition));
    } else if (lastId.checksum() == RecordId.UNKNOWN) {
      consumer.seek(partition, lastId.offset() + 1);
    } else {
      // The last record is read again for comparison. With its epoch, the consumer asks the leader
      // whether the log has diverged before it, and then continues at that offset.
      Optional<Integer> epoch = Optional.of(lastId.leaderEpoch()).filter(value -> value >= 0);
      consumer.seek(partition, new OffsetAndMetadata(lastId.offset(), epoch, ""));
    }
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
