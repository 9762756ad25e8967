package dev.spillway.systemtest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongWindowIT {
  private static final String RUNNING_VIEW =
      """
      CREATE OR REPLACE VIEW %s AS SELECT window_start, window_end, seller, SUM(amount) AS revenue
      FROM TABLE(CUMULATE(TABLE sales, DESCRIPTOR(arrival), INTERVAL '0.2' SECOND, INTERVAL '1' DAY))
      GROUP BY window_start, window_end, seller HAVING SUM(amount) >= %d;
      """;
  private static final String SCRIPT =
      """
      CREATE TABLE sales (seller INT, amount INT, arrival AS PROCTIME());
      CREATE VIEW leaders AS SELECT window_start, window_end, seller, SUM(amount) AS revenue
      FROM TABLE(HOP(TABLE sales, DESCRIPTOR(arrival), INTERVAL '0.2' SECOND, INTERVAL '8' SECOND))
      GROUP BY window_start, window_end, seller
      QUALIFY ROW_NUMBER() OVER (
        PARTITION BY window_start, window_end ORDER BY SUM(amount) DESC, seller) <= 3;
      """
          + RUNNING_VIEW.formatted("today", 0);
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long STEP_MILLIS = 200;
  private static final int SELLER_COUNT = 11;
  private static final int THRESHOLD = 300;

  private final List<Sale> sales = new ArrayList<>();

  @TempDir Path directory;

  private record Sale(long arrivalMillis, int seller, int amount) {}

  private record Row(int seller, long revenue) {}

  @Test
  void windowsStayExactThroughAKillARestartAndReplacements() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory).withSql(SCRIPT).withOptions("--max-workers", "0").start()) {
      // More than 24 panes, so that the restart reads compacted ones.
      sendSales(cluster, 30);
      cluster.getNode(0).kill();
      sendSales(cluster, 5);
      cluster.killAll();
      cluster.resume();
      sendSales(cluster, 5);
      long replacedMillis = deploy(cluster, RUNNING_VIEW.formatted("today", THRESHOLD));
      long createdMillis = deploy(cluster, RUNNING_VIEW.formatted("latecomer", 0));
      sendSales(cluster, 5);

      for (JsonNode window : readWindows(cluster, "leaders")) {
        checkWindow(window, getMillis(window, "window_end") - 8000, rows -> rows.limit(3));
      }
      for (JsonNode window : readWindows(cluster, "today")) {
        long threshold = getMillis(window, "window_end") > replacedMillis ? THRESHOLD : 0;
        checkWindow(
            window, getMidnight(window), rows -> rows.filter(row -> row.revenue >= threshold));
      }
      for (JsonNode window : readWindows(cluster, "latecomer")) {
        checkWindow(window, Math.max(createdMillis, getMidnight(window)), rows -> rows);
      }
    }
  }

  /** Sends a sale in each of {@code stepCount} steps. */
  private void sendSales(LocalCluster cluster, int stepCount) throws Exception {
    try (KafkaProducer<String, String> producer =
        EventTable.createProducer(cluster.getBootstrapServers(), Map.of())) {
      for (int step = 0; step < stepCount; step++) {
        int seller = sales.size() * sales.size() % SELLER_COUNT;
        int amount = 1 + sales.size() * 37 % 100;
        String event = "{\"seller\":%d,\"amount\":%d}".formatted(seller, amount);
        long arrivalMillis = producer.send(new ProducerRecord<>("sales", event)).get().timestamp();
        sales.add(new Sale(arrivalMillis, seller, amount));
        await()
            .pollInterval(Duration.ofMillis(10))
            .until(() -> System.currentTimeMillis() / STEP_MILLIS > arrivalMillis / STEP_MILLIS);
      }
    }
  }

  /** Returns the time at which the statement takes effect. */
  private static long deploy(LocalCluster cluster, String statement) throws Exception {
    return getMillis(cluster.executeSql(0, statement), "effective_time");
  }

  /** Returns all windows over HTTP, after checking that Kafka has the same rows and receipts. */
  private List<JsonNode> readWindows(LocalCluster cluster, String view) {
    List<JsonNode> windows =
        await()
            .atMost(LocalCluster.TIMEOUT)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(
                () -> cluster.getAllWindows(1, view),
                page -> getMillis(page, "published_to") > sales.getLast().arrivalMillis + 1000)
            .path("windows")
            .valueStream()
            .toList();
    for (int index = 1; index < windows.size(); index++) {
      assertThat(getMillis(windows.get(index), "window_end"))
          .isEqualTo(getMillis(windows.get(index - 1), "window_end") + STEP_MILLIS);
    }

    List<JsonNode> rows =
        windows.stream().flatMap(window -> window.path("rows").valueStream()).toList();
    assertThat(rows).isNotEmpty();
    EventTable.readRows(cluster, view, received -> received.containsAll(rows));
    List<String> receipts = windows.stream().map(LongWindowIT::formatReceipt).toList();
    EventTable.readRows(
        cluster,
        "window_receipts",
        received ->
            received.stream().map(LongWindowIT::formatReceipt).toList().containsAll(receipts));
    return windows;
  }

  private static String formatReceipt(JsonNode receipt) {
    return "%s %d %d %s %s"
        .formatted(
            receipt.path("view"),
            getMillis(receipt, "window_start"),
            getMillis(receipt, "window_end"),
            receipt.path("acknowledged_count"),
            receipt.path("row_count"));
  }

  /** {@code selection} gets the groups by descending revenue. */
  private void checkWindow(
      JsonNode window, long startMillis, UnaryOperator<Stream<Row>> selection) {
    long endMillis = getMillis(window, "window_end");
    List<Sale> included =
        sales.stream()
            .filter(sale -> sale.arrivalMillis >= startMillis && sale.arrivalMillis < endMillis)
            .toList();
    Stream<Row> groups =
        included.stream()
            .collect(
                Collectors.groupingBy(
                    Sale::seller, TreeMap::new, Collectors.summingLong(Sale::amount)))
            .entrySet()
            .stream()
            .map(entry -> new Row(entry.getKey(), entry.getValue()))
            .sorted(Comparator.comparingLong(Row::revenue).reversed());

    assertThat(getMillis(window, "window_start")).as("%s", window).isEqualTo(startMillis);
    assertThat(window.path("acknowledged_count").asLong())
        .as("%s", window)
        .isEqualTo(included.size());
    assertThat(window.path("rows"))
        .as("%s", window)
        .allMatch(row -> getMillis(row, "window_start") == startMillis)
        .allMatch(row -> getMillis(row, "window_end") == endMillis)
        .map(row -> new Row(row.path("seller").asInt(), row.path("revenue").asLong()))
        .containsExactlyInAnyOrderElementsOf(selection.apply(groups).toList());
  }

  private static long getMidnight(JsonNode window) {
    return (getMillis(window, "window_end") - 1) / DAY_MILLIS * DAY_MILLIS;
  }

  private static long getMillis(JsonNode json, String member) {
    return Instant.parse(json.path(member).asText()).toEpochMilli();
  }
}
