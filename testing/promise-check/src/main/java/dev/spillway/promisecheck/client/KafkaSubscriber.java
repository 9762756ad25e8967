package dev.spillway.promisecheck.client;

import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.View;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Follows every topic with stock consumers: one with assigned partitions, or a group's members. */
final class KafkaSubscriber {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(2);
  private static final long MEAN_MEMBER_LIFETIME_MILLIS = 60_000;

  private final Session session;
  private final String name;
  private final Map<TopicPartition, Long> nextOffsets = new ConcurrentHashMap<>();
  private final AtomicInteger assignmentCount = new AtomicInteger();

  KafkaSubscriber(Session session, String name) {
    this.session = session;
    this.name = name;
  }

  boolean hasReached(Map<TopicPartition, Long> endOffsets) {
    return endOffsets.entrySet().stream()
        .allMatch(end -> nextOffsets.getOrDefault(end.getKey(), 0L) >= end.getValue());
  }

  static List<TopicPartition> listPartitions(Session session) {
    try (var consumer = createConsumer(session, Map.of())) {
      return View.listTopics().stream()
          .flatMap(topic -> consumer.partitionsFor(topic).stream())
          .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
          .toList();
    }
  }

  /** Looks up every partition of every view at each time at which all views start a window. */
  static void lookUpOffsets(Session session, List<TopicPartition> partitions, long horizonMillis) {
    List<String> viewTopics = Arrays.stream(View.values()).map(View::getTopic).toList();
    try (var consumer = createConsumer(session, Map.of())) {
      for (long timestamp = View.LONGEST_STEP.getStepStart(session.startMillis);
          timestamp <= horizonMillis;
          timestamp += View.LONGEST_STEP.getStepMillis()) {
        var timestamps = new HashMap<TopicPartition, Long>();
        for (TopicPartition partition : partitions) {
          if (viewTopics.contains(partition.topic())) {
            timestamps.put(partition, timestamp);
          }
        }
        Map<TopicPartition, OffsetAndTimestamp> answers = consumer.offsetsForTimes(timestamps);
        for (TopicPartition partition : timestamps.keySet()) {
          OffsetAndTimestamp answer = answers.get(partition);
          long offset = answer == null ? Entry.NO_OFFSET : answer.offset();
          session.record(
              new Entry.OffsetLookup(partition.topic(), partition.partition(), timestamp, offset));
        }
      }
    }
  }

  /** Reads without an offset reset, so that an offset which disappears ends the consumer. */
  void runAssigned(List<TopicPartition> partitions) {
    session.record(new Entry.Reader(name, Entry.ReaderKind.ASSIGNED));
    try (var consumer = createConsumer(session, Map.of("auto.offset.reset", "none"))) {
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      while (session.isRunning()) {
        recordRows(name, consumer.poll(POLL_TIMEOUT));
      }
    }
  }

  /** Runs one group member after another, so that committed offsets are read back. */
  void runGroupMembers() {
    Map<String, Object> config =
        Map.of(
            "group.id",
            name,
            "auto.offset.reset",
            "earliest",
            "enable.auto.commit",
            false,
            "session.timeout.ms",
            6000,
            "heartbeat.interval.ms",
            500);
    while (session.isRunning()) {
      long endMillis =
          System.currentTimeMillis()
              + ThreadLocalRandom.current().nextLong(2 * MEAN_MEMBER_LIFETIME_MILLIS);
      try (var consumer = createConsumer(session, config)) {
        var member = new Member();
        consumer.subscribe(View.listTopics(), member);
        while (session.isRunning() && System.currentTimeMillis() < endMillis) {
          ConsumerRecords<String, String> records = consumer.poll(POLL_TIMEOUT);
          recordRows(member.readerName, records);
          if (!records.isEmpty()) {
            commitOffsets(consumer, records);
          }
        }
      }
    }
  }

  private void commitOffsets(
      KafkaConsumer<String, String> consumer, ConsumerRecords<String, String> records) {
    try {
      consumer.commitSync(records.nextOffsets(), COMMIT_TIMEOUT);
    } catch (TimeoutException | CommitFailedException | RebalanceInProgressException _) {
      return; // An unconfirmed commit promises nothing.
    }
    records
        .nextOffsets()
        .forEach(
            (partition, next) ->
                session.record(
                    new Entry.Commit(partition.topic(), partition.partition(), next.offset())));
  }

  private void recordRows(String readerName, ConsumerRecords<String, String> records) {
    for (TopicPartition partition : records.partitions()) {
      List<Entry.Row> rows =
          records.records(partition).stream()
              .map(record -> new Entry.Row(record.offset(), record.timestamp(), record.value()))
              .toList();
      session.record(
          new Entry.Fetch(
              readerName,
              partition.topic(),
              partition.partition(),
              rows,
              System.currentTimeMillis()));
      nextOffsets.merge(partition, rows.getLast().offset() + 1, Math::max);
    }
  }

  private static KafkaConsumer<String, String> createConsumer(
      Session session, Map<String, Object> overrides) {
    Map<String, Object> config = session.createKafkaConfig();
    config.put("fetch.max.wait.ms", 50);
    config.put("max.poll.records", 20_000);
    config.putAll(overrides);
    return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  /** The default assignor revokes every partition, so each assignment is a new reader. */
  private final class Member implements ConsumerRebalanceListener {
    private String readerName = "";

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      readerName = name + "-" + assignmentCount.incrementAndGet();
      session.record(new Entry.Reader(readerName, Entry.ReaderKind.GROUP));
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}
  }
}
