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

  interface TopicIdReader {
    /** Returns the ids of those {@code topics} that exist. */
    Map<String, Uuid> readTopicIds(Set<String> topics) throws InterruptedException;
  }

  record IdentifiedRecord(RecordId id, ConsumerRecord<byte[], byte[]> record) {}

  private final Set<TopicPartition> partitions;
  private final Set<String> topics;
  private final boolean startsAtEnd;
  private final Supplier<Consumer<byte[], byte[]>> consumerFactory;
  private final TopicIdReader topicIdReader;
  private final Function<TopicPartition, Optional<RecordId>> savedIdReader;
  private final Map<TopicPartition, RecordId> lastIds = new HashMap<>();
  private Optional<Consumer<byte[], byte[]>> openConsumer = Optional.empty();
  private Map<String, Uuid> topicIds = Map.of();
  private ConsumerRecords<byte[], byte[]> uncheckedRecords = ConsumerRecords.empty();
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
    topics = getTopics(partitions);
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
      uncheckedRecords = openConsumer.orElseThrow().poll(timeout);
    }
    if (!hasSameIds(isFullLookupDue ? topics : getTopics(uncheckedRecords.partitions()))) {
      close();
      return List.of();
    }
    List<IdentifiedRecord> records = new ArrayList<>(uncheckedRecords.count());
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
    uncheckedRecords = ConsumerRecords.empty();
    return records;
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
    if (checkedTopics.size() == topics.size()) {
      fullLookupNanos = System.nanoTime();
    }
    return ids;
  }

  private void openConsumer() {
    List<TopicPartition> existingPartitions =
        partitions.stream().filter(partition -> topicIds.containsKey(partition.topic())).toList();
    loadSavedIds(existingPartitions);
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

  private void seekPartition(Consumer<byte[], byte[]> consumer, TopicPartition partition) {
    RecordId lastId = lastIds.get(partition);
    if (lastId == null && startsAtEnd) {
      consumer.seekToEnd(List.of(partition));
    } else if (lastId == null || !lastId.topicId().equals(topicIds.get(partition.topic()))) {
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

  private static Set<String> getTopics(Set<TopicPartition> partitions) {
    return partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet());
  }

  /** A later read continues after the last returned records, with a new consumer. */
  @Override
  public void close() {
    uncheckedRecords = ConsumerRecords.empty();
    Optional<Consumer<byte[], byte[]>> closedConsumer = openConsumer;
    openConsumer = Optional.empty();
    closedConsumer.ifPresent(Consumer::close);
  }
}
