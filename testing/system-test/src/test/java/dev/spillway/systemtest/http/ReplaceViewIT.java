package dev.spillway.systemtest.http;

import static dev.spillway.systemtest.http.Orders.getTime;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplaceViewIT {
  private static final String TABLE = "CREATE %s TABLE orders (%s, arrival AS PROCTIME());";
  private static final String COLUMNS = "item STRING, quantity INT";

  @TempDir Path directory;

  @Test
  void subscribersGetEachEventOnceAcrossReplacements() throws Exception {
    List<String> scripts =
        List.of(
            formatView("OR REPLACE", 1, "0.3", ", item"),
            "ALTER TABLE orders ADD COLUMN note STRING; DROP VIEW totals;"
                + formatView("", 2, "1", ", item, note"),
            TABLE.formatted("OR REPLACE", "quantity BIGINT, item STRING")
                + formatView("OR REPLACE", 3, "0.25", ""));
    try (LocalCluster cluster = LocalCluster.builder(directory).start()) {
      cluster.executeSql(0, TABLE.formatted("", COLUMNS) + formatView("", 0, "0.5", ""));
      NavigableMap<Instant, Integer> versions = new TreeMap<>(Map.of(Instant.EPOCH, 0));
      try (BufferedReader events = subscribeOverHttp(cluster);
          KafkaConsumer<String, String> consumer = subscribeOverKafka(cluster);
          OrderStream orders = new OrderStream(cluster)) {
        List<JsonNode> windows = new ArrayList<>();
        List<JsonNode> kafkaRows = new ArrayList<>();
        readUntil(events, windows, Instant.now().plusSeconds(1));
        pollUntilCount(consumer, kafkaRows, 1);
        for (String script : scripts) {
          Instant effectiveTime = getTime(cluster.executeSql(1, script), "effective_time");
          int version = versions.size();
          versions.put(effectiveTime, version);
          readUntil(events, windows, effectiveTime.plusMillis(1_100));
        }
        List<Instant> arrivalTimes = orders.stop();
        readUntil(events, windows, arrivalTimes.getLast());

        for (int index = 1; index < windows.size(); index++) {
          assertThat(getTime(windows.get(index), "window_start"))
              .isEqualTo(getTime(windows.get(index - 1), "window_end"));
        }
        windows.forEach(window -> assertWindow(window, arrivalTimes, versions));
        List<JsonNode> rows = windows.stream().flatMap(w -> w.path("rows").valueStream()).toList();
        assertThat(rows).extracting(row -> row.path("version").asInt()).contains(0, 1, 2, 3);
        pollUntilCount(consumer, kafkaRows, arrivalTimes.size());
        assertThat(kafkaRows).isEqualTo(rows);
        assertThat(Orders.awaitWindows(cluster, 2, "totals")).containsSequence(windows);
      }
    }
  }

  @Test
  void dropReportsTheWindowsThatItDiscards() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withNodes(1).start()) {
      cluster.executeSql(0, TABLE.formatted("", COLUMNS) + formatView("", 0, "60", ""));
      String events = Orders.formatEvent("a", 1).repeat(3);
      String answer = Orders.sendEvents(cluster, 0, events, "Idempotency-Key", "k").body();

      JsonNode change = cluster.executeSql(0, "DROP VIEW totals").path("changes").get(0);

      // The minute may have ended before the drop.
      Instant arrivalTime = getTime(Orders.JSON.readTree(answer), "arrival_time");
      int windowCount = getTime(change, "discarded_from").isAfter(arrivalTime) ? 0 : 1;
      assertThat(change.required("discarded_window_count").asInt()).isEqualTo(windowCount);
      assertThat(change.required("discarded_event_count").asInt()).isEqualTo(3 * windowCount);
    }
  }

  @Test
  void repeatedReplacementNamesTheScheduledSwitch() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withNodes(1).start()) {
      cluster.executeSql(0, TABLE.formatted("", COLUMNS) + formatView("", 0, "1", ""));
      String script = formatView("OR REPLACE", 1, "60", "");
      Instant effectiveTime = getTime(cluster.executeSql(0, script), "effective_time");

      assertThat(getTime(cluster.executeSql(0, script), "effective_time"))
          .isAfterOrEqualTo(effectiveTime);
    }
  }

  @Test
  void responseNamesOnlyTheViewsWhoseStateBeginsAgain() throws Exception {
    String view = "CREATE OR REPLACE MATERIALIZED VIEW %s AS SELECT %s AS quantity FROM orders %s;";
    String condition = "WHERE COALESCE(repair_for, 'totals') = 'totals'";
    try (LocalCluster cluster = LocalCluster.builder(directory).withNodes(1).start()) {
      cluster.executeSql(
          0,
          TABLE.formatted("", COLUMNS)
              + view.formatted("totals", "SUM(quantity)", "")
              + view.formatted("extremes", "MAX(quantity)", ""));
      Orders.sendEvents(cluster, 0, Orders.formatEvent("a", 900), "Idempotency-Key", "first");

      JsonNode response =
          cluster.executeSql(
              0,
              "ALTER TABLE orders ADD repair_for STRING;"
                  + view.formatted("totals", "SUM(quantity)", condition)
                  + view.formatted("extremes", "MIN(quantity)", ""));

      assertThat(response.path("changes").valueStream())
          .filteredOn(change -> change.has("state_start_time"))
          .extracting(change -> change.path("name").asText())
          .containsExactly("extremes");
      await().until(() -> Instant.now().isAfter(getTime(response, "effective_time")));
      String repairs =
          """
          {"quantity": 7, "repair_for": "other"}
          {"quantity": 20, "repair_for": "totals"}""";
      Orders.sendEvents(cluster, 0, repairs, "Idempotency-Key", "second");
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(
              () ->
                  assertThat(Orders.awaitWindows(cluster, 0, "totals"))
                      .flatMap(window -> window.path("rows").valueStream().toList())
                      .extracting(row -> row.path("quantity").asInt())
                      .containsExactly(900, 920));
    }
  }

  private static String formatView(String modifier, int version, String seconds, String keys) {
    return """
        CREATE %s VIEW totals AS SELECT %d AS version, SUM(quantity) AS quantity %s
        FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '%s' SECOND))
        GROUP BY window_start, window_end %s;"""
        .formatted(modifier, version, keys, seconds, keys);
  }

  private static void assertWindow(
      JsonNode window, List<Instant> arrivalTimes, NavigableMap<Instant, Integer> versions) {
    Instant start = getTime(window, "window_start");
    Instant end = getTime(window, "window_end");
    List<JsonNode> rows = window.path("rows").valueStream().toList();
    assertThat(arrivalTimes)
        .filteredOn(time -> !time.isBefore(start) && time.isBefore(end))
        .hasSize(sumQuantities(rows));
    int expectedVersion = versions.floorEntry(start).getValue();
    assertThat(rows).allMatch(row -> row.path("version").asInt() == expectedVersion);
  }

  private static int sumQuantities(List<JsonNode> rows) {
    return rows.stream().mapToInt(row -> row.path("quantity").asInt()).sum();
  }

  private static BufferedReader subscribeOverHttp(LocalCluster cluster) throws IOException {
    URLConnection connection =
        cluster
            .getHttpUri(0)
            .resolve("/v1/views/totals/stream?from=earliest")
            .toURL()
            .openConnection();
    connection.setReadTimeout((int) LocalCluster.TIMEOUT.toMillis());
    return new BufferedReader(
        new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8));
  }

  /** Reads up to and including the window that contains {@code time}. */
  private static void readUntil(BufferedReader events, List<JsonNode> windows, Instant time)
      throws IOException {
    while (windows.isEmpty() || !getTime(windows.getLast(), "window_end").isAfter(time)) {
      String line = events.readLine();
      assertThat(line).isNotNull().doesNotStartWith("event: error");
      if (line.startsWith("data: ")) {
        windows.add(Orders.JSON.readTree(line.substring("data: ".length())));
      }
    }
  }

  private static KafkaConsumer<String, String> subscribeOverKafka(LocalCluster cluster) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", cluster.getBootstrapServers(),
            "group.id", "sellers",
            "auto.offset.reset", "earliest");
    var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(List.of("totals"));
    return consumer;
  }

  private static void pollUntilCount(
      KafkaConsumer<String, String> consumer, List<JsonNode> rows, int eventCount) {
    await("rows with " + eventCount + " events")
        .atMost(LocalCluster.TIMEOUT)
        .pollInSameThread()
        .until(
            () -> {
              for (var row : consumer.poll(Duration.ofMillis(100))) {
                assertThat(row.offset()).isEqualTo(rows.size());
                rows.add(Orders.JSON.readTree(row.value()));
              }
              return sumQuantities(rows) >= eventCount;
            });
  }
}
