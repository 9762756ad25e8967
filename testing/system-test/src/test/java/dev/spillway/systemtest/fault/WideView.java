package dev.spillway.systemtest.fault;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.systemtest.TestCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A view whose rows are far larger than their events. */
final class WideView {
  @SuppressWarnings("InlineFormatString") // too long to read inside the call
  private static final String SCRIPT =
      """
      CREATE TABLE documents (id INT, content STRING, arrival AS PROCTIME());
      CREATE VIEW wide AS SELECT window_start, id, %s
      FROM TABLE(TUMBLE(TABLE documents, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, id, content;
      """;

  @SuppressWarnings("InlineFormatString") // too long to read inside the call
  private static final String RANKED_SCRIPT =
      """
      CREATE TABLE documents (id INT, content STRING, arrival AS PROCTIME());
      CREATE VIEW wide AS SELECT window_start, id, %s FROM (
        SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY id) AS row_num
        FROM (
          SELECT window_start, window_end, id, content
          FROM TABLE(TUMBLE(TABLE documents, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
          GROUP BY window_start, window_end, id, content))
      WHERE row_num <= 100000;
      """;

  private WideView() {}

  static void addWithColumns(FaultRun run, String columns) throws IOException {
    run.addSql(SCRIPT.formatted(columns));
  }

  static void addWithIncompressibleColumns(FaultRun run) throws IOException {
    addWithColumns(run, listIncompressibleColumns());
  }

  /** As {@link #addWithIncompressibleColumns}, with all rows in the result of one node, by id. */
  static void addRankedWithIncompressibleColumns(FaultRun run) throws IOException {
    run.addSql(RANKED_SCRIPT.formatted(listIncompressibleColumns()));
  }

  /** Each column replaces the spaces of {@link #createRandomContent} differently. */
  private static String listIncompressibleColumns() {
    return IntStream.range(0, 128)
        .mapToObj(index -> "REPLACE(content, ' ', '%02x') AS c%d".formatted(index, index))
        .collect(joining(","));
  }

  static String createRandomContent(int id) {
    return new SplittableRandom(id)
        .ints(400, 0, 78)
        .mapToObj(
            value -> value >= 52 ? " " : Character.toString((value < 26 ? 'a' : 'A') + value % 26))
        .collect(joining());
  }

  /** Returns a request to node 0 with one batch. {@code content} receives each row's id. */
  static HttpRequest.Builder createRequest(
      TestCluster cluster, int rowCount, IntFunction<String> content) {
    String events =
        IntStream.range(0, rowCount)
            .mapToObj(id -> "{\"id\":" + id + ",\"content\":\"" + content.apply(id) + "\"}\n")
            .collect(joining());
    return cluster
        .createRequest(0, "/v1/tables/documents/events")
        .header("Idempotency-Key", UUID.randomUUID().toString())
        .POST(HttpRequest.BodyPublishers.ofString(events));
  }

  /** Waits for a window with {@code rowCount} rows. */
  static void awaitReceipt(FaultRun run, int rowCount) {
    run.awaitValue(
        "a receipt for " + rowCount + " rows",
        () -> run.getCluster().getJson(0, "/v1/receipts?limit=1000").path("rows"),
        receipts -> receipts.findValuesAsText("row_count").contains(String.valueOf(rowCount)));
  }

  /** Sends one batch, waits for the receipt of its window, and returns the window's path. */
  static String publishWindow(FaultRun run, int rowCount, IntFunction<String> content)
      throws IOException {
    TestCluster cluster = run.getCluster();
    HttpResponse<String> acknowledgement =
        cluster.sendWithRetries(createRequest(cluster, rowCount, content));
    assertThat(acknowledgement.statusCode()).as(acknowledgement.body()).isEqualTo(200);
    awaitReceipt(run, rowCount);
    return "/v1/views/wide/windows?max_windows=1&from="
        + new ObjectMapper().readTree(acknowledgement.body()).path("arrival_time").asText();
  }
}
