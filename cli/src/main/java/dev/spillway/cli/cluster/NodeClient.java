package dev.spillway.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.server.config.Configuration;
import dev.spillway.server.config.ConfigurationException;
import dev.spillway.server.config.Settings;
import dev.spillway.sql.SqlFile;
import dev.spillway.transport.security.TlsSettings;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The supervisor's requests to its nodes. None is retried, because the callers poll. */
final class NodeClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PLANNING_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterLayout layout;
  private final String scheme;
  private final @Nullable String token;
  private final HttpClient http;
  private final ObjectMapper json = new ObjectMapper();

  /** The node that answered last. */
  private int contactId;

  NodeClient(ClusterLayout layout, Configuration configuration) throws IOException {
    this.layout = layout;
    Optional<Path> caFile = configuration.find(Settings.TLS_CA_FILE);
    scheme = caFile.isPresent() ? "https" : "http";
    token = configuration.getEntries().get(ClusterFiles.SUPERVISOR_TOKEN_KEY);
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (caFile.isPresent()) {
      builder.sslContext(TlsSettings.createClientContext(caFile.get()));
    }
    http = builder.build();
  }

  URI getUri(int nodeId, String path) {
    return URI.create(
        scheme + "://" + ClusterLayout.HOST + ":" + (layout.ports().httpPort() + nodeId) + path);
  }

  Optional<String> findUnreadyReason(int nodeId) {
    try {
      readBody(nodeId, "/readyz");
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e.getMessage() == null ? "it accepts no connection" : e.getMessage());
    }
  }

  Optional<NodeScaler.Load> readLoad() {
    try {
      var load = NodeScaler.Load.parseStatus(json.readTree(readBody(contactId, "/v1/status")));
      if (load.isPresent()) {
        return load;
      }
    } catch (IOException ignored) {
      // The next sample comes from another node.
    }
    contactId = (contactId + 1) % layout.nodeCount();
    return Optional.empty();
  }

  /** Returns whether the seeds have accepted the request. */
  boolean requestInit() {
    try {
      HttpRequest.Builder request = HttpRequest.newBuilder(getUri(0, "/v1/init")).timeout(TIMEOUT);
      return send(request.POST(HttpRequest.BodyPublishers.noBody())).statusCode() == 202;
    } catch (IOException e) {
      return false;
    }
  }

  void drainNode(int nodeId) {
    try {
      sendConditionally("POST", "/v1/nodes/" + nodeId + "/drain", "", TIMEOUT);
    } catch (IOException ignored) {
      // The scaler asks again while the node is not draining.
    }
  }

  void readmitNode(int nodeId) {
    try {
      sendConditionally("DELETE", "/v1/nodes/" + nodeId + "/drain", "", TIMEOUT);
    } catch (IOException ignored) {
      // Either the id was never drained, or its node exits at once and is ordered again.
    }
  }

  /**
   * Applies the files whose content differs from the last applied one. Returns the response, or
   * nothing if the call should be repeated.
   *
   * @throws ConfigurationException if the cluster refuses the files
   */
  Optional<JsonNode> applyChangedFiles(List<SqlFile> files) {
    try {
      String body = SqlMessages.formatRequest(files, true);
      HttpResponse<String> response =
          sendConditionally("POST", "/v1/sql/files", body, PLANNING_TIMEOUT);
      JsonNode result = json.readTree(response.body());
      if (response.statusCode() == 200) {
        return Optional.of(result);
      }
      if (!Set.of(412, 429, 503).contains(response.statusCode())) {
        throw new ConfigurationException(
            "cannot apply the SQL files: " + result.path("message").asText());
      }
    } catch (IOException ignored) {
      // The next attempt goes to another node.
    }
    contactId = (contactId + 1) % layout.nodeCount();
    return Optional.empty();
  }

  private HttpResponse<String> sendConditionally(
      String method, String path, String body, Duration timeout) throws IOException {
    String tag = json.readTree(readBody(contactId, "/v1/revision")).path("etag").asText();
    return send(
        HttpRequest.newBuilder(getUri(contactId, path))
            .timeout(timeout)
            .header("If-Match", tag)
            .method(method, HttpRequest.BodyPublishers.ofString(body)));
  }

  /** Returns the body of a successful response, or throws with the body of another. */
  private String readBody(int nodeId, String path) throws IOException {
    HttpResponse<String> response =
        send(HttpRequest.newBuilder(getUri(nodeId, path)).timeout(TIMEOUT));
    if (response.statusCode() != 200) {
      throw new IOException(response.body().strip());
    }
    return response.body();
  }

  private HttpResponse<String> send(HttpRequest.Builder request) throws IOException {
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    try {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", e);
    }
  }
}
