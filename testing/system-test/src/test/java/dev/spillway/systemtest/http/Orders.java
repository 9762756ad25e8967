package dev.spillway.systemtest.http;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A small schema with short windows, and the requests that the HTTP tests make on it. */
final class Orders {
  static final ObjectMapper JSON = new ObjectMapper();
  static final long WINDOW_MILLIS = 200;
  static final String SQL =
      """
      CREATE TABLE orders (item STRING, quantity INT, arrival AS PROCTIME()) WITH ('format' = 'json');
      CREATE VIEW totals AS SELECT window_start, item, SUM(quantity) AS quantity
        FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '0.2' SECOND))
        GROUP BY window_start, window_end, item;
      """;

  private Orders() {}

  static String formatEvent(String item, int quantity) {
    return JSON.createObjectNode().put("item", item).put("quantity", quantity) + "\n";
  }

  static HttpResponse<String> sendEvents(
      LocalCluster cluster, int nodeId, String events, String... headers) {
    return cluster.sendWithRetries(createRequest(cluster, nodeId, events, headers));
  }

  static HttpRequest.Builder createRequest(
      LocalCluster cluster, int nodeId, String events, String... headers) {
    return cluster
        .createRequest(nodeId, "/v1/tables/orders/events")
        .headers(headers)
        .POST(HttpRequest.BodyPublishers.ofString(events));
  }

  /** Waits until every window that has begun is published, and returns all windows of a view. */
  static List<JsonNode> awaitWindows(LocalCluster cluster, int nodeId, String view) {
    Instant now = Instant.now();

    JsonNode page =
        await()
            .atMost(LocalCluster.TIMEOUT)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(
                () -> cluster.getAllWindows(nodeId, view),
                json -> getTime(json, "published_to").isAfter(now));

    return page.path("windows").valueStream().toList();
  }

  /** Returns the quantity of each item over all windows of {@code totals}. */
  static Map<String, Long> awaitTotals(LocalCluster cluster, int nodeId) {
    Map<String, Long> totals = new TreeMap<>();
    for (JsonNode window : awaitWindows(cluster, nodeId, "totals")) {
      window
          .path("rows")
          .forEach(
              row ->
                  totals.merge(
                      row.path("item").asText(), row.path("quantity").asLong(), Long::sum));
    }
    return totals;
  }

  static Instant getTime(JsonNode json, String member) {
    return Instant.parse(json.path(member).asText());
  }
}
