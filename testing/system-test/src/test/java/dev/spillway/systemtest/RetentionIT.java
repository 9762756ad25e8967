package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionIT {
  private static final String SCRIPT =
      """
      CREATE TABLE notes (id INT, body STRING, arrival AS PROCTIME());
      CREATE TABLE logs (id INT, arrival AS PROCTIME());
      CREATE VIEW note_bodies AS SELECT window_start, id, body
      FROM TABLE(TUMBLE(TABLE notes, DESCRIPTOR(arrival), INTERVAL '0.1' SECOND))
      GROUP BY window_start, window_end, id, body;
      CREATE VIEW log_sums AS SELECT window_start, SUM(id) AS total
      FROM TABLE(TUMBLE(TABLE logs, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end;
      """;
  private static final int NOTE_COUNT = 200;
  private static final String GROUP_ID = "billing";
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Random random = new Random(1);
  @TempDir private Path directory;
  private LocalCluster cluster;

  @Test
  void resultsOutliveADeadLetterFloodArchivingAndARestart() throws Exception {
    try (LocalCluster started =
        LocalCluster.builder(directory)
            .withSql(SCRIPT)
            .withSetting("cluster.retention-bytes", "40MiB")
            .start()) {
      cluster = started;
      sendEvents("notes", "not JSON");
      for (int id = 0; id < NOTE_COUNT; id++) {
        sendEvents("notes", "{\"id\":%d,\"body\":\"%s\"}".formatted(id, createText(20_000)));
      }
      await().atMost(LocalCluster.TIMEOUT).until(() -> readHttpRows().size() == NOTE_COUNT);
      List<JsonNode> httpRows = readHttpRows();
      Map<String, String> kafkaRows = readKafkaRows("note_bodies");
      assertThat(kafkaRows).hasSize(NOTE_COUNT);
      commitFirstOffsets();
      for (int count = 0; count < 20; count++) {
        sendEvents(
            "logs",
            Stream.generate(() -> "{\"id\":\"%s\"}".formatted(createText(3_000)))
                .limit(1_000)
                .collect(Collectors.joining("\n")));
      }

      await("archives of notes and a deletion of dead letters")
          .atMost(LocalCluster.TIMEOUT)
          .until(
              () ->
                  sumMetric("spillway_result_archives_total") >= 3
                      && findUsage("logs").path("retained_bytes").asLong() <= 4 << 20);
      assertThat(readHttpRows()).isEqualTo(httpRows);
      assertThat(readKafkaRows("note_bodies")).isEqualTo(kafkaRows);
      assertThat(readKafkaRows("dead_letters").get("0/0")).contains("not JSON");
      assertThat(findOffsetOfTime(Instant.parse(httpRows.get(1).path("window_start").asText())))
          .isLessThanOrEqualTo(1);
      assertThat(sumMetric("spillway_consumer_group_lag_rows")).isEqualTo(NOTE_COUNT);
      assertThat(sumMetric("spillway_consumer_group_lost_rows")).isZero();
      assertThat(sumMetric("spillway_consumer_group_retention_use")).isBetween(0.05, 0.5);

      // The configured size applies only to a new cluster, so the restart does not undo this.
      assertThat(changeRetention("{\"retention_bytes\":\"auto\"}").statusCode()).isEqualTo(200);
      cluster.killAll();
      cluster.resume();
      assertThat(cluster.getJson(0, "/v1/retention").path("limit_bytes").asLong())
          .isCloseTo(Files.getFileStore(directory).getTotalSpace() / 5, within(10L));
      assertThat(cluster.getNode(0).readLog())
          .contains("cluster.retention-bytes is 41943040, but the cluster keeps auto");
      assertThat(readHttpRows()).isEqualTo(httpRows);
      assertThat(readKafkaRows("note_bodies")).isEqualTo(kafkaRows);

      assertThat(changeRetention("{\"retention_bytes\":0}").statusCode()).isEqualTo(400);
      assertThat(changeRetention("{\"retention\":5000}").statusCode()).isEqualTo(400);
      assertThat(changeRetention("{\"retention_bytes\":1}").statusCode()).isEqualTo(200);
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> sumMetric("spillway_consumer_group_lost_rows") == NOTE_COUNT);
    }
  }

  @Test
  void changedSettingIsReportedAndNotApplied() throws Exception {
    LocalCluster.Builder builder = LocalCluster.builder(directory).withNodes(1);
    try (LocalCluster started = builder.start()) {
      started.stop();
      builder.withSetting("cluster.retention-ms", 5_000).withSetting("cluster.key-groups", 7);
      started.resume();

      assertThat(started.getJson(0, "/v1/retention").path("retention_ms").asLong())
          .isEqualTo(86_400_000);
      assertThat(started.getNode(0).readLog())
          .contains("cluster.key-groups is 7, but the cluster keeps 1")
          .containsPattern(
              "cluster.retention-ms is 5000, but the cluster keeps 86400000.*POST /v1/retention");
    }
  }

  private String createText(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private void sendEvents(String table, String body) {
    HttpResponse<String> response =
        cluster.sendWithRetries(
            cluster
                .createRequest(0, "/v1/tables/" + table + "/events")
                .header("Content-Type", "application/x-ndjson")
                .header("Idempotency-Key", "key" + random.nextLong())
                .POST(BodyPublishers.ofString(body)));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  private HttpResponse<String> changeRetention(String body) {
    return cluster.sendWithRetries(
        cluster
            .createRequest(1, "/v1/retention")
            .header("If-Match", "*")
            .POST(BodyPublishers.ofString(body)));
  }

  private JsonNode findUsage(String table) throws Exception {
    return cluster
        .getJson(0, "/v1/retention")
        .path("streams")
        .valueStream()
        .filter(stream -> stream.path("table").asText().equals(table))
        .findFirst()
        .orElse(JSON.missingNode());
  }

  private double sumMetric(String name) throws Exception {
    double sum = 0;
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      sum +=
          cluster
              .send(cluster.createRequest(nodeId, "/metrics"))
              .body()
              .lines()
              .filter(line -> line.startsWith(name))
              .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
              .sum();
    }
    return sum;
  }

  private List<JsonNode> readHttpRows() throws Exception {
    return cluster
        .getAllWindows(2, "note_bodies")
        .path("windows")
        .valueStream()
        .flatMap(window -> window.path("rows").valueStream())
        .toList();
  }

  /** Returns the retained rows by partition and offset. */
  private Map<String, String> readKafkaRows(String topic) {
    Map<String, String> rows = new HashMap<>();
    try (KafkaConsumer<String, String> consumer = createConsumer()) {
      List<TopicPartition> partitions = listPartitions(consumer, topic);
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      await()
          .atMost(LocalCluster.TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                consumer
                    .poll(Duration.ofMillis(200))
                    .forEach(row -> rows.put(row.partition() + "/" + row.offset(), row.value()));
                return partitions.stream()
                    .allMatch(
                        partition -> consumer.position(partition) >= endOffsets.get(partition));
              });
    }
    return rows;
  }

  private long findOffsetOfTime(Instant time) {
    try (KafkaConsumer<String, String> consumer = createConsumer()) {
      TopicPartition partition = new TopicPartition("note_bodies", 0);
      return consumer
          .offsetsForTimes(Map.of(partition, time.toEpochMilli()))
          .get(partition)
          .offset();
    }
  }

  private void commitFirstOffsets() {
    try (KafkaConsumer<String, String> consumer = createConsumer()) {
      consumer.commitSync(
          listPartitions(consumer, "note_bodies").stream()
              .collect(Collectors.toMap(partition -> partition, _ -> new OffsetAndMetadata(0))));
    }
  }

  private static List<TopicPartition> listPartitions(
      KafkaConsumer<String, String> consumer, String topic) {
    return consumer.partitionsFor(topic).stream()
        .map(info -> new TopicPartition(topic, info.partition()))
        .toList();
  }

  private KafkaConsumer<String, String> createConsumer() {
    return new KafkaConsumer<>(
        Map.of(
            "bootstrap.servers",
            cluster.getBootstrapServers(),
            "group.id",
            GROUP_ID,
            "enable.auto.commit",
            false),
        new StringDeserializer(),
        new StringDeserializer());
  }
}
