package dev.spillway.testkit.check;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Reads partitions of one topic from their current end with an unmodified {@link KafkaConsumer}.
 * Rows are parsed on a second thread, so parsing does not delay their receipt.
 */
public final class Subscriber implements AutoCloseable {
  private static final int MAX_POLL_RECORDS = 20_000;
  private static final int MAX_QUEUED_POLLS = 1024;
  private static final int MIN_SETUP_TIMEOUT_MILLIS = 300;

  /** The client notices a request timeout only when it wakes up. See journal/leadership.md. */
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

  private record PolledRecords(ConsumerRecords<byte[], byte[]> records, long receivedMicros) {}

  private final TopicLog log;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final BlockingQueue<PolledRecords> queue = new ArrayBlockingQueue<>(MAX_QUEUED_POLLS);
  private final AtomicLong blockedMicros = new AtomicLong();
  private volatile boolean hasLoadEnded;
  private List<Thread> threads = List.of();

  public Subscriber(Target target, TopicLog log) {
    this.log = log;
    int timeoutMillis = (int) Math.ceil(0.3 * target.requestTimeoutMillis());
    Map<String, Object> config =
        Map.ofEntries(
            Map.entry("auto.offset.reset", "none"),
            Map.entry("enable.auto.commit", false),
            Map.entry("allow.auto.create.topics", false),
            Map.entry("isolation.level", "read_committed"),
            Map.entry("max.poll.records", MAX_POLL_RECORDS),
            Map.entry("max.partition.fetch.bytes", 4 << 20),
            Map.entry("fetch.max.bytes", 16 << 20),
            Map.entry("fetch.max.wait.ms", target.requestTimeoutMillis() / 10),
            Map.entry("metadata.max.age.ms", target.requestTimeoutMillis() / 10),
            // Above retry.backoff.ms, so that another node is asked for metadata after a timeout.
            Map.entry("reconnect.backoff.ms", 60),
            Map.entry(
                "socket.connection.setup.timeout.ms",
                Math.max(MIN_SETUP_TIMEOUT_MILLIS, timeoutMillis)),
            Map.entry("request.timeout.ms", timeoutMillis));
    consumer =
        new KafkaConsumer<>(
            target.createKafkaConfig("consumer", config),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
  }

  /**
   * Assigns the partitions that equal {@code index} modulo {@code count}, and resolves their end.
   *
   * @return the number of partitions of the topic
   */
  public int seekToEnd(int index, int count, Duration timeout) throws IOException {
    try {
      int partitionCount = consumer.partitionsFor(log.getTopic(), timeout).size();
      if (partitionCount == 0) {
        throw new IOException(
            "topic " + log.getTopic() + " does not exist; deploy the SQL files of the workload");
      }
      List<TopicPartition> partitions =
          IntStream.range(0, partitionCount)
              .filter(partition -> partition % count == index)
              .mapToObj(partition -> new TopicPartition(log.getTopic(), partition))
              .toList();
      consumer.assign(partitions);
      consumer.seekToEnd(partitions);
      for (TopicPartition partition : partitions) {
        consumer.position(partition, timeout);
      }
      return partitionCount;
    } catch (KafkaException e) {
      throw new IOException("cannot read topic " + log.getTopic() + ": " + e.getMessage(), e);
    }
  }

  public void start(RunClock clock) {
    Thread.Builder builder = Thread.ofPlatform().daemon();
    threads =
        List.of(
            builder.name("subscriber-" + log.getTopic()).start(() -> pollRecords(clock)),
            builder.name("parser-" + log.getTopic()).start(this::storeRecords));
  }

  /** Returns how long the consumer has waited for the parser. That time counts as delay. */
  public long getBlockedMicros() {
    return blockedMicros.get();
  }

  /**
   * Another run's cluster may now take the addresses. Any row that is still missing is reported.
   */
  public void onLoadEnded() {
    hasLoadEnded = true;
  }

  private void pollRecords(RunClock clock) {
    try {
      while (true) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
        PolledRecords polled = new PolledRecords(records, clock.getMicros());
        if (!queue.offer(polled)) {
          queue.put(polled);
          blockedMicros.addAndGet(clock.getMicros() - polled.receivedMicros());
        }
      }
    } catch (InterruptedException | InterruptException e) {
      // Cleared, so that the consumer can be closed.
      Thread.interrupted();
    } catch (RuntimeException e) {
      if (!(hasLoadEnded && e instanceof AuthenticationException)) {
        log.violations.add(Violations.Kind.SUBSCRIBER_FAILURE, log.getTopic() + ": " + e);
      }
    } finally {
      closeConsumer();
    }
  }

  private void storeRecords() {
    try {
      while (true) {
        PolledRecords polled = queue.take();
        for (TopicPartition partition : polled.records().partitions()) {
          log.addRecords(polled.records().records(partition), polled.receivedMicros());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void closeConsumer() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  @Override
  public void close() {
    if (threads.isEmpty()) {
      closeConsumer();
    }
    threads.forEach(Thread::interrupt);
  }
}
