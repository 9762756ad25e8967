package dev.spillway.systemtest.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.systemtest.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A request that the network delays does not override a later one. To a node, it looks like a
 * request that is written late to an open connection.
 */
class DelayedRequestIT {
  private static final Duration NETWORK_DELAY = Duration.ofMillis(1500);
  private static final int DELAYED_NODE_ID = 1;

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.builder(directory).start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void scriptYieldsToEachLaterOneThatNamesItsDefinition() throws Exception {
    executeSql("CREATE TABLE recreated (n INT); CREATE TABLE restated (n INT)");
    try (var recreation = new Connection();
        var restatement = new Connection();
        var absentDrop = new Connection()) {
      executeSql("DROP TABLE recreated");
      executeSql("CREATE TABLE recreated (n INT)");
      executeSql(
          "CREATE TABLE IF NOT EXISTS restated (n INT); DROP TABLE IF EXISTS absent;"
              + " CREATE TABLE added (n INT)");
      Thread.sleep(NETWORK_DELAY);

      assertThat(recreation.post("/v1/sql", "DROP TABLE recreated")).isEqualTo(503);
      assertThat(restatement.post("/v1/sql", "DROP TABLE restated")).isEqualTo(503);
      assertThat(absentDrop.post("/v1/sql", "CREATE TABLE absent (n INT)")).isEqualTo(503);
      assertThat(cluster.getJson(0, "/v1/catalog").path("tables").findValuesAsText("name"))
          .contains("recreated", "restated")
          .doesNotContain("absent");
      assertThat(recreation.post("/v1/sql", "DROP TABLE recreated")).as("a retry").isEqualTo(200);
    }
  }

  @Test
  void retentionChangeYieldsToALaterOne() throws Exception {
    try (var connection = new Connection()) {
      setRetention(604_800_000);
      Thread.sleep(NETWORK_DELAY);

      assertThat(connection.post("/v1/retention", "{\"retention_ms\":5000}")).isEqualTo(503);
      assertThat(getRetentionMillis()).isEqualTo(604_800_000);
    }
  }

  @Test
  void idleConnectionChangesWhatNoOtherHasNamedSinceItsLastResponse() throws Exception {
    try (var connection = new Connection()) {
      assertThat(connection.post("/v1/sql", "CREATE TABLE own (n INT)")).isEqualTo(200);
      executeSql("CREATE TABLE unrelated (n INT)");
      Thread.sleep(NETWORK_DELAY);

      assertThat(connection.post("/v1/sql", "DROP TABLE own")).isEqualTo(200);
    }
  }

  @Test
  @ExpectedToFail(
      value = "C2: the node receives the same bytes as from a client that has just connected",
      withExceptions = AssertionError.class)
  void requestThatAProxyHoldsBeforeItConnectsYieldsToALaterOne() throws Exception {
    String heldBody = "{\"retention_ms\":3600000}";
    setRetention(604_800_000);
    Thread.sleep(NETWORK_DELAY);
    try (var connection = new Connection()) {
      connection.post("/v1/retention", heldBody);
    }

    assertThat(getRetentionMillis()).isEqualTo(604_800_000);
  }

  private static void executeSql(String script) {
    assertThat(cluster.sendWithRetries(cluster.createSqlRequest(0, script)).statusCode())
        .isEqualTo(200);
  }

  private static void setRetention(long millis) {
    var body = BodyPublishers.ofString("{\"retention_ms\":" + millis + "}");
    assertThat(
            cluster
                .sendWithRetries(cluster.createRequest(0, "/v1/retention").POST(body))
                .statusCode())
        .isEqualTo(200);
  }

  private static long getRetentionMillis() throws Exception {
    return cluster.getJson(DELAYED_NODE_ID, "/v1/retention").path("retention_ms").asLong();
  }

  /** A connection that has had one response. */
  private static final class Connection implements AutoCloseable {
    private final Socket socket;
    private final BufferedReader reader;

    Connection() throws IOException {
      URI uri = cluster.getHttpUri(DELAYED_NODE_ID);
      socket = new Socket(uri.getHost(), uri.getPort());
      socket.setSoTimeout((int) LocalCluster.TIMEOUT.toMillis());
      reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      // This route waits until the node has applied all earlier changes.
      assertThat(send("GET", "/v1/catalog", "")).isEqualTo(200);
    }

    int post(String path, String body) throws IOException {
      return send("POST", path, body);
    }

    /** Returns the status. All bodies are ASCII. */
    private int send(String method, String path, String body) throws IOException {
      socket
          .getOutputStream()
          .write(
              "%s %s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(method, path, body.length(), body)
                  .getBytes(UTF_8));
      int status = Integer.parseInt(reader.readLine().split(" ", -1)[1]);
      long length = 0;
      for (String line = reader.readLine(); !line.isEmpty(); line = reader.readLine()) {
        String[] header = line.split(": ", 2);
        length = header[0].equalsIgnoreCase("content-length") ? Long.parseLong(header[1]) : length;
      }
      assertThat(reader.skip(length)).isEqualTo(length);
      return status;
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
