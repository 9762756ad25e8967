package dev.spillway.server.kafka.wire;

import dev.spillway.server.api.ClientSecurity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits accepted sockets up to the connection limit, and enforces their timeouts. */
public final class ConnectionInitializer extends ChannelInitializer<Channel> {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionInitializer.class);
  private static final long TIMEOUT_CHECK_MILLIS = 100;

  private final IdentityHashMap<EventExecutor, ConnectionSet> connectionSets =
      new IdentityHashMap<>();
  private final List<Future<?>> timeoutChecks = new ArrayList<>();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final ConnectionLimits limits;
  private final ParsedMemory parsedMemory;
  private final ClientSecurity security;
  private final @Nullable SslContext tls;
  private final ApiHandler handler;

  public ConnectionInitializer(
      EventLoopGroup eventLoops,
      ConnectionLimits limits,
      ClientSecurity security,
      @Nullable SslContext tls,
      ApiHandler handler) {
    this.limits = limits;
    this.parsedMemory = new ParsedMemory(limits.maxRequestBytes());
    this.security = security;
    this.tls = tls;
    this.handler = handler;
    List<EventExecutor> executors = new ArrayList<>();
    eventLoops.forEach(executors::add);
    for (EventExecutor executor : executors) {
      var connections = new ConnectionSet(limits, executors.size());
      connectionSets.put(executor, connections);
      timeoutChecks.add(
          executor.scheduleWithFixedDelay(
              connections::closeExpiredConnections,
              TIMEOUT_CHECK_MILLIS,
              TIMEOUT_CHECK_MILLIS,
              TimeUnit.MILLISECONDS));
    }
  }

  public int getConnectionCount() {
    return connectionCount.get();
  }

  /** Closes each connection of librdkafka's admin client that is older, once it is idle. */
  public void retireAdminConnections(long openedBeforeNanos) {
    connectionSets.forEach(
        (executor, connections) ->
            executor.execute(() -> connections.retireAdminConnections(openedBeforeNanos)));
  }

  /** Blocks until every connection is closed. */
  public void closeConnections() {
    timeoutChecks.forEach(check -> check.cancel(false));
    connectionSets.forEach(
        (executor, connections) ->
            executor.submit(connections::closeConnections).awaitUninterruptibly());
  }

  @Override
  protected void initChannel(Channel channel) {
    channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
    if (connectionCount.incrementAndGet() > limits.maxConnections()) {
      LOG.warn(
          "Refusing Kafka connection from {}: the limit is {} connections",
          channel.remoteAddress(),
          limits.maxConnections());
      var _ = channel.close();
      return;
    }
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    ConnectionSet connections = Objects.requireNonNull(connectionSets.get(channel.eventLoop()));
    var session = new ClientSession(channel, connections, security.getAnonymousUser().orElse(null));
    channel
        .pipeline()
        .addLast(
            new ClientConnection(channel, session, handler, connections, limits, parsedMemory));
  }
}
