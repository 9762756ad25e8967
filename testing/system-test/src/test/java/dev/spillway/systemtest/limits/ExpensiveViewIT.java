package dev.spillway.systemtest.limits;

import static dev.spillway.systemtest.limits.MinimumHeapNode.defineQuery;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineTable;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineView;
import static dev.spillway.systemtest.limits.MinimumHeapNode.joinTexts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpensiveViewIT {
  private static final String PAGES =
      joinTexts(200, "\n", index -> "{\"s\":\"%s%d\"}".formatted("a".repeat(50_000), index));
  private static final String SLOW_VIEW =
      defineTable("pages", "s STRING")
          + defineView("searches", defineQuery("pages", "REGEXP(s, '(a?){500}b') AS m", ", s"));

  @TempDir Path directory;

  /**
   * Each of the 200 groups of a batch takes the pattern about a second. The later batches wait
   * behind the first, and exceed the share of the node's compute queue at which tasks stop.
   */
  @Test
  void slowPatternAfterTheAggregateDelaysOnlyItsView() throws Exception {
    try (MinimumHeapNode node = new MinimumHeapNode(directory)) {
      node.deployScript(
          SLOW_VIEW
              + defineTable("orders", "n INT")
              + defineView("totals", defineQuery("orders", "SUM(n) AS n", "")));
      Instant arrivalTime = MinimumHeapNode.getArrivalTime(node.sendEvents("pages", PAGES));

      for (int batch = 0; batch < 5; batch++) {
        assertThat(node.awaitRows("totals", node.sendEvents("orders", "{\"n\":5}")))
            .extracting(row -> row.required("n").asInt())
            .containsExactly(5);
        // The late table may refuse it.
        node.getCluster().send(node.createEventRequest("pages", PAGES.getBytes(UTF_8)));
      }

      String publishedTo =
          node.getCluster().getAllWindows(0, "searches").required("published_to").asText();
      assertThat(Instant.parse(publishedTo)).isBeforeOrEqualTo(arrivalTime);
    }
  }

  @Test
  void slowPatternDoesNotDelayAPlainViewOfTheSameTable() throws Exception {
    try (MinimumHeapNode node = new MinimumHeapNode(directory)) {
      node.deployScript(
          SLOW_VIEW + defineView("totals", defineQuery("pages", "COUNT(*) AS n", "")));
      HttpResponse<String> acknowledgement = node.sendEvents("pages", PAGES);

      assertThat(node.awaitRows("totals", acknowledgement))
          .extracting(row -> row.required("n").asInt())
          .containsExactly(200);
      assertThat(node.awaitRows("totals", node.sendEvents("pages", "{\"s\":\"b\"}")))
          .extracting(row -> row.required("n").asInt())
          .containsExactly(1);

      String publishedTo =
          node.getCluster().getAllWindows(0, "searches").required("published_to").asText();
      assertThat(Instant.parse(publishedTo))
          .isBeforeOrEqualTo(MinimumHeapNode.getArrivalTime(acknowledgement));
    }
  }

  @Test
  void slowPatternDoesNotDelayAnotherViewWithAPattern() throws Exception {
    try (MinimumHeapNode node = new MinimumHeapNode(directory)) {
      node.deployScript(
          SLOW_VIEW
              + defineTable("orders", "s STRING")
              + defineView("plain", defineQuery("orders", "COUNT(*) AS n", ""))
              + defineView("other", defineQuery("orders", "REGEXP(s, 'a+') AS m", ", s")));
      node.sendEvents("pages", PAGES);
      // The second event arrives after the slow window has closed.
      node.awaitRows("plain", node.sendEvents("orders", "{}"));
      Instant arrivalTime = MinimumHeapNode.getArrivalTime(node.sendEvents("orders", "{}"));

      node.awaitWindow("plain", arrivalTime.plusSeconds(3));

      String publishedTo =
          node.getCluster().getAllWindows(0, "other").required("published_to").asText();
      assertThat(Instant.parse(publishedTo)).isAfter(arrivalTime);
    }
  }
}
