package dev.spillway.server.http.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ResponseSenderTest {
  @Test
  void writerThatOutlivesTheEventLoopLogsNoError() throws InterruptedException {
    EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
    Channel channel = eventLoops.register(new LocalChannel()).sync().channel();
    List<Runnable> writers = new ArrayList<>();
    var server =
        new ServerContext(
            null,
            null,
            new HttpLimits(1, 1, 1, 1 << 20, Duration.ofMinutes(1)),
            1,
            writers::add,
            new PrometheusRegistry());
    Response response = Response.ofStream("text/plain", output -> output.write("row"));
    var _ = ResponseSender.sendStreamed(channel, server, response, true, true).addListener(_ -> {});
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();

    var log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      writers.getFirst().run();
    } finally {
      System.setErr(standardError);
    }

    assertThat(log.toString(UTF_8)).doesNotContain("RejectedExecutionException");
  }
}
