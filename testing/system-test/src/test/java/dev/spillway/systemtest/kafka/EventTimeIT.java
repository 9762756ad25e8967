package dev.spillway.systemtest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.UdfJar;
import dev.spillway.systemtest.fault.SlowFunction;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Views by event time on real processes, with a stock producer and the HTTP API. */
class EventTimeIT {
  private static final String VIEW =
      """
      CREATE OR REPLACE VIEW %s AS SELECT window_start, window_end, seller, SUM(id) AS id_sum
      FROM TABLE(%s) GROUP BY window_start, window_end, seller;
      """;
  private static final String SECONDS =
      "TUMBLE(TABLE sales, DESCRIPTOR(sale_time), INTERVAL '1' SECOND)";
  private static final String SCRIPT =
      """
      CREATE TABLE sales (id BIGINT, seller INT, millis BIGINT,
        sale_time AS TO_TIMESTAMP_LTZ(millis, 3),
        WATERMARK FOR sale_time AS sale_time - INTERVAL '2' SECOND)
      WITH ('scan.watermark.idle-timeout' = '%s');
      """
          + VIEW.formatted("seconds", SECONDS)
          + VIEW.formatted(
              "sliding",
              "HOP(TABLE sales, DESCRIPTOR(sale_time), INTERVAL '0.5' SECOND, INTERVAL '3' SECOND)")
          + VIEW.formatted(
              "growing",
              "CUMULATE(TABLE sales, DESCRIPTOR(sale_time), INTERVAL '1' SECOND, INTERVAL '1' MINUTE)");
  private static final List<String> VIEWS = List.of("seconds", "sliding", "growing");
  private static final int SELLER_COUNT = 7;
  private static final Map<String, Object> RETRY_SETTINGS =
      Map.of("delivery.timeout.ms", Integer.MAX_VALUE);

  /** The sales that must be in their windows. */
  private final List<Sale> sales = Collections.synchronizedList(new ArrayList<>());

  @TempDir Path directory;

  private record Sale(long id, long timeMillis) {
    String toJson() {
      return "{\"id\":%d,\"seller\":%d,\"millis\":%d}".formatted(id, id % SELLER_COUNT, timeMillis);
    }
  }

  @Test
  void historyIsWindowedThroughARestoreAndInvalidTimesAreDeadLetters() throws Exception {
    long startMillis = Instant.parse("2024-03-01T10:00:00Z").toEpochMilli();
    String backup = directory.resolve("backup").toString();
    try (LocalCluster cluster = defineCluster("1 h").withNodes(1).start();
        var producer = EventTable.createProducer(cluster.getBootstrapServers(), Map.of())) {
      cluster.executeSql(0, VIEW.formatted("replaced", SECONDS));
      for (int index = 0; index < 200; index++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "sales", addSale(startMillis + 100L * index + index * 7919 % 1900)));
      }
      producer
          .send(
              new ProducerRecord<>(
                  "sales", new Sale(-1, System.currentTimeMillis() + 3_600_000).toJson()))
          .get();
      producer.send(new ProducerRecord<>("sales", "{\"id\":-2}")).get();
      readWindows(cluster, "seconds", startMillis + 18_000);
      assertThat(getMillis(cluster.getStatus().at("/tables/0"), "watermark"))
          .isBetween(startMillis + 18_000, startMillis + 20_000);

      producer.send(new ProducerRecord<>("sales", new Sale(-3, startMillis + 5000).toJson())).get();
      // The watermark passes the open steps of the TUMBLE and many of the HOP in one entry.
      cluster.executeSql(
          0,
          VIEW.formatted(
              "replaced",
              SECONDS.replace("TUMBLE", "HOP").replace("SECOND)", "SECOND, INTERVAL '4' SECOND)")));
      // Until the start is settled, the watermark stays before it.
      long settledMillis = System.currentTimeMillis() + 4000;
      cluster.awaitStatus(_ -> System.currentTimeMillis() > settledMillis);
      for (int second = 22; second < 62; second++) {
        var _ =
            producer.send(
                new ProducerRecord<>("sales", addSale(startMillis + 1000L * second + 999)));
      }
      producer.send(new ProducerRecord<>("sales", addSale(startMillis + 90_000))).get();
      checkWindows(readWindows(cluster, "replaced", startMillis + 80_000));

