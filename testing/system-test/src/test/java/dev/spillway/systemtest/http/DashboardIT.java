package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Results and interaction on the dashboard, in Chromium. The tests share one node. */
class DashboardIT {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final String TOP_ITEMS_SQL =
      """
      CREATE TABLE orders (item STRING, quantity BIGINT, arrival AS PROCTIME()) WITH ('format' = 'json');
      CREATE VIEW top_items AS SELECT item, total, row_num FROM (
        SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY total DESC) AS row_num
        FROM (SELECT window_start, window_end, item, MAX(quantity) AS total
          FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
          GROUP BY window_start, window_end, item))
      WHERE row_num <= 2;
      CREATE VIEW totals AS SELECT item, SUM(quantity) AS total, 10 / MIN(quantity) AS ratio
        FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
        GROUP BY window_start, window_end, item HAVING 10 / (MIN(quantity) + 1) >= 0;
      """;

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @AutoClose("quit")
  private final Browser browser = new Browser();

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.builder(directory)
            .withNodes(1)
            .withOptions("--max-workers", "0")
            .withSql(TOP_ITEMS_SQL)
            .start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void openDashboard() {
    browser.get(cluster.getHttpUri(0).toString());
  }

  @AfterEach
  void assertNoBrowserErrors() {
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
        .extracting(LogEntry::getMessage)
        .allMatch(
            message -> message.contains("/windows/latest"),
            "only a view's first window may be missing");
  }

  @Test
  void showsLiveResultsAndKeepsEventTextAsText() {
    String events =
        Orders.formatEvent(MARKUP, 7)
            + Orders.formatEvent("third", 1)
            + "{\"item\":\"large\",\"quantity\":9007199254740993}\n"
            + MARKUP;

    String cells = "[data-view=top_items] td";
    awaitWhileProducing(
        events, cells, List.of("1", "large", "9,007,199,254,740,993", "2", MARKUP, "7")::equals);
    browser.awaitTexts("#dead-letters .code", payloads -> payloads.contains(MARKUP));
    assertThat(browser.readTexts("main img")).isEmpty();
    assertThat(browser.readTexts("#charts canvas")).hasSize(3);

    browser.awaitElement("[data-view=top_items] input").sendKeys(MARKUP, Keys.ENTER);
    awaitWhileProducing(events, cells, List.of("2", MARKUP, "7")::equals);
    browser.awaitText("#history h2", MARKUP);
  }

  @Test
  void addsAndRemovesTheCardOfAView() throws Exception {
    cluster.executeSql(
        0,
        """
        CREATE VIEW counts AS SELECT COUNT(*) AS order_count
        FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
        GROUP BY window_start, window_end
        """);
    browser.awaitElement("[data-view=counts]");
    // A request for a dropped view would log an error in the browser.
    browser.executeScript(
        """
        const fetchResource = fetch;
        fetch = (path, options) => path.includes('/counts/') ? Promise.reject() : fetchResource(path, options);
        """);
    browser.awaitText("[data-view=counts]", "does not respond");
    cluster.executeSql(0, "DROP VIEW counts");
    browser.awaitTexts("[data-view=counts]", List::isEmpty);
  }

