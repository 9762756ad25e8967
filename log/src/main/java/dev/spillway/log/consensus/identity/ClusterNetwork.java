package dev.spillway.log.consensus.identity;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.consensus.message.MemberAddresses;
import dev.spillway.transport.Address;
import dev.spillway.transport.Frames;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerListener;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Confines a node's messages to its own cluster. Each carries the sender's cluster id and address,
 * and is dropped if the id differs or another running process has the sender's node id.
 * Thread-safe.
 *
 * <p>A starting node may still change its identity. It is <em>bound</em> to one from its first
 * applied entry or the start of its Raft replica, and stores nothing before that.
 */
public final class ClusterNetwork implements PeerNetwork {
  /** Receives what is not for the cluster's protocols, on the consensus loop. */
  interface DiscoveryListener {
    void onAnnouncement(int senderId, Address sender, int memberEpoch, Announcement announcement);

    void onForeignMessage(Address sender);
  }

  private final int ownId;
  private final Address ownAddress;
  private final PeerNetwork network;
  private final PeerDirectory peers;
  private volatile Optional<DiscoveryListener> discovery = Optional.empty();
  private volatile ClusterIdentity identity = ClusterIdentity.NONE;
  private volatile ByteBuffer messageHeader;
  private volatile boolean isBound;
  private volatile boolean isDisabled;
  private volatile int memberEpoch;
  private volatile int maxSenderEpoch = Integer.MAX_VALUE;

  public ClusterNetwork(LogConfig config, PeerNetwork network, PeerDirectory peers) {
    ownId = config.nodeId();
    ownAddress = config.addresses().internal();
    this.network = network;
    this.peers = peers;
    messageHeader = encodeHeader(false);
  }

  void setDiscoveryListener(DiscoveryListener listener) {
    discovery = Optional.of(listener);
  }

  public PeerDirectory getPeers() {
    return peers;
  }

  public ClusterIdentity getIdentity() {
    return identity;
  }

  public long getClusterId() {
    return identity.clusterId();
  }

  boolean isBound() {
    return isBound;
  }

  /** Changes the identity unless the node is bound, and returns whether it has changed. */
  synchronized boolean selectIdentity(ClusterIdentity selected) {
    if (isBound || selected.isSameCluster(identity)) {
      return false;
    }
    identity = selected;
    messageHeader = encodeHeader(false);
    return true;
  }

  public synchronized void bindIdentity(ClusterIdentity bound) {
    identity = bound;
    messageHeader = encodeHeader(false);
    isBound = true;
  }

  /** Returns false if the feed has bound the node to its previous identity first. */
  synchronized boolean bindUnlessBound(ClusterIdentity bound) {
    if (isBound) {
      return false;
    }
    bindIdentity(bound);
    return true;
  }

  /**
   * Sets the members that the disk remembers. Each message carries their epoch, or 0 if they are
   * just one other node, which this one is joining or leaving.
   *
   * <p>Only a sole member can resume without another disk to compare with, so only it can continue
   * from an old disk while the cluster has grown. It has committed every change of the members
   * itself, so a later epoch proves that. Dropping such messages keeps the two histories apart.
   *
   * @param isSoleMember whether this node's log has no other member or voter
   */
  synchronized void setMembers(MemberAddresses members, boolean isSoleMember) {
    memberEpoch = members.addresses().size() > 1 || members.isOnly(ownId) ? members.epoch() : 0;
    maxSenderEpoch = isSoleMember ? members.epoch() : Integer.MAX_VALUE;
    messageHeader = encodeHeader(false);
  }

  /** Returns whether the sender knows members that this sole member has never committed. */
  boolean isLaterHistory(int senderId, int senderEpoch) {
    return senderEpoch > maxSenderEpoch && senderId != ownId;
  }

  /** Stops all sending, permanently. */
  void disable() {
    isDisabled = true;
  }

  /** Binds the node to the identity of the feed message that the caller is handling. */
  public void bindToFeed() {
    isBound = true;
  }

  /** Sends {@code message} to every known node, this one included. */
  public void broadcast(PeerChannel channel, ByteBuffer message) {
    peers.getAddresses().keySet().forEach(nodeId -> send(nodeId, channel, message));
  }

  void sendAnnouncement(Address address, Announcement announcement) {
    if (isDisabled) {
      return;
    }
    ByteBuffer[] parts = {encodeHeader(true), announcement.encode()};
    peers
        .findRecentSender(address)
        .ifPresentOrElse(
            receiverId -> network.send(receiverId, PeerChannel.CONSENSUS, parts),
            () -> network.sendToAddress(address, parts));
  }

  @Override
  public void setAddress(int peerId, Address address) {
    peers.put(peerId, address);
  }

  @Override
  public void listen(PeerChannel channel, Scheduler scheduler, PeerListener listener) {
    network.listen(channel, scheduler, new Filter(channel, listener));
  }

  @Override
  public void connect(int peerId, PeerChannel channel) {
    network.connect(peerId, channel);
  }

  @Override
  public void send(int peerId, PeerChannel channel, ByteBuffer... parts) {
    if (!isDisabled) {
      network.send(peerId, channel, Frames.prependHeader(messageHeader, parts));
    }
  }

  @Override
  public void sendToAddress(Address address, ByteBuffer... parts) {
    if (!isDisabled) {
      network.sendToAddress(address, Frames.prependHeader(messageHeader, parts));
    }
  }

  @Override
  public double getRetransmissionRate(int peerId) {
    return network.getRetransmissionRate(peerId);
  }

  /** The version of this format is that of the connection's handshake. */
  private ByteBuffer encodeHeader(boolean isAnnouncement) {
    WireWriter writer =
        new WireWriter().writeBoolean(isAnnouncement).writeLong(identity.clusterId());
    ownAddress.writeTo(writer.writeVarInt(memberEpoch));
    return writer.toBuffer();
  }

  private final class Filter implements PeerListener {
    private final PeerChannel channel;
    private final PeerListener listener;

    Filter(PeerChannel channel, PeerListener listener) {
      this.channel = channel;
      this.listener = listener;
    }

    @Override
    public void onMessage(int senderId, ByteBuffer message) {
      if (isBound || channel == PeerChannel.CONSENSUS) {
        deliver(senderId, message);
      } else if (channel == PeerChannel.SEQUENCER) {
        // The identity must not change between the check and bindToFeed.
        synchronized (ClusterNetwork.this) {
          deliver(senderId, message);
        }
      }
    }

    private void deliver(int senderId, ByteBuffer message) {
      WireReader reader = new WireReader(message);
      boolean isAnnouncement = reader.readBoolean();
      long clusterId = reader.readLong();
      int senderEpoch = reader.readVarInt();
      Address sender = Address.readFrom(reader);
      boolean isAdmitted =
          clusterId == identity.clusterId()
              && !isLaterHistory(senderId, senderEpoch)
              && peers.admitSender(senderId, sender);
      if (isAnnouncement) {
        discovery.ifPresent(
            target ->
                target.onAnnouncement(
                    senderId, sender, senderEpoch, Announcement.readFrom(reader)));
      } else if (isAdmitted) {
        listener.onMessage(senderId, reader.readRaw(reader.remaining()));
      } else if (channel == PeerChannel.CONSENSUS) {
        discovery.ifPresent(target -> target.onForeignMessage(sender));
      }
    }

    @Override
    public void onDisconnect(int peerId) {
      listener.onDisconnect(peerId);
    }

    @Override
    public void onExit(int peerId) {
      listener.onExit(peerId);
    }
  }
}
