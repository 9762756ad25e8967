package dev.spillway.server.http.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.ReferenceCountUtil;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowUploadTest {
  @Test
  void connectionClosesOnlyWhenTheBodyStalls() {
    EmbeddedChannel channel = openChannel(createServer(new CompletableFuture<>()));
    for (String part : List.of("POST / HTTP/1.1\r\nContent-Length: 100\r\n\r\n", "a", "b")) {
      channel.writeInbound(Unpooled.copiedBuffer(part, StandardCharsets.UTF_8));
      channel.advanceTimeBy(59, TimeUnit.SECONDS);
      channel.runPendingTasks();
      assertThat(channel.isOpen()).isTrue();
    }
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(channel.isOpen()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, true, false", "1, false, true", "100, true, true"})
  void exhaustedQuotaRequiresProportionalProgress(
      int partBytes, boolean hasRefusals, boolean isOpenExpected) {
    ServerContext server = createServer(new CompletableFuture<>());
    EmbeddedChannel channel = openChannel(server);
    writeText(channel, "POST / HTTP/1.1\r\nContent-Length: 4000\r\n\r\n" + " ".repeat(3000));
    for (int index = 0; index < 5; index++) {
      if (channel.isOpen()) {
        writeText(channel, " ".repeat(partBytes));
      }
      if (hasRefusals && channel.isOpen()) {
        assertThat(server.bodyBytes.tryAcquire(1)).isFalse();
      }
      channel.advanceTimeBy(20, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }
    assertThat(channel.isOpen()).isEqualTo(isOpenExpected);
    assertThat(server.bodyBytes.getUsage()).isEqualTo(isOpenExpected ? 4000 : 0);
  }

  @Test
  void connectionClosesOnlyWhenTheReaderOfTheResponseStalls() {
    Response response = Response.ofBytes("text/plain", new byte[1 << 20]);
    EmbeddedChannel channel =
        openChannel(createServer(CompletableFuture.completedFuture(response)));
    Queue<ChannelPromise> pendingWrites = new ArrayDeque<>();
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ReferenceCountUtil.release(message);
                pendingWrites.add(promise);
              }
            });
    writeText(channel, "POST / HTTP/1.1\r\nContent-Length: 0\r\n\r\n");
    pendingWrites.remove().trySuccess(); // the headers
    for (int index = 0; index < 3; index++) {
      pendingWrites.remove().trySuccess();
      channel.advanceTimeBy(59, TimeUnit.SECONDS);
      channel.runPendingTasks();
      assertThat(channel.isOpen()).isTrue();
    }
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(channel.isOpen()).isFalse();
  }

  private static ServerContext createServer(CompletableFuture<Response> response) {
    Route route = new Route(HttpMethod.POST, "/", null, false, List.of(), 4000, _ -> response);
    return new ServerContext(
        new RouteMatcher(List.of(route)),
        new AccessControl(null, false, "", CorsPolicy.NO_ORIGIN),
        new HttpLimits(10, 10, 4000, 1 << 20, HttpLimits.DEFAULTS.idleTimeout()),
        1,
        Runnable::run,
        new PrometheusRegistry());
  }

  private static EmbeddedChannel openChannel(ServerContext server) {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    HttpConnection.initializeChannel(server, channel, null);
    return channel;
  }

  private static void writeText(EmbeddedChannel channel, String text) {
    channel.writeInbound(Unpooled.copiedBuffer(text, StandardCharsets.UTF_8));
  }
}
