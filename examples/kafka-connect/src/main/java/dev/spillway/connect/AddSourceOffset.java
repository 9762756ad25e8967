package dev.spillway.connect;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.header.ConnectHeaders;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.transforms.Transformation;

/**
 * Labels each record of MirrorSourceConnector with its source offset, by which Spillway recognizes
 * it when Connect sends it again. The settings are those of an admin client of the source cluster.
 *
 * <p>The timestamp becomes a marker, which a node sees without decompressing the batch. The key
 * becomes the 8-byte id of the source partition, which also keeps its records in order. The only
 * header has four 8-byte numbers: the offset after the previous record that this task has sent from
 * that partition, or 0; the record's own offset; and the highest source timestamp that the task has
 * sent from that partition, without and with this record.
 */
public final class AddSourceOffset implements Transformation<SourceRecord> {
  /** "SPILLWAY" in ASCII. */
  private static final long MARKER_TIMESTAMP = 0x5350494C4C574159L;

  /**
   * A topic that is created again is assumed to need longer than this to outgrow a task's position.
   */
  private static final long MAX_TOPIC_ID_AGE_NANOS = 1_000_000_000;

  /** Keeps the lookups of a task with many topics below 50 per second. */
  private static final long AGE_NANOS_PER_TOPIC = 20_000_000;

  private record TopicId(Uuid id, long readNanos) {}

  private record Position(
      Map<String, ?> sourceOffset,
      Uuid topicId,
      long sourceId,
      long requiredOffset,
      long offset,
      long requiredTimestamp,
      long maxTimestamp) {}

  private final Map<Map<String, ?>, Position> positionsByPartition = new HashMap<>();
  private final Map<String, Object> adminSettings = new HashMap<>();
  private final Map<String, TopicId> topicIdsByName = new HashMap<>();
  private final Function<String, Uuid> topicIdReader;
  private final LongSupplier nanoClock;
  private Optional<Admin> openAdmin = Optional.empty();

  public AddSourceOffset() {
    topicIdReader = this::fetchTopicId;
    nanoClock = System::nanoTime;
  }

  AddSourceOffset(Function<String, Uuid> topicIdReader, LongSupplier nanoClock) {
    this.topicIdReader = topicIdReader;
    this.nanoClock = nanoClock;
  }

  @Override
  public SourceRecord apply(SourceRecord record) {
    Position position = computePosition(record);
    positionsByPartition.put(record.sourcePartition(), position);
    ByteBuffer offsets = ByteBuffer.allocate(4 * Long.BYTES);
    offsets.putLong(position.requiredOffset()).putLong(position.offset());
    offsets.putLong(position.requiredTimestamp()).putLong(position.maxTimestamp());
    return record.newRecord(
        record.topic(),
        null,
        Schema.BYTES_SCHEMA,
        ByteBuffer.allocate(Long.BYTES).putLong(position.sourceId()).array(),
        record.valueSchema(),
        record.value(),
        MARKER_TIMESTAMP,
        new ConnectHeaders().addBytes("offsets", offsets.array()));
  }

  @SuppressWarnings("ReferenceEquality") // a recreated topic can have an equal offset
  private Position computePosition(SourceRecord record) {
    Map<String, ?> partition = record.sourcePartition();
    long offset = ((Number) getMember(record.sourceOffset(), "offset")).longValue();
    Position previous = positionsByPartition.get(partition);
    if (previous != null && record.sourceOffset() == previous.sourceOffset()) {
      // Connect transforms a record again after a retriable failure of send().
      return previous;
    }
    long timestamp = Math.max(0, Objects.requireNonNullElse(record.timestamp(), 0L));
    boolean isSuccessor = previous != null && offset > previous.offset();
    Uuid topicId = getTopicId(getMember(partition, "topic").toString(), isSuccessor);
    if (previous != null && isSuccessor) {
      if (!topicId.equals(previous.topicId())) {
        throw new ConnectException(
            "the topic of %s was created again, and offset %d may skip its first records; stop the connector and reset its offsets"
                .formatted(partition, offset));
      }
      return new Position(
          record.sourceOffset(),
          topicId,
          previous.sourceId(),
          previous.offset() + 1,
          offset,
          previous.maxTimestamp(),
          Math.max(timestamp, previous.maxTimestamp()));
    }
    if (previous != null && topicId.equals(previous.topicId())) {
      throw new ConnectException(
          "the source partition %s was truncated: offset %d follows %d; restart the task"
              .formatted(partition, offset, previous.offset()));
    }
    return new Position(
        record.sourceOffset(),
        topicId,
        computeSourceId(partition, topicId),
        0,
        offset,
        0,
        timestamp);
  }

  private Uuid getTopicId(String topic, boolean mayUseCache) {
    long maxAgeNanos = MAX_TOPIC_ID_AGE_NANOS + topicIdsByName.size() * AGE_NANOS_PER_TOPIC;
    TopicId cached = topicIdsByName.get(topic);
    if (mayUseCache && cached != null && nanoClock.getAsLong() - cached.readNanos() < maxAgeNanos) {
      return cached.id();
    }
    Uuid id = topicIdReader.apply(topic);
    if (id == null || id.equals(Uuid.ZERO_UUID)) {
      throw new ConnectException(
          "the source topic "
              + topic
              + " has no topic id, which AddSourceOffset needs; use ClearPartition instead");
    }
    topicIdsByName.put(topic, new TopicId(id, nanoClock.getAsLong()));
    return id;
  }

  /** The id covers the topic's id, because a topic that is created again reuses its offsets. */
  private static long computeSourceId(Map<String, ?> partition, Uuid topicId) {
    String name =
        getMember(partition, "cluster")
            + "/"
            + getMember(partition, "topic")
            + "/"
            + topicId
            + "/"
            + getMember(partition, "partition");
    UUID hash = UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }

  private Uuid fetchTopicId(String topic) {
    Admin admin = openAdmin.orElseGet(() -> Admin.create(adminSettings));
    openAdmin = Optional.of(admin);
    try {
      var descriptions = admin.describeTopics(List.of(topic)).allTopicNames().get();
      return Objects.requireNonNull(descriptions.get(topic)).topicId();
    } catch (ExecutionException e) {
      TopicId cached = topicIdsByName.get(topic);
      if (cached != null && e.getCause() instanceof UnknownTopicOrPartitionException) {
        // The record was fetched before its topic was deleted.
        return cached.id();
      }
      String message = "cannot read the id of the source topic " + topic;
      throw e.getCause() instanceof TimeoutException
          ? new RetriableException(message, e)
          : new ConnectException(message, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ConnectException("interrupted while reading the id of the topic " + topic, e);
    }
  }

  private static Object getMember(Map<String, ?> members, String name) {
    Object value = members == null ? null : members.get(name);
    if (value == null) {
      throw new ConnectException(
          "the record has no source " + name + "; AddSourceOffset needs MirrorSourceConnector");
    }
    return value;
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef()
        .define(
            AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG,
            ConfigDef.Type.LIST,
            ConfigDef.Importance.HIGH,
            "The addresses of the source cluster");
  }

  @Override
  public void configure(Map<String, ?> settings) {
    adminSettings.putAll(settings);
  }

  @Override
  public void close() {
    openAdmin.ifPresent(admin -> admin.close(Duration.ZERO));
  }
}
