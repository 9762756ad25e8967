package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;

/** Keys and their history on the dashboard, in Chromium. Each test has a table and a view. */
class DashboardHistoryIT {
  private static final String HISTORY_VALUES = "#history td.numeric";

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
    cluster.executeSql(0, "CREATE TABLE t (k STRING, x DECIMAL(38, 18), arrival AS PROCTIME())");
    browser.get(cluster.getHttpUri(0).toString());
  }

  @Test
  void nullAndSimilarStringsHaveHistoriesOfTheirOwn() throws Exception {
    createView("CAST(x AS INT) + 0 AS n", ", x");
    String events = "{'x':1}{'k':'null','x':2}{'k':'null','x':3}{'k':'','x':4}{'k':' a','x':5}";
    clickKey(events, "\"null\"");
    awaitValues(events, HISTORY_VALUES, "2", "3");
    assertThat(browser.readTexts("#history output")).containsExactly("3");
    clickKey(events, "null");
    awaitValues(events, HISTORY_VALUES, "1");
    clickKey(events, "\"\"");
    awaitValues(events, HISTORY_VALUES, "4");
    browser.awaitElement("[data-view=v] input").sendKeys(" a", Keys.ENTER);
    awaitValues(events, HISTORY_VALUES, "5");
    assertThat(browser.readTexts("#history td:first-child"))
        .allMatch(time -> time.matches(".*\\.\\d{3}"));
  }

  @Test
  void findBoxOpensTheKeyThatTheTableShowsAsItsText() throws Exception {
    createView("CAST(MAX(x) AS INT) AS n", "");
    String events = "{'x':4}{'k':'null','x':3}{'k':'NULL','x':2}{'k':'\\'NULL\\'','x':1}";
    List<String> keyTexts = List.of("NULL", "\"null\"", "\"NULL\"", "\"\\\"NULL\\\"\"");
    awaitValues(events, "[data-key]", keyTexts.toArray(String[]::new));

    for (int index = 0; index < keyTexts.size(); index++) {
      findKey(keyTexts.get(index));
      awaitValues(events, HISTORY_VALUES, String.valueOf(4 - index));
      awaitValues(events, "[data-key]", keyTexts.get(index));
    }
    findKey("null");
    awaitValues(events, HISTORY_VALUES, "4");
  }

  @ParameterizedTest
  @CsvSource({"INT, 7", "DATE, 2027-03-01"})
  void findBoxOpensNullAndAValueOfAnotherType(String type, String value) throws Exception {
    cluster.executeSql(
        0, "CREATE OR REPLACE TABLE t (k %s, x INT, arrival AS PROCTIME())".formatted(type));
    createView("MAX(x) AS n", "");
    String events = "{'x':1}{'k':'%s','x':2}".formatted(value);
    awaitValues(events, "[data-key]", "NULL", value);

    findKey("null");
    awaitValues(events, HISTORY_VALUES, "1");
    findKey(value);
    awaitValues(events, HISTORY_VALUES, "2");
  }

  @Test
  void historyTakesTheFocusPausesAndHasAnAxisForLargeValues() throws Exception {
    createView("MAX(x) AS n", "");
    String events = "{'k':'a','x':30000000000000000000}";
    awaitValues(events, "[data-key]", "a");
    browser.executeScript(
        """
        window.canvasTexts = new Set();
        const { fillText } = CanvasRenderingContext2D.prototype;
        CanvasRenderingContext2D.prototype.fillText = function (text, ...rest) {
          canvasTexts.add(String(text));
          fillText.call(this, text, ...rest);
        };
        """);
    findKey("a");
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> (Boolean) browser.executeScript("return canvasTexts.has('2E19')"));

    new Actions(browser).sendKeys(Keys.TAB, Keys.ENTER).perform();
    browser.awaitText("#history button", "Resume");
    List<String> pausedTexts = browser.readTexts("#history");
    awaitValues("{'k':'a','x':7}", "[data-view=v] td.numeric", "7.000000000000000000");
    assertThat(browser.readTexts("#history")).isEqualTo(pausedTexts);
    new Actions(browser).sendKeys(Keys.ENTER).perform();
    browser.awaitText(HISTORY_VALUES, "7.000000000000000000");

    new Actions(browser).sendKeys(Keys.ESCAPE).perform();
    browser.awaitElement("#history[hidden]");
    browser.awaitElement("[data-view=v] input:focus");
  }

  @Test
  void ascendingTopKOfSlidingWindowsShowsItsFirstRanks() throws Exception {
    cluster.executeSql(
        0,
        """
        CREATE VIEW v AS SELECT k, n FROM (
          SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY n) AS r
          FROM (SELECT window_start, window_end, k, CAST(MIN(x) AS INT) AS n
            FROM TABLE(HOP(TABLE t, DESCRIPTOR(arrival), INTERVAL '1' SECOND, INTERVAL '5' MINUTE))
            GROUP BY window_start, window_end, k))
        WHERE r <= 3
        """);
    String events = "{'k':'a','x':4}{'k':'b','x':3}{'k':'c','x':2}{'k':'d','x':1}";
    awaitValues(events, "[data-key]", "d", "c", "b");
    assertThat(browser.readTexts("[data-key]")).containsExactly("d", "c", "b");
    browser.awaitText("[data-view=v] .caption", "5 min window ending");

    findKey("c");
    awaitValues(events, HISTORY_VALUES, "2");
    browser.awaitText("#history .card .caption", "5 min window, which slides by 1 s");
  }

  @Test
  void historyHasOnlyTheWindowsOfThePresentDefinition() throws Exception {
    createView("MAX(500) AS n", "");
    String events = "{'k':'a'}";
    clickKey(events, "\"a\"");
    awaitValues(events, HISTORY_VALUES, "500");
    createView("MAX(5) AS n", "");
    awaitValues(events, "[data-view=v] td.numeric", "5");

    browser.navigate().refresh();
    clickKey(events, "\"a\"");
    browser.awaitTexts(
        "#history > .caption", texts -> texts.getFirst().endsWith("earlier definition"));
    awaitValues(events, HISTORY_VALUES, "5");
    assertThat(browser.readTexts("#history output")).containsExactly("5");
  }

  @ParameterizedTest
  @CsvSource({"1500, 4", "1500, 20", "420, 4"})
  void noFigureIsCutAtTheEdgeOfItsCard(int windowWidth, int columnCount) throws Exception {
    browser.manage().window().setSize(new Dimension(windowWidth, 1100));
    createView(
        IntStream.range(0, columnCount)
            .mapToObj("MAX(x) AS amount_%d"::formatted)
            .collect(Collectors.joining(", ")),
        "");
    // The second card takes half of the row.
    cluster.executeSql(
        0,
        """
        CREATE VIEW other AS SELECT COUNT(*) AS n
        FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
        GROUP BY window_start, window_end
        """);
    browser.awaitElement("[data-view=other]");
    String events = "{'k':'a','x':586.05}";
    clickKey(events, "\"a\"");
    awaitValues(events, HISTORY_VALUES, "586.050000000000000000");

    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              sendEvents(events);
              assertThat(listFigureVisibilities("[data-view=v]")).containsOnly(true);
              assertThat(listFigureVisibilities("#history")).containsOnly(true);
            });
  }

  /** Returns, for each number of a card's table, whether its whole width is visible. */
  private List<Boolean> listFigureVisibilities(String cardSelector) {
    Object visibilities =
        browser.executeScript(
            """
            const container = document.querySelector(`${arguments[0]} > .scrollable`);
            const {left} = container.getBoundingClientRect();
            return [...container.querySelectorAll('td.numeric')].map((cell) => {
              const range = document.createRange();
              range.selectNodeContents(cell);
              const bounds = range.getBoundingClientRect();
              return bounds.left >= left && bounds.right <= left + container.clientWidth
                && cell.scrollWidth <= cell.clientWidth;
            });
            """,
            cardSelector);
    return ((List<?>) visibilities).stream().map(Boolean.class::cast).toList();
  }

  private void findKey(String text) {
    WebElement input = browser.awaitElement("[data-view=v] input");
    input.clear();
    input.sendKeys(text, Keys.ENTER);
  }

  @Test
  void historyFollowsAReplacementAndEndsAtADrop() throws Exception {
    createView("MAX(1) AS c", "");
    String events = "{'k':'a'}";
    clickKey(events, "\"a\"");
    awaitValues(events, HISTORY_VALUES, "1");
    createView("MAX(2) AS total", "");
    awaitValues(events, HISTORY_VALUES, "2");
    browser.awaitText("#history > .caption", "earlier definition");

    cluster.executeSql(0, "DROP VIEW v");
    createView("MAX(2) AS total", "");
    // A page request that races the drop first shows the API error "view v was dropped".
    browser.awaitText("#history > .caption", "the view was dropped.");
    assertThat(browser.readTexts(HISTORY_VALUES)).isEmpty();
  }

  @Test
  void figuresAreExactInABrowserWithoutJsonSourceText() throws Exception {
    browser.executeScript(
        "const parse = JSON.parse; JSON.parse = (text, revive) => parse(text, revive && ((key, value) => revive(key, value)))");
    createView("MAX(x) AS m", "");
    clickKey("{'k':'a','x':1.000000000000000001}", "\"a\"");
    awaitValues("{'k':'a','x':1.000000000000000002}", "#history output", "1.000000000000000002");
    Object hoverTexts =
        browser.executeScript(
            """
        const plot = document.querySelector('#history .u-over');
        plot.dispatchEvent(new MouseEvent('mouseenter'));
        const {right, top} = plot.getBoundingClientRect();
        return Array.from({length: 500}, (_, offset) => {
          plot.dispatchEvent(new MouseEvent('mousemove', {clientX: right - offset, clientY: top + 5, movementX: 1}));
          return document.querySelector('#history .card .caption').textContent;
        }).join();
        """);
    assertThat(hoverTexts).asString().contains(": 1.000000000000000001");
  }

  @Test
  void slowPagesDelayNoNewWindowAndAStalledHistoryIsNotCurrent() throws Exception {
    createView("CAST(MAX(x) AS INT) AS n", "");
    browser.executeScript(
        """
        const fetchResource = fetch;
        const start = Date.now() - 10000;
        window.getDelay = (from) => (from < start ? 4000 : 0);
        fetch = async (path, options) => {
          const from = path.match(/from=(\\d+)/);
          await new Promise((resolve) => setTimeout(resolve, from ? getDelay(from[1]) : 0));
          return fetchResource(path);
        };
        """);
    clickKey("{'k':'a','x':1}", "\"a\"");
    awaitValues("{'k':'a','x':1}", "#history output", "1");
    awaitValues("{'k':'a','x':2}", "#history output", "2");
    browser.executeScript("window.getDelay = () => 1e9");
    browser.awaitText("#history > .caption", "Not current");
  }

  @Test
  void focusDoesNotPassToAnotherKey() throws Exception {
    createView("COUNT(*) AS n", "");
    browser.executeScript(
        """
        const fetchResource = fetch;
        window.keys = ['a', 'b'];
        fetch = async (path, options) => {
          const response = await fetchResource(path, options);
          return response.ok && path.includes('/latest')
            ? Response.json({...await response.json(), rows: keys.map((k) => ({k, n: 1}))}) : response;
        };
        """);
    browser.awaitElement("[data-key]").sendKeys("");
    browser.executeScript("keys.reverse()");
    browser.awaitTexts("[data-key]", List.of("b", "a")::equals);
    new Actions(browser).sendKeys(Keys.ENTER).perform();
    assertThat(browser.readTexts("#history .view-header h2"))
        .singleElement()
        .asString()
        .startsWith("k a ");
  }

  @Test
  void binaryPayloadIsLabelled() throws Exception {
    createView("COUNT(*) AS n", "");
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () -> {
              sendEvents("  \u00ff");
              return browser.readTexts("#dead-letters .caption").toString().contains("base64");
            });
  }

  private static void createView(String measure, String hiddenKeys) throws Exception {
    cluster.executeSql(
        0,
        """
        CREATE OR REPLACE VIEW v AS SELECT k, %s
        FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(arrival), INTERVAL '0.5' SECOND))
        GROUP BY window_start, window_end, k%s
        """
            .formatted(measure, hiddenKeys));
  }

  private void clickKey(String events, String keyJson) {
    await(keyJson)
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .untilAsserted(
            () -> {
              sendEvents(events);
              browser.findElement(By.cssSelector("[data-key='{\"k\":" + keyJson + "}']")).click();
              String title = keyJson.equals("null") ? "NULL" : keyJson.replace("\"a\"", "a");
              assertThat(browser.readTexts("#history .view-header h2"))
                  .containsExactly("k " + title + " last five minutes in v");
            });
  }

  private void awaitValues(String events, String selector, String... expected) {
    await(selector)
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              sendEvents(events);
              assertThat(browser.readTexts(selector)).containsOnly(expected);
            });
  }

  /** Single quotes in {@code events} stand for double quotes. */
  private static void sendEvents(String events) {
    cluster.sendWithRetries(
        cluster
            .createRequest(0, "/v1/tables/t/events")
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    events.replace('\'', '"'), StandardCharsets.ISO_8859_1)));
  }
}