  @Test
  void keepsFocusClicksAndSelectionAcrossRefreshes() {
    WebElement sortButton = browser.awaitElement("[data-view=totals] [data-column=item]");
    browser.awaitElement("[data-view=totals] input").sendKeys(Keys.TAB);
    awaitRefreshes();
    assertThat(browser.switchTo().activeElement()).isEqualTo(sortButton);

    new Actions(browser).clickAndHold(sortButton).perform();
    awaitRefreshes();
    new Actions(browser).release().perform();
    browser.awaitTexts("[data-view=totals] [aria-sort]", List.of("item")::equals);

    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () -> {
              sendEvents(Orders.formatEvent("selected", 1));
              return browser.executeScript(
                  """
          const cell = document.querySelector('[data-view=totals] td');
          cell?.textContent === 'selected' && getSelection().selectAllChildren(cell);
          return cell?.textContent;
          """);
            },
            "selected"::equals);
    awaitRefreshes();
    assertThat(browser.executeScript("return String(getSelection()).trim()")).isEqualTo("selected");
    browser.awaitText("[data-view=totals] .badge", "paused");
  }

  @Test
  void clickOnATopItemShowsTheHistoryOfThatView() {
    sendEvents(
        Orders.formatEvent("lamp", 2) + Orders.formatEvent("a", 8) + Orders.formatEvent("b", 9));
    Orders.awaitWindows(cluster, 0, "totals");
    await()
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .until(
            () -> {
              sendEvents(Orders.formatEvent("lamp", 100));
              browser.findElement(By.cssSelector("[data-view=top_items] [data-key*=lamp]")).click();
              return browser.readTexts("#history .view-header h2");
            },
            List.of("item lamp last five minutes in top_items")::equals);

    // The sale of 2 did not rank, and the number of later windows depends on the retries above.
    int rowCount =
        (int)
            Orders.awaitWindows(cluster, 0, "top_items").stream()
                .flatMap(window -> window.path("rows").valueStream())
                .filter(row -> row.path("item").asText().equals("lamp"))
                .count();
    List<String> totals = new ArrayList<>(Collections.nCopies(rowCount, "100"));
    awaitHistory(totals);
    assertThat(browser.readTexts("#history canvas")).hasSize(1);

    sendEvents(Orders.formatEvent("lamp", 1));
    totals.addFirst("1");
    awaitHistory(totals);

    browser.awaitElement("[data-view=totals] input").sendKeys("lamp", Keys.ENTER);
    browser.awaitText("#history h2", "in totals");
    // The history also lists the omitted groups of other tests, whose keys are unknown.
    browser.awaitTexts(
        "#history tr:nth-last-child(1 of :has(td.numeric)) td.numeric", List.of("2", "5")::equals);
    browser.awaitTexts("#history tr:first-child td.numeric", List.of("1", "10")::equals);
    assertThat(browser.readTexts("#history canvas")).hasSize(2);
  }

  private void awaitHistory(List<String> totals) {
    browser.awaitTexts("#history td.numeric", totals::equals);
    browser.awaitTexts(
        "#history > .caption",
        texts -> texts.getFirst().matches(totals.size() + " rows? from [^·]*"));
  }

  @Test
  void showsErrorRowsAsErrors() {
    String errors = "[data-view=totals] td.error";
    awaitWhileProducing(
        Orders.formatEvent("zero", 0),
        errors,
        texts -> texts.toString().matches(".*Error: .*ratio.*"));

    StringBuilder events = new StringBuilder(Orders.formatEvent("omitted", -1));
    for (int index = 0; index < 20; index++) {
      events.append(Orders.formatEvent("item-" + index, 1));
    }
    awaitWhileProducing(
        events.toString(), errors, texts -> texts.toString().contains("1 group omitted: "));
  }

  @Test
  void loadsTruncatedDeadLettersOnce() {
    Orders.awaitWindows(cluster, 0, "totals");
    long previousCount = cluster.getStatus().path("dead_letter_count").asLong();
    String event = "{\"item\":\"%s\",\"quantity\":bad}".formatted("y".repeat(2000));
    sendEvents(Orders.formatEvent("valid", 1) + ("x".repeat(1_100_000) + "\n").repeat(3) + event);
    browser.awaitTexts("#dead-letters .code", payloads -> payloads.contains(event));
    browser.awaitText("#dead-letters", "the start of 1,100,000 bytes");
    browser.awaitText("#dead-letter-count", (previousCount + 4) + " records in total");
    awaitRefreshes();
    String script =
        "return performance.getEntries().filter(e => e.name.includes('v1/dead-letters')).reduce((sum, e) => sum + e.transferSize, 0)";
    long byteCount = (Long) browser.executeScript(script);
    awaitRefreshes();

    assertThat(byteCount).isBetween(1L, 200_000L).isEqualTo(browser.executeScript(script));
  }

  @Test
  void fitsAPhoneAndKeepsHeadlinesCurrentAfterATap() {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 844, "deviceScaleFactor", 1, "mobile", false));
    browser.awaitTexts("#input_rate", List.of("0")::equals);
    awaitRefreshes();
    assertThat(browser.awaitElement("#plan span").getRect().height).isGreaterThanOrEqualTo(12);
    assertThat((Long) browser.executeScript("return document.documentElement.scrollWidth"))
        .isLessThanOrEqualTo(390);

    browser.awaitElement("#charts .u-over").click();
    browser.awaitTexts("#charts .caption", texts -> texts.getFirst().startsWith("at "));
    awaitWhileProducing(
        Orders.formatEvent("tap", 1).repeat(5000),
        "#input_rate",
        texts -> texts.getFirst().contains(","));
  }

  @Test
  void showsRejectedProducers() {
    Orders.sendEvents(cluster, 0, Orders.formatEvent("a", 1), "User-Agent", MARKUP);

    browser.awaitText("#alerts .warning", "lacks idempotence: table orders rejected 1 ");
    browser.awaitText("#alerts .warning", MARKUP);
    browser.awaitText("#health-badge", "alert");
  }

  private void awaitRefreshes() {
    String selector = "[data-view=top_items] .caption";
    for (int count = 0; count < 2; count++) {
      List<String> previous = browser.readTexts(selector);
      browser.awaitTexts(selector, texts -> !texts.equals(previous));
    }
  }

  private void awaitWhileProducing(
      String events, String selector, Predicate<List<String>> condition) {
    await(selector)
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () -> {
              sendEvents(events);
              return browser.readTexts(selector);
            },
            condition);
  }

  private static void sendEvents(String events) {
    assertThat(
            Orders.sendEvents(cluster, 0, events, "Idempotency-Key", UUID.randomUUID().toString())
                .statusCode())
        .isEqualTo(200);
  }
}
