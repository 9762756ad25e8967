package dev.spillway.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdInputStream;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Against a server that checks sequences as a node does, and rejects long requests. */
class EventSenderTest {
  private static final int MAX_BODY_LENGTH = 100;

  private final List<String> storedEvents = new CopyOnWriteArrayList<>();
  private final Map<String, Integer> nextSequenceByProducerId = new ConcurrentHashMap<>();
  private HttpServer server;
  private ApiClient client;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(appendEvents(exchange), -1);
          }
        });
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    URI node = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    client =
        new ApiClient(
            HttpClient.newHttpClient(), List.of(node), null, Duration.ofMinutes(1), _ -> {});
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.stop(0);
  }

  private int appendEvents(HttpExchange exchange) throws IOException {
    String body;
    try (var input = new ZstdInputStream(exchange.getRequestBody())) {
      body = new String(input.readAllBytes(), UTF_8);
    }
    String producerId = exchange.getRequestHeaders().getFirst("Producer-Id");
    int sequence = Integer.parseInt(exchange.getRequestHeaders().getFirst("Producer-Sequence"));
    if (sequence != nextSequenceByProducerId.getOrDefault(producerId, 0)) {
      return 409;
    }
    if (!body.startsWith("{") && !body.startsWith("  ")) {
      return 400;
    }
    if (body.length() > MAX_BODY_LENGTH) {
      return 413;
    }
    nextSequenceByProducerId.put(producerId, sequence + 1);
    storedEvents.addAll(body.lines().map(String::strip).toList());
    return 200;
  }

  @Test
  void splitsARequestThatIsTooLarge() throws Exception {
    List<String> events =
        IntStream.range(0, 500)
            .mapToObj(id -> id % 2 == 0 ? "{\"id\":" + id + "}" : "x" + id)
            .toList();
    EventSender sender = new EventSender(client, "events");
    // The producer takes nothing until all events are pending.
    synchronized (sender) {
      for (String event : events) {
        sender.add(ByteBuffer.wrap(event.getBytes(UTF_8)));
      }
    }
    sender.finish();

    assertThat(storedEvents).isEqualTo(events);
    assertThat(sender.getAcknowledgedCount()).isEqualTo(events.size());
  }

  @Test
  void sendsNoRequestWhileAnEarlierOneIsInFlight() throws Exception {
    CountDownLatch isReceived = new CountDownLatch(1);
    CountDownLatch isOvertaken = new CountDownLatch(1);
    server.createContext(
        "/v1/tables/delayed",
        exchange -> {
          try (exchange) {
            boolean isFirst = isReceived.getCount() > 0;
            isReceived.countDown();
            if (isFirst) {
              var _ = isOvertaken.await(1, TimeUnit.SECONDS);
            }
            exchange.sendResponseHeaders(appendEvents(exchange), -1);
            isOvertaken.countDown();
          } catch (InterruptedException e) {
            throw new IOException(e);
          }
        });
    EventSender sender = new EventSender(client, "delayed");

    sender.add(ByteBuffer.wrap("{\"id\":1}".getBytes(UTF_8)));
    isReceived.await();
    sender.add(ByteBuffer.wrap("{\"id\":2}".getBytes(UTF_8)));
    sender.finish();

    assertThat(storedEvents).containsExactly("{\"id\":1}", "{\"id\":2}");
  }

  @Test
  void failsAtOneEventThatIsTooLarge() throws Exception {
    EventSender sender = new EventSender(client, "events");
    synchronized (sender) {
      sender.add(ByteBuffer.wrap("{}".getBytes(UTF_8)));
      sender.add(ByteBuffer.wrap("x".repeat(MAX_BODY_LENGTH).getBytes(UTF_8)));
    }

    assertThatThrownBy(sender::finish).hasMessageContaining("413");
    assertThat(storedEvents).containsExactly("{}");
    assertThat(sender.getAcknowledgedCount()).isOne();
  }
}
