package dev.spillway.transport.netty;

import dev.spillway.transport.Address;
import dev.spillway.transport.ExecutorScheduler;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.RetransmissionRate;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The outgoing connection of one channel to one peer. It connects when there is something to send.
 * Messages wait for the current attempt, and are dropped if it fails.
 */
final class PeerLink implements Session {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MESSAGES_PER_SAMPLE = 16;

  private final ExecutorScheduler loop;
  private final Connector connector;
  private final PeerHello hello;
  private final Supplier<Address> address;
  private final SendQueue queue;
  private final RetransmissionRate retransmissions = new RetransmissionRate();
  private @Nullable Channel channel;
  private int unsampledMessageCount;
  private LossCounter losses = new LossCounter();

  /** True from the start of an attempt until the retry delay after its connection has closed. */
  private boolean started;

  private volatile boolean isClosed;

  PeerLink(
      ExecutorScheduler loop, Connector connector, PeerHello hello, Supplier<Address> address) {
    this.loop = loop;
    this.connector = connector;
    this.hello = hello;
    this.address = address;
    queue = new SendQueue(loop, this::flush);
  }

  /** Returns false if the message was dropped because the queue is full. Thread-safe. */
  boolean send(ByteBuffer... parts) {
    boolean isQueued = queue.offer(parts);
    // The loop's next task is often a sync or a merge, during which the peer can already work.
    if (getEventLoop().inEventLoop()) {
      flush();
      sampleRetransmissions();
    }
    return isQueued;
  }

  /** Thread-safe. */
  double getRetransmissionRate() {
    return retransmissions.getRate();
  }

  private void sampleRetransmissions() {
    if (hello.channel() == PeerChannel.CONSENSUS
        && channel instanceof EpollSocketChannel socket
        && socket.isActive()
        && ++unsampledMessageCount == MESSAGES_PER_SAMPLE) {
      retransmissions.record(MESSAGES_PER_SAMPLE, losses.readNewLossCount(socket));
      unsampledMessageCount = 0;
    }
  }

  /** Starts an attempt unless there is a connection or an attempt. Thread-safe. */
  void connect() {
    loop.execute(this::startAttempt);
  }

  /** Closes the connection, so that the next message uses the current address. Thread-safe. */
  void disconnect() {
    loop.execute(
        () -> {
          if (channel != null) {
            FrameHandler.closeChannel(channel);
          }
        });
  }

  /** Disconnects permanently. Thread-safe. */
  void close() {
    isClosed = true;
    disconnect();
  }

  @Override
  public void onAuthenticated(Channel authenticated) {
    if (isClosed) {
      FrameHandler.closeChannel(authenticated);
      return;
    }
    SocketOptions.enableUnacknowledgedTimeout(authenticated);
    channel = authenticated;
    losses = new LossCounter();
    flush();
  }

  @Override
  public void onMessage(Channel source, ByteBuffer message) {
    FrameHandler.closeChannel(source); // Peers answer on their own links.
  }

  @Override
  public void onWritable() {
    loop.execute(this::flush);
  }

  @Override
  public void onClosed(Channel closed) {
    long delayNanos = channel == null ? RETRY_DELAY_NANOS : 0;
    channel = null;
    queue.clear();
    loop.schedule(
        delayNanos,
        () -> {
          started = false;
          flush();
        });
  }

  private EventLoop getEventLoop() {
    return (EventLoop) loop.getExecutor();
  }

  private void flush() {
    if (channel != null) {
      queue.writeTo(channel);
    } else if (!queue.isEmpty()) {
      startAttempt();
    }
  }

  private void startAttempt() {
    if (!started && !isClosed) {
      started = true;
      connector.connect(getEventLoop(), address.get(), hello.toArray(), this);
    }
  }
}
