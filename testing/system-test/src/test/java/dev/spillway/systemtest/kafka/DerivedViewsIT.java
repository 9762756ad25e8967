package dev.spillway.systemtest.kafka;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares materialized and updating views, joins of aggregations and second aggregations with
 * their input.
 */
class DerivedViewsIT {
  private static final String SCRIPT =
      """
      CREATE TABLE clicks (id INT, product INT, arrival AS PROCTIME());
      CREATE TABLE purchases (id INT, product INT, arrival AS PROCTIME());
      -- The digest costs enough to start workers.
      CREATE MATERIALIZED VIEW all_clicks AS SELECT id, product FROM clicks
        WHERE MD5(RPAD(CAST(id AS STRING), 20000, 'x')) <> '';
      CREATE VIEW click_counts AS SELECT window_start, window_end, window_time, product, COUNT(*) AS n
        FROM TABLE(TUMBLE(TABLE clicks, DESCRIPTOR(arrival), INTERVAL '0.5' SECOND))
        GROUP BY window_start, window_end, window_time, product;
      CREATE VIEW unclicked AS SELECT p.product, p.n FROM (
          SELECT window_start, window_end, product, COUNT(*) AS n
          FROM TABLE(TUMBLE(TABLE purchases, DESCRIPTOR(arrival), INTERVAL '0.5' SECOND))
          GROUP BY window_start, window_end, product) AS p
        LEFT JOIN click_counts AS c
        ON p.window_start = c.window_start AND p.window_end = c.window_end AND p.product = c.product
        WHERE c.product IS NULL;
      CREATE VIEW hottest AS WITH counts AS (
          SELECT window_start, window_end, product, COUNT(*) AS n
          FROM TABLE(HOP(TABLE clicks, DESCRIPTOR(arrival), INTERVAL '0.5' SECOND, INTERVAL '2' SECOND))
          GROUP BY window_start, window_end, product)
        SELECT c.product, c.n FROM counts AS c
        JOIN (SELECT window_start, window_end, MAX(n) AS n FROM counts GROUP BY window_start, window_end) AS m
        ON c.window_start = m.window_start AND c.window_end = m.window_end AND c.n >= m.n;
      CREATE VIEW peaks AS SELECT product, MAX(n) AS n
        FROM TABLE(HOP(TABLE click_counts, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND))
        GROUP BY window_start, window_end, product;
      CREATE VIEW failing AS SELECT SUM(share) AS total FROM (
          SELECT window_end, 1 / product AS share FROM click_counts WHERE product = 0)
                GROUP BY window_end;
      CREATE MATERIALIZED VIEW updates AS SELECT product, COUNT(*) AS n FROM clicks GROUP BY product;
      CREATE MATERIALIZED VIEW first_clicks AS SELECT product, 1 AS n FROM clicks
        QUALIFY ROW_NUMBER() OVER (PARTITION BY product ORDER BY arrival) = 1;
      CREATE VIEW totals AS SELECT window_start, window_end, product, COUNT(*) AS n
        FROM TABLE(HOP(TABLE purchases, DESCRIPTOR(arrival), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
        GROUP BY window_start, window_end, product;
      """;

  private static final String LATE_READER =
      "CREATE VIEW late AS SELECT 0 AS product, SUM(n) AS n FROM totals GROUP BY window_end";

  private static final long INNER_STEP_MILLIS = 500;
  private static final int ROUND_CLICK_COUNT = 10_000;
  private static final int PRODUCT_COUNT = 20_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Event> clicks = new ArrayList<>();
  private final List<Event> purchases = new ArrayList<>();

  @TempDir Path directory;

  private record Event(int id, int product, Future<RecordMetadata> answer) {
    RecordMetadata getPosition() {
      return answer.resultNow();
    }
  }

