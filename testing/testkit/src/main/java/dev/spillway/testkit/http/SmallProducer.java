package dev.spillway.testkit.http;

import dev.spillway.testkit.workload.EventEncoder;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.Workload;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * One connection with one request in flight. The schedule is open-loop: a request that is late
 * because its predecessor was slow is timed from when it was due.
 */
final class SmallProducer extends SimpleChannelInboundHandler<FullHttpResponse> {
  private static final String PATH = "/v1/tables/" + Workload.TABLE + "/events";
  private static final long RETRY_DELAY_MICROS = 100_000;

  private final HttpLoadSpec spec;
  private final HttpLoadResults results;
  private final EventGenerator generator;
  private final EventEncoder encoder;
  private final String producerId = UUID.randomUUID().toString();
  private long requestIndex;
  private long startMicros;

  /** {@code encoder} may be shared only with producers on the same event loop. */
  SmallProducer(
      HttpLoadSpec spec,
      HttpLoadResults results,
      EventGenerator generator,
      EventEncoder encoder,
      int producerIndex) {
    this.spec = spec;
    this.results = results;
    this.generator = generator;
    this.encoder = encoder;
    this.requestIndex = producerIndex;
  }

  void start(Channel channel, long runStartMicros) {
    startMicros = runStartMicros;
    scheduleRequest(channel, getDueMicros());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    int status = response.status().code();
    long nowMicros = HttpLoad.getEpochMicros();
    if (status == 200) {
      if (requestIndex >= (long) spec.warmUpSeconds() * spec.requestRate()) {
        results.ackLatency.recordValue(Math.max(0, nowMicros - getDueMicros()));
      }
      results.acknowledgedRequests.incrementAndGet();
      requestIndex += spec.producerCount();
      scheduleRequest(context.channel(), getDueMicros());
    } else if (status == 429 || status == 503) {
      results.retries.incrementAndGet();
      scheduleRequest(context.channel(), nowMicros + RETRY_DELAY_MICROS);
    } else {
      results.recordFailure(
          "producer got " + status + ": " + response.content().toString(StandardCharsets.UTF_8));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    results.recordFailure("producer connection failed: " + cause);
  }

  private long getDueMicros() {
    return startMicros + requestIndex * 1_000_000 / spec.requestRate();
  }

  private void scheduleRequest(Channel channel, long sendMicros) {
    if (requestIndex < spec.getRequestCount()) {
      long delayMicros = sendMicros - HttpLoad.getEpochMicros();
      var _ =
          channel
              .eventLoop()
              .schedule(() -> sendRequest(channel), delayMicros, TimeUnit.MICROSECONDS);
    }
  }

  private void sendRequest(Channel channel) {
    ByteBuf body = channel.alloc().buffer();
    for (int i = 0; i < spec.eventsPerRequest(); i++) {
      long eventIndex = requestIndex * spec.eventsPerRequest() + i;
      body.writeBytes(encoder.encodeEvent(generator.generateEvent(eventIndex))).writeByte('\n');
    }
    FullHttpRequest request = HttpLoad.createRequest(channel, HttpMethod.POST, PATH, body);
    request
        .headers()
        .set("content-type", "application/x-ndjson")
        .set("producer-id", producerId)
        .set("producer-sequence", requestIndex / spec.producerCount());
    var _ = channel.writeAndFlush(request);
  }
}
