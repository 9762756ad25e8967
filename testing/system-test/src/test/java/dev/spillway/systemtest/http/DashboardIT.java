package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.testkit.LoadRun;
import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** The dashboard in Chromium. Needs {@code chromium} and {@code chromedriver} on the PATH. */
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
      """;

  @TempDir Path directory;
  private ChromeDriver browser;

  @BeforeEach
  void startBrowser() {
    Optional<File> chromium = findProgram("chromium");
    Optional<File> driver = findProgram("chromedriver");
    assumeTrue(
        chromium.isPresent() && driver.isPresent(), "chromium or chromedriver is not on the PATH");
    ChromeOptions options = new ChromeOptions().setBinary(chromium.get());
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--disable-dev-shm-usage",
        "--window-size=1500,1100");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.get()).build(), options);
  }

  @AfterEach
  void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void showsLiveResultsAndKeepsEventTextAsText() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory).withNodes(1).withSql(TOP_ITEMS_SQL).start()) {
      browser.get(cluster.getHttpUri(0).toString());
      String events =
          Orders.formatEvent(MARKUP, 7)
              + Orders.formatEvent("third", 1)
              + "{\"item\":\"large\",\"quantity\":9007199254740993}\n"
              + MARKUP;
      awaitWhileProducing(
          cluster, events, List.of("1", "large", "9,007,199,254,740,993", "2", MARKUP, "7"));
      awaitTexts("#dead-letters td.code", payloads -> payloads.contains(MARKUP));
      assertThat(browser.findElements(By.cssSelector("main img"))).isEmpty();
      assertThat(browser.findElements(By.cssSelector("#charts canvas"))).hasSize(3);
      awaitTexts("#plan-badge", List.of("steady plan")::equals);
      Files.write(Path.of("target/dashboard.png"), browser.getScreenshotAs(OutputType.BYTES));

      browser.findElement(By.cssSelector("[data-view=top_items] input")).sendKeys("large");
      awaitWhileProducing(cluster, events, List.of("1", "large", "9,007,199,254,740,993"));

      assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
          .extracting(LogEntry::getMessage)
          .allMatch(
              message -> message.contains("/windows/latest"),
              "only a view's first window may be missing");
      cluster.executeSql(0, "DROP VIEW top_items");
      awaitTexts("#views", texts -> texts.getFirst().startsWith("No views"));
    }
  }

  @Test
  void drawsThePlanAsItReshapesAndCollapses() throws Exception {
    LoadSpec spec = LoadSpec.of(Workload.COUNTS, 3, RateProfile.constant(25_000, 120));
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .withNodes(1)
            .withFraud()
            .withSetting("node.cores", 0.1)
            .withOptions("--max-workers", "2")
            .start()) {
      browser.get(cluster.getHttpUri(0).toString());
      awaitTexts("#plan-badge", List.of("steady plan")::equals);
      try (LoadRun _ = LoadRun.start(spec, cluster.getTarget(), RunOptions.DEFAULT)) {
        awaitTexts("#plan.burst circle", circles -> !circles.isEmpty());
        awaitTexts("#input_rate", rates -> rates.getFirst().matches("[1-9].*"));
        awaitTexts("[data-view=top_products] tbody tr", rows -> rows.size() == 10);
      }
      awaitTexts("#plan-badge", List.of("steady plan")::equals);
      awaitTexts("#plan circle", List::isEmpty);
    }
  }

  @Test
  void asksForATokenAndShowsNodeFailures() throws Exception {
    String token = UUID.randomUUID().toString();
    try (LocalCluster cluster =
        LocalCluster.builder(directory).withSql(Orders.SQL).withToken(token).start()) {
      browser.get(cluster.getHttpUri(0).toString());
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> browser.findElement(By.id("token-input")).isDisplayed());
      browser.findElement(By.id("token-input")).sendKeys(token, Keys.ENTER);
      awaitTexts("#nodes .badge", List.of("live", "live", "live")::equals);

      cluster.getNode(2).pause();
      awaitTexts("#nodes .badge", List.of("live", "live", "down")::equals);
      cluster.killAll();
      awaitTexts(
          "#connection-error:not([hidden])",
          texts -> texts.toString().contains("does not respond"));
    }
  }

  private void awaitWhileProducing(
      LocalCluster cluster, String events, List<String> expectedCells) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () -> {
              Orders.sendEvents(
                  cluster, 0, events, "Idempotency-Key", UUID.randomUUID().toString());
              return readTexts("[data-view=top_items] td");
            },
            expectedCells::equals);
  }

  private void awaitTexts(String selector, Predicate<List<String>> condition) {
    await(selector).atMost(LocalCluster.TIMEOUT).until(() -> readTexts(selector), condition);
  }

  /** One script call, because the page replaces its tables every second. */
  private List<String> readTexts(String selector) {
    Object texts =
        browser.executeScript(
            "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)",
            selector);
    return ((List<?>) texts).stream().map(String::valueOf).toList();
  }

  private static Optional<File> findProgram(String name) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv("PATH"))
        .map(entry -> new File(entry, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
