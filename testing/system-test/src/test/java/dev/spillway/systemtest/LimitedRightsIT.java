package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.spillway.transport.security.ClusterSecret;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** User {@code shop} has the table {@code orders} and its view, but not {@code payments}. */
class LimitedRightsIT {
  @SuppressWarnings("InlineFormatString") // too long to read inside the call
  private static final String SCRIPT =
      """
      CREATE TABLE %1$s (id INT, arrival AS PROCTIME()) WITH ('delivery' = 'at-least-once');
      CREATE VIEW %1$s_total AS SELECT window_start, SUM(id) AS total
      FROM TABLE(TUMBLE(TABLE %1$s, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end;
      """;

  private static final String SECRET = ClusterSecret.generateText();
  private static final String SELLER_SECRET = ClusterSecret.generateText();
  private static final String AUDITOR_SECRET = ClusterSecret.generateText();

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.builder(directory)
            .withNodes(1)
            .withSql(SCRIPT.formatted("orders") + SCRIPT.formatted("payments"))
            .withToken(ClusterSecret.generateText())
            .withSetting("user.shop.password", SECRET)
            .withSetting("user.shop.token", SECRET)
            .withSetting("user.shop.rights", "produce:orders, read:orders*, dead-letters:orders")
            .withSetting("user.seller.password", SELLER_SECRET)
            .withSetting("user.seller.token", SELLER_SECRET)
            .withSetting("user.seller.rights", "read:orders*, read:dead*")
            .withSetting("user.auditor.token", AUDITOR_SECRET)
            .withSetting("user.auditor.rights", "dead-letters")
            .start();
    // The shop's dead letters have another table's before, between and after them.
    int count = 0;
    for (String table : List.of("payments", "orders", "payments", "orders", "payments")) {
      sendDeadLetter(cluster, table, count++);
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    if (cluster != null) {
      cluster.close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "POST, /v1/tables/orders/events, 200",
    "POST, /v1/tables/payments/events, 403",
    "GET, /v1/tables/payments, 403",
    "GET, /v1/views/orders_total/windows, 200",
    "GET, /v1/views/payments_total/windows, 403",
    "GET, /v1/views/payments_total/windows/latest, 403",
    "GET, /v1/views/payments_total/stream, 403",
    "POST, /v1/explain, 403",
    "GET, /v1/status, 403",
    "GET, /v1/retention, 403",
    "GET, /metrics, 403"
  })
  void httpAllowsOnlyTheNamedObjects(String method, String path, int status) throws Exception {
    var body = method.equals("GET") ? BodyPublishers.noBody() : BodyPublishers.ofString("{}");
    assertThat(cluster.send(createRequest(path).method(method, body)).statusCode())
        .isEqualTo(status);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/dead-letters",
        "/v1/receipts",
        "/v1/catalog",
        "/v1/views/orders_typo/windows"
      })
  void httpListsShowNothingOfAnotherTable(String path) throws Exception {
    assertThat(cluster.send(createRequest(path)).body())
        .contains("orders")
        .doesNotContain("payments");
  }

  @Test
  void theLimitOfRecentRowsCountsOnlyReadableOnes() throws Exception {
    assertOnlyOwnDeadLetters(cluster.send(createRequest("/v1/dead-letters?limit=2")).body());
    assertThat(cluster.send(createRequest("/v1/dead-letters?limit=1")).body())
        .contains("bad orders 3")
        .doesNotContain("bad orders 1");
    assertThat(cluster.send(createRequest("/v1/receipts?limit=3")).body())
        .endsWith("],\"row_count\":3}\n");
  }

  @Test
  void anEventStreamPassesTheDeadLettersOfAnotherTable() throws Exception {
    try (HttpClient http = HttpClient.newHttpClient();
        Stream<String> lines =
            http.send(
                    createRequest("/v1/views/dead_letters/stream?from=earliest").build(),
                    BodyHandlers.ofLines())
                .body()) {
      assertOnlyOwnDeadLetters(
          lines.takeWhile(line -> !line.equals("id: -1:5")).collect(Collectors.joining()));
    }
  }

  @Test
  void kafkaConsumersReachTheEndPastTheDeadLettersOfAnotherTable() throws Exception {
    TopicPartition partition = new TopicPartition("dead_letters", 0);
    StringBuilder rows = new StringBuilder();
    try (KafkaConsumer<String, String> consumer = createConsumer("shop:audit")) {
      consumer.subscribe(List.of(partition.topic()));
      await()
          .atMost(LocalCluster.TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                consumer.poll(Duration.ofMillis(200)).forEach(row -> rows.append(row.value()));
                return !consumer.assignment().isEmpty() && consumer.position(partition) == 5;
              });
      consumer.commitSync();
    }
    assertOnlyOwnDeadLetters(rows.toString());
    try (ClientProcess kcat =
        ClientProcess.start(
            directory,
            List.of(
                "kcat",
                "-Ceq",
                "-b",
                cluster.getBootstrapServers(),
                "-t",
                partition.topic(),
                "-X",
                "security.protocol=SASL_PLAINTEXT",
                "-X",
                "sasl.mechanism=PLAIN",
                "-X",
                "sasl.username=shop",
                "-X",
                "sasl.password=" + SECRET),
            List.of())) {
      assertOnlyOwnDeadLetters(kcat.awaitResult().toString());
    }
  }

  @Test
  void readerThatIsCurrentLosesNoRowWhenThoseOfOtherTablesAndViewsExpire(@TempDir Path ownDirectory)
      throws Exception {
    TopicPartition partition = new TopicPartition("dead_letters", 0);
    TopicPartition receipts = new TopicPartition("window_receipts", 0);
    try (LocalCluster expiring =
        LocalCluster.builder(ownDirectory)
            .withNodes(1)
            .withSql(SCRIPT.formatted("orders") + SCRIPT.formatted("payments"))
            .withToken(ClusterSecret.generateText())
            .withSetting("user.shop.password", SECRET)
            .withSetting("user.shop.token", SECRET)
            .withSetting("user.shop.rights", "dead-letters:orders, read:refunds_total")
            .withSetting("cluster.retention-ms", 5_000)
            .start()) {
      sendDeadLetter(expiring, "orders", 0);
      sendDeadLetter(expiring, "payments", 1);
      Map<String, Object> config = new HashMap<>(createConfig("shop", SECRET));
      config.put("bootstrap.servers", expiring.getBootstrapServers());
      config.putAll(
          Map.of("group.id", "shop:a", "auto.offset.reset", "none", "enable.auto.commit", false));
      try (var consumer =
          new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
        consumer.commitSync(
            Map.of(partition, new OffsetAndMetadata(1), receipts, new OffsetAndMetadata(0)));
        await()
            .atMost(LocalCluster.TIMEOUT)
            .pollInSameThread()
            .until(
                () ->
                    consumer.beginningOffsets(Set.of(partition)).get(partition) == 2
                        && consumer.beginningOffsets(Set.of(receipts)).get(receipts) > 0);
        assertThat(expiring.getJson(0, "/v1/consumer-groups").findValuesAsText("lost_rows"))
            .containsExactly("0", "0");
        expiring.sendWithRetries(
            expiring
                .createRequest(0, "/v1/retention")
                .header("If-Match", "*")
                .POST(BodyPublishers.ofString("{\"retention_ms\":3600000}")));
        sendDeadLetter(expiring, "orders", 2);

        consumer.assign(Set.of(partition));
        assertThat(consumer.poll(LocalCluster.TIMEOUT))
            .map(ConsumerRecord::offset)
            .containsExactly(2L);
        consumer.seek(partition, 0);
        assertThatThrownBy(() -> consumer.poll(LocalCluster.TIMEOUT))
            .isInstanceOf(OffsetOutOfRangeException.class);

        expiring.executeSql(0, SCRIPT.formatted("refunds"));
        consumer.assign(Set.of(receipts));
        assertThat(
                await()
                    .atMost(LocalCluster.TIMEOUT)
                    .pollInSameThread()
                    .until(() -> consumer.poll(Duration.ofMillis(200)), rows -> !rows.isEmpty()))
            .allMatch(receipt -> receipt.value().contains("refunds_total"));
      }
      for (var resumed : Map.of("-1:0", 410, "-1:1", 200).entrySet()) {
        var request =
            expiring
                .createRequest(0, "/v1/views/dead_letters/stream")
                .header("Last-Event-ID", resumed.getKey());
        assertThat(getStatus(request, SECRET)).isEqualTo(resumed.getValue());
      }
    }
  }

  private static void sendDeadLetter(LocalCluster target, String table, int index)
      throws Exception {
    String body = "{\"id\":\"bad %s %d\"}".formatted(table, index);
    target.sendWithRetries(
        target
            .createRequest(0, "/v1/tables/" + table + "/events")
            .POST(BodyPublishers.ofString(body)));
    target.awaitStatus(status -> status.path("dead_letter_count").asInt() == index + 1);
  }

  @Test
  void kafkaRefusesOtherTopicsAndGroups() throws Exception {
    try (KafkaConsumer<String, String> consumer = createConsumer("billing");
        var producer =
            new KafkaProducer<>(
                createConfig("shop", SECRET), new StringSerializer(), new StringSerializer())) {
      assertThat(consumer.listTopics().keySet())
          .containsExactlyInAnyOrder("orders", "orders_total", "dead_letters", "window_receipts");
      assertThatThrownBy(() -> consumer.partitionsFor("payments_total"))
          .isInstanceOf(TopicAuthorizationException.class);
      assertThatThrownBy(() -> consumer.committed(Set.of(new TopicPartition("orders_total", 0))))
          .isInstanceOf(GroupAuthorizationException.class);
      assertThat(producer.send(new ProducerRecord<>("orders", "{}")).get().hasOffset()).isTrue();
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("payments", "{}")).get())
          .hasRootCauseInstanceOf(TopicAuthorizationException.class);
      // This topic is in the user's metadata, so the node itself must refuse the batch.
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("orders_total", "{}")).get())
          .hasRootCauseInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void readRightWhosePrefixMatchesATableShowsNoDeadLetters() throws Exception {
    for (String path : List.of("/v1/dead-letters", "/v1/views/dead_letters/stream")) {
      assertThat(getStatus(path, SELLER_SECRET)).as(path).isEqualTo(403);
    }
    assertThat(getStatus("/v1/receipts", SELLER_SECRET)).isEqualTo(200);
    try (var consumer =
        new KafkaConsumer<>(
            createConfig("seller", SELLER_SECRET),
            new StringDeserializer(),
            new StringDeserializer())) {
      assertThat(consumer.listTopics())
          .containsKey("orders_total")
          .doesNotContainKey("dead_letters");
      consumer.assign(List.of(new TopicPartition("dead_letters", 0)));
      assertThatThrownBy(() -> consumer.poll(LocalCluster.TIMEOUT))
          .isInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void deadLettersRightShowsNoResults() throws Exception {
    assertThat(getStatus("/v1/dead-letters", AUDITOR_SECRET)).isEqualTo(200);
    for (String path : List.of("/v1/receipts", "/v1/views/orders_total/windows", "/v1/status")) {
      assertThat(getStatus(path, AUDITOR_SECRET)).as(path).isEqualTo(403);
    }
  }

  private static int getStatus(String path, String token) throws Exception {
    return getStatus(cluster.createRequest(0, path), token);
  }

  private static int getStatus(HttpRequest.Builder builder, String token) throws Exception {
    HttpRequest request = builder.setHeader("Authorization", "Bearer " + token).build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      var response = http.send(request, BodyHandlers.ofInputStream());
      response.body().close();
      return response.statusCode();
    }
  }

  private static void assertOnlyOwnDeadLetters(String text) {
    assertThat(text).containsSubsequence("bad orders 1", "bad orders 3").doesNotContain("payments");
  }

  private static HttpRequest.Builder createRequest(String path) {
    return cluster.createRequest(0, path).setHeader("Authorization", "Bearer " + SECRET);
  }

  private static KafkaConsumer<String, String> createConsumer(String groupId) {
    Map<String, Object> config = new HashMap<>(createConfig("shop", SECRET));
    config.putAll(
        Map.of("group.id", groupId, "auto.offset.reset", "earliest", "enable.auto.commit", false));
    return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  private static Map<String, Object> createConfig(String user, String password) {
    return Map.of(
        "bootstrap.servers",
        cluster.getBootstrapServers(),
        "security.protocol",
        "SASL_PLAINTEXT",
        "sasl.mechanism",
        "PLAIN",
        "sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"%s\" password=\"%s\";"
            .formatted(user, password));
  }
}
