package dev.spillway.transport.netty;

import dev.spillway.transport.ExecutorScheduler;
import dev.spillway.transport.PeerListener;
import dev.spillway.transport.Scheduler;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** The receiving end of one channel: the connections from all peers, and their listener. */
final class PeerInbox {
  private static final int MAX_PENDING_BYTES = 256 << 20;

  private final ExecutorScheduler loop;
  private final Scheduler scheduler;
  private final PeerListener listener;
  private final AtomicLong pendingBytes = new AtomicLong();

  /** Nodes of different clusters can have one id, so the key includes the address. */
  private final Map<PeerHello, Channel> channelsBySender = new HashMap<>();

  /** The sockets are served by {@code loop}, and {@code listener} runs on {@code scheduler}. */
  PeerInbox(ExecutorScheduler loop, Scheduler scheduler, PeerListener listener) {
    this.loop = loop;
    this.scheduler = scheduler;
    this.listener = listener;
  }

  ExecutorScheduler getLoop() {
    return loop;
  }

  /** Queues {@code message} for the listener. Returns false if too much is queued. Thread-safe. */
  boolean enqueue(int senderId, ByteBuffer message) {
    int length = message.remaining();
    if (pendingBytes.get() >= MAX_PENDING_BYTES) {
      return false;
    }
    pendingBytes.addAndGet(length);
    scheduler.execute(
        () -> {
          pendingBytes.addAndGet(-length);
          listener.onMessage(senderId, message);
        });
    return true;
  }

  /** Like {@link #enqueue}, on the event loop; skips the queue if the listener runs there too. */
  boolean deliver(int senderId, ByteBuffer message) {
    if (!loop.equals(scheduler)) {
      return enqueue(senderId, message);
    }
    loop.runGuarded(() -> listener.onMessage(senderId, message));
    return true;
  }

  /** Replaces the sender's previous connection, which a partition may have left half open. */
  void addConnection(PeerHello sender, Channel channel) {
    Channel previous = channelsBySender.put(sender, channel);
    if (previous != null) {
      FrameHandler.closeChannel(previous);
    }
  }

  /** Returns whether {@code channel} was the sender's current connection. */
  boolean removeConnection(PeerHello sender, Channel channel) {
    return channelsBySender.remove(sender, channel);
  }

  void reportDisconnect(int senderId) {
    scheduler.execute(() -> listener.onDisconnect(senderId));
  }

  /** Tells the listener, unless the sender has connected again. */
  void reportExit(PeerHello sender) {
    if (!channelsBySender.containsKey(sender)) {
      scheduler.execute(() -> listener.onExit(sender.senderId()));
    }
  }
}
