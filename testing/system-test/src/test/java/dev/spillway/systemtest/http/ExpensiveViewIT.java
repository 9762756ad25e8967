package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.LocalCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpensiveViewIT {
  @TempDir Path directory;

  /** Each of the groups takes the pattern about a second, on any of the merge threads. */
  @Test
  void slowPatternAfterTheAggregateDelaysOnlyItsView() throws Exception {
    String script =
        Orders.SQL
            + """
            CREATE VIEW searches AS SELECT REGEXP(item, '(a?){500}b') AS is_match
              FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '0.2' SECOND))
              WHERE quantity = 0 GROUP BY window_start, window_end, item;
            CREATE OR REPLACE VIEW totals AS SELECT window_start, item, SUM(quantity) AS quantity
              FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '0.2' SECOND))
              WHERE quantity > 0 GROUP BY window_start, window_end, item;
            """;
    String events =
        IntStream.range(0, 200)
            .mapToObj(index -> Orders.formatEvent("a".repeat(50_000) + index, 0))
            .collect(Collectors.joining());
    try (LocalCluster cluster =
        LocalCluster.builder(directory).withNodes(1).withSql(script).start()) {
      JsonNode answer =
          Orders.JSON.readTree(
              Orders.sendEvents(cluster, 0, events, "Idempotency-Key", "a").body());
      Instant arrivalTime = Orders.getTime(answer, "arrival_time");
      Orders.awaitWindows(cluster, 0, "totals");
      Orders.sendEvents(cluster, 0, Orders.formatEvent("b", 5), "Idempotency-Key", "b");

      assertThat(Orders.awaitTotals(cluster, 0)).isEqualTo(Map.of("b", 5L));
      assertThat(Orders.getTime(cluster.getAllWindows(0, "searches"), "published_to"))
          .isBeforeOrEqualTo(arrivalTime);
      cluster.killAll();
    }
  }
}
