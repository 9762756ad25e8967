package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A UDF that throws, hangs or ends its process costs its own view one record, and others none. */
class PoisonRecordIT {
  private static final int GOOD_RECORD_COUNT = 300;
  private static final String SCRIPT =
      """
      CREATE TABLE events (command STRING, arrival AS PROCTIME());
      CREATE FUNCTION perform AS 'dev.spillway.systemtest.FaultyFunctions.perform';
      CREATE VIEW totals AS SELECT window_start, COUNT(*) AS event_count
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      WHERE perform(command) GROUP BY window_start, window_end;
      CREATE FUNCTION is_present AS 'dev.spillway.systemtest.FaultyFunctions.isPresent';
      CREATE VIEW other_udf AS SELECT window_start, COUNT(*) AS event_count
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      WHERE is_present(command) GROUP BY window_start, window_end;
      CREATE VIEW same_call AS SELECT window_start, COUNT(*) FILTER (WHERE perform(command)) AS event_count
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end;
      CREATE VIEW guarded AS SELECT window_start, COUNT(*) AS event_count
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      WHERE command <> 'none' OR perform(command) GROUP BY window_start, window_end;
      CREATE VIEW no_udf AS SELECT window_start, COUNT(*) AS event_count
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end;
      """;

  @TempDir private static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.builder(directory)
            .withSql(SCRIPT)
            .withOptions("--udf-jar", UdfJar.write(directory, FaultyFunctions.class).toString())
            .start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "throw, requested failure",
    "exit, System.exit",
    "halt, halted the JVM",
    "native-exit, without a report",
    "hang, longer than 8000 ms"
  })
  void deadLettersOnlyTheRecordThatFails(String command, String expectedReason) throws Exception {
    long nodePid = cluster.getNode(1).getProcess().pid();
    String goodRecords = "{\"command\":\"none\"}\n".repeat(GOOD_RECORD_COUNT / 2);
    String poisonRecord = "{\"command\":\"" + command + "\"}";
    long arrivalMillis = sendEvents(command, goodRecords + poisonRecord + "\n" + goodRecords);

    assertWindow("totals", arrivalMillis, 1);
    assertWindow("same_call", arrivalMillis, 1);
    assertWindow("guarded", arrivalMillis, 0);
    assertWindow("other_udf", arrivalMillis, 0);
    assertWindow("no_udf", arrivalMillis, 0);
    List<JsonNode> deadLetters = awaitDeadLetters(arrivalMillis);
    assertThat(deadLetters)
        .map(row -> row.path("view").asText())
        .containsExactlyInAnyOrder("totals", "same_call");
    for (JsonNode row : deadLetters) {
      assertThat(row.path("payload").asText()).isEqualTo(poisonRecord);
      assertThat(row.path("reason").asText()).contains(expectedReason);
    }
    assertThat(cluster.getNode(1).getProcess().pid()).isEqualTo(nodePid);
  }

  /** Returns the arrival time, once a node accepts the request. */
  private static long sendEvents(String idempotencyKey, String body) throws IOException {
    HttpResponse<String> response =
        cluster.sendWithRetries(
            cluster
                .createRequest(1, "/v1/tables/events/events")
                .header("Idempotency-Key", idempotencyKey)
                .POST(BodyPublishers.ofString(body)));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return getArrivalMillis(new ObjectMapper().readTree(response.body()));
  }

  private static void assertWindow(String view, long timeMillis, int deadLetterCount) {
    JsonNode window = awaitWindow(view, timeMillis);
    assertThat(window.path("acknowledged_count").asInt()).as(view).isEqualTo(GOOD_RECORD_COUNT + 1);
    assertThat(window.required("dead_letter_count").asInt()).as(view).isEqualTo(deadLetterCount);
    assertThat(window.path("rows").path(0).path("event_count").asInt())
        .as(view)
        .isEqualTo(GOOD_RECORD_COUNT + 1 - deadLetterCount);
  }

  private static JsonNode awaitWindow(String view, long timeMillis) {
    String path = "/v1/views/%s/windows?from=%d&to=%d".formatted(view, timeMillis, timeMillis + 1);
    return await("the window")
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> cluster.getJson(0, path).path("windows").path(0), JsonNode::isObject);
  }

  private static List<JsonNode> awaitDeadLetters(long arrivalMillis) {
    return await("a dead letter")
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () ->
                cluster
                    .getJson(0, "/v1/dead-letters")
                    .path("rows")
                    .valueStream()
                    .filter(row -> getArrivalMillis(row) == arrivalMillis)
                    .toList(),
            rows -> rows.size() >= 2);
  }

  private static long getArrivalMillis(JsonNode object) {
    return Instant.parse(object.path("arrival_time").asText()).toEpochMilli();
  }
}
