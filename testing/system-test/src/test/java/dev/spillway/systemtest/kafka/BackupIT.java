package dev.spillway.systemtest.kafka;

import static dev.spillway.systemtest.kafka.EventTable.TABLE;
import static dev.spillway.systemtest.kafka.EventTable.VIEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.ClusterProcess;
import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs up three nodes under load and faults, and restores the backup on two. */
class BackupIT {
  private static final String RECEIPTS = "window_receipts";
  private static final String DEAD_LETTERS = "dead_letters";
  private static final String DROPPED_VIEW = "long_keys";
  private static final int LONG_KEY_COUNT = 8_000;

  /** No history of this test gets that far without a restore. */
  private static final long MIN_RESTORED_OFFSET = 1L << 40;

  private record Row(int partition, long offset, String json) {}

  @TempDir private Path directory;
  private final AtomicInteger acknowledgedCount = new AtomicInteger();

  @Test
  void aRestoredClusterContinuesExactlyAndRefusesLostPositions() throws Exception {
    Path backup = directory.resolve("backup");
    List<Row> longKeyRows;
    List<Row> originalRows;
    Map<TopicPartition, Long> committedOffsets;
    JsonNode firstResponse;
    int minEventCount;
    String keptEventId;
    String lostEventId;
    String lostReceiptId;
    Path originalDirectory = Files.createDirectory(directory.resolve("original"));
    try (LocalCluster original = EventTable.defineCluster(originalDirectory).start()) {
      longKeyRows = fillDroppedView(original);
      firstResponse = postEvents(original, "first", EventTable.createEvent("http", 0) + "\n[1]");
      EventTable.readRows(original, VIEW, rows -> !rows.isEmpty());
      EventTable.readRows(original, DEAD_LETTERS, rows -> !rows.isEmpty());
      keptEventId = readEventId(original, VIEW);
      committedOffsets = commitEndOffsets(original);

      AtomicBoolean isStopped = new AtomicBoolean();
      var load = CompletableFuture.runAsync(() -> sendUntilStopped(original, isStopped));
      awaitMoreEvents();
      minEventCount = acknowledgedCount.get();
      backUpDuringFaults(original, backup);
      awaitMoreEvents();
      isStopped.set(true);
      load.join();

      original.awaitReady();
      originalRows = awaitRows(original, VIEW, acknowledgedCount.get() + 1);
      EventTable.assertIds(parseRows(originalRows), "load", acknowledgedCount.get());
      lostEventId = readEventId(original, VIEW);
      lostReceiptId = readEventId(original, RECEIPTS);
    }

    Path restoredDirectory = Files.createDirectory(directory.resolve("restored"));
    CommandProcess.Result result =
        CommandProcess.run(
            directory,
            "restore",
            backup.toString(),
            "--nodes=2",
            "--data-dir=" + restoredDirectory.resolve("cluster"));
    assertThat(result.exitCode()).as(result.output()).isZero();
    try (LocalCluster restored =
        LocalCluster.builder(restoredDirectory)
            .withNodes(2)
            .withOptions("--max-workers", "0")
            .start()) {
      // Each event that the backup had acknowledged is counted, published or not.
      int eventCount = restored.getStatus().path("event_count").asInt() - LONG_KEY_COUNT - 2;
      assertThat(eventCount).isBetween(minEventCount, acknowledgedCount.get() - 1);
      List<Row> rows = awaitRows(restored, VIEW, eventCount + 1);
      EventTable.assertIds(parseRows(rows), "load", eventCount);
      List<Row> keptRows = rows.stream().filter(row -> row.offset < MIN_RESTORED_OFFSET).toList();
      assertThat(keptRows).isNotEmpty().isSubsetOf(originalRows);
      assertThat(readRows(restored, DROPPED_VIEW)).isEqualTo(longKeyRows);

      JsonNode retry = postEvents(restored, "first", EventTable.createEvent("http", 0) + "\n[1]");
      assertThat(retry.path("duplicate").asBoolean()).isTrue();
      assertThat(retry.path("base_offset")).isEqualTo(firstResponse.path("base_offset"));
      JsonNode added = postEvents(restored, "second", EventTable.createEvent("http", 1) + "\n[2]");
      assertThat(added.path("base_offset").asLong()).isGreaterThan(MIN_RESTORED_OFFSET);

      assertGroupContinues(restored, committedOffsets, eventCount);
      assertLostOffsetIsRefused(restored, originalRows.getLast());
      assertThat(awaitRows(restored, DEAD_LETTERS, 2))
          .map(row -> row.offset > MIN_RESTORED_OFFSET)
          .containsExactly(false, true);
      assertThat(restored.getJson(0, "/v1/dead-letters").path("rows")).hasSize(2);
      JsonNode lostHistory = restored.getAllWindows(0, VIEW).path("lost_history");
      assertThat(lostHistory).hasSize(1);
      assertWindowsExclude(restored, lostHistory.get(0));
      assertThat(findOffset(restored, RECEIPTS, Instant.parse(lostHistory.at("/0/from").asText())))
          .isGreaterThan(MIN_RESTORED_OFFSET);
      assertThat(resumeStream(restored, VIEW, keptEventId))
          .anyMatch(line -> line.contains("\"run\":\"http\",\"id\":1,"));
      assertThat(resumeStream(restored, VIEW, lostEventId))
          .anyMatch(line -> line.contains("history_lost"));
      assertThat(resumeStream(restored, RECEIPTS, lostReceiptId))
          .anyMatch(line -> line.contains("history_lost"));

      restored.executeSql(0, "DROP VIEW " + VIEW);
      restored.executeSql(0, EventTable.createSql().split(";", 2)[1]);
      assertLostOffsetIsRefused(restored, originalRows.getLast());
    }
  }

