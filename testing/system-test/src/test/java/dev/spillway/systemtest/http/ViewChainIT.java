package dev.spillway.systemtest.http;

import static dev.spillway.systemtest.http.Orders.getTime;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.LocalCluster;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ViewChainIT {
  private static final String SCRIPT =
      """
      CREATE TABLE orders (item STRING, quantity INT, arrival AS PROCTIME());
      CREATE VIEW valid_orders AS SELECT * FROM orders WHERE quantity > 0;
      CREATE VIEW named_orders AS SELECT arrival, UPPER(item) AS item, quantity FROM valid_orders;
      CREATE VIEW totals AS SELECT window_start, window_end, item, SUM(quantity) AS quantity
        FROM TABLE(TUMBLE(TABLE named_orders, DESCRIPTOR(arrival), INTERVAL '0.2' SECOND))
        GROUP BY window_start, window_end, item;
      CREATE VIEW leader AS SELECT item, quantity FROM (
        SELECT *, ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY quantity DESC) AS row_num
        FROM totals) WHERE row_num = 1;
      """;

  @TempDir Path directory;

  @Test
  void readersFollowAReplacedQueryAcrossANodeFailure() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withSql(SCRIPT).start()) {
      sendOrders(cluster, 0);
      cluster.getNode(0).kill();
      sendOrders(cluster, 1);
      cluster.awaitReady();
      JsonNode response =
          cluster.executeSql(
              0, "CREATE OR REPLACE VIEW valid_orders AS SELECT * FROM orders WHERE quantity < 5");
      assertThat(response.path("changes").findValuesAsText("name"))
          .containsExactly("valid_orders", "totals", "leader");
      Instant effectiveTime = getTime(response, "effective_time");
      await().atMost(LocalCluster.TIMEOUT).until(() -> Instant.now().isAfter(effectiveTime));
      Orders.awaitWindows(cluster, 0, "leader");
      sendOrders(cluster, 2);

      assertThat(Orders.awaitTotals(cluster, 0)).isEqualTo(Map.of("A", 6L, "B", 10L, "C", -3L));
      Map<Instant, List<String>> expectedRows = readLeaders(cluster, "totals", 1);
      assertThat(expectedRows.values()).last().isEqualTo(List.of("A=2"));
      assertThat(readLeaders(cluster, "leader", Long.MAX_VALUE)).isEqualTo(expectedRows);
      assertNamedQueryIsNoStream(cluster);
    }
  }

  private static void sendOrders(LocalCluster cluster, int nodeId) {
    String events =
        Orders.formatEvent("a", 2) + Orders.formatEvent("b", 5) + Orders.formatEvent("c", -3);
    HttpResponse<String> response =
        Orders.sendEvents(cluster, nodeId, events, "Idempotency-Key", UUID.randomUUID().toString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  /** Returns the {@code rowLimit} rows with the largest quantity of each window that has rows. */
  private static Map<Instant, List<String>> readLeaders(
      LocalCluster cluster, String view, long rowLimit) {
    Map<Instant, List<String>> rowsByWindowEnd = new TreeMap<>();
    for (JsonNode window : Orders.awaitWindows(cluster, 0, view)) {
      Stream<JsonNode> rows = window.path("rows").valueStream();
      rowsByWindowEnd.put(
          getTime(window, "window_end"),
          rows.sorted((left, right) -> right.get("quantity").asInt() - left.get("quantity").asInt())
              .limit(rowLimit)
              .map(row -> row.get("item").asText() + "=" + row.get("quantity"))
              .toList());
    }
    rowsByWindowEnd.values().removeIf(List::isEmpty);
    return rowsByWindowEnd;
  }

  private static void assertNamedQueryIsNoStream(LocalCluster cluster) throws Exception {
    JsonNode catalog = cluster.getJson(0, "/v1/catalog");
    assertThat(catalog.path("queries").valueStream().map(query -> query.path("name").asText()))
        .containsExactly("valid_orders", "named_orders");

    HttpResponse<String> response =
        cluster.send(cluster.createRequest(0, "/v1/views/valid_orders/stream"));
    assertThat(response.statusCode()).isEqualTo(404);
    assertThat(response.body()).contains("a named query that publishes nothing");

    Map<String, Object> settings =
        Map.of("bootstrap.servers", cluster.getBootstrapServers(), "group.id", "readers");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of("valid_orders"));
      assertThatThrownBy(() -> consumer.poll(LocalCluster.TIMEOUT))
          .isInstanceOf(InvalidTopicException.class);
    }
  }
}
