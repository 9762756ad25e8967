package dev.spillway.systemtest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyedTableIT {
  private static final String SCRIPT =
      """
      CREATE TABLE products (id BIGINT, title STRING, PRIMARY KEY (id) NOT ENFORCED);
      CREATE TABLE stock (shop STRING, id BIGINT, units INT, PRIMARY KEY (shop, id) NOT ENFORCED)
      WITH ('format' = 'debezium-json');
      CREATE TABLE clicks (id BIGINT, arrival AS PROCTIME());
      CREATE VIEW bestsellers AS SELECT r.id, p.title, r.click_count FROM (
        SELECT *, ROW_NUMBER() OVER (
          PARTITION BY window_start, window_end ORDER BY click_count DESC, id) AS row_num
        FROM (
          SELECT window_start, window_end, window_time, id, COUNT(*) AS click_count
          FROM TABLE(HOP(TABLE clicks, DESCRIPTOR(arrival), INTERVAL '1' SECOND, INTERVAL '5' MINUTE))
          GROUP BY window_start, window_end, window_time, id)) AS r
      LEFT JOIN products FOR SYSTEM_TIME AS OF r.window_time AS p ON r.id = p.id
      WHERE r.row_num <= 100;
      CREATE VIEW titled_clicks AS SELECT c.id, p.title
      FROM TABLE(TUMBLE(TABLE clicks, DESCRIPTOR(arrival), INTERVAL '1' SECOND)) AS c
      LEFT JOIN products FOR SYSTEM_TIME AS OF c.arrival AS p ON c.id = p.id
      GROUP BY window_start, window_end, c.id, p.title;
      """;
  private static final int KEY_COUNT = 20;

  /** The response for each product that has a row. */
  private final Map<Integer, String> expectedRows = new HashMap<>();

  @TempDir Path directory;
  private int changeCount;

  /** For each product, its title or null by the arrival time of the change. */
  private final Map<Integer, NavigableMap<Long, @Nullable String>> titlesByProduct =
      new HashMap<>();

  @Test
  void rowsAndJoinsSurviveAKillARestartAndARestore() throws Exception {
    Path backup = directory.resolve("backup");
    try (LocalCluster cluster = defineCluster("original").withSql(SCRIPT).start()) {
      // Each read waits for a window, so the restart finds compacted segments.
      changeRowsOverKafka(cluster, 30);
      cluster.getNode(0).kill();
      changeRowsOverKafka(cluster, 5);
      cluster.killAll();
      cluster.resume();
      clickEachProduct(cluster);
      checkJoinedTitles(cluster, "bestsellers");
      checkJoinedTitles(cluster, "titled_clicks");
      changeRowsOverHttp(cluster);
      applyDebeziumEvents(cluster);
      runCommand("backup", backup.toString(), "--url=" + cluster.getHttpUri(1));
    }

    LocalCluster.Builder builder = defineCluster("restored").withNodes(2);
    runCommand(
        "restore",
        backup.toString(),
        "--nodes=2",
        "--data-dir=" + directory.resolve("restored/cluster"));
    try (LocalCluster cluster = builder.start()) {
      checkAllRows(cluster);
      changeRowsOverKafka(cluster, 5);
      checkAllRows(cluster);

      cluster.executeSql(0, "ALTER TABLE products ADD price DECIMAL(6, 2)");
      post(cluster, "products/events", "{\"id\":1,\"price\":1.5}");
      assertThat(runCommand("row", "products", "id=1", "--url=" + cluster.getHttpUri(1)))
          .contains("{\"id\":1,\"title\":null,\"price\":1.50}");
      cluster.executeSql(
          0,
          "DROP VIEW bestsellers; DROP VIEW titled_clicks; DROP TABLE clicks; DROP TABLE products; DROP TABLE stock");
      cluster.executeSql(0, SCRIPT);
      expectedRows.clear();
      checkAllRows(cluster);
    }
  }

  private LocalCluster.Builder defineCluster(String name) throws IOException {
    return LocalCluster.builder(Files.createDirectory(directory.resolve(name)))
        .withOptions("--max-workers", "0");
  }

  private String runCommand(String... arguments) throws Exception {
    CommandProcess.Result result = CommandProcess.run(directory, arguments);
    assertThat(result.exitCode()).as(result.output()).isZero();
    return result.output();
  }

  /** Each key is changed twice at once, in descending partitions, and then read. */
  private void changeRowsOverKafka(LocalCluster cluster, int count) throws Exception {
    try (KafkaProducer<String, String> producer =
        EventTable.createProducer(cluster.getBootstrapServers(), Map.of())) {
      for (int index = 0; index < count; index++) {
        int id = ++changeCount * 7 % KEY_COUNT;
        String title = changeCount % 6 == 0 ? null : "change " + changeCount;
        String row = title == null ? null : formatRow(id, title);
        var titles = titlesByProduct.computeIfAbsent(id, _ -> new TreeMap<>());
        titles.put(
            producer
                .send(new ProducerRecord<>("products", 1, null, formatRow(id, "replaced")))
                .get()
                .timestamp(),
            "replaced");
        titles.put(
            producer
                .send(new ProducerRecord<>("products", 0, Integer.toString(id), row))
                .get()
                .timestamp(),
            title);
        expectedRows.put(id, row);
        checkRow(cluster, 1, id);
        clickEachProduct(cluster);
      }
    }
  }

  private static void clickEachProduct(LocalCluster cluster) {
    post(
        cluster,
        "clicks/events",
        IntStream.range(0, KEY_COUNT)
            .mapToObj("{\"id\":%d}\n"::formatted)
            .collect(Collectors.joining()));
  }

  /** Each window has the titles of one second before its last second. */
  private void checkJoinedTitles(LocalCluster cluster, String view) {
    Instant now = Instant.now();
    JsonNode windows =
        await()
            .atMost(LocalCluster.TIMEOUT)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(
                () -> cluster.getAllWindows(1, view),
                page -> Instant.parse(page.path("published_to").asText()).isAfter(now))
            .path("windows");
    assertThat(windows.findValuesAsText("title")).contains("change 1", "null");
    for (JsonNode window : windows) {
      long versionMillis = Instant.parse(window.path("window_end").asText()).toEpochMilli() - 2000;
      for (JsonNode row : window.path("rows")) {
        var change =
            titlesByProduct
                .getOrDefault(row.path("id").asInt(), new TreeMap<>())
                .lowerEntry(versionMillis);
        assertThat(row.path("title").textValue())
            .as("%s", window)
            .isEqualTo(change == null ? null : change.getValue());
      }
    }
  }

  private void changeRowsOverHttp(LocalCluster cluster) {
    post(cluster, "products/events", formatRow(1, "é") + "\r\n{\"title\":\"no key\"}\r\n");
    post(cluster, "products/deletions", "[{\"id\": 3}, {\"id\": 5}]");
    assertThat(
            cluster
                .sendWithRetries(
                    cluster
                        .createRequest(0, "/v1/tables/products/rows?key.id=7")
                        .header("Idempotency-Key", "delete-7")
                        .DELETE())
                .statusCode())
        .isEqualTo(200);
    expectedRows.put(1, formatRow(1, "é"));
    expectedRows.keySet().removeAll(List.of(3, 5, 7));

    checkAllRows(cluster);
    assertThat(get(cluster, 0, "products/rows?key.id=x").statusCode()).isEqualTo(400);
    assertThat(EventTable.readRows(cluster, "dead_letters", rows -> !rows.isEmpty()))
        .singleElement()
        .asString()
        .contains("primary key column id");
  }

  private static void applyDebeziumEvents(LocalCluster cluster) {
    post(
        cluster,
        "stock/events",
        """
        {"op":"c","after":{"shop":"a","id":1,"units":5}}
        {"op":"u","before":{"shop":"a","id":1},"after":{"shop":"b c","id":1,"units":6}}
        """);

    assertThat(get(cluster, 2, "stock/rows?key.shop=a&key.id=1").body()).contains("unknown_row");
    assertThat(get(cluster, 2, "stock/rows?key.shop=b%20c&key.id=1").body())
        .contains("\"units\":6");
  }

  private void checkAllRows(LocalCluster cluster) {
    IntStream.range(0, KEY_COUNT).forEach(id -> checkRow(cluster, id % cluster.getNodeCount(), id));
  }

  private void checkRow(LocalCluster cluster, int nodeId, int id) {
    assertThat(get(cluster, nodeId, "products/rows?key.id=" + id).body())
        .contains(Objects.requireNonNullElse(expectedRows.get(id), "unknown_row"));
  }

  private static HttpResponse<String> get(LocalCluster cluster, int nodeId, String path) {
    return cluster.sendWithRetries(cluster.createRequest(nodeId, "/v1/tables/" + path));
  }

  private static void post(LocalCluster cluster, String path, String body) {
    HttpResponse<String> response =
        cluster.sendWithRetries(
            cluster
                .createRequest(1, "/v1/tables/" + path)
                .header("Idempotency-Key", UUID.randomUUID().toString())
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  private static String formatRow(int id, String title) {
    return "{\"id\":%d,\"title\":\"%s\"}".formatted(id, title);
  }
}
