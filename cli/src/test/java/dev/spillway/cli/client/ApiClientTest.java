package dev.spillway.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ApiClientTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  @Test
  void connectionThatEndsInTheTlsHandshakeMovesToTheNextNode() throws Exception {
    HttpServer server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().add("ETag", "\"1\"");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"n\":7}".getBytes(UTF_8));
          }
        });
    server.start();
    try (ServerSocket forwarder = new ServerSocket(0, 0, LOOPBACK)) {
      Thread.ofPlatform().daemon().start(() -> endConnections(forwarder));
      List<URI> nodes =
          List.of(
              URI.create("https://127.0.0.1:" + forwarder.getLocalPort()),
              URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
      try (ApiClient client =
          new ApiClient(HttpClient.newHttpClient(), nodes, null, Duration.ofSeconds(60), _ -> {})) {
        assertThat(
                client
                    .sendConditionally("POST", "/v1/sql", "", ApiClient.Idempotency.NOT_IDEMPOTENT)
                    .required("n")
                    .asInt())
            .isEqualTo(7);
      }
    } finally {
      server.stop(0);
    }
  }

  private static void endConnections(ServerSocket listener) {
    while (!listener.isClosed()) {
      try (Socket connection = listener.accept()) {
        connection.shutdownOutput();
        connection.getInputStream().readAllBytes();
      } catch (IOException e) {
        // The client has reset the connection, or the test has closed the listener.
      }
    }
  }
}
