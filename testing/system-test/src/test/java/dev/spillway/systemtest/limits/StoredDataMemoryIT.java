package dev.spillway.systemtest.limits;

import static dev.spillway.systemtest.limits.MinimumHeapNode.JSON;
import static dev.spillway.systemtest.limits.MinimumHeapNode.createRandomText;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineTable;
import static dev.spillway.systemtest.limits.MinimumHeapNode.getArrivalTime;
import static dev.spillway.systemtest.limits.MinimumHeapNode.joinTexts;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.TestCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Work that loads stored chunks, of which more becomes due at once than the heap holds. */
class StoredDataMemoryIT {
  private MinimumHeapNode node;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    node = MinimumHeapNode.startWithThirdOfHeap(directory);
  }

  @AfterEach
  void stopNode() throws IOException {
    node.close();
  }

  @Test
  void manySlidingViewsPackTheirStepsTogether() throws IOException {
    int viewCount = 40;
    int keyCount = 200;
    int paneCount = 32;
    node.deployScript(
        defineTable("visits", "url STRING, shop_id INT")
            + joinTexts(
                viewCount,
                "",
                index ->
                    """
                    CREATE VIEW pages_%d AS SELECT CHAR_LENGTH(url) AS url_length, COUNT(*) AS visit_count
                    FROM TABLE(HOP(TABLE visits, DESCRIPTOR(arrival), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
                    WHERE shop_id <> %d GROUP BY window_start, window_end, url HAVING COUNT(*) > %d;
                    """
                        .formatted(index, index + 1, paneCount)));
    String events =
        joinTexts(
            keyCount,
            "\n",
            index -> "{\"shop_id\":0,\"url\":\"" + createRandomText(index, 2_400) + "\"}");
    for (int pane = 0; pane < paneCount; pane++) {
      node.awaitRows("pages_0", node.sendEvents("visits", events));
    }

    node.restart();
    HttpResponse<String> last = node.sendEvents("visits", events);

    for (int index = 0; index < viewCount; index++) {
      assertThat(node.awaitRows("pages_" + index, last))
          .hasSize(keyCount)
          .allMatch(row -> row.path("visit_count").asInt() == paneCount + 1);
    }
  }

  @Test
  void manyViewsJoinATableAboveTheCacheAfterTheirAggregate() throws IOException {
    int viewCount = 12;
    int rowCount = 24_000;
    int keyCount = rowCount / 2;
    node.deployScript(defineProducts("products") + defineTable("orders", "id INT, shop_id INT"));
    loadProducts("products", rowCount, 4_000);
    awaitJoinedVersion();
    node.deployScript(
        joinTexts(
            viewCount,
            "",
            index ->
                """
                CREATE VIEW titles_%d AS SELECT r.id, p.title
                FROM (SELECT window_start, window_end, window_time, id, COUNT(*) AS order_count
                      FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
                      WHERE shop_id <> %d GROUP BY window_start, window_end, window_time, id) AS r
                JOIN products FOR SYSTEM_TIME AS OF r.window_time AS p ON r.id = p.id;
                """
                    .formatted(index, index + 1)));
    String orders = joinTexts(keyCount, "\n", index -> "{\"shop_id\":0,\"id\":" + 2 * index + "}");
    List<HttpResponse<String>> acknowledgements = new ArrayList<>();
    for (int window = 0; window < 4; window++) {
      acknowledgements.add(node.sendEvents("orders", orders));
      MinimumHeapNode.awaitTime(getArrivalTime(acknowledgements.getLast()).plusSeconds(1));
    }

    node.restart();

    for (HttpResponse<String> acknowledgement : acknowledgements) {
      for (int index = 0; index < viewCount; index++) {
        assertThat(node.awaitRows("titles_" + index, acknowledgement))
            .hasSize(keyCount)
            .allMatch(row -> row.path("title").asText().equals("t" + row.path("id")));
      }
    }
    assertThat(node.sendEvents("orders", "{\"shop_id\":0,\"id\":0}").statusCode()).isEqualTo(200);
  }

  @Test
  void manyMirrorsAreLoadedAfterARestart() throws IOException {
    int tableCount = 60;
    int rowCount = 1_000;
    int descriptionLength = 4_000;
    node.deployScript(
        defineTable("orders", "id INT")
            + joinTexts(tableCount, "", index -> defineProducts("products_" + index)));
    for (int index = 0; index < tableCount; index++) {
      loadProducts("products_" + index, rowCount, descriptionLength);
    }
    node.deployScript(
        joinTexts(
            tableCount,
            "",
            index ->
                """
                CREATE VIEW descriptions_%d AS SELECT MAX(p.description) AS description
                FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '1' SECOND)) AS o
                JOIN products_%d FOR SYSTEM_TIME AS OF o.arrival AS p ON o.id = p.id
                GROUP BY window_start, window_end;
                """
                    .formatted(index, index)));

    awaitJoinedVersion();

    node.restart();
    HttpResponse<String> order = node.sendEvents("orders", "{\"id\":999}");

    for (int index = 0; index < tableCount; index++) {
      assertThat(node.awaitRows("descriptions_" + index, order))
          .map(row -> row.path("description").asText())
          .containsExactly(createRandomText(999, descriptionLength));
    }
  }

  @Test
  void concurrentReadsOfLongRowsAreAnsweredOrRefused() throws Exception {
    int rowCount = 10;
    int descriptionLength = 2_000_000;
    node.deployScript(defineProducts("products"));
    loadProducts("products", rowCount, descriptionLength);
    node.restart();

    List<Future<Integer>> statuses = new ArrayList<>();
    try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 400; index++) {
        int id = index % rowCount;
        statuses.add(readers.submit(() -> readProduct(id, descriptionLength)));
      }
    }

    for (Future<Integer> status : statuses) {
      // A slow machine can take longer for the first chunks than a read waits.
      assertThat(status.get()).isIn(200, 429, 503);
    }
    for (int id = 0; id < rowCount; id++) {
      assertThat(readProduct(id, descriptionLength)).isEqualTo(200);
    }
  }

  /** Returns the status, after checking the row if there is one. */
  private int readProduct(int id, int descriptionLength) throws IOException, InterruptedException {
    TestCluster cluster = node.getCluster();
    HttpResponse<String> response =
        cluster.send(
            cluster
                .createRequest(0, "/v1/tables/products/rows?key.id=" + id)
                .timeout(TestCluster.TIMEOUT));
    if (response.statusCode() == 200) {
      JsonNode row = JSON.readTree(response.body());
      assertThat(
              row.required("description").asText().equals(createRandomText(id, descriptionLength)))
          .as("description of row %d", id)
          .isTrue();
    }
    return response.statusCode();
  }

  /** A join sees the changes up to the second before that of its event. */
  private static void awaitJoinedVersion() {
    MinimumHeapNode.awaitTime(Instant.now().plusSeconds(2));
  }

  private static String defineProducts(String table) {
    return "CREATE TABLE %s (id INT, title STRING, description STRING, PRIMARY KEY (id) NOT ENFORCED);"
        .formatted(table);
  }

  /** Each request of 4 MB waits until the table has applied the previous one. */
  private void loadProducts(String table, int rowCount, int descriptionLength) {
    int requestSize = 4_000_000 / descriptionLength;
    for (int start = 0; start < rowCount; start += requestSize) {
      int firstId = start;
      String rows =
          joinTexts(
              requestSize,
              "\n",
              index ->
                  "{\"id\":%d,\"title\":\"t%d\",\"description\":\"%s\"}"
                      .formatted(
                          firstId + index,
                          firstId + index,
                          createRandomText(firstId + index, descriptionLength)));
      assertThat(node.sendEvents(table, rows).statusCode()).isEqualTo(200);
      TestCluster cluster = node.getCluster();
      cluster.sendWithRetries(cluster.createRequest(0, "/v1/tables/" + table + "/rows?key.id=-1"));
    }
  }
}
