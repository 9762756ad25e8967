package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dead letters of a view that joins need the right for each of its tables. */
class JoinedDeadLettersIT {
  private static final String CARD = "4111111111111111";
  private static final String PHONE = "+1 555 0100";
  private static final String SQL =
      """
      CREATE TABLE clicks (viewer_id INT, page STRING, arrival AS PROCTIME());
      CREATE TABLE purchases (viewer_id INT, card STRING, arrival AS PROCTIME());
      CREATE TABLE viewers (viewer_id INT, phone STRING, PRIMARY KEY (viewer_id) NOT ENFORCED);
      CREATE MATERIALIZED VIEW phones AS SELECT CAST(v.phone AS BIGINT) AS phone
      FROM clicks AS c JOIN viewers FOR SYSTEM_TIME AS OF c.arrival AS v ON c.viewer_id = v.viewer_id;
      CREATE MATERIALIZED VIEW pages AS SELECT CAST(page AS INT) AS page FROM clicks;
      CREATE VIEW click_counts AS SELECT window_start, window_end, viewer_id, COUNT(*) AS n
      FROM TABLE(TUMBLE(TABLE clicks, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, viewer_id;
      CREATE VIEW card_counts AS SELECT window_start, window_end, viewer_id, card, COUNT(*) AS n
      FROM TABLE(TUMBLE(TABLE purchases, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, viewer_id, card;
      CREATE VIEW ratios AS SELECT c.window_start, p.card, MAX(c.n / (p.n - p.n)) AS ratio
      FROM click_counts AS c JOIN card_counts AS p
      ON c.window_start = p.window_start AND c.window_end = p.window_end AND c.viewer_id = p.viewer_id
      GROUP BY c.window_start, c.window_end, p.card;
      """;

  @TempDir Path directory;

  @Test
  void userSeesOnlyThoseWhoseTablesAreAllItsOwn() throws Exception {
    String clicksToken = UUID.randomUUID().toString();
    String viewersToken = UUID.randomUUID().toString();
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .withNodes(1)
            .withSql(SQL)
            .withToken(UUID.randomUUID().toString())
            .withSetting("user.a.token", clicksToken)
            .withSetting("user.a.rights", "dead-letters:clicks")
            .withSetting("user.b.token", viewersToken)
            .withSetting("user.b.rights", "dead-letters:clicks, dead-letters:viewers")
            .start()) {
      sendEvent(cluster, "viewers", "{'viewer_id':1,'phone':'%s'}".formatted(PHONE));
      await()
          .atMost(LocalCluster.TIMEOUT)
          .untilAsserted(
              () -> {
                sendEvent(cluster, "clicks", "{'viewer_id':1,'page':'home'}");
                sendEvent(cluster, "purchases", "{'viewer_id':1,'card':'%s'}".formatted(CARD));
                assertThat(cluster.getJson(0, "/v1/dead-letters").toString()).contains(CARD, PHONE);
              });
      // The rights must outlast the definitions and the process.
      for (String view : List.of("ratios", "phones")) {
        cluster.executeSql(0, "DROP VIEW " + view);
      }
      cluster.stop();
      cluster.resume();

      assertThat(readDeadLetters(cluster, clicksToken, 1000))
          .contains("'home'")
          .doesNotContain(CARD, PHONE);
      assertThat(readDeadLetters(cluster, clicksToken, 1)).contains("\"row_count\":1}");
      assertThat(readDeadLetters(cluster, viewersToken, 1000))
          .contains("'home'", PHONE)
          .doesNotContain(CARD);
    }
  }

  private static String readDeadLetters(LocalCluster cluster, String token, int limit) {
    return cluster
        .sendWithRetries(
            cluster
                .createRequest(0, "/v1/dead-letters?limit=" + limit)
                .setHeader("Authorization", "Bearer " + token))
        .body();
  }

  /** Single quotes in {@code event} stand for double quotes. */
  private static void sendEvent(LocalCluster cluster, String table, String event) {
    var response =
        cluster.sendWithRetries(
            cluster
                .createRequest(0, "/v1/tables/" + table + "/events")
                .header("Idempotency-Key", UUID.randomUUID().toString())
                .POST(HttpRequest.BodyPublishers.ofString(event.replace('\'', '"'))));
    assertThat(response.statusCode()).isEqualTo(200);
  }
}
