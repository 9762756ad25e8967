package dev.spillway.transport.netty;

import dev.spillway.transport.Address;
import dev.spillway.transport.security.Credential;
import dev.spillway.transport.security.Handshake;
import dev.spillway.transport.security.ReleaseRefusedException;
import dev.spillway.transport.security.TlsSettings;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Opens and authenticates outgoing connections. */
final class Connector {
  /** Shorter than TCP's first SYN retransmission, so a new attempt soon follows a partition. */
  private static final int CONNECT_TIMEOUT_MILLIS = 500;

  private static final int HANDSHAKE_TIMEOUT_MILLIS = 3_000;

  /** Far below the time after which a live server closes a connection without a handshake. */
  private static final int PROBE_MILLIS = 200;

  /** Name resolution blocks, so it must stay off the event loops. */
  private static final Executor RESOLVER = task -> Thread.ofVirtual().name("resolver").start(task);

  private final Credential credential;
  private final ReleaseGate gate;
  private final @Nullable SSLContext tls;
  private final ChannelFactory<? extends Channel> channels;

  Connector(
      Credential credential,
      ReleaseGate gate,
      @Nullable SSLContext tls,
      ChannelFactory<? extends Channel> channels) {
    this.channels = channels;
    this.credential = credential;
    this.gate = gate;
    this.tls = tls;
  }

  /** Reports the outcome to {@code session} on {@code loop}, never inside this call. */
  void connect(EventLoop loop, Address address, byte[] attachment, Session session) {
    ClientHandler handler =
        new ClientHandler(new Handshake.Client(credential, gate.getOwnInfo(), attachment), session);
    open(
        loop,
        address,
        createInitializer(address, handler),
        attempt -> attempt.addListener(_ -> reportClose(loop, attempt, session)));
  }

  /** Without a free file descriptor, the attempt has a placeholder channel that never closes. */
  private static void reportClose(EventLoop loop, ChannelFuture attempt, Session session) {
    Channel channel = attempt.channel();
    if (attempt.isSuccess()) {
      channel.closeFuture().addListener(_ -> session.onClosed(channel));
    } else if (!loop.isShuttingDown()) {
      loop.execute(() -> session.onClosed(channel));
    }
  }

  /**
   * Runs {@code onRefused} on {@code loop} if {@code address} refuses a connection, or closes it at
   * once, as an exiting process and a proxy without a backend do. Silence proves nothing.
   */
  void probe(EventLoop loop, Address address, Runnable onRefused) {
    ChannelHandler handler =
        new SimpleChannelInboundHandler<Object>() {
          private boolean hasProbeTimedOut;

          @Override
          public void channelActive(ChannelHandlerContext context) {
            Runnable close =
                () -> {
                  hasProbeTimedOut = true;
                  FrameHandler.closeChannel(context.channel());
                };
            var _ = loop.schedule(close, PROBE_MILLIS, TimeUnit.MILLISECONDS);
          }

          @Override
          protected void channelRead0(ChannelHandlerContext context, Object ignored) {}

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            FrameHandler.closeChannel(context.channel());
          }

          @Override
          public void channelInactive(ChannelHandlerContext context) {
            if (!hasProbeTimedOut && !loop.isShuttingDown()) {
              onRefused.run();
            }
          }
        };
    open(
        loop,
        address,
        handler,
        attempt ->
            attempt.addListener(
                _ -> {
                  if (attempt.cause() instanceof ConnectException failure
                      && !(failure instanceof ConnectTimeoutException)) {
                    onRefused.run();
                  }
                }));
  }

  private void open(
      EventLoop loop, Address address, ChannelHandler handler, Consumer<ChannelFuture> onAttempt) {
    RESOLVER.execute(
        () -> {
          InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
          if (!loop.isShuttingDown()) {
            onAttempt.accept(
                new Bootstrap()
                    .group(loop)
                    .channelFactory(channels)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                    .disableResolver()
                    .handler(handler)
                    .connect(resolved));
          }
        });
  }

  private ChannelInitializer<Channel> createInitializer(Address address, ClientHandler handler) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        SocketOptions.configure(channel);
        if (tls != null) {
          SSLEngine engine = tls.createSSLEngine(address.host(), address.port());
          engine.setUseClientMode(true);
          engine.setSSLParameters(TlsSettings.createClientParameters());
          channel.pipeline().addLast(new SslHandler(engine));
        }
        channel.pipeline().addLast(handler);
      }
    };
  }

  private final class ClientHandler extends FrameHandler {
    private final Handshake.Client handshake;
    private final Session session;

    ClientHandler(Handshake.Client handshake, Session session) {
      this.handshake = handshake;
      this.session = session;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      startHandshakeTimeout(context.channel(), HANDSHAKE_TIMEOUT_MILLIS);
      sendHandshakeFrame(context.channel(), handshake.getHello());
    }

    @Override
    void onHandshakeFrame(Channel channel, ByteBuffer challenge) throws ProtocolException {
      try {
        sendHandshakeFrame(channel, handshake.answerChallenge(challenge));
      } catch (ReleaseRefusedException e) {
        gate.recordRefusal(e);
        throw e;
      }
      markAuthenticated(session);
      session.onAuthenticated(channel);
    }

    @Override
    void onMessage(Channel channel, ByteBuffer message) {
      session.onMessage(channel, message);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        session.onWritable();
      }
    }
  }
}
