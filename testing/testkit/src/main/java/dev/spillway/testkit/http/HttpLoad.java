package dev.spillway.testkit.http;

import dev.spillway.testkit.http.HttpLoadSpec.SubscriberKind;
import dev.spillway.testkit.workload.EventEncoder;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Runs the clients of an {@link HttpLoadSpec}. Producers and subscribers have separate threads, so
 * that neither inflates the other's figures. Window delays compare this machine's clock with the
 * cluster's.
 */
public final class HttpLoad {
  private static final Duration COMPLETION_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_INTERVAL_MILLIS = 20;
  private static final long START_DELAY_MICROS = 200_000;
  private static final int MAX_CONTENT_BYTES = 64 * 1024;

  private final HttpLoadSpec spec;
  private final HttpLoadResults results = new HttpLoadResults();
  private final EventLoopGroup producerLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final EventLoopGroup subscriberLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final List<TimedSubscriber> subscribers = new ArrayList<>();
  private int connectionCount;

  private HttpLoad(HttpLoadSpec spec) {
    this.spec = spec;
  }

  public static HttpLoadResults run(HttpLoadSpec spec) throws IOException, InterruptedException {
    HttpLoad load = new HttpLoad(spec);
    try {
      load.runClients();
      return load.results;
    } finally {
      load.producerLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
      load.subscriberLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }

  private void runClients() throws IOException, InterruptedException {
    for (HttpLoadSpec.Subscribers group : spec.subscribers()) {
      for (int index = 0; index < group.count(); index++) {
        connectSubscriber(group.kind(), index);
      }
    }
    waitUntil(
        "every stream is open",
        () -> subscribers.stream().allMatch(TimedSubscriber::isOpen),
        Duration.ZERO);
    List<LongConsumer> producerStarts = connectProducers();
    long startMicros = getEpochMicros() + START_DELAY_MICROS;
    subscribers.forEach(
        subscriber -> subscriber.measureFrom(startMicros / 1000 + 1000L * spec.warmUpSeconds()));
    producerLoop.execute(() -> producerStarts.forEach(start -> start.accept(startMicros)));

    long endMicros = startMicros + 1_000_000L * spec.getTotalSeconds();
    waitUntil(
        "every request is acknowledged",
        () ->
            getEpochMicros() >= endMicros
                && results.acknowledgedRequests.get() == spec.getRequestCount(),
        Duration.ofSeconds(spec.getTotalSeconds()));
    long lastAckMillis = getEpochMicros() / 1000;
    long eventCount = spec.getRequestCount() * spec.eventsPerRequest();
    waitUntil(
        "every subscriber has windows that count all " + eventCount + " events",
        () ->
            subscribers.stream()
                .allMatch(
                    subscriber ->
                        subscriber.hasReached(lastAckMillis) && subscriber.hasCounted(eventCount)),
        Duration.ZERO);
  }

  private void connectSubscriber(SubscriberKind kind, int index)
      throws IOException, InterruptedException {
    String path =
        switch (kind) {
          case TOP_K -> "/v1/views/top_products/stream";
          case FILTERED -> "/v1/views/product_stats/stream?key.product_id=" + index;
          case FULL, STALLED -> "/v1/views/product_stats/stream";
        };
    TimedSubscriber subscriber = new TimedSubscriber(kind, results);
    subscribers.add(subscriber);
    Channel channel = connect(subscriberLoop, subscriber);
    var _ =
        channel.writeAndFlush(createRequest(channel, HttpMethod.GET, path, Unpooled.EMPTY_BUFFER));
  }

  private List<LongConsumer> connectProducers() throws IOException, InterruptedException {
    RateProfile rates =
        RateProfile.constant(
            (double) spec.requestRate() * spec.eventsPerRequest(), spec.getTotalSeconds());
    LoadSpec events = LoadSpec.of(Workload.COUNTS, spec.seed(), rates);
    EventGenerator generator = new EventGenerator(events);
    EventEncoder encoder = new EventEncoder(events.events(), getEpochMicros() / 1000);
    List<LongConsumer> starts = new ArrayList<>();
    for (int index = 0; index < spec.producerCount(); index++) {
      SmallProducer producer = new SmallProducer(spec, results, generator, encoder, index);
      Channel channel =
          connect(producerLoop, new HttpObjectAggregator(MAX_CONTENT_BYTES), producer);
      starts.add(startMicros -> producer.start(channel, startMicros));
    }
    return starts;
  }

  private Channel connect(EventLoopGroup loop, ChannelHandler... handlers)
      throws IOException, InterruptedException {
    URI node = spec.nodes().get(connectionCount++ % spec.nodes().size());
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(MAX_CONTENT_BYTES);
            channel.pipeline().addLast(new HttpClientCodec(config, false, false)).addLast(handlers);
          }
        };
    ChannelFuture connected =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .handler(initializer)
            .connect(node.getHost(), node.getPort())
            .await();
    if (!connected.isSuccess()) {
      throw new IOException(
          "cannot open connection " + connectionCount + " to " + node + ": " + connected.cause(),
          connected.cause());
    }
    return connected.channel();
  }

  private void waitUntil(String description, BooleanSupplier condition, Duration expectedDuration)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + expectedDuration.plus(COMPLETION_TIMEOUT).toNanos();
    while (results.getFailures().isEmpty() && !condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        results.recordFailure("timed out before " + description);
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  static FullHttpRequest createRequest(
      Channel channel, HttpMethod method, String path, ByteBuf body) {
    FullHttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, body);
    request
        .headers()
        .set("host", NetUtil.toSocketAddressString((InetSocketAddress) channel.remoteAddress()))
        .setInt("content-length", body.readableBytes());
    return request;
  }

  static long getEpochMicros() {
    Instant now = Instant.now();
    return TimeUnit.SECONDS.toMicros(now.getEpochSecond())
        + TimeUnit.NANOSECONDS.toMicros(now.getNano());
  }
}