  @Test
  void rowsAreExactWithWorkersAndAKilledNode() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .withSql(SCRIPT)
                .withSetting("router.max-workers", 3)
                .start();
        var producer = EventTable.createProducer(cluster.getBootstrapServers(), Map.of())) {
      await()
          .atMost(LocalCluster.TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                sendRound(producer);
                return !cluster.getWorkers().isEmpty();
              });
      sendRound(producer);
      var _ = cluster.executeSql(1, LATE_READER);
      cluster.getNode(0).kill();
      sendRound(producer);
      producer.flush();
      cluster.getWorkers().forEach(ProcessHandle::destroyForcibly);
      sendRound(producer);
      producer.flush();

      assertCounts(cluster, "unclicked", this::countUnclicked);
      assertCounts(cluster, "hottest", this::countHottest);
      assertCounts(cluster, "peaks", this::countPeaks);
      assertCounts(cluster, "late", (_, endMillis) -> countAllPurchases(endMillis));
      assertCounts(cluster, "updates", (_, endMillis) -> countUpdated(endMillis));
      assertCounts(cluster, "first_clicks", (_, endMillis) -> countNewProducts(endMillis));
      assertStream(cluster);
      assertFailuresAreDeadLetters(cluster);
    }
  }

  private void sendRound(KafkaProducer<String, String> producer) {
    sendEvents(producer, "clicks", clicks, ROUND_CLICK_COUNT);
    sendEvents(producer, "purchases", purchases, ROUND_CLICK_COUNT / 10);
  }

  private void sendEvents(
      KafkaProducer<String, String> producer, String table, List<Event> events, int count) {
    for (int index = 0; index < count; index++) {
      int product = index == 0 ? 0 : random.nextInt(PRODUCT_COUNT);
      String text = "{\"id\":%d,\"product\":%d}".formatted(events.size(), product);
      var record = new ProducerRecord<>(table, Integer.toString(product), text);
      events.add(new Event(events.size(), product, producer.send(record)));
    }
  }

  private static Map<Integer, Long> countProducts(
      List<Event> events, long startMillis, long endMillis) {
    return events.stream()
        .filter(event -> event.getPosition().timestamp() >= startMillis)
        .filter(event -> event.getPosition().timestamp() < endMillis)
        .collect(groupingBy(Event::product, HashMap::new, counting()));
  }

  private Map<Integer, Long> countUnclicked(long startMillis, long endMillis) {
    Map<Integer, Long> counts = countProducts(purchases, startMillis, endMillis);
    counts.keySet().removeAll(countProducts(clicks, startMillis, endMillis).keySet());
    return counts;
  }

  private Map<Integer, Long> countHottest(long startMillis, long endMillis) {
    assertThat(endMillis - startMillis).isEqualTo(2000);
    Map<Integer, Long> counts = countProducts(clicks, startMillis, endMillis);
    long maxCount = counts.values().stream().reduce(0L, Math::max);
    counts.values().removeIf(count -> count < maxCount);
    return counts;
  }

  private Map<Integer, Long> countAllPurchases(long endMillis) {
    return Map.of(
        0, countProducts(purchases, 0, endMillis).values().stream().reduce(0L, Long::sum));
  }

  private Map<Integer, Long> countUpdated(long endMillis) {
    Map<Integer, Long> counts = countProducts(clicks, 0, endMillis);
    counts.keySet().retainAll(countProducts(clicks, endMillis - 1000, endMillis).keySet());
    return counts;
  }

  private Map<Integer, Long> countNewProducts(long endMillis) {
    Map<Integer, Long> counts = countProducts(clicks, 0, endMillis);
    counts.keySet().removeAll(countProducts(clicks, 0, endMillis - 1000).keySet());
    counts.replaceAll((_, _) -> 1L);
    return counts;
  }

  private Map<Integer, Long> countPeaks(long startMillis, long endMillis) {
    Map<Integer, Long> peaks = new HashMap<>();
    for (long stepMillis = startMillis; stepMillis < endMillis; stepMillis += INNER_STEP_MILLIS) {
      countProducts(clicks, stepMillis, stepMillis + INNER_STEP_MILLIS)
          .forEach((product, count) -> peaks.merge(product, count, Math::max));
    }
    return peaks;
  }

  private void assertCounts(
      LocalCluster cluster, String view, BiFunction<Long, Long, Map<Integer, Long>> computeCounts) {
    List<JsonNode> windows = readWindows(cluster, view);
    assertThat(windows).anyMatch(window -> !window.path("rows").isEmpty());
    for (JsonNode window : windows) {
      Map<Integer, Long> counts = new HashMap<>();
      window
          .path("rows")
          .forEach(
              row -> counts.merge(row.get("product").asInt(), row.get("n").asLong(), Long::sum));
      assertThat(counts)
          .as("%s at %s", view, window.get("window_end"))
          .isEqualTo(
              computeCounts.apply(
                  getMillis(window, "window_start"), getMillis(window, "window_end")));
    }
  }

  /** Each partition of the table keeps its order, over Kafka and over HTTP. */
  private void assertStream(LocalCluster cluster) throws Exception {
    Comparator<Event> byPartition =
        Comparator.comparingInt(event -> event.getPosition().partition());
    List<Event> expected =
        clicks.stream()
            .sorted(byPartition.thenComparingLong(event -> event.getPosition().offset()))
            .toList();
    List<JsonNode> kafkaRows =
        EventTable.readRows(cluster, "all_clicks", rows -> rows.size() >= clicks.size());
    List<JsonNode> httpRows = streamRows(readWindows(cluster, "all_clicks")).toList();
    for (List<JsonNode> rows : List.of(kafkaRows, httpRows)) {
      List<Event> received =
          rows.stream().map(row -> clicks.get(row.get("id").asInt())).sorted(byPartition).toList();
      assertThat(received.equals(expected)).as("the %d rows are in order", rows.size()).isTrue();
    }
    JsonNode selected = cluster.getJson(1, "/v1/views/all_clicks/windows?key.product=0");
    assertThat(streamRows(selected.path("windows").valueStream().toList()))
        .hasSize(Collections.frequency(clicks.stream().map(Event::product).toList(), 0));
  }

  private void assertFailuresAreDeadLetters(LocalCluster cluster) {
    List<JsonNode> windows = readWindows(cluster, "failing");
    long count = EventTable.sumMember(windows, "dead_letter_count");
    assertThat(streamRows(windows)).isEmpty();
    assertThat(EventTable.sumMember(windows, "acknowledged_count")).isEqualTo(clicks.size());
    assertThat(
            EventTable.readRows(cluster, "dead_letters", rows -> rows.size() >= Math.max(1, count)))
        .hasSize((int) count)
        .allMatch(row -> row.get("view").asText().equals("failing"))
        .allMatch(row -> row.get("reason").asText().contains("division by zero"));
  }

  private static Stream<JsonNode> streamRows(List<JsonNode> windows) {
    return windows.stream().flatMap(window -> window.path("rows").valueStream());
  }

  private List<JsonNode> readWindows(LocalCluster cluster, String view) {
    long lastMillis =
        Stream.concat(clicks.stream(), purchases.stream())
            .mapToLong(event -> event.getPosition().timestamp())
            .max()
            .orElseThrow();
    return await()
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> cluster.getAllWindows(1, view),
            // Before its first window, published_to is the view's start, which can follow all
            // input.
            page -> getMillis(page, "published_to") > lastMillis && !page.path("windows").isEmpty())
        .path("windows")
        .valueStream()
        .toList();
  }

  private static long getMillis(JsonNode object, String member) {
    return Instant.parse(object.get(member).asText()).toEpochMilli();
  }
}
