package dev.spillway.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

class PausedEndpointTest extends EndpointFixture {
  private static final String POST =
      "POST /v1/tables/logs/events HTTP/1.1\r\nContent-Length: 2\r\nConnection: close\r\n\r\n{}";

  /** Pauses every event loop at its next read of the clock. */
  private final ReentrantLock pause = new ReentrantLock();

  private long nowNanos;

  @Test
  void requestsThatWaitedThroughAPauseAreNotApplied() throws Exception {
    endpoint.close();
    endpoint =
        HttpEndpoint.start(
            SETTINGS, node, TokenSecurity.OPEN, new PrometheusRegistry(), this::readClock);
    List<Socket> clients = new ArrayList<>(List.of(sendRaw("GET /readyz HTTP/1.1\r\n\r\n")));
    assertThat(clients.getFirst().getInputStream().read()).isEqualTo('H');
    pause.lock();
    try {
      int loopCount = SETTINGS.threadCount() + 1; // With the one that accepts.
      await().until(() -> pause.getQueueLength() == loopCount);
      clients.getFirst().getOutputStream().write(POST.getBytes(UTF_8));
      while (clients.size() < 100) {
        clients.add(sendRaw(POST));
      }
      nowNanos += Duration.ofMinutes(11).toNanos();
    } finally {
      pause.unlock();
    }
    for (Socket socket : clients) {
      try (socket) {
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .contains("HTTP/1.1 503");
      }
    }
    assertThat(node.appended).isEmpty();
    await().until(() -> exchangeRaw(POST).startsWith("HTTP/1.1 200"));
  }

  private long readClock() {
    pause.lock();
    try {
      return nowNanos;
    } finally {
      pause.unlock();
    }
  }
}
