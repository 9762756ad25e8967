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
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * One TCP connection per peer, direction and channel. The event loop of a channel's listener serves
 * its incoming sockets, and that of {@link PeerChannel#getSenderChannel} its outgoing ones, so a
 * message crosses no thread boundary. The exception is the copies of input, which take so long to
 * write that they have a loop of their own.
 */
final class NettyPeerNetwork implements PeerNetwork {
  private static final long ADDRESS_LINK_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final TransportSettings settings;
  private final ExecutorScheduler mainLoop;
  private final ExecutorScheduler copyLoop;
  private final Connector connector;
  private final TransportMetrics metrics;
  private final Map<PeerChannel, PeerInbox> inboxes = new ConcurrentHashMap<>();
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final Map<Address, PeerLink> linksByAddress = new ConcurrentHashMap<>();

  NettyPeerNetwork(
      TransportSettings settings,
      ExecutorScheduler mainLoop,
      ExecutorScheduler copyLoop,
      Connector connector,
      TransportMetrics metrics) {
    this.settings = settings;
    this.mainLoop = mainLoop;
    this.copyLoop = copyLoop;
    this.connector = connector;
    this.metrics = metrics;
  }

  @Override
  public void setAddress(int nodeId, Address address) {
    peers.computeIfAbsent(nodeId, id -> new Peer(id, address)).changeAddress(address);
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
  public void sendToAddress(Address address, ByteBuffer... parts) {
    if (!linksByAddress.computeIfAbsent(address, this::createAddressLink).send(parts)) {
      metrics.countDropped(PeerChannel.CONSENSUS);
    }
  }

  private PeerLink createAddressLink(Address address) {
    PeerLink link = createLink(PeerHello.ANY_NODE, PeerChannel.CONSENSUS, () -> address);
    mainLoop.schedule(
        ADDRESS_LINK_LIFETIME_NANOS,
        () -> {
          linksByAddress.remove(address);
          link.close();
        });
    return link;
  }

  private PeerLink createLink(int nodeId, PeerChannel channel, Supplier<Address> address) {
    return new PeerLink(
        getSendingLoop(channel),
        connector,
        new PeerHello(settings.nodeId(), settings.advertisedAddress(), nodeId, channel),
        address);
  }

  private ExecutorScheduler getSendingLoop(PeerChannel channel) {
    if (channel == PeerChannel.INPUT_COPIES) {
      return copyLoop;
    }
    PeerInbox inbox = inboxes.get(channel.getSenderChannel());
    return inbox == null ? mainLoop : inbox.getLoop();
  }

  @Override
  public double getRetransmissionRate(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null ? 0 : peer.getLink(PeerChannel.CONSENSUS).getRetransmissionRate();
  }

  ServerHandler.Route findRoute(PeerHello hello) throws ProtocolException {
    if (hello.receiverId() != settings.nodeId() && hello.receiverId() != PeerHello.ANY_NODE) {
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

    Peer(int nodeId, Address address) {
      this.nodeId = nodeId;
      this.address = address;
    }

    synchronized void changeAddress(Address changed) {
      if (!changed.equals(address)) {
        address = changed;
        links.values().forEach(PeerLink::disconnect);
      }
    }

    PeerLink getLink(PeerChannel channel) {
      PeerLink link = links.get(channel);
      return link != null
          ? link
          : links.computeIfAbsent(channel, _ -> createLink(nodeId, channel, () -> address));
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
      inbox.addConnection(hello, channel);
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
      Peer peer = peers.get(hello.senderId());
      boolean isOtherNode = peer != null && !peer.address.equals(hello.senderAddress());
      if (!inbox.removeConnection(hello, channel)
          || isOtherNode
          || hello.receiverId() == PeerHello.ANY_NODE) {
        return;
      }
      inbox.reportDisconnect(hello.senderId());
      if (hello.channel() == PeerChannel.CONSENSUS) {
        connector.probe(channel.eventLoop(), hello.senderAddress(), () -> inbox.reportExit(hello));
      }
    }
  }
}
