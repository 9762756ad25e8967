package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.fault.SmallDisk;
import dev.spillway.testkit.LoadRun;
import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** The dashboard during bursts and faults, in Chromium. */
class DashboardHealthIT {
  @TempDir Path directory;

  @AutoClose("quit")
  private final Browser browser = new Browser();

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
      browser.awaitTexts("#plan-badge", List.of("steady plan")::equals);
      try (LoadRun _ = LoadRun.start(spec, cluster.getTarget(), RunOptions.DEFAULT)) {
        browser.awaitTexts("#plan.burst .worker", workers -> !workers.isEmpty());
        browser.awaitTexts("#input_rate", rates -> rates.getFirst().matches("[1-9].*"));
        browser.awaitTexts("[data-view=top_products] tbody tr", rows -> rows.size() == 10);
      }
      browser.awaitTexts("#plan-badge", List.of("steady plan")::equals);
      browser.awaitTexts("#plan .worker", List::isEmpty);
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

      browser.awaitElement("#token-input").sendKeys("“тoken”", Keys.ENTER);
      browser.awaitText("#token-error:not([hidden])", "ASCII");
      browser.executeScript("sessionStorage.setItem('spillway.token', 'x'.repeat(20000))");
      browser.navigate().refresh();
      browser.awaitElement("#token-form:not([hidden]) input").sendKeys(token, Keys.ENTER);
      browser.awaitTexts("#nodes .badge", List.of("live", "live", "live")::equals);
      browser.awaitText("#health-badge", "healthy");

      assertMetricsOpenAndSignOutEndsTheSession(token);
      assertPauseLeavesAGap(cluster);

      cluster.getNode(2).pause();
      browser.awaitTexts("#nodes .badge", List.of("live", "live", "down")::equals);
      browser.awaitText("#alerts", "Node 2 is down");
      cluster.getNode(1).pause();
      browser.awaitText("#health-badge", "not current");
      cluster.killAll();
      browser.awaitText("#connection-error:not([hidden])", "does not respond");
      assertThat(browser.awaitElement("header").getText())
          .contains("not current", "last update")
          .doesNotContain("live", "plan");
    }
  }

  private void assertMetricsOpenAndSignOutEndsTheSession(String token) {
    String dashboardTab = browser.getWindowHandle();
    browser.awaitElement("#metrics-link").click();
    await().atMost(LocalCluster.TIMEOUT).until(() -> browser.getWindowHandles().size() == 2);
    for (String tab : browser.getWindowHandles()) {
      if (!tab.equals(dashboardTab)) {
        browser.switchTo().window(tab);
        browser.awaitText("pre", "spillway_http_connections");
        browser.close();
      }
    }
    browser.switchTo().window(dashboardTab);

    browser.awaitElement("#sign-out").click();
    WebElement input = browser.awaitElement("#token-form:not([hidden]) input");
    assertThat(browser.readTexts("#nodes td, [data-view], #sign-out:not([hidden])")).isEmpty();
    input.sendKeys(token, Keys.ENTER);
    browser.awaitText("#health-badge", "healthy");
  }

  @Test
  void keepsItsActivityThroughARestartOfTheNode() throws Exception {
    try (LocalCluster cluster = startNode(LocalCluster.builder(directory))) {
      browser.awaitTexts("#input_rate", List.of("0")::equals);
      cluster.getNode(0).kill();
      browser.awaitText("#health-badge", "not current");

      browser.awaitTexts("main:not(.stale) #input_rate", List.of("0")::equals);
      // A gap lies between the samples of the two processes.
      assertThat(browser.readTexts("#charts [data-gap-count='0']")).isEmpty();
    }
  }

  private void assertPauseLeavesAGap(LocalCluster cluster) throws Exception {
    browser.awaitTexts("#input_rate", List.of("0")::equals);
    cluster.getNode(0).pause();
    browser.awaitElement("main.stale");
    String events = Orders.formatEvent("a", 1).repeat(10_000);
    Instant pauseTime = Instant.now();
    Orders.sendEvents(cluster, 1, events, "Idempotency-Key", "during-pause");
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () ->
                Orders.getTime(cluster.getJson(1, "/v1/status"), "time")
                    .isAfter(pauseTime.plusSeconds(2)));
    cluster.getNode(0).resume();

    browser.awaitTexts("main:not(.stale) #input_rate", List.of("0")::equals);
    browser.awaitTexts("#charts [data-gap-count='0']", List::isEmpty);
    browser.awaitTexts("#input_rate", List.of("0")::equals);
    assertThat(cluster.getJson(0, "/v1/activity").findValuesAsText("input_rate")).containsOnly("0");
  }

  @Test
  void showsLaggingConsumersAndLateResults() throws Exception {
    try (LocalCluster cluster = startNode(LocalCluster.builder(directory))) {
      commitFirstOffsets(cluster);
      Orders.sendEvents(cluster, 0, Orders.formatEvent("a", 1), "Idempotency-Key", "unread");
      cluster.send(
          cluster
              .createRequest(0, "/v1/retention")
              .header("If-Match", "*")
              .POST(BodyPublishers.ofString("{\"retention_ms\":40000}")));
      // The warning lasts for the last quarter of the retention, and the page asks every 5 s.
      browser.awaitText(
          "#alerts .warning",
          "Consumer group billing is about to lose rows: 1 unread row of totals");

      // Without an executor, a window with input cannot be published.
      await()
          .atMost(LocalCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(20))
          .until(
              () -> {
                cluster.getNode(0).getProcess().children().forEach(ProcessHandle::destroyForcibly);
                cluster.send(
                    Orders.createRequest(
                        cluster,
                        0,
                        Orders.formatEvent("a", 1),
                        "Idempotency-Key",
                        UUID.randomUUID().toString()));
                return browser
                    .readTexts(
                        "#delay_ms.error, #alerts .error, [data-view=totals]:has(.stale) .badge")
                    .toString();
              },
              texts -> texts.matches(".*orders are late.*, [0-9,]+, not current.*"));
    }
  }

  @Test
  void showsAFullDiskAndTheRefusedTable() throws Exception {
    try (SmallDisk disk = SmallDisk.mount(directory.resolve("cluster/node-0"), 128 << 20);
        LocalCluster cluster =
            startNode(
                LocalCluster.builder(directory).withSetting("log.reserved-disk-bytes", 64 << 20))) {
      browser.awaitText("#health-badge", "healthy");
      disk.fill(1 << 20);

      browser.awaitText("#alerts .error", "The disk of node 0 is full");
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(
              () -> {
                cluster.send(
                    Orders.createRequest(
                        cluster, 0, Orders.formatEvent("a", 1), "Idempotency-Key", "refused"));
                return browser.readTexts("#alerts .error");
              },
              texts ->
                  texts.stream()
                      .anyMatch(text -> text.matches("Table orders refuses input: .*disk.*")));
      browser.awaitText("#health-badge.error", "alerts");
    }
  }

  private LocalCluster startNode(LocalCluster.Builder builder) throws IOException {
    LocalCluster cluster =
        builder.withNodes(1).withOptions("--max-workers", "0").withSql(Orders.SQL).start();
    browser.get(cluster.getHttpUri(0).toString());
    return cluster;
  }

  private static void commitFirstOffsets(LocalCluster cluster) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", cluster.getBootstrapServers(), "group.id", "billing");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.commitSync(
          consumer.partitionsFor("totals").stream()
              .collect(
                  Collectors.toMap(
                      info -> new TopicPartition("totals", info.partition()),
                      _ -> new OffsetAndMetadata(0))));
    }
  }
}
