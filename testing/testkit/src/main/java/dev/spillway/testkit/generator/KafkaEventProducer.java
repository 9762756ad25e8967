package dev.spillway.testkit.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.EventEncoder;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.ProducerSettings;
import dev.spillway.testkit.workload.ProducerSettings.Partitioning;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Sends events with an unmodified, idempotent {@link KafkaProducer}. */
public final class KafkaEventProducer implements EventProducer {
  /**
   * The record timestamp. The client reports it back if the acknowledgement has no arrival time, so
   * it must be a value that no server reports.
   */
  private static final long CREATE_TIME = 0;

  private final KafkaProducer<byte[], byte[]> producer;
  private final EventGenerator generator;
  private final AckLog acks;
  private final String tableName;
  private final Partitioning partitioning;
  private final @Nullable Integer partition;

  /** The leader of each partition. It is read again after an acknowledgement, so once per batch. */
  private int[] leaderIds = new int[0];

  private volatile boolean areLeadersStale = true;
  private @Nullable RunClock clock;
  private @Nullable EventEncoder encoder;

  KafkaEventProducer(Target target, EventGenerator generator, int producerIndex, AckLog acks) {
    ProducerSettings settings = generator.getSpec().producers();
    this.generator = generator;
    this.acks = acks;
    producer = createProducer(target, settings);
    partitioning = settings.partitioning();
    tableName = target.getTableName();
    int partitionCount = producer.partitionsFor(tableName).size();
    partition =
        settings.partitioning() == Partitioning.FIXED ? producerIndex % partitionCount : null;
  }

  /** Returns an idempotent producer that retries without a limit. */
  public static KafkaProducer<byte[], byte[]> createProducer(
      Target target, ProducerSettings settings) {
    Map<String, Object> config = new HashMap<>();
    config.put("enable.idempotence", true);
    config.put("compression.type", settings.compression().name().toLowerCase(Locale.ROOT));
    config.put("compression.zstd.level", 1);
    config.put("compression.gzip.level", 1);
    config.put("linger.ms", settings.lingerMillis());
    config.put("batch.size", 128 << 10);
    // The buffer's content is still sent after the stop, so its size bounds the remaining time.
    config.put("buffer.memory", settings.stopsAtEnd() ? 8L << 20 : 64L << 20);
    config.put("delivery.timeout.ms", Integer.MAX_VALUE);
    config.put("max.block.ms", Long.MAX_VALUE);
    config.put("partitioner.availability.timeout.ms", target.requestTimeoutMillis() / 4L);
    return new KafkaProducer<>(
        target.createKafkaConfig("producer", config),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  @Override
  public void start(RunClock runClock) {
    clock = runClock;
    encoder = new EventEncoder(generator.getSpec().events(), runClock.startEpochMicros() / 1000);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the outcome.
  public void sendEvent(long eventIndex) {
    Event event = generator.generateEvent(eventIndex);
    byte[] key = createKey(event.viewerId());
    byte[] value = requireNonNull(encoder).encodeEvent(event);
    int[] sendLeaderIds = getLeaderIds();
    producer.send(
        new ProducerRecord<>(tableName, partition, CREATE_TIME, key, value),
        (metadata, failure) -> {
          if (failure != null) {
            acks.recordFailure(1, failure.toString());
          } else if (metadata.timestamp() <= CREATE_TIME) {
            acks.recordFailure(1, "the acknowledgement has no LogAppendTime");
          } else {
            acks.recordAck(
                eventIndex,
                1,
                metadata.timestamp(),
                requireNonNull(clock).getMicros(),
                sendLeaderIds[metadata.partition() % sendLeaderIds.length]);
            if (!areLeadersStale) {
              areLeadersStale = true;
            }
          }
        });
  }

  private int[] getLeaderIds() {
    if (areLeadersStale) {
      areLeadersStale = false;
      List<PartitionInfo> partitions = producer.partitionsFor(tableName);
      leaderIds = new int[partitions.size()];
      for (PartitionInfo info : partitions) {
        leaderIds[info.partition()] = info.leader() == null ? -1 : info.leader().id();
      }
    }
    return leaderIds;
  }

  @Override
  public long getRetryCount() {
    return producer.metrics().entrySet().stream()
        .filter(entry -> entry.getKey().group().equals("producer-metrics"))
        .filter(entry -> entry.getKey().name().equals("record-retry-total"))
        .mapToLong(entry -> ((Number) entry.getValue().metricValue()).longValue())
        .sum();
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private byte @Nullable [] createKey(long viewerId) {
    return switch (partitioning) {
      case STICKY, FIXED -> null;
      case KEYED -> Long.toString(viewerId).getBytes(US_ASCII);
      case HOT_KEY -> Long.toString(viewerId % 2 == 0 ? 0 : viewerId).getBytes(US_ASCII);
    };
  }
}
