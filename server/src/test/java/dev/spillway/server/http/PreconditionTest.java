package dev.spillway.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.Socket;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreconditionTest extends EndpointFixture {
  private static final String TAG = "\"0000000000000001-7\"";
  private static final String SCRIPT = "DROP VIEW sales";

  @ParameterizedTest
  @ValueSource(strings = {"revision", "catalog", "retention", "status"})
  void readShowsTheRevision(String path) throws Exception {
    assertThat(sendGet("/v1/" + path).headers().allValues("ETag")).containsExactly(TAG);
  }

  @ParameterizedTest
  @ValueSource(strings = {TAG, "*", "\"other\" , " + TAG})
  void matchingChangeShowsTheNextRevision(String header) throws Exception {
    HttpResponse<String> response = sendPost("/v1/sql", SCRIPT, "If-Match", header);

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.headers().allValues("ETag")).containsExactly("\"0000000000000001-8\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"0000000000000001-6\"", "\"0000000000000002-7\"", "W/" + TAG})
  void otherTagFails(String header) throws Exception {
    HttpResponse<String> response = sendPost("/v1/sql", SCRIPT, "If-Match", header);

    assertError(response, 412, "precondition_failed", TAG);
    assertThat(response.headers().allValues("ETag")).isEmpty();
    assertThat(node.catalog.findView("sales")).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0000000000000001-7"})
  void malformedTagIsRefused(String header) throws Exception {
    assertError(sendPost("/v1/sql", SCRIPT, "If-Match", header), 400, "invalid_request", "quotes");
  }

  @Test
  void scriptWhoseClientHasClosedTheConnectionIsNotApplied() throws Exception {
    node.scriptStart = new CompletableFuture<>();
    try (Socket socket = sendRaw("POST /v1/sql HTTP/1.1\r\nContent-Length: 15\r\n\r\n" + SCRIPT)) {
      socket.shutdownOutput();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    node.scriptStart.complete(null);

    await().until(() -> sendGet("/metrics").body().contains("route=\"/v1/sql\""));
    assertThat(node.catalog.findView("sales")).isPresent();
  }
}
