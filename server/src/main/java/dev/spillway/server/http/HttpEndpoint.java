package dev.spillway.server.http;

import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.http.protocol.AccessControl;
import dev.spillway.server.http.protocol.HttpConnection;
import dev.spillway.server.http.protocol.RouteMatcher;
import dev.spillway.server.http.protocol.ServerContext;
import dev.spillway.transport.Address;
import dev.spillway.transport.netty.EventLoops;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A node's HTTP listener: ingest, results, DDL, status, metrics and the dashboard. */
public final class HttpEndpoint implements AutoCloseable {
  private static final int MAX_REQUEST_LINE_BYTES = 8 * 1024;
  private static final int MAX_HEADER_BYTES = 16 * 1024;
  private static final int MAX_CONTENT_CHUNK_BYTES = 64 * 1024;
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SHUTDOWN_POLL_INTERVAL = Duration.ofMillis(5);

  private final HttpThreads threads;
  private final ServerContext context;
  private final Channel listener;

  private HttpEndpoint(HttpThreads threads, ServerContext context, Channel listener) {
    this.threads = threads;
    this.context = context;
    this.listener = listener;
  }

  /** Returns once the port is bound. */
  public static HttpEndpoint start(
      HttpSettings settings, NodeService node, ClientSecurity security, PrometheusRegistry registry)
      throws IOException {
    InetSocketAddress address = settings.bindAddress();
    HttpThreads threads = new HttpThreads(settings.threadCount());
    try {
      ServerContext context =
          new ServerContext(
              new RouteMatcher(new RouteTable(settings, node, threads, registry).listRoutes()),
              new AccessControl(security, settings.tls() != null, address.getHostString()),
              settings.limits(),
              threads.virtualThreads,
              registry);
      ServerBootstrap bootstrap =
          new ServerBootstrap()
              .group(threads.eventLoops)
              .childOption(ChannelOption.TCP_NODELAY, true)
              .childHandler(createInitializer(settings.tls(), context));
      Channel listener =
          EventLoops.bind(bootstrap, new Address(address.getHostString(), address.getPort()));
      return new HttpEndpoint(threads, context, listener);
    } catch (IOException | RuntimeException e) {
      threads.close();
      throw e;
    }
  }

  private static ChannelInitializer<Channel> createInitializer(
      @Nullable SslContext tls, ServerContext context) {
    HttpDecoderConfig decoderConfig =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CONTENT_CHUNK_BYTES);
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (tls != null) {
          channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new HttpServerCodec(decoderConfig), new HttpConnection(context));
      }
    };
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Stops accepting, gives requests in progress a moment to be answered, and disconnects. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
    while (context.getPendingRequestCount() > 0 && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(SHUTDOWN_POLL_INTERVAL.toNanos());
    }
    threads.close();
  }
}
