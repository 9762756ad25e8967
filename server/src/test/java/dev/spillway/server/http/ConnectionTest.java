package dev.spillway.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.log.state.AppendResult;
import dev.spillway.server.http.protocol.HttpLimits;
import java.io.ByteArrayInputStream;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
        SETTINGS.withLimits(new HttpLimits(10, 10, 1000, Duration.ofMinutes(1))),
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
    try (Socket admitted = sendRaw("GET /readyz HTTP/1.1\r\n\r\n")) {
      assertThat(admitted.getInputStream().read()).isEqualTo('H');
      assertError(sendGet("/readyz"), 503, "unavailable", "limit of 1");
    }
    await().until(() -> sendGet("/readyz").statusCode() == 200);
  }

  @Test
  void incompleteRequestTimesOut() throws Exception {
    restartEndpoint(
        SETTINGS.withLimits(new HttpLimits(10, 10, 1000, Duration.ofMillis(200))),
        TokenSecurity.OPEN);
    assertThat(exchangeRaw("GET /readyz HT")).isEmpty();
    assertThat(exchangeRaw(POST_HEAD.formatted(100) + "{}")).isEmpty();
    assertThat(node.appended).isEmpty();
  }
}