      VIEWS.forEach(view -> checkWindows(readWindows(cluster, view, startMillis + 80_000)));
      List<JsonNode> receipts = readWindows(cluster, "seconds", startMillis + 80_000);
      assertThat(EventTable.sumMember(receipts, "acknowledged_count")).isEqualTo(243);
      assertThat(EventTable.readRows(cluster, "dead_letters", rows -> rows.size() >= 12))
          .filteredOn(row -> row.path("view").asText().equals("seconds"))
          .map(row -> row.path("reason").asText())
          .satisfiesExactlyInAnyOrder(
              reason -> assertThat(reason).contains("far in the future"),
              reason -> assertThat(reason).contains("NULL"),
              reason -> assertThat(reason).contains("late event: 2024-03-01T10:00:05Z"));
      assertThat(cluster.getStatus().at("/views/0/late_event_count").asLong()).isOne();
      assertThat(cluster.send(cluster.createRequest(0, "/metrics")).body())
          .contains(
              "late_events_total{view=\"seconds\"} 1", "table_watermark_seconds{table=\"sales\"}");
      assertThat(runCommand("status", "--url=" + cluster.getHttpUri(0)))
          .contains(
              "watermark: table sales, 2024-03-01T10:01:28Z", "late: 1 events of view seconds");
      runCommand("backup", backup, "--url=" + cluster.getHttpUri(0));
    }

    // The step of the last sale is still open.
    Path restored = Files.createDirectory(directory.resolve("restored"));
    runCommand("restore", backup, "--nodes=1", "--data-dir=" + restored.resolve("cluster"));
    try (LocalCluster cluster =
            LocalCluster.builder(restored).withNodes(1).withOptions("--max-workers", "0").start();
        var producer = EventTable.createProducer(cluster.getBootstrapServers(), Map.of())) {
      // The sale is sent first, because it would be late once the table is idle.
      producer.send(new ProducerRecord<>("sales", addSale(startMillis + 90_100))).get();
      cluster.executeSql(0, "ALTER TABLE sales SET ('scan.watermark.idle-timeout' = '2s')");

      VIEWS.forEach(view -> checkWindows(readWindows(cluster, view, startMillis + 95_000)));
    }
  }

  @Test
  void noEventIsLateInAnOverloadWithWorkers() throws Exception {
    String slowView =
        "CREATE FUNCTION is_known AS '%s.lookUpViewer';".formatted(SlowFunction.class.getName())
            + VIEW.formatted("slow", SECONDS).replace("GROUP BY", "WHERE is_known(id) GROUP BY");
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .withSql(SCRIPT.formatted("4s") + slowView)
            .withSetting("limits.max-delay-ms", 1000)
            .withOptions(
                "--max-workers",
                "3",
                "--udf-jar",
                UdfJar.write(directory, SlowFunction.class).toString())
            .start()) {
      try (var producer = EventTable.createProducer(cluster.getBootstrapServers(), RETRY_SETTINGS);
          ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
        // A call takes a millisecond, so six executors take 6,000 of these 10,000 events a second.
        var _ =
            timer.scheduleAtFixedRate(() -> sendSales(producer, 100), 0, 10, TimeUnit.MILLISECONDS);
        cluster.awaitStatus(status -> status.path("worker_count").asInt() > 0);
        cluster.getWorkers().forEach(ProcessHandle::destroyForcibly);
        cluster.awaitStatus(
            status -> status.at("/tables/0/watermark_mode").asText().equals("backlog"));
      }

      long endMillis = sales.getLast().timeMillis + 1000;
      List.of("slow", "sliding")
          .forEach(view -> checkWindows(readWindows(cluster, view, endMillis)));
    }
  }

  private void sendSales(KafkaProducer<String, String> producer, int count) {
    for (int index = 0; index < count; index++) {
      String sale = addSale(System.currentTimeMillis() - sales.size() * 7919L % 300);
      var _ = producer.send(new ProducerRecord<>("sales", sale));
    }
  }

  private String runCommand(String... arguments) throws Exception {
    CommandProcess.Result result = CommandProcess.run(directory, arguments);
    assertThat(result.exitCode()).as(result.output()).isZero();
    return result.output();
  }

  @Test
  void noEventIsLateAfterReplacementsAKillOrAnOutageAndAnIdleTableCloses() throws Exception {
    try (LocalCluster cluster = defineCluster("4s").start()) {
      long createdMillis;
      // The second producer holds its events for a large part of the watermark's delay.
      Map<String, Object> slowSettings =
          Map.of("delivery.timeout.ms", Integer.MAX_VALUE, "linger.ms", 1200);
      try (var fast = EventTable.createProducer(cluster.getBootstrapServers(), RETRY_SETTINGS);
          var slow = EventTable.createProducer(cluster.getBootstrapServers(), slowSettings);
          ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
        var _ =
            timer.scheduleAtFixedRate(
                () -> List.of(fast, slow).forEach(producer -> sendSales(producer, 1)),
                0,
                20,
                TimeUnit.MILLISECONDS);
        readWindows(cluster, "growing", System.currentTimeMillis() + 1000);
        String changes =
            VIEW.formatted("added", SECONDS)
                + VIEW.formatted("seconds", SECONDS)
                    .replace("AS id_sum", "AS id_sum, MAX(id) AS max_id");
        createdMillis = getMillis(cluster.executeSql(0, changes), "effective_time");
        cluster.getNode(0).kill();
        readWindows(cluster, "growing", System.currentTimeMillis());
        cluster.killAll();
        cluster.resume();
        readWindows(cluster, "growing", System.currentTimeMillis());
      }

      long endMillis = sales.getLast().timeMillis + 1000;
      VIEWS.forEach(view -> checkWindows(readWindows(cluster, view, endMillis)));
      assertThat(cluster.getStatus().at("/tables/0/watermark_mode").asText()).isEqualTo("idle");
      List<JsonNode> added = readWindows(cluster, "added", endMillis);
      assertThat(getMillis(added.getFirst(), "window_start")).isEqualTo(createdMillis);
      added.forEach(this::checkWindow);
      assertThat(readWindows(cluster, "seconds", endMillis))
          .allSatisfy(
              window ->
                  assertThat(window.path("rows"))
                      .allMatch(
                          row ->
                              row.has("max_id")
                                  == getMillis(window, "window_start") >= createdMillis));
    }
  }

  /** A subscriber has such a position if the provisional start of the view moves. */
  @Test
  void streamOfANewViewBeginsAtItsFirstWindowFromAnyEarlierTime() throws Exception {
    try (LocalCluster cluster = defineCluster("1s").withNodes(1).start();
        var producer = EventTable.createProducer(cluster.getBootstrapServers(), Map.of())) {
      long startMillis = System.currentTimeMillis();
      producer.send(new ProducerRecord<>("sales", addSale(startMillis))).get();
      long firstMillis =
          getMillis(cluster.executeSql(0, VIEW.formatted("added", SECONDS)), "effective_time");
      var request = cluster.createRequest(0, "/v1/views/added/stream?from=" + (firstMillis - 1000));

      try (HttpClient client = HttpClient.newHttpClient()) {
        var response = client.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
        response.body().close();
        assertThat(response.statusCode()).isEqualTo(200);
      }
    }
  }

  private LocalCluster.Builder defineCluster(String idleTimeout) throws IOException {
    return LocalCluster.builder(directory)
        .withSql(SCRIPT.formatted(idleTimeout))
        .withOptions("--max-workers", "0");
  }

  /** Returns the event. */
  private String addSale(long timeMillis) {
    sales.add(new Sale(sales.size(), timeMillis));
    return sales.getLast().toJson();
  }

  /** Returns all windows, once they reach {@code endMillis}. */
  private static List<JsonNode> readWindows(LocalCluster cluster, String view, long endMillis) {
    return await()
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> cluster.getAllWindows(cluster.getNodeCount() - 1, view),
            page -> getMillis(page, "published_to") >= endMillis)
        .path("windows")
        .valueStream()
        .toList();
  }

  private void checkWindows(List<JsonNode> windows) {
    assertThat(sales)
        .allMatch(sale -> sale.timeMillis >= getMillis(windows.getFirst(), "window_start"));
    assertThat(windows)
        .map(window -> getMillis(window, "window_end"))
        .isSorted()
        .doesNotHaveDuplicates();
    windows.forEach(this::checkWindow);
  }

  private void checkWindow(JsonNode window) {
    long startMillis = getMillis(window, "window_start");
    long endMillis = getMillis(window, "window_end");
    List<Sale> included =
        sales.stream()
            .filter(sale -> sale.timeMillis >= startMillis && sale.timeMillis < endMillis)
            .toList();
    assertThat(
            window
                .path("rows")
                .valueStream()
                .collect(
                    Collectors.toMap(
                        row -> row.path("seller").asLong(), row -> row.path("id_sum").asLong())))
        .as("%s", window)
        .isEqualTo(
            included.stream()
                .collect(
                    Collectors.groupingBy(
                        sale -> sale.id % SELLER_COUNT, Collectors.summingLong(Sale::id))));
    assertThat(
            window.path("acknowledged_count").asLong() - window.path("dead_letter_count").asLong())
        .as("%s", window)
        .isEqualTo(included.size());
  }

  private static long getMillis(JsonNode json, String member) {
    return Instant.parse(json.path(member).asText()).toEpochMilli();
  }
}
