package dev.spillway.transport.netty;

import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.ExecutorScheduler;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Role;
import dev.spillway.transport.Scheduler;
import dev.spillway.transport.WorkerKeyId;
import dev.spillway.transport.security.Handshake;
import dev.spillway.transport.security.TlsSettings;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.handler.ssl.SslHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** A node's event loops and its internal port, which serves peers, launchers and workers. */
public final class NettyTransport implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 8192;

  /** With fewer cores, a further thread would only add wake-ups. See journal/replica-path.md. */
  private static final int MIN_CORES_FOR_COPY_LOOP = 3;

  private final TransportSettings settings;
  private final Consumer<Throwable> errorHandler;
  private final List<EventLoopGroup> groups = new CopyOnWriteArrayList<>();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final @Nullable SSLContext serverTls;
  private final ReleaseGate releaseGate;
  private final ExecutorScheduler mainLoop;
  private final NettyPeerNetwork peerNetwork;
  private volatile LongPredicate ticketRedeemer = _ -> false;

  /** {@code errorHandler} receives what a task or a listener throws. */
  public NettyTransport(
      TransportSettings settings, PrometheusRegistry registry, Consumer<Throwable> errorHandler)
      throws IOException {
    this.settings = settings;
    this.errorHandler = errorHandler;
    releaseGate = new ReleaseGate(settings.release());
    TlsSettings tls = settings.tls();
    serverTls = tls == null ? null : tls.createServerContext();
    Connector connector =
        new Connector(
            settings.secret().getCredential(Role.NODE),
            releaseGate,
            tls == null ? null : TlsSettings.createClientContext(tls.caFile()),
            new ReflectiveChannelFactory<>(EventLoops.getChannelClass()));
    mainLoop = startLoop("main-loop");
    ExecutorScheduler copyLoop =
        Runtime.getRuntime().availableProcessors() >= MIN_CORES_FOR_COPY_LOOP
            ? startLoop("copy-sender")
            : mainLoop;
    peerNetwork =
        new NettyPeerNetwork(
            settings, mainLoop, copyLoop, connector, new TransportMetrics(registry));
  }

  public Scheduler getMainLoop() {
    return mainLoop;
  }

  public ReleaseGate getReleaseGate() {
    return releaseGate;
  }

  public PeerNetwork getPeerNetwork() {
    return peerNetwork;
  }

  /** Starts another event loop. It serves the sockets of the peer channels that listen on it. */
  public ExecutorScheduler startLoop(String name) {
    EventLoopGroup group = EventLoops.createGroup(name, 1);
    groups.add(group);
    return new ExecutorScheduler(group.next(), errorHandler);
  }

  /** {@code redeemer} runs on the main loop, and decides whether a worker id's ticket is valid. */
  public void setTicketRedeemer(LongPredicate redeemer) {
    ticketRedeemer = redeemer;
  }

  /**
   * Opens the internal port. Call it after every peer channel has its listener. The acceptors run
   * on the main loop for each process that has authenticated.
   */
  public void bind(
      BiFunction<Connection, WorkerKeyId, ConnectionListener> workerAcceptor,
      Function<Connection, ConnectionListener> launcherAcceptor)
      throws IOException {
    ServerHandler.RouteFinder routeFinder =
        handshake ->
            switch (handshake.getClientRole()) {
              case NODE -> peerNetwork.findRoute(PeerHello.readFrom(handshake.readAttachment()));
              case WORKER -> {
                WorkerKeyId keyId = handshake.getWorkerKeyId();
                yield createMainLoopRoute(
                    handshake, connection -> workerAcceptor.apply(connection, keyId));
              }
              case TICKET_HOLDER -> {
                WorkerKeyId keyId = handshake.getWorkerKeyId();
                var redemption = new TicketRedemption(settings.secret(), handshake, ticketRedeemer);
                yield createMainLoopRoute(
                    handshake, connection -> redemption.acceptConnection(connection, keyId));
              }
              case LAUNCHER -> createMainLoopRoute(handshake, launcherAcceptor);
            };
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(getMainEventLoop())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptChannel(channel, routeFinder);
                  }
                });
    EventLoops.bind(bootstrap, settings.bindAddress());
  }

  /** Closes every socket and stops the event loops. Must not be called on one of them. */
  @Override
  public void close() {
    for (EventLoopGroup group : groups) {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
  }

  private EventLoop getMainEventLoop() {
    return (EventLoop) mainLoop.getExecutor();
  }

  private void acceptChannel(Channel channel, ServerHandler.RouteFinder routeFinder) {
    channel.closeFuture().addListener(closed -> connectionCount.decrementAndGet());
    if (connectionCount.incrementAndGet() > MAX_CONNECTION_COUNT) {
      RefusalLog.warn(
          channel.remoteAddress(),
          new ProtocolException("the internal port has " + MAX_CONNECTION_COUNT + " connections"));
      FrameHandler.closeChannel(channel);
      return;
    }
    SocketOptions.configure(channel);
    if (serverTls != null) {
      SSLEngine engine = serverTls.createSSLEngine();
      engine.setUseClientMode(false);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    channel.pipeline().addLast(new ServerHandler(settings.secret(), releaseGate, routeFinder));
  }

  private ServerHandler.Route createMainLoopRoute(
      Handshake.Server handshake, Function<Connection, ConnectionListener> acceptor) {
    return new ServerHandler.Route(
        getMainEventLoop(), new NettyConnection(mainLoop, releaseGate, handshake, acceptor));
  }
}
