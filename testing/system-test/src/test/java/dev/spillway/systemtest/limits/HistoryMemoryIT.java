package dev.spillway.systemtest.limits;

import static dev.spillway.systemtest.limits.MinimumHeapNode.assertRefusal;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineQuery;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineTable;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineView;
import static dev.spillway.systemtest.limits.MinimumHeapNode.joinTexts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.TestCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads of history, with one event in each step of 1 s. */
class HistoryMemoryIT {
  private static final long FIRST_SECOND = 1_500_000_000;
  private static final int PRODUCT_COUNT = 7;
  private static final Duration PUBLICATION_TIMEOUT = Duration.ofMinutes(10);

  private MinimumHeapNode node;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    node = MinimumHeapNode.startWithThirdOfHeap(directory);
    node.deployScript(
        defineTable("orders", "id INT")
            + defineView("order_counts", defineQuery("orders", "COUNT(*) AS order_count", "")));
  }

  @AfterEach
  void stopNode() throws IOException {
    node.close();
  }

  @Test
  void backlogOfClosedStepsIsRefusedAndThenPublishedExactly() throws Exception {
    int stepCount = 70_000;
    node.deployScript(
        defineHistoryTable("clicks", "'0' SECOND") + defineView("counts", defineCounts("clicks")));
    assertThat(node.sendEvents("clicks", createHistory(0, stepCount + 1)).statusCode())
        .isEqualTo(200);

    awaitRefusal("closed steps of event time");
    node.restart();

    assertOtherTableIsServed();
    assertPublishedExactly(stepCount);
    assertThat(node.sendEvents("clicks", createHistory(stepCount + 1, 1)).statusCode())
        .isEqualTo(200);
  }

  @Test
  void openStepsAreRefusedBeforeTheyFillTheHeap() throws Exception {
    int viewCount = 20;
    int stepCount = 60_000;
    // A heap of 256 MiB holds the counts of 1.1 million steps.
    node.deployScript(
        defineHistoryTable("clicks", "'1' DAY")
            + joinTexts(
                viewCount, "", index -> defineView("counts_" + index, defineCounts("clicks"))));
    assertThat(node.sendEvents("clicks", createHistory(0, stepCount)).statusCode()).isEqualTo(200);

    awaitRefusal("unpublished steps of event time");
    node.restart();

    assertOtherTableIsServed();
    node.deployScript(
        joinTexts(viewCount - 1, "", index -> "DROP VIEW counts_" + (index + 1) + ";"));
    assertThat(node.sendEvents("clicks", createHistory(stepCount, 1)).statusCode()).isEqualTo(200);
  }

  @Test
  void oneSideOfAJoinCanBeLoadedBeforeTheOther() throws Exception {
    int stepCount = 2_000;
    node.deployScript(
        defineHistoryTable("clicks", "'0' SECOND")
            + defineHistoryTable("buys", "'0' SECOND")
            + defineView(
                "counts",
                """
                SELECT c.window_start, c.window_end, c.product_id, b.event_count
                FROM (%s) AS c JOIN (%s) AS b
                ON c.window_start = b.window_start AND c.window_end = b.window_end AND c.product_id = b.product_id
                """
                    .formatted(defineCounts("clicks"), defineCounts("buys"))));
    for (int firstStep = 0; firstStep < 300_000; firstStep += 100_000) {
      assertThat(node.sendEvents("clicks", createHistory(firstStep, 100_000)).statusCode())
          .isEqualTo(200);
      assertOtherTableIsServed();
    }

    node.restart();
    assertThat(node.sendEvents("clicks", createHistory(300_000, 1)).statusCode()).isEqualTo(200);
    assertThat(node.sendEvents("buys", createHistory(0, stepCount + 1)).statusCode())
        .isEqualTo(200);

    assertPublishedExactly(stepCount);
  }

  private static String defineHistoryTable(String table, String delay) {
    return """
        CREATE TABLE %s (product_id INT, event_time TIMESTAMP(3),
          WATERMARK FOR event_time AS event_time - INTERVAL %s)
        WITH ('scan.watermark.idle-timeout' = '1h');
        """
        .formatted(table, delay);
  }

  private static String defineCounts(String table) {
    return """
        SELECT window_start, window_end, product_id, COUNT(*) AS event_count
        FROM TABLE(TUMBLE(TABLE %s, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
        GROUP BY window_start, window_end, product_id
        """
        .formatted(table);
  }

  private static String createHistory(int firstStep, int stepCount) {
    return joinTexts(
        stepCount,
        "\n",
        index ->
            "{\"product_id\":"
                + (firstStep + index) % PRODUCT_COUNT
                + ",\"event_time\":"
                + (FIRST_SECOND + firstStep + index) * 1000
                + "}");
  }

  /** The probe has no event time. If it is accepted, it is a dead letter and adds no row. */
  private void awaitRefusal(String reason) {
    HttpResponse<String> response =
        await("a refusal for " + reason)
            .atMost(TestCluster.TIMEOUT)
            .until(
                () ->
                    node.getCluster().send(node.createEventRequest("clicks", "{}".getBytes(UTF_8))),
                answer -> answer.body().contains(reason));
    assertRefusal(response, 429, "table clicks");
  }

  private void assertOtherTableIsServed() throws IOException {
    assertThat(node.awaitRows("order_counts", node.sendEvents("orders", "{\"id\":1}"))).hasSize(1);
  }

  private void assertPublishedExactly(int stepCount) throws Exception {
    Instant end = Instant.ofEpochSecond(FIRST_SECOND + stepCount);
    await("the last step")
        .atMost(PUBLICATION_TIMEOUT)
        .until(
            () ->
                node.getCluster()
                    .getJson(0, "/v1/views/counts/windows?max_windows=1")
                    .path("published_to"),
            time -> time.isTextual() && !Instant.parse(time.asText()).isBefore(end));
    int step = 0;
    for (JsonNode window : node.getCluster().getAllWindows(0, "counts").required("windows")) {
      for (JsonNode row : window.required("rows")) {
        assertThat(Instant.parse(row.required("window_start").asText()).getEpochSecond())
            .isEqualTo(FIRST_SECOND + step);
        assertThat(row.required("product_id").asInt()).isEqualTo(step++ % PRODUCT_COUNT);
        assertThat(row.required("event_count").asInt()).isEqualTo(1);
      }
    }
    assertThat(step).isEqualTo(stepCount);
  }
}