  /** The windows cover all time but {@code lost}, and their rows have the same start. */
  private static void assertWindowsExclude(LocalCluster cluster, JsonNode lost) throws Exception {
    JsonNode page = cluster.getAllWindows(0, VIEW);
    JsonNode expectedStart = page.path("retained_from");
    for (JsonNode window : page.path("windows")) {
      JsonNode end = window.path("window_end");
      assertThat(window.path("window_start")).isEqualTo(expectedStart);
      Instant start = parseTime(expectedStart);
      assertThat(window.path("rows"))
          .allMatch(row -> parseTime(row.path("window_start")).equals(start));
      expectedStart = end.equals(lost.path("from")) ? lost.path("to") : end;
    }
    assertThat(parseTime(expectedStart)).isAfter(parseTime(lost.path("to")));
  }

  private static Instant parseTime(JsonNode text) {
    return Instant.parse(text.asText());
  }

  /** Publishes several MiB, so that the backup needs several requests. */
  private static List<Row> fillDroppedView(LocalCluster cluster) throws Exception {
    cluster.executeSql(
        0, EventTable.createSql().replace(TABLE, "long_events").replace(VIEW, DROPPED_VIEW));
    Random random = new Random(1);
    try (var producer = EventTable.createProducer(cluster.getBootstrapServers(), Map.of())) {
      for (int id = 0; id < LONG_KEY_COUNT; id++) {
        byte[] key = new byte[1000];
        random.nextBytes(key);
        String event = EventTable.createEvent(HexFormat.of().formatHex(key), id);
        var _ = producer.send(new ProducerRecord<>("long_events", event));
      }
    }
    return awaitRows(cluster, DROPPED_VIEW, LONG_KEY_COUNT);
  }

