package dev.spillway.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.server.http.protocol.HttpLimits;
import java.io.ByteArrayInputStream;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ConnectionTest extends EndpointFixture {
  private static final String EVENTS = "/v1/tables/logs/events";
  private static final String POST_HEAD =
      "POST " + EVENTS + " HTTP/1.1\r\nContent-Length: %s\r\n\r\n";
  private static final String LAST_REQUEST = "GET /readyz HTTP/1.1\r\nConnection: close\r\n\r\n";

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws Exception {
    AppendResult committed = node.outcome.get();
    node.outcome = new CompletableFuture<>();
    node.results.publishWindow(List.of());
    String requests =
        POST_HEAD.formatted(2)
            + "{}"
            + "GET /v1/views/sales/windows/latest HTTP/1.1\r\n\r\n"
            + POST_HEAD.formatted(5)
            + "{}\n{}"
            + LAST_REQUEST;
    try (Socket socket = sendRaw(requests)) {
      await().until(() -> node.appended.size() == 1);
      node.outcome.complete(committed);
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("\"event_count\":1", "\"rows\":[]", "\"event_count\":2", "ok\n");
    }
  }

  @Test
  void chunkedBodyWithExpectContinueIsAccepted() throws Exception {
    byte[] body = "{}\n".repeat(100_000).getBytes(UTF_8);
    HttpRequest.Builder request =
        createRequest(EVENTS)
            .expectContinue(true)
            .POST(HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)));
    assertThat(parseSuccess(send(request)).path("event_count").asInt()).isEqualTo(100_000);
    assertThat(getMetric("spillway_http_request_body_bytes")).isZero();
  }

  @Test
  void invalidRequestsGetAnError() throws Exception {
    assertThat(exchangeRaw("NOT HTTP AT ALL\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(exchangeRaw("GET /v1/views/%zz/stream HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertError(sendGet("/", "X-Padding", "x".repeat(20_000)), 431, "too_large", "16384");
    assertError(sendGet("/v1/sql"), 405, "method_not_allowed", "POST");
    assertError(sendGet("/v2/status"), 404, "not_found", "/openapi.yaml");
  }

  @Test
  void truncatedBodyIsNotStoredAndReleasesItsMemory() throws Exception {
    restartEndpoint(
        SETTINGS.withLimits(new HttpLimits(10, 10, 1000, 1 << 20, Duration.ofMinutes(1))),
        TokenSecurity.OPEN);
    try (Socket _ = sendRaw(POST_HEAD.formatted(901) + "{}\n".repeat(300))) {
      await().until(() -> getMetric("spillway_http_request_body_bytes") >= 900);
      assertError(sendPost(EVENTS, "{}\n".repeat(100)), 429, "overloaded", "memory");
    }
    await().until(() -> getMetric("spillway_http_request_body_bytes") == 0);
    assertThat(node.appended).isEmpty();
    parseSuccess(sendPost(EVENTS, "{}\n".repeat(100)));
  }

  @Test
  void connectionsPastTheLimitAreRefused() throws Exception {
    restartEndpoint(SETTINGS.withMaxConnections(1), TokenSecurity.OPEN);
    try (Socket admitted = sendRaw("GET /v1/status HTTP/1.1\r\n\r\n")) {
      assertThat(admitted.getInputStream().read()).isEqualTo('H');
      assertError(sendGet("/readyz"), 503, "unavailable", "limit of 1");
    }
    await().until(() -> sendGet("/readyz").statusCode() == 200);
  }

  @Test
  void incompleteRequestTimesOut() throws Exception {
    restartEndpoint(
        SETTINGS.withLimits(new HttpLimits(10, 10, 1000, 1 << 20, Duration.ofMillis(200))),
        TokenSecurity.OPEN);
    assertThat(exchangeRaw("GET /readyz HT")).isEmpty();
    assertThat(exchangeRaw(POST_HEAD.formatted(100) + "{}")).isEmpty();
    assertThat(node.appended).isEmpty();
  }

  @Test
  void idleClientsWithoutATokenCannotOccupyAllConnections() throws Exception {
    restartEndpoint(SETTINGS.withMaxConnections(2), new TokenSecurity(false, true));
    try (Socket reader = sendRaw("GET /v1/status HTTP/1.1\r\nAuthorization: Bearer READ\r\n\r\n")) {
      assertThat(reader.getInputStream().read()).isEqualTo('H');
      try (Socket idle = sendRaw("GET /readyz HTTP/1.1\r\n\r\n")) {
        assertThat(idle.getInputStream().read()).isEqualTo('H');
        assertThat(sendGet("/healthz").statusCode()).isEqualTo(200);
      }
      reader.getOutputStream().write(LAST_REQUEST.getBytes(UTF_8));
      assertThat(new String(reader.getInputStream().readAllBytes(), UTF_8)).endsWith("ok\n");
    }
  }

  static Stream<Named<String>> listStalledRequests() {
    return Stream.of(
        Named.of("unread responses", "GET /assets/uplot.js HTTP/1.1\r\n\r\n".repeat(100)),
        Named.of("many headers", "GET / HTTP/1.1\r\n" + "a:\r\n".repeat(3000)),
        Named.of("an incomplete header", "GET / HTTP/1.1\r\na: " + "x".repeat(16_000)));
  }

  @ParameterizedTest
  @MethodSource("listStalledRequests")
  void stalledClientsAreClosedAtTheMemoryLimit(String request) throws Exception {
    restartEndpoint(
        SETTINGS.withLimits(new HttpLimits(1000, 10, 1000, 64 << 10, Duration.ofMinutes(1))),
        new TokenSecurity(false, true));
    List<Socket> clients = new ArrayList<>();
    try (Socket producer =
        sendRaw(
            "POST %s HTTP/1.1\r\nAuthorization: Bearer PRODUCE\r\nExpect: 100-continue\r\nConnection: close\r\nContent-Length: 2\r\nCookie: %s\r\n\r\n"
                .formatted(EVENTS, "x".repeat(8000)))) {
      assertThat(producer.getInputStream().read()).isEqualTo('H');
      while (clients.size() < 100) {
        clients.add(sendRaw(request));
      }
      await()
          .until(() -> getMetric("spillway_http_connections", "Authorization", "Bearer READ") < 20);
      assertThat(sendGet("/healthz").statusCode()).isEqualTo(200);
      producer.getOutputStream().write("{}".getBytes(UTF_8));
      assertThat(new String(producer.getInputStream().readAllBytes(), UTF_8))
          .contains("\"event_count\":1");
    } finally {
      for (Socket socket : clients) {
        socket.close();
      }
    }
    await()
        .until(
            () -> getMetric("spillway_http_connection_bytes", "Authorization", "Bearer READ") == 0);
  }

  @Test
  void responseToHeadHasNoBody() throws Exception {
    assertThat(exchangeRaw("HEAD /readyz HTTP/1.1\r\n\r\n" + LAST_REQUEST))
        .containsOnlyOnce("ok\n")
        .endsWith("ok\n");
  }
}
