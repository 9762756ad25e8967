package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;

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

  @Test
  void followsOneSellerThroughExpiredTokensAndAKilledNode() throws Exception {
    Path secretFile = Files.writeString(directory.resolve("secret"), UUID.randomUUID() + "\n");
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .withCurio()
            .withSql(SQL)
            .withToken(UUID.randomUUID().toString())
            .withOptions("--max-workers", "0")
            .withSetting("security.jwt-secret-file", secretFile)
            .withSetting("http.allowed-origins", "*")
            .start()) {
      Process application = startApplication(cluster, secretFile);
      try {
        browser.get(application.inputReader().readLine().substring("Open ".length()));
        sendPurchases(cluster);
        browser.awaitTexts("dd", List.of("12.25", "2", "2")::equals);

        browser.awaitText("#status", "the token expired");
        cluster.getNode(0).kill();
        sendPurchases(cluster);
        browser.awaitTexts("dd", List.of("24.50", "4", "2")::equals);
      } finally {
        application.destroy();
      }
    }
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.filter(file -> file.toString().endsWith(".log")))
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file).content().doesNotContain(TOKEN_PREFIX));
    }
  }

  private static Process startApplication(LocalCluster cluster, Path secretFile)
      throws IOException {
    Path script =
        CommandProcess.INSTALLATION.getExampleFile("../seller-page/server.py").normalize();
    List<String> command = new ArrayList<>(List.of("python3", script.toString()));
    command.addAll(List.of("--secret-file", secretFile.toString(), "--seller-id", "7"));
    command.addAll(List.of("--port", "0", "--token-seconds", "4", "--urls"));
    cluster.getHttpUris().forEach(uri -> command.add(uri.toString()));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
  }

  private static void sendPurchases(LocalCluster cluster) {
    HttpRequest.Builder request =
        cluster
            .createRequest(1, "/v1/tables/events/events")
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .POST(HttpRequest.BodyPublishers.ofString(PURCHASES));
    assertThat(cluster.sendWithRetries(request).statusCode()).isEqualTo(200);
  }
}