  /** While the backup is paused, its node is killed and most of its chunks are released. */
  private void backUpDuringFaults(LocalCluster cluster, Path backup) throws Exception {
    String urls =
        cluster.getHttpUris().stream().map(URI::toString).collect(Collectors.joining(","));
    List<String> arguments = List.of("backup", backup.toString(), "--max-rate=2", "--url=" + urls);
    try (CommandProcess command = CommandProcess.start(directory, "", arguments)) {
      await("the first chunk file")
          .atMost(LocalCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(() -> countFiles(backup) > 1);
      ClusterProcess.sendSignal(command.getHandle(), "STOP");
      cluster.executeSql(1, "DROP VIEW " + DROPPED_VIEW);
      cluster.getNode(0).kill();
      awaitMoreEvents();
      ClusterProcess.sendSignal(command.getHandle(), "CONT");
      CommandProcess.Result result = command.awaitResult();
      assertThat(result.exitCode()).as(result.output()).isZero();
    }
  }

  private static long countFiles(Path path) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.count();
    }
  }

  /** Sends one event at a time, so that every state has a prefix of the ids. */
  private void sendUntilStopped(LocalCluster cluster, AtomicBoolean isStopped) {
    try (var producer =
        EventTable.createProducer(cluster.getBootstrapServers(), Map.of("linger.ms", 0))) {
      while (!isStopped.get()) {
        CompletableFuture<Exception> failure = new CompletableFuture<>();
        String event = EventTable.createEvent("load", acknowledgedCount.get());
        var _ = producer.send(new ProducerRecord<>(TABLE, event), (_, e) -> failure.complete(e));
        assertThat(failure.join()).isNull();
        acknowledgedCount.incrementAndGet();
      }
    }
  }

  private void awaitMoreEvents() {
    int expectedCount = acknowledgedCount.get() + 100;
    await("more events")
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> acknowledgedCount.get() >= expectedCount);
  }

  private static JsonNode postEvents(LocalCluster cluster, String key, String body) {
    HttpResponse<String> response =
        cluster.sendWithRetries(
            cluster
                .createRequest(0, "/v1/tables/" + TABLE + "/events")
                .headers("Content-Type", "application/x-ndjson", "Idempotency-Key", key)
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return EventTable.parseRow(response.body());
  }

  private static Map<TopicPartition, Long> commitEndOffsets(LocalCluster cluster) {
    try (var consumer = createStrictConsumer(cluster)) {
      Map<TopicPartition, Long> offsets = consumer.endOffsets(listPartitions(consumer, VIEW));
      offsets.forEach(
          (partition, end) -> consumer.commitSync(Map.of(partition, new OffsetAndMetadata(end))));
      return offsets;
    }
  }

  private static void assertGroupContinues(
      LocalCluster cluster, Map<TopicPartition, Long> committedOffsets, int eventCount) {
    try (var consumer = createStrictConsumer(cluster)) {
      consumer.assign(committedOffsets.keySet());
      committedOffsets.forEach(
          (partition, offset) -> assertThat(consumer.position(partition)).isEqualTo(offset));
      List<JsonNode> rows = EventTable.pollRows(consumer, read -> read.size() > eventCount);
      assertThat(rows).hasSize(eventCount + 1);
      EventTable.assertIds(rows, "load", eventCount);
    }
  }

  private static void assertLostOffsetIsRefused(LocalCluster cluster, Row lostRow) {
    try (var consumer = createStrictConsumer(cluster)) {
      TopicPartition partition = new TopicPartition(VIEW, lostRow.partition);
      consumer.assign(List.of(partition));
      consumer.seek(partition, lostRow.offset + 1);
      assertThatThrownBy(() -> EventTable.pollRows(consumer, rows -> !rows.isEmpty()))
          .isInstanceOf(OffsetOutOfRangeException.class);
    }
  }

  private static long findOffset(LocalCluster cluster, String stream, Instant time) {
    try (var consumer = createStrictConsumer(cluster)) {
      TopicPartition partition = new TopicPartition(stream, 0);
      return consumer
          .offsetsForTimes(Map.of(partition, time.toEpochMilli()))
          .get(partition)
          .offset();
    }
  }

  private static List<Row> awaitRows(LocalCluster cluster, String stream, int minRowCount) {
    return await("the rows of " + stream)
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> readRows(cluster, stream), rows -> rows.size() >= minRowCount);
  }

  private static List<Row> readRows(LocalCluster cluster, String stream) {
    try (var consumer = createStrictConsumer(cluster)) {
      List<TopicPartition> partitions = listPartitions(consumer, stream);
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      List<Row> rows = new ArrayList<>();
      await("the end of " + stream)
          .atMost(LocalCluster.TIMEOUT)
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(1))
          .until(
              () -> {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                  rows.add(new Row(record.partition(), record.offset(), record.value()));
                }
                return partitions.stream().allMatch(p -> consumer.position(p) >= ends.get(p));
              });
      rows.sort(Comparator.comparingInt(Row::partition).thenComparingLong(Row::offset));
      return rows;
    }
  }

  private static List<JsonNode> parseRows(List<Row> rows) {
    return rows.stream().map(row -> EventTable.parseRow(row.json)).toList();
  }

  private static List<TopicPartition> listPartitions(KafkaConsumer<?, ?> consumer, String stream) {
    return consumer.partitionsFor(stream).stream()
        .map(info -> new TopicPartition(stream, info.partition()))
        .toList();
  }

  private static KafkaConsumer<String, String> createStrictConsumer(LocalCluster cluster) {
    return new KafkaConsumer<>(
        Map.of(
            "bootstrap.servers",
            cluster.getBootstrapServers(),
            "group.id",
            "reports",
            "enable.auto.commit",
            false,
            "auto.offset.reset",
            "none",
            "fetch.max.wait.ms",
            50),
        new StringDeserializer(),
        new StringDeserializer());
  }

  private static String readEventId(LocalCluster cluster, String stream) throws Exception {
    try (Stream<String> lines = openStream(cluster, stream, "")) {
      return lines.filter(line -> line.startsWith("id: ")).findFirst().orElseThrow().substring(4);
    }
  }

  /** Returns the lines up to the first with an error, or with the last event of this test. */
  private static List<String> resumeStream(LocalCluster cluster, String stream, String eventId)
      throws Exception {
    try (Stream<String> lines = openStream(cluster, stream, eventId)) {
      return lines
          .limit(500)
          .filter(line -> line.contains("\"error\"") || line.contains("\"run\":\"http\""))
          .limit(1)
          .toList();
    }
  }

  private static Stream<String> openStream(LocalCluster cluster, String stream, String eventId)
      throws Exception {
    HttpRequest request =
        cluster
            .createRequest(0, "/v1/views/" + stream + "/stream")
            .header("Last-Event-ID", eventId)
            .build();
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    return client
        .send(request, HttpResponse.BodyHandlers.ofLines())
        .body()
        .onClose(client::shutdownNow);
  }
}
