package dev.spillway.connect;

import dev.spillway.connect.SourceReader.IdentifiedRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.header.ConnectHeaders;
import org.apache.kafka.connect.mirror.MirrorSourceTaskConfig;
import org.apache.kafka.connect.mirror.ReplicationPolicy;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;

/**
 * Copies partitions as Kafka's MirrorSourceTask does, with its settings and its saved offsets, but
 * gives each record a {@link RecordId} as its source offset.
 */
@SuppressWarnings("NullAway.Init") // Connect calls start() first
public final class TopicSourceTask extends SourceTask {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final int LOOKUP_TIMEOUT_MILLIS = 10_000;

  private String clusterAlias;
  private ReplicationPolicy replicationPolicy;
  private Admin admin;
  private SourceReader reader;

  @Override
  public String version() {
    return new TopicSourceConnector().version();
  }

  @Override
  public synchronized void start(Map<String, String> settings) {
    var config = new MirrorSourceTaskConfig(settings);
    clusterAlias = config.getString("source.cluster.alias");
    replicationPolicy =
        config.getConfiguredInstance("replication.policy.class", ReplicationPolicy.class);
    Map<String, Object> consumerSettings = getClientSettings(config, "consumer.");
    consumerSettings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    consumerSettings.putIfAbsent(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    Object resetPolicy = consumerSettings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    if (resetPolicy != null && !Set.of("earliest", "latest").contains(resetPolicy.toString())) {
      throw new ConnectException(
          "source.consumer.auto.offset.reset must be earliest or latest, not " + resetPolicy);
    }
    var deserializer = new ByteArrayDeserializer();
    admin = Admin.create(getClientSettings(config, "admin."));
    reader =
        new SourceReader(
            config.getList("task.assigned.partitions").stream()
                .map(TopicSourceTask::parsePartition)
                .collect(Collectors.toSet()),
            "latest".equals(resetPolicy),
            () -> new KafkaConsumer<>(consumerSettings, deserializer, deserializer),
            this::readTopicIds,
            partition ->
                RecordId.parseSourceOffset(
                    context
                        .offsetStorageReader()
                        .offset(createSourcePartition(partition.topic(), partition.partition()))));
  }

  private static Map<String, Object> getClientSettings(
      MirrorSourceTaskConfig config, String clientPrefix) {
    Map<String, Object> settings = new HashMap<>();
    for (String prefix : List.of("source.cluster.", clientPrefix, "source." + clientPrefix)) {
      settings.putAll(config.originalsWithPrefix(prefix));
    }
    return settings;
  }

  private static TopicPartition parsePartition(String name) {
    int separatorIndex = name.lastIndexOf('-');
    return new TopicPartition(
        name.substring(0, separatorIndex), Integer.parseInt(name.substring(separatorIndex + 1)));
  }

  @Override
  public synchronized List<SourceRecord> poll() throws InterruptedException {
    try {
      return reader.readRecords(POLL_TIMEOUT).stream().map(this::convertRecord).toList();
    } catch (ConnectException e) {
      throw e;
    } catch (KafkaException e) {
      throw new RetriableException("cannot read from the source cluster " + clusterAlias, e);
    }
  }

  private SourceRecord convertRecord(IdentifiedRecord identified) {
    ConsumerRecord<byte[], byte[]> record = identified.record();
    var headers = new ConnectHeaders();
    record.headers().forEach(header -> headers.addBytes(header.key(), header.value()));
    return new SourceRecord(
        createSourcePartition(record.topic(), record.partition()),
        identified.id().toSourceOffset(),
        replicationPolicy.formatRemoteTopic(clusterAlias, record.topic()),
        record.partition(),
        Schema.OPTIONAL_BYTES_SCHEMA,
        record.key(),
        Schema.BYTES_SCHEMA,
        record.value(),
        record.timestamp(),
        headers);
  }

  /** Connect finds an offset by the serialized map, so this has MirrorSourceTask's order. */
  private Map<String, Object> createSourcePartition(String topic, int partition) {
    Map<String, Object> sourcePartition = new HashMap<>();
    sourcePartition.put("topic", topic);
    sourcePartition.put("partition", partition);
    sourcePartition.put("cluster", clusterAlias);
    return sourcePartition;
  }

  private Map<String, Uuid> readTopicIds(Set<String> topics) throws InterruptedException {
    var options = new DescribeTopicsOptions().timeoutMs(LOOKUP_TIMEOUT_MILLIS);
    Map<String, Uuid> ids = new HashMap<>();
    for (var entry : admin.describeTopics(topics, options).topicNameValues().entrySet()) {
      String topic = entry.getKey();
      try {
        ids.put(
            topic, Objects.requireNonNullElse(entry.getValue().get().topicId(), Uuid.ZERO_UUID));
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
          String message = "cannot read the id of the source topic " + topic;
          throw e.getCause() instanceof org.apache.kafka.common.errors.RetriableException
              ? new RetriableException(message, e)
              : new ConnectException(message, e);
        }
      }
    }
    return ids;
  }

  /** Connect also calls this after a failure of {@link #start}. */
  @Override
  public synchronized void stop() {
    if (admin != null) {
      admin.close(Duration.ZERO);
    }
    if (reader != null) {
      reader.close();
    }
  }
}
