package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example page, which reads a cluster with a signed token from another origin. */
class SellerPageIT {
  private static final String PURCHASES =
      """
      {"event_type": "purchase", "seller_id": 7, "viewer_id": 1, "amount": 10.25}
      {"event_type": "purchase", "seller_id": 7, "viewer_id": 2, "amount": 2.00}
      {"event_type": "purchase", "seller_id": 8, "viewer_id": 3, "amount": 500.00}
      """;

  /** A window of a day would restart if the test ran at midnight. */
  private static final String SQL =
      """
      CREATE VIEW seller_totals AS
      SELECT seller_id, COUNT(*) AS order_count, SUM(amount) AS revenue, COUNT(DISTINCT viewer_id) AS buyer_count
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND, INTERVAL '1' DAY))
      GROUP BY window_start, window_end, seller_id;
      """;

  /** The first bytes of every token, which encode its header. */
  private static final String TOKEN_PREFIX = "eyJhbGci";

  @TempDir Path directory;

  @AutoClose("quit")
  private final Browser browser = new Browser();

  private Process application;

  @AfterEach
  void stopApplication() {
    if (application != null) {
      application.destroy();
    }
  }

  @Test
  void followsOneSellerThroughExpiredTokensAndAKilledNode() throws Exception {
    try (LocalCluster cluster = startCluster(3)) {
      openPage(cluster, 4);

      browser.awaitText("#status", "the token expired");
      cluster.getNode(0).kill();
      sendPurchases(cluster);
      browser.awaitTexts("dd", List.of("24.50", "4", "2")::equals);
    }
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.filter(file -> file.toString().endsWith(".log")))
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file).content().doesNotContain(TOKEN_PREFIX));
    }
  }

  @Test
  void warnsAndChangesNodesWhenItsNodeIsPaused() throws Exception {
    try (LocalCluster cluster = startCluster(3)) {
      openPage(cluster, 3600);
      browser.recordTexts("#status");

      cluster.getNode(0).pause();
      try {
        sendPurchases(cluster);
        browser.awaitTexts("dd", List.of("24.50", "4", "2")::equals);
      } finally {
        cluster.getNode(0).resume();
      }
      assertThat(browser.readRecordedTexts()).anyMatch(text -> text.startsWith("Reconnecting"));
    }
  }

  @Test
  void followsARecreatedViewAndShowsExactOrFailedRevenues() throws Exception {
    try (LocalCluster cluster = startCluster(1)) {
      openPage(cluster, 3600);

      recreateView(cluster, "MAX(123456789012345.01)");
      awaitRevenue(cluster, "123,456,789,012,345.01");
      assertThat(browser.readTexts("h1").getFirst()).startsWith("Your sales since");

      recreateView(cluster, "SUM(amount) / (COUNT(*) - COUNT(*))");
      awaitRevenue(cluster, "–");
      browser.awaitText("#status", "Error: ");
    }
  }

  @Test
  void marksSkippedAndIncompleteWindows() throws Exception {
    try (LocalCluster cluster = startCluster(1)) {
      openPage(cluster, 3600);
      browser.executeScript(
          """
          const parse = JSON.parse;
          window.marks = {incomplete: true};
          JSON.parse = (text) => ({...parse(text), ...marks});
          """);
      browser.awaitText("#status", "Some sales may be missing");

      browser.executeScript("marks = {skipped: true, rows: []}");
      browser.awaitTexts("dd", List.of("–", "–", "–")::equals);
    }
  }

  private LocalCluster startCluster(int nodeCount) throws IOException {
    Path secretFile = Files.writeString(directory.resolve("secret"), UUID.randomUUID() + "\n");
    return LocalCluster.builder(directory)
        .withNodes(nodeCount)
        .withCurio()
        .withSql(SQL)
        .withToken(UUID.randomUUID().toString())
        .withOptions("--max-workers", "0")
        .withSetting("security.jwt-secret-file", secretFile)
        .withSetting("http.allowed-origins", "*")
        .start();
  }

  /** Returns once the page shows the first purchases. */
  private void openPage(LocalCluster cluster, int tokenSeconds) throws IOException {
    application = startApplication(cluster, tokenSeconds);
    browser.get(application.inputReader().readLine().substring("Open ".length()));
    sendPurchases(cluster);
    browser.awaitTexts("dd", List.of("12.25", "2", "2")::equals);
  }

  private static void recreateView(LocalCluster cluster, String revenue) throws Exception {
    cluster.executeSql(0, "DROP VIEW seller_totals");
    cluster.executeSql(0, SQL.replace("SUM(amount)", revenue));
  }

  private void awaitRevenue(LocalCluster cluster, String expected) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              sendPurchases(cluster);
              assertThat(browser.readTexts("#revenue")).containsExactly(expected);
            });
  }

  private Process startApplication(LocalCluster cluster, int tokenSeconds) throws IOException {
    Path script =
        CommandProcess.INSTALLATION.getExampleFile("../seller-page/server.py").normalize();
    List<String> command = new ArrayList<>(List.of("python3", script.toString()));
    command.addAll(
        List.of("--secret-file", directory.resolve("secret").toString(), "--seller-id", "7"));
    command.addAll(
        List.of("--port", "0", "--token-seconds", String.valueOf(tokenSeconds), "--urls"));
    cluster.getHttpUris().forEach(uri -> command.add(uri.toString()));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
  }

  private static void sendPurchases(LocalCluster cluster) {
    HttpRequest.Builder request =
        cluster
            .createRequest(cluster.getNodeCount() - 1, "/v1/tables/events/events")
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .POST(HttpRequest.BodyPublishers.ofString(PURCHASES));
    assertThat(cluster.sendWithRetries(request).statusCode()).isEqualTo(200);
  }
}
