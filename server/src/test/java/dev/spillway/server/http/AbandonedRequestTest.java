package dev.spillway.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonedRequestTest extends EndpointFixture {
  private static final Duration NETWORK_DELAY = Duration.ofMillis(1500);
  private static final String DROP_VIEW =
      "POST /v1/sql HTTP/1.1\r\nContent-Length: 15\r\n\r\nDROP VIEW sales";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void delayedScriptAppliesOnlyIfItsClientStillWaits(boolean isAbandoned) throws Exception {
    try (Socket socket = sendRaw("GET /readyz HTTP/1.1\r\n\r\n")) {
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      Thread.sleep(NETWORK_DELAY);
      socket.getOutputStream().write(DROP_VIEW.getBytes(UTF_8));
      if (isAbandoned) {
        socket.shutdownOutput();
      }
      await().until(() -> sendGet("/metrics").body().contains("route=\"/v1/sql\""));
    }
    assertThat(node.catalog.findView("sales").isPresent()).isEqualTo(isAbandoned);
  }
}
