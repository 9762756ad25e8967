package dev.spillway.transport.netty;

import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.ExecutorScheduler;
import dev.spillway.transport.security.Handshake;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A connection with a worker or a launcher, served by the main loop. A stream must have no gaps, so
 * a full send queue closes it.
 */
final class NettyConnection implements Connection, Session {
  private final ExecutorScheduler loop;
  private final SendQueue queue;
  private final ReleaseGate gate;
  private final Handshake.Server handshake;
  private final Function<Connection, ConnectionListener> acceptor;
  private @Nullable ConnectionListener listener;
  private @Nullable Channel channel;
  private volatile boolean closed;

  /** {@code acceptor} is called only if the remote side authenticates. */
  NettyConnection(
      ExecutorScheduler loop,
      ReleaseGate gate,
      Handshake.Server handshake,
      Function<Connection, ConnectionListener> acceptor) {
    this.gate = gate;
    this.handshake = handshake;
    this.loop = loop;
    this.acceptor = acceptor;
    queue = new SendQueue(loop, this::flush);
  }

  @Override
  public void send(ByteBuffer... parts) {
    if (!closed && !queue.offer(parts)) {
      close();
    }
  }

  /** Messages that were sent before are still written if the socket takes them at once. */
  @Override
  public void close() {
    closed = true;
    loop.execute(this::flush);
  }

  @Override
  public void onAuthenticated(Channel authenticated) {
    channel = authenticated;
    gate.addConnection(
        this, authenticated, handshake.getClientRole(), handshake.getClientRelease());
    loop.runGuarded(() -> listener = acceptor.apply(this));
    flush();
  }

  @Override
  public void onMessage(Channel source, ByteBuffer message) {
    ConnectionListener receiver = listener;
    if (receiver != null && !closed) {
      loop.runGuarded(() -> receiver.onMessage(message));
    }
  }

  @Override
  public void onWritable() {
    loop.execute(this::flush);
  }

  @Override
  public void onClosed(Channel source) {
    closed = true;
    gate.removeConnection(this);
    queue.clear();
    if (listener != null) {
      loop.execute(listener::onClose);
    }
  }

  private void flush() {
    if (channel != null) {
      queue.writeTo(channel);
      if (closed) {
        FrameHandler.closeChannel(channel);
      }
    }
  }
}
