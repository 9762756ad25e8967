package dev.spillway.connect;

import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;

/** A task's clients of the source cluster and of Spillway. */
final class KafkaClusters implements SourceReader.Clusters, AutoCloseable {
  /** Spillway gives a table's positions as the offsets of a group, with a topic per source id. */
  private static final String GROUP_PREFIX = "__spillway_sources:";

  private final Map<String, Object> consumerSettings;
  private final Admin source;
  private final Admin target;
  private final StartResolver resolver;
  private final UnaryOperator<String> tableNameResolver;
  private final CopyProgress progress;

  /** By topic, the source's partitions at the last lookup. */
  private final Map<String, Integer> partitionCounts = new ConcurrentHashMap<>();

  /** By topic, the partitions that its table has been told of. */
  private final Map<String, Integer> reportedPartitionCounts = new ConcurrentHashMap<>();

  KafkaClusters(
      Map<String, Object> consumerSettings,
      Admin source,
      Admin target,
      StartResolver resolver,
      UnaryOperator<String> tableNameResolver,
      CopyProgress progress) {
    this.consumerSettings = consumerSettings;
    this.source = source;
    this.target = target;
    this.resolver = resolver;
    this.tableNameResolver = tableNameResolver;
    this.progress = progress;
  }

  @Override
  public Consumer<byte[], byte[]> createConsumer() {
    var deserializer = new ByteArrayDeserializer();
    return new KafkaConsumer<>(consumerSettings, deserializer, deserializer);
  }

  @Override
  public Map<String, Uuid> readTopicIds(Set<String> topics) {
    Map<String, Uuid> ids = new HashMap<>();
    for (var entry : source.describeTopics(topics).topicNameValues().entrySet()) {
      try {
        var topic = awaitResult(entry.getValue(), "the id of the topic " + entry.getKey());
        ids.put(entry.getKey(), Objects.requireNonNullElse(topic.topicId(), Uuid.ZERO_UUID));
        partitionCounts.put(entry.getKey(), topic.partitions().size());
      } catch (RetriableException e) {
        if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
          throw e;
        }
      }
    }
    return ids;
  }

  @Override
  public Map<TopicPartition, Start> readStarts(
      String topic, Uuid topicId, List<TopicPartition> partitions) {
    String table = tableNameResolver.apply(topic);
    Map<TopicPartition, TopicPartition> partitionsByKey =
        partitions.stream()
            .collect(
                Collectors.toMap(
                    partition -> createKey(partition, topicId), partition -> partition));
    var request = new ListConsumerGroupOffsetsSpec().topicPartitions(partitionsByKey.keySet());
    Map<TopicPartition, OffsetAndMetadata> positions =
        awaitResult(
            target
                .listConsumerGroupOffsets(Map.of(GROUP_PREFIX + table, request))
                .partitionsToOffsetAndMetadata(),
            "the positions of the table " + table);
    Map<TopicPartition, Start> starts = new HashMap<>();
    partitionsByKey.forEach(
        (key, partition) ->
            starts.put(
                partition,
                resolver.resolveStart(
                    partition,
                    topicId,
                    table,
                    Optional.ofNullable(positions.get(key)),
                    () -> readOffset(partition, OffsetSpec.latest()))));
    // Before the first record, the watermark must wait for the partitions of all tasks.
    commitCopiedTimes(topic, Map.of(), 0);
    starts.forEach(
        (partition, start) ->
            progress.startPartition(
                partition,
                new CopyProgress.Position(
                    start.sourceId(), start.generation(), start.requiredOffset())));
    return starts;
  }

  @Override
  public boolean mayHaveExpired(TopicPartition partition, long offset) {
    if (offset < readOffset(partition, OffsetSpec.earliest())) {
      return true;
    }
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, partition.topic());
    var configs =
        awaitResult(
            source.describeConfigs(List.of(topic)).all(), "the settings of " + topic.name());
    return Objects.requireNonNull(configs.get(topic))
        .get(TopicConfig.CLEANUP_POLICY_CONFIG)
        .value()
        .contains(TopicConfig.CLEANUP_POLICY_COMPACT);
  }

  /** Returns the offsets up to which the task's consumer could read now. */
  Map<TopicPartition, Long> readEndOffsets(List<TopicPartition> partitions) {
    String isolation =
        consumerSettings
            .getOrDefault(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_uncommitted")
            .toString();
    var result =
        source.listOffsets(
            partitions.stream()
                .collect(
                    Collectors.toMap(partition -> partition, partition -> OffsetSpec.latest())),
            new ListOffsetsOptions(IsolationLevel.valueOf(isolation.toUpperCase(Locale.ROOT))));
    return awaitResult(result.all(), "the end offsets").entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
  }

  /**
   * Also reports the partitions of {@code topic} that are new to its table, as not copied. Returns
   * false if that table does not exist, or has no WATERMARK.
   */
  boolean commitCopiedTimes(String topic, Map<TopicPartition, CopyProgress.Report> reports) {
    return commitCopiedTimes(topic, reports, reportedPartitionCounts.getOrDefault(topic, 0));
  }

  private boolean commitCopiedTimes(
      String topic, Map<TopicPartition, CopyProgress.Report> reports, int firstNewIndex) {
    String table = tableNameResolver.apply(topic);
    int partitionCount = partitionCounts.getOrDefault(topic, 0);
    Map<TopicPartition, CopyProgress.Report> allReports = new HashMap<>(reports);
    for (int index = firstNewIndex; index < partitionCount; index++) {
      allReports.putIfAbsent(new TopicPartition(topic, index), CopyProgress.Report.NOT_COPIED);
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    // The id omits that of the topic, so that the watermark does not wait for a deleted one.
    allReports.forEach(
        (partition, report) -> offsets.put(createKey(partition, Uuid.ZERO_UUID), encode(report)));
    try {
      awaitResult(
          target.alterConsumerGroupOffsets(GROUP_PREFIX + table, offsets).all(),
          "the watermark of the table " + table);
      reportedPartitionCounts.put(topic, partitionCount);
      return true;
    } catch (ConnectException e) {
      if (e.getCause() instanceof GroupIdNotFoundException) {
        return false;
      }
      throw e;
    }
  }

  private static OffsetAndMetadata encode(CopyProgress.Report report) {
    CopyProgress.Position position = report.position();
    return new OffsetAndMetadata(
        report.copiedMillis(),
        position.sourceId() + "," + position.generation() + "," + position.endOffset());
  }

  private TopicPartition createKey(TopicPartition partition, Uuid topicId) {
    return new TopicPartition(
        HexFormat.of().toHexDigits(resolver.computeSourceId(partition, topicId)), 0);
  }

  private long readOffset(TopicPartition partition, OffsetSpec spec) {
    var result = source.listOffsets(Map.of(partition, spec)).partitionResult(partition);
    return awaitResult(result, "the offsets of " + partition).offset();
  }

  /** A table that does not exist yet is an unknown group, and is worth a retry. */
  private static <T> T awaitResult(KafkaFuture<T> future, String subject) {
    try {
      return future.toCompletionStage().toCompletableFuture().join();
    } catch (CompletionException e) {
      Throwable cause = e.getCause();
      throw cause instanceof org.apache.kafka.common.errors.RetriableException
              || cause instanceof GroupIdNotFoundException
          ? new RetriableException("cannot read " + subject, cause)
          : new ConnectException("cannot read " + subject, cause);
    }
  }

  @Override
  public void close() {
    source.close(Duration.ZERO);
    target.close(Duration.ZERO);
  }
}
