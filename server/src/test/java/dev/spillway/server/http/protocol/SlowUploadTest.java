package dev.spillway.server.http.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowUploadTest {
  @Test
  void connectionClosesOnlyWhenTheBodyStalls() {
    Route route =
        new Route(
            HttpMethod.POST, "/", null, false, List.of(), 100, _ -> new CompletableFuture<>());
    var server =
        new ServerContext(
            new RouteMatcher(List.of(route)),
            new AccessControl(null, false, ""),
            HttpLimits.DEFAULTS,
            1,
            Runnable::run,
            new PrometheusRegistry());
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    HttpConnection.initializeChannel(server, channel, null);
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
}
