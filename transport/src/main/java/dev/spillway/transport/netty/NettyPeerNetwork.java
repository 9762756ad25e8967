package dev.spillway.transport.netty;

import dev.spillway.transport.Address;
import dev.spillway.transport.ExecutorScheduler;
import dev.spillway.transport.Frames;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerListener;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Scheduler;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection per peer, direction and channel. If a channel's listener runs on an event
 * loop, that loop also serves the channel's sockets, so a message crosses no thread boundary.
 */
final class NettyPeerNetwork implements PeerNetwork {
  private final TransportSettings settings;
  private final ExecutorScheduler mainLoop;
  private final Connector connector;
  private final TransportMetrics metrics;
  private final Map<PeerChannel, PeerInbox> inboxes = new ConcurrentHashMap<>();
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();

  NettyPeerNetwork(
      TransportSettings settings,
      ExecutorScheduler mainLoop,
      Connector connector,
      TransportMetrics metrics) {
    this.settings = settings;
    this.mainLoop = mainLoop;
    this.connector = connector;
    this.metrics = metrics;
  }

  @Override
  public void setAddress(int nodeId, Address address) {
    getOrCreatePeer(nodeId, address).setDeclaredAddress(address);
  }

  @Override
  public void listen(PeerChannel channel, Scheduler scheduler, PeerListener listener) {
    ExecutorScheduler loop =
        scheduler instanceof ExecutorScheduler candidate
                && candidate.getExecutor() instanceof EventLoop
            ? candidate
            : mainLoop;
    if (inboxes.putIfAbsent(channel, new PeerInbox(loop, scheduler, listener)) != null) {
      throw new IllegalStateException("channel " + channel + " already has a listener");
    }
  }

  @Override
  public void connect(int nodeId, PeerChannel channel) {
    Peer peer = peers.get(nodeId);
    if (peer != null && nodeId != settings.nodeId()) {
      peer.getLink(channel).connect();
    }
  }

  @Override
  public void send(int nodeId, PeerChannel channel, ByteBuffer... parts) {
    boolean queueFull;
    if (nodeId == settings.nodeId()) {
      PeerInbox inbox = inboxes.get(channel);
      queueFull = inbox != null && !inbox.enqueue(nodeId, concatenate(parts));
    } else {
      Peer peer = peers.get(nodeId);
      queueFull = peer != null && !peer.getLink(channel).send(parts);
    }
    if (queueFull) {
      metrics.countDropped(channel);
    }
  }

  @Override
  public double getRetransmissionRate(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null ? 0 : peer.getLink(PeerChannel.CONSENSUS).getRetransmissionRate();
  }

  ServerHandler.Route findRoute(PeerHello hello) throws ProtocolException {
    if (hello.receiverId() != settings.nodeId()) {
      throw new ProtocolException(
          "node "
              + hello.senderId()
              + " expects node "
              + hello.receiverId()
              + " here, but this is node "
              + settings.nodeId());
    }
    PeerInbox inbox = inboxes.get(hello.channel());
    if (inbox == null) {
      throw new ProtocolException("channel " + hello.channel() + " has no listener");
    }
    return new ServerHandler.Route(
        (EventLoop) inbox.getLoop().getExecutor(), new IncomingSession(hello, inbox));
  }

  private Peer getOrCreatePeer(int nodeId, Address address) {
    Peer peer = peers.get(nodeId);
    return peer != null ? peer : peers.computeIfAbsent(nodeId, id -> new Peer(id, address));
  }

  private static ByteBuffer concatenate(ByteBuffer... parts) {
    int length = Frames.getLength(parts);
    if (parts.length == 1) {
      return parts[0].slice();
    }
    ByteBuffer message = ByteBuffer.allocate(length);
    for (ByteBuffer part : parts) {
      message.put(part.duplicate());
    }
    return message.flip();
  }

  private final class Peer {
    private final int nodeId;
    private final Map<PeerChannel, PeerLink> links = new ConcurrentHashMap<>();
    private volatile Address address;
    private @Nullable Address declaredAddress;

    Peer(int nodeId, Address address) {
      this.nodeId = nodeId;
      this.address = address;
    }

    /** Repeating a declaration does not override a newer address learned from a handshake. */
    synchronized void setDeclaredAddress(Address declared) {
      if (!declared.equals(declaredAddress)) {
        declaredAddress = declared;
        changeAddress(declared);
      }
    }

    synchronized void changeAddress(Address changed) {
      if (!changed.equals(address)) {
        address = changed;
        links.values().forEach(PeerLink::disconnect);
      }
    }

    PeerLink getLink(PeerChannel channel) {
      PeerLink link = links.get(channel);
      return link != null ? link : links.computeIfAbsent(channel, this::createLink);
    }

    private PeerLink createLink(PeerChannel channel) {
      PeerInbox inbox = inboxes.get(channel);
      return new PeerLink(
          inbox == null ? mainLoop : inbox.getLoop(),
          connector,
          new PeerHello(settings.nodeId(), settings.advertisedAddress(), nodeId, channel),
          () -> address);
    }
  }

  private final class IncomingSession implements Session {
    private final PeerHello hello;
    private final PeerInbox inbox;

    IncomingSession(PeerHello hello, PeerInbox inbox) {
      this.hello = hello;
      this.inbox = inbox;
    }

    @Override
    public int getMaxMessageBytes() {
      return MAX_MESSAGE_BYTES;
    }

    @Override
    public void onAuthenticated(Channel channel) {
      getOrCreatePeer(hello.senderId(), hello.senderAddress()).changeAddress(hello.senderAddress());
      inbox.addConnection(hello.senderId(), channel);
    }

    @Override
    public void onMessage(Channel channel, ByteBuffer message) {
      metrics.countReceived(hello.channel(), message.remaining());
      if (!inbox.deliver(hello.senderId(), message)) {
        metrics.countDropped(hello.channel());
      }
    }

    @Override
    public void onClosed(Channel channel) {
      if (inbox.removeConnection(hello.senderId(), channel)
          && hello.channel() == PeerChannel.CONSENSUS) {
        Connector.probe(
            channel.eventLoop(), hello.senderAddress(), () -> inbox.reportExit(hello.senderId()));
      }
    }
  }
}
