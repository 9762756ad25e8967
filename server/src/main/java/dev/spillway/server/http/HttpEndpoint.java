package dev.spillway.server.http;

import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.StallDetector;
import dev.spillway.server.http.protocol.AccessControl;
import dev.spillway.server.http.protocol.HttpConnection;
import dev.spillway.server.http.protocol.RouteMatcher;
import dev.spillway.server.http.protocol.ServerContext;
import dev.spillway.server.http.protocol.TlsAcceptor;
import dev.spillway.transport.Address;
import dev.spillway.transport.netty.EventLoops;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A node's HTTP listener: ingest, results, DDL, status, metrics and the dashboard. */
public final class HttpEndpoint implements AutoCloseable {
  /** What the kernel buffers for a client that does not read. */
  private static final int MAX_UNSENT_SOCKET_BYTES = 64 * 1024;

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
    return start(settings, node, security, registry, System::nanoTime);
  }

  static HttpEndpoint start(
      HttpSettings settings,
      NodeService node,
      ClientSecurity security,
      PrometheusRegistry registry,
      LongSupplier nanoClock)
      throws IOException {
    InetSocketAddress address = settings.bindAddress();
    HttpThreads threads = new HttpThreads(settings.threadCount());
    try {
      ServerContext context =
          new ServerContext(
              new RouteMatcher(new RouteTable(settings, node, threads, registry).listRoutes()),
              new AccessControl(
                  security, settings.tls() != null, address.getHostString(), settings.cors()),
              settings.limits(),
              settings.threadCount(),
              threads.virtualThreads,
              registry);
      TlsAcceptor tls =
          settings.tls() == null ? null : new TlsAcceptor(settings.tls(), threads.tlsHandshakes);
      ServerBootstrap bootstrap =
          new ServerBootstrap()
              .group(threads.acceptor, threads.eventLoops)
              .childOption(ChannelOption.TCP_NODELAY, true)
              .childHandler(createInitializer(tls, context));
      EventLoops.limitUnsentBytes(bootstrap, MAX_UNSENT_SOCKET_BYTES);
      StallDetector.watchListener(bootstrap, nanoClock);
      Channel listener =
          EventLoops.bind(bootstrap, new Address(address.getHostString(), address.getPort()));
      return new HttpEndpoint(threads, context, listener);
    } catch (IOException | RuntimeException e) {
      threads.close();
      throw e;
    }
  }

  private static ChannelInitializer<Channel> createInitializer(
      @Nullable TlsAcceptor tls, ServerContext context) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        HttpConnection.initializeChannel(context, channel, tls);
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
