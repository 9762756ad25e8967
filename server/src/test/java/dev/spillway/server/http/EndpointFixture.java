package dev.spillway.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.Precondition;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A real endpoint on a free loopback port, in front of a {@link FakeNode}. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class EndpointFixture {
  static final ObjectMapper JSON = new ObjectMapper();
  static final HttpSettings SETTINGS =
      HttpSettings.withDefaults(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

  /** The token of a right is that right's name. */
  record TokenSecurity(boolean isAnonymousAllowed, boolean isCleartextAllowed)
      implements ClientSecurity {
    static final TokenSecurity OPEN = new TokenSecurity(true, true);

    @Override
    public Optional<User> getAnonymousUser() {
      return Optional.of(new User("anonymous", Set.of(Right.values())))
          .filter(_ -> isAnonymousAllowed);
    }

    @Override
    public Optional<User> authenticateToken(String token) {
      return Arrays.stream(Right.values())
          .filter(right -> right.name().equals(token))
          .findFirst()
          .map(right -> new User("tester", Set.of(right)));
    }

    @Override
    public Optional<User> authenticatePassword(String name, String password) {
      return Optional.empty();
    }

    @Override
    public Optional<User> findUser(String name) {
      return Optional.empty();
    }

    @Override
    public Optional<String> findPassword(String name) {
      return Optional.empty();
    }
  }

  final FakeNode node = new FakeNode();
  final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  HttpEndpoint endpoint;

  @BeforeEach
  void startEndpoint() throws IOException {
    endpoint = HttpEndpoint.start(SETTINGS, node, TokenSecurity.OPEN, new PrometheusRegistry());
  }

  @AfterEach
  void stopEndpoint() {
    client.shutdownNow();
    endpoint.close();
  }

  void restartEndpoint(HttpSettings settings, ClientSecurity security) throws IOException {
    endpoint.close();
    endpoint = HttpEndpoint.start(settings, node, security, new PrometheusRegistry());
  }

  /** Gives the view {@code sales} the select list {@code outputs}. */
  void replaceView(String outputs) {
    node.executeSql(
            "CREATE OR REPLACE VIEW sales AS SELECT "
                + outputs
                + " FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND))"
                + " GROUP BY window_start, window_end, product, country",
            Precondition.NONE)
        .join();
  }

  HttpRequest.Builder createRequest(String path, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + endpoint.getPort() + path));
    return headers.length == 0 ? request : request.headers(headers);
  }

  HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  HttpResponse<String> sendGet(String path, String... headers) throws Exception {
    return send(createRequest(path, headers));
  }

  HttpResponse<String> sendPost(String path, String body, String... headers) throws Exception {
    return sendPost(path, body.getBytes(UTF_8), headers);
  }

  HttpResponse<String> sendPost(String path, byte[] body, String... headers) throws Exception {
    return send(createRequest(path, headers).POST(HttpRequest.BodyPublishers.ofByteArray(body)));
  }

  JsonNode getJson(String path) throws Exception {
    return parseSuccess(sendGet(path));
  }

  /** Opens a connection with a small receive buffer and sends {@code text} on it. */
  Socket sendRaw(String text) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(8192);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), endpoint.getPort()));
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  /** Returns all that the endpoint sends until it closes the connection. */
  String exchangeRaw(String text) throws IOException {
    try (Socket socket = sendRaw(text)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  double getMetric(String name, String... headers) throws Exception {
    return sendGet("/metrics", headers)
        .body()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElse(Double.NaN);
  }

  static JsonNode parseSuccess(HttpResponse<String> response) throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JSON.readTree(response.body());
  }

  static void assertError(
      HttpResponse<String> response, int status, String code, String messagePart)
      throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    JsonNode body = JSON.readTree(response.body());
    assertThat(body.path("error").asText()).isEqualTo(code);
    assertThat(body.path("message").asText()).contains(messagePart);
  }
}
