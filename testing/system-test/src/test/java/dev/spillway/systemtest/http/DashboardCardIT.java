package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The dashboard's card for each kind of view and window, in Chromium. */
class DashboardCardIT {
  private static final String TABLE =
      "CREATE TABLE t (k STRING, id INT, ids ARRAY<BIGINT>, arrival AS PROCTIME());";
  private static final String COUNTS =
      """
      CREATE VIEW v AS SELECT k, COUNT(*) AS n
      FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, k
      """;
  private static final String CELLS = "[data-view=v] td";
  private static final String CAPTION = "[data-view=v] .caption";

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @AutoClose("quit")
  private final Browser browser = new Browser();

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.builder(directory).withNodes(1).withOptions("--max-workers", "0").start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void openDashboard() throws Exception {
    cluster.executeSql(
        0, "DROP VIEW IF EXISTS v; DROP VIEW IF EXISTS other; DROP TABLE IF EXISTS t");
    browser.get(cluster.getHttpUri(0).toString());
  }

  @Test
  void viewByEventTimeIsCurrentAtItsWatermarkAndHasItsHistoryThere() throws Exception {
    cluster.executeSql(
        0,
        """
        CREATE TABLE t (k STRING, created TIMESTAMP(3), WATERMARK FOR created AS created - INTERVAL '2' SECOND)
        WITH ('scan.watermark.idle-timeout' = '1h');
        """
            + COUNTS.replace("arrival", "created"));
    long startSeconds = Instant.now().minus(Duration.ofDays(3)).getEpochSecond();
    for (int second : List.of(0, 1, 2, 5)) {
      sendEvents("{'k':'a','created':%d}".formatted((startSeconds + second) * 1000));
    }
    browser.awaitText("[data-key]", "a");

    browser.awaitElement("[data-view=v] input").sendKeys("a", Keys.ENTER);

    browser.awaitTexts("#history td.numeric", List.of("1", "1", "1")::equals);
    browser.awaitTexts(
        "#history > .caption", texts -> texts.getFirst().matches("3 rows from [^·]*"));
    browser.awaitTexts("[data-view=v] .badge", List.of("")::equals);
    assertThat(browser.readTexts(CAPTION).getFirst()).matches(".* ending \\d+ \\w+ \\d{4} .*");
  }

  @Test
  void updatingViewSaysThatItShowsOnlyChanges() throws Exception {
    cluster.executeSql(
        0, TABLE + "CREATE MATERIALIZED VIEW v AS SELECT k, COUNT(*) AS n FROM t GROUP BY k");
    sendEvents("{'k':'a'}");

    browser.awaitText("[data-view=v] .placeholder", "No row changed");
    assertThat(browser.readTexts(CAPTION).getFirst())
        .startsWith("Only the rows that changed in the 1 s ending");
  }

  @Test
  void eventsKeepTheirOrderAndTheirValues() throws Exception {
    cluster.executeSql(0, TABLE + "CREATE MATERIALIZED VIEW v AS SELECT id, ids FROM t");

    awaitCells(
        "{'id':1001,'ids':[1,9007199254740993]}{'id':1002,'ids':[]}",
        "1001",
        "[1,9007199254740993]",
        "1002",
        "[]");

    assertThat(browser.readTexts("[data-view=v] th button")).containsExactly("id");
  }

  @Test
  void skippedAndIncompleteWindowsAreMarked() throws Exception {
    cluster.executeSql(0, TABLE + COUNTS);
    browser.executeScript(
        """
        const fetchResource = fetch;
        window.marks = '"incomplete":true,';
        fetch = async (path, options) => {
          const response = await fetchResource(path, options);
          return new Response((await response.text()).replaceAll('"rows":', `${marks}"rows":`), response);
        };
        """);
    browser.awaitElement("[data-view=v] input").sendKeys("a", Keys.ENTER);
    sendEvents("{'k':'a'}");
    browser.awaitText("[data-view=v] .badge", "incomplete");
    browser.awaitText("#history > .caption", "incomplete window");

    browser.executeScript("marks = '\"skipped\":true,'");

    browser.awaitText("[data-view=v] .placeholder", "This window was skipped");
    browser.awaitText("#history > .caption", "skipped window");
  }

  @Test
  void findBoxKeepsTheFocusWhenAViewIsCreated() throws Exception {
    cluster.executeSql(0, TABLE + COUNTS);
    browser.awaitElement("[data-view=v] input").sendKeys("a");

    cluster.executeSql(0, COUNTS.replace("VIEW v", "VIEW other"));

    browser.awaitElement("[data-view=other]");
    assertThat(browser.readTexts("[data-view=v] input:focus")).hasSize(1);
  }

  private void awaitCells(String events, String... expected) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              sendEvents(events);
              assertThat(browser.readTexts(CELLS)).startsWith(expected);
            });
  }

  /** Single quotes in {@code events} stand for double quotes. */
  private static void sendEvents(String events) {
    var response =
        cluster.sendWithRetries(
            cluster
                .createRequest(0, "/v1/tables/t/events")
                .header("Idempotency-Key", UUID.randomUUID().toString())
                .POST(HttpRequest.BodyPublishers.ofString(events.replace('\'', '"'))));
    assertThat(response.statusCode()).isEqualTo(200);
  }
}
