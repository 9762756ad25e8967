package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.testkit.LoadRun;
import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables and views come and go under load, and the checked views never notice. */
class LiveDdlIT {
  @SuppressWarnings("InlineFormatString") // too long to read inside the call
  private static final String CREATE_VIEW =
      """
      CREATE VIEW by_country AS SELECT window_start, country, COUNT(*) AS event_count
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '%s' SECOND))
      GROUP BY window_start, window_end, country
      """;

  @TempDir Path directory;

  @Test
  void creatingAndDroppingLeavesOtherViewsExact() throws Exception {
    LoadSpec spec = LoadSpec.of(Workload.COUNTS, 11, RateProfile.constant(3_000, 300));
    try (LocalCluster cluster = LocalCluster.builder(directory).withCurio().start();
        LoadRun run = LoadRun.start(spec, cluster.getTarget(), RunOptions.DEFAULT)) {
      for (String windowSeconds : List.of("0.25", "1", "0.1")) {
        run.sleepUntilSecond(2);
        checkViewLifecycle(cluster, windowSeconds);
        checkTableLifecycle(cluster);
      }
      run.stopSending();
      LoadReport report = run.awaitReport();
      assertThat(report.check().exact()).as(report::toString).isTrue();
    }
  }

  /** From its effective time on, a new view counts exactly the events that an old one does. */
  private static void checkViewLifecycle(LocalCluster cluster, String windowSeconds)
      throws Exception {
    Instant effectiveTime =
        Orders.getTime(
            cluster.executeSql(0, CREATE_VIEW.formatted(windowSeconds)), "effective_time");
    List<JsonNode> references =
        await("a whole window with input")
            .atMost(LocalCluster.TIMEOUT)
            .until(
                () ->
                    Orders.awaitWindows(cluster, 2, "top_products").stream()
                        .filter(
                            window ->
                                !Orders.getTime(window, "window_start").isBefore(effectiveTime))
                        .toList(),
                all ->
                    all.stream()
                        .anyMatch(window -> window.path("acknowledged_count").asLong() > 0));

    List<JsonNode> windows = Orders.awaitWindows(cluster, 1, "by_country");
    assertThat(Orders.getTime(windows.getFirst(), "window_start")).isEqualTo(effectiveTime);
    Map<Long, Long> countsBySecond =
        windows.stream()
            .flatMap(window -> window.path("rows").valueStream())
            .collect(
                Collectors.groupingBy(
                    row -> Orders.getTime(row, "window_start").getEpochSecond(),
                    Collectors.summingLong(row -> row.path("event_count").asLong())));

    for (JsonNode reference : references) {
      long second = Orders.getTime(reference, "window_start").getEpochSecond();
      assertThat(countsBySecond.getOrDefault(second, 0L))
          .isEqualTo(reference.path("acknowledged_count").asLong());
    }

    cluster.executeSql(2, "DROP VIEW by_country");
    assertThat(cluster.send(cluster.createRequest(2, "/v1/views/by_country/windows")).statusCode())
        .isEqualTo(404);
  }

  /**
   * A table that is created again shares neither rows nor idempotency keys with its predecessor.
   */
  private static void checkTableLifecycle(LocalCluster cluster) throws Exception {
    Instant effectiveTime = Orders.getTime(cluster.executeSql(1, Orders.SQL), "effective_time");
    await("the first window of the new view on node 0")
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> Orders.awaitWindows(cluster, 0, "totals"), windows -> !windows.isEmpty());
    String acknowledgement =
        Orders.sendEvents(cluster, 0, Orders.formatEvent("a", 5), "Idempotency-Key", "k").body();
    assertThat(Orders.getTime(Orders.JSON.readTree(acknowledgement), "arrival_time"))
        .isAfter(effectiveTime);
    assertThat(Orders.awaitTotals(cluster, 2)).isEqualTo(Map.of("a", 5L));

    cluster.executeSql(0, "DROP VIEW totals; DROP TABLE orders");
    assertThat(
            Orders.sendEvents(cluster, 0, Orders.formatEvent("a", 5), "Idempotency-Key", "k")
                .statusCode())
        .isEqualTo(404);

    Instant beforeCreation = Orders.getTime(cluster.getJson(0, "/v1/status"), "time");
    String script = Orders.SQL.replaceAll("INTERVAL '[^']*' SECOND", "INTERVAL '1' MINUTE");
    assertThat(Orders.getTime(cluster.executeSql(0, script), "effective_time"))
        .isAfterOrEqualTo(beforeCreation);
    cluster.executeSql(0, "DROP VIEW totals; DROP TABLE orders");
  }
}
