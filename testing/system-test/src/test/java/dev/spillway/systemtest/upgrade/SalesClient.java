package dev.spillway.systemtest.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.LongSummaryStatistics;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes to the tables of state.sql in rounds, which the released build begins and this one
 * continues. Event times are fixed, so the age of an archive does not matter.
 */
record SalesClient(LocalCluster cluster) {
  static final int EVENTS_PER_ROUND = 3;

  /** The first round is in the archive's snapshot, and the second in the entries after it. */
  static final int ARCHIVED_ROUND_COUNT = 2;

  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");

  /** Each round's sales join the product of the round before it. */
  void sendProduct(int round) {
    post("products", "{\"product_id\": %d, \"weight\": 1}".formatted(round));
    long arrivalMillis = System.currentTimeMillis();
    await("the first version with product " + round)
        .until(() -> System.currentTimeMillis() > arrivalMillis + 3_000);
  }

  void sendSales(int round) {
    post(
        "sales",
        listIds(round, round + 1)
            .mapToObj(
                id ->
                    "{\"id\": %d, \"product_id\": %d, \"sale_time\": \"%s\"}"
                        .formatted(id, round - 1, START.plusSeconds(60L * round)))
            .collect(Collectors.joining("\n")));
  }

  void sendVisits(int firstRound, int endRound) {
    post(
        "visits",
        listIds(firstRound, endRound)
            .mapToObj("{\"id\": %d}"::formatted)
            .collect(Collectors.joining("\n")));
  }

  /** Sends a sale that closes all earlier windows by event time, and that no view counts. */
  void advanceWatermark() {
    post("sales", "{\"id\": -1, \"sale_time\": \"%s\"}".formatted(START.plusSeconds(7_200)));
  }

  /** Returns the greatest value or the sum of the view's column {@code total}, by its name. */
  long readTotal(String view) throws IOException {
    LongSummaryStatistics totals = new LongSummaryStatistics();
    for (Recording.Row row : new OrderClient(cluster).readRows(view)) {
      totals.accept(OrderClient.JSON.readTree(row.json()).required("total").asLong());
    }
    return view.startsWith("max_") ? totals.getMax() : totals.getSum();
  }

  private static IntStream listIds(int firstRound, int endRound) {
    return IntStream.range(firstRound * EVENTS_PER_ROUND, endRound * EVENTS_PER_ROUND);
  }

  private void post(String table, String body) {
    HttpResponse<String> response =
        cluster.sendWithRetries(
            cluster
                .createRequest(0, "/v1/tables/" + table + "/events")
                .header("Content-Type", "application/x-ndjson")
                .header("Idempotency-Key", UUID.randomUUID().toString())
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }
}
