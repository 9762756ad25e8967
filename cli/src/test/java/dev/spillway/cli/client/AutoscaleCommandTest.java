package dev.spillway.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.spillway.cli.cluster.NodeScaler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class AutoscaleCommandTest {
  private static final String STATUS = "{\"serving\": true, \"time\": \"2026-01-01T00:00:00Z\"}";

  @Test
  void pollsOnAfterAnUnavailableClusterUntilARequestIsRejected() throws IOException {
    // A truncated response fails like an outage, without the wait for the client's timeout.
    Iterator<String> bodies = List.of(STATUS, "{\"serving", STATUS, "{}").iterator();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/v1/status",
        exchange -> {
          byte[] body = bodies.next().getBytes(UTF_8);
          exchange.sendResponseHeaders(bodies.hasNext() ? 200 : 401, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    List<URI> nodes = List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    List<NodeScaler.Load> loads = new ArrayList<>();
    try (ApiClient client =
        new ApiClient(HttpClient.newHttpClient(), nodes, null, Duration.ofSeconds(60), _ -> {})) {
      assertThatThrownBy(() -> AutoscaleCommand.pollLoad(client, loads::add, _ -> {}))
          .hasMessageContaining("401");
    } finally {
      server.stop(0);
    }

    assertThat(loads).hasSize(2);
  }
}
