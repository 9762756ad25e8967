package dev.spillway.cli.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.server.config.Configuration;
import dev.spillway.server.config.Settings;
import dev.spillway.transport.security.TlsSettings;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The supervisor's requests to its nodes. None is retried, because the callers poll. */
final class NodeClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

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
      send("GET", nodeId, "/readyz");
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e.getMessage() == null ? "it accepts no connection" : e.getMessage());
    }
  }

  Optional<NodeScaler.Load> readLoad() {
    try {
      var load = NodeScaler.Load.parseStatus(json.readTree(send("GET", contactId, "/v1/status")));
      if (load.isPresent()) {
        return load;
      }
    } catch (IOException ignored) {
      // The next sample comes from another node.
    }
    contactId = (contactId + 1) % layout.nodeCount();
    return Optional.empty();
  }

  void drainNode(int nodeId) {
    try {
      send("POST", contactId, "/v1/nodes/" + nodeId + "/drain");
    } catch (IOException ignored) {
      // The scaler asks again while the node is not draining.
    }
  }

  void readmitNode(int nodeId) {
    try {
      send("DELETE", contactId, "/v1/nodes/" + nodeId + "/drain");
    } catch (IOException ignored) {
      // Either the id was never drained, or its node exits at once and is ordered again.
    }
  }

  /** Returns the body of a successful response, or throws with the body of another. */
  private String send(String method, int nodeId, String path) throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(getUri(nodeId, path))
            .timeout(TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.noBody());
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    try {
      HttpResponse<String> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() / 100 != 2) {
        throw new IOException(response.body().strip());
      }
      return response.body();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", e);
    }
  }
}
