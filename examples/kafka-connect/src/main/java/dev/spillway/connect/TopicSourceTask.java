package dev.spillway.connect;

import dev.spillway.connect.SourceReader.IdentifiedRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.header.ConnectHeaders;
import org.apache.kafka.connect.mirror.MirrorSourceTaskConfig;
import org.apache.kafka.connect.mirror.ReplicationPolicy;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;

/**
 * Copies partitions as Kafka's MirrorSourceTask does, with its settings, but starts at the
 * positions that the table has committed.
 */
@SuppressWarnings("NullAway.Init") // Connect calls start() first
public final class TopicSourceTask extends SourceTask {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final int LOOKUP_TIMEOUT_MILLIS = 10_000;

  private String clusterAlias;
  private ReplicationPolicy replicationPolicy;
  private StartResolver resolver;
  private KafkaClusters clusters;
  private SourceReader reader;
  private ProgressReporter reporter;
  private final CopyProgress progress = new CopyProgress();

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
    Map<String, Object> consumerSettings = getClientSettings(config, "source.", "consumer.");
    // A check of the last record waits for the pending fetch.
    consumerSettings.putIfAbsent(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 100);
    consumerSettings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    consumerSettings.putIfAbsent(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    Object resetPolicy = consumerSettings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    if (resetPolicy != null && !Set.of("earliest", "latest").contains(resetPolicy.toString())) {
      throw new ConnectException(
          "source.consumer.auto.offset.reset must be earliest or latest, not " + resetPolicy);
    }
    resolver =
        new StartResolver(
            clusterAlias, "latest".equals(resetPolicy), settings, context.offsetStorageReader());
    clusters =
        new KafkaClusters(
            consumerSettings,
            createAdmin(config, "source."),
            createAdmin(config, "target."),
            resolver,
            this::getTableName,
            progress);
    Set<TopicPartition> partitions =
        config.getList("task.assigned.partitions").stream()
            .map(TopicSourceTask::parsePartition)
            .collect(Collectors.toSet());
    reader = new SourceReader(partitions, clusters, System::nanoTime);
    reporter = new ProgressReporter(clusters, progress, partitions);
    reporter.start();
  }

  private String getTableName(String topic) {
    return replicationPolicy.formatRemoteTopic(clusterAlias, topic);
  }

  private static Admin createAdmin(MirrorSourceTaskConfig config, String clusterPrefix) {
    Map<String, Object> settings = getClientSettings(config, clusterPrefix, "admin.");
    settings.putIfAbsent(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, LOOKUP_TIMEOUT_MILLIS);
    settings.putIfAbsent(
        AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG,
        settings.get(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG));
    return Admin.create(settings);
  }

  private static Map<String, Object> getClientSettings(
      MirrorSourceTaskConfig config, String clusterPrefix, String clientPrefix) {
    Map<String, Object> settings = new HashMap<>();
    for (String prefix :
        List.of(clusterPrefix + "cluster.", clientPrefix, clusterPrefix + clientPrefix)) {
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
      List<IdentifiedRecord> records = reader.readRecords(POLL_TIMEOUT);
      progress.addPoll(
          records.stream()
              .map(IdentifiedRecord::record)
              .collect(
                  Collectors.groupingBy(
                      record -> new TopicPartition(record.topic(), record.partition()),
                      Collectors.counting())),
          reader.getReadOffsets());
      return records.stream().map(this::convertRecord).toList();
    } catch (RetriableException e) {
      // Connect polls again at once.
      Thread.sleep(POLL_TIMEOUT.toMillis());
      throw e;
    } catch (ConnectException e) {
      throw e;
    } catch (KafkaException e) {
      throw new RetriableException("cannot read from the source cluster " + clusterAlias, e);
    }
  }

  @Override
  public void commitRecord(SourceRecord record, RecordMetadata metadata) {
    Map<String, ?> source = record.sourcePartition();
    var partition =
        new TopicPartition(
            String.valueOf(source.get("topic")), (int) RecordId.getNumber(source, "partition"));
    if (metadata == null) {
      progress.skipRecord(partition);
      return;
    }
    Map<String, ?> offset = record.sourceOffset();
    progress.acknowledge(
        partition,
        new CopyProgress.Position(
            RecordId.getNumber(offset, "source_id"),
            (int) RecordId.getNumber(offset, "generation"),
            RecordId.getNumber(offset, "offset") + 1));
  }

  private SourceRecord convertRecord(IdentifiedRecord identified) {
    ConsumerRecord<byte[], byte[]> record = identified.record();
    var headers = new ConnectHeaders();
    record.headers().forEach(header -> headers.addBytes(header.key(), header.value()));
    String table = getTableName(record.topic());
    return new SourceRecord(
        resolver.createSourcePartition(
            new TopicPartition(record.topic(), record.partition()), table),
        identified.start().createSourceOffset(identified.id()),
        table,
        record.partition(),
        Schema.OPTIONAL_BYTES_SCHEMA,
        record.key(),
        Schema.BYTES_SCHEMA,
        record.value(),
        record.timestamp(),
        headers);
  }

  /** Connect also calls this after a failure of {@link #start}. */
  @Override
  public synchronized void stop() {
    if (reporter != null) {
      reporter.close();
    }
    if (clusters != null) {
      clusters.close();
    }
    if (reader != null) {
      reader.close();
    }
  }
}
