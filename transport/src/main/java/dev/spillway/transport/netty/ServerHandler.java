package dev.spillway.transport.netty;

import dev.spillway.codec.FormatException;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.transport.security.Handshake;
import dev.spillway.transport.security.ReleaseRefusedException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates an incoming connection, and moves it to the event loop that consumes its messages.
 * The move happens before the challenge is sent, when no correct client has anything in flight.
 */
final class ServerHandler extends FrameHandler {
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  /** Where a connection belongs. */
  record Route(EventLoop loop, Session session) {}

  interface RouteFinder {
    /** Must have no side effect, because the client's claims are not yet proven. */
    Route findRoute(Handshake.Server handshake) throws ProtocolException;
  }

  private final ClusterSecret secret;
  private final ReleaseGate gate;
  private final RouteFinder routeFinder;
  private Handshake.@Nullable Server handshake;
  private @Nullable Route route;

  /** Null until the client is authenticated. */
  private @Nullable Session session;

  ServerHandler(ClusterSecret secret, ReleaseGate gate, RouteFinder routeFinder) {
    this.gate = gate;
    this.secret = secret;
    this.routeFinder = routeFinder;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    startHandshakeTimeout(context.channel(), HANDSHAKE_TIMEOUT_MILLIS);
  }

  @Override
  void onHandshakeFrame(Channel channel, ByteBuffer frame) throws ProtocolException {
    if (handshake == null || route == null) {
      handshake = new Handshake.Server(secret, gate.getOwnInfo(), frame);
      Optional<String> refusalReason = handshake.findRefusalReason();
      if (refusalReason.isPresent()) {
        sendHandshakeFrame(channel, handshake.getChallenge());
        throw new ReleaseRefusedException(refusalReason.get());
      }
      try {
        route = routeFinder.findRoute(handshake);
      } catch (FormatException e) {
        throw new ProtocolException("malformed handshake attachment: " + e.getMessage());
      }
      sendChallenge(channel, route.loop, handshake.getChallenge());
    } else {
      handshake.checkResponse(frame);
      markAuthenticated(route.session);
      session = route.session;
      session.onAuthenticated(channel);
    }
  }

  @Override
  void onMessage(Channel channel, ByteBuffer message) {
    if (session != null) {
      session.onMessage(channel, message);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (session != null && context.channel().isWritable()) {
      session.onWritable();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (session != null) {
      session.onClosed(context.channel());
    }
  }

  private static void sendChallenge(Channel channel, EventLoop loop, ByteBuffer challenge) {
    if (loop.inEventLoop()) {
      sendHandshakeFrame(channel, challenge);
      return;
    }
    channel
        .deregister()
        .addListener(
            deregistered ->
                loop.register(channel)
                    .addListener(registered -> sendHandshakeFrame(channel, challenge)));
  }
}
