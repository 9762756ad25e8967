package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddedConditionIT {
  private static final String TABLE =
      """
      CREATE TABLE orders (order_time TIMESTAMP(3), WATERMARK FOR order_time AS order_time)
      WITH ('scan.watermark.idle-timeout' = '1h');
      """;

  @Test
  void openStepOfTheEarlierDefinitionIgnoresTheNewCondition(@TempDir Path directory)
      throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      cluster.startNode(0);
      cluster.awaitReady();
      cluster.executeSql(0, TABLE + formatView(1, "TRUE"));
      sendOrder(cluster, "00:10");
      cluster.awaitStatus(status -> status.at("/tables/0/watermark").isTextual());

      cluster.executeSql(
          0,
          "ALTER TABLE orders ADD region STRING;"
              + formatView(2, "region IS NULL OR region = 'eu'"));
      sendOrder(cluster, "00:20");
      sendOrder(cluster, "02:00");

      JsonNode row =
          await("the first window")
              .atMost(TestCluster.TIMEOUT)
              .until(
                  () -> cluster.getAllWindows(0, "counts").at("/windows/0/rows/0"),
                  JsonNode::isObject);
      assertThat(row.path("version").asInt()).isEqualTo(1);
      assertThat(row.path("order_count").asInt()).isEqualTo(2);
    }
  }

  private static String formatView(int version, String condition) {
    return """
        CREATE OR REPLACE VIEW counts AS
        SELECT window_start, window_end, %d AS version, COUNT(*) AS order_count
        FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(order_time), INTERVAL '1' HOUR))
        WHERE %s GROUP BY window_start, window_end
        """
        .formatted(version, condition);
  }

  private static void sendOrder(ManualCluster cluster, String time) {
    String order = "{\"order_time\": \"2026-01-01T%s:00Z\", \"region\": \"us\"}".formatted(time);
    HttpRequest.Builder request =
        cluster
            .createRequest(0, "/v1/tables/orders/events")
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .POST(HttpRequest.BodyPublishers.ofString(order));
    assertThat(cluster.sendWithRetries(request).statusCode()).isEqualTo(200);
  }
}
