package dev.spillway.log.relay;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.relay.PathTable.Beacon;
import dev.spillway.transport.Address;
import dev.spillway.transport.Frames;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerListener;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a message through other nodes while the link to its receiver is down. So every protocol
 * above sees only partitions into fully connected parts. The connection's handshake has the version
 * of the headers.
 */
public final class RelayNetwork implements PeerNetwork {
  public static final long BEACON_INTERVAL_MILLIS = 250;

  private static final Logger LOGGER = LoggerFactory.getLogger(RelayNetwork.class);
  private static final int DIRECT = 0;
  private static final int RELAYED = 1;
  private static final int BEACON = 2;
  private static final ByteBuffer DIRECT_HEADER = new WireWriter().writeByte(DIRECT).toBuffer();

  private final int ownId;
  private final PeerNetwork network;
  private final LongSupplier clusterId;
  private final PathTable routes;
  private volatile Map<Integer, List<Integer>> indirectPaths = Map.of();

  /** Nodes relay only for those that have the same {@code clusterId}. */
  public RelayNetwork(int ownId, PeerNetwork network, LongSupplier clusterId) {
    this.clusterId = clusterId;
    this.ownId = ownId;
    this.network = network;
    routes = new PathTable(ownId);
  }

  /**
   * Updates the paths and sends the beacons. Call it once per {@link #BEACON_INTERVAL_MILLIS}, on
   * the scheduler of {@link PeerChannel#SEQUENCER}.
   */
  public void exchangeBeacons(Collection<Integer> peerIds) {
    routes.advanceTime(BEACON_INTERVAL_MILLIS);
    Map<Integer, List<Integer>> paths = routes.computeIndirectPaths();
    if (!paths.equals(indirectPaths)) {
      if (paths.isEmpty()) {
        LOGGER.info("node {} no longer sends through other nodes", ownId);
      } else {
        LOGGER.warn(
            "node {} has no link to nodes {}, and uses the paths {}",
            ownId,
            paths.keySet(),
            paths.values());
      }
      indirectPaths = paths;
    }
    List<List<Integer>> offeredPaths = new ArrayList<>(routes.listDirectPaths());
    offeredPaths.addAll(paths.values());
    ByteBuffer encodedPaths = PathTable.encodePaths(offeredPaths);
    Set<Integer> heardIds = routes.listHeardNodeIds();
    Set<Integer> receiverIds = new TreeSet<>(heardIds);
    receiverIds.addAll(peerIds);
    receiverIds.remove(ownId);
    for (int receiverId : receiverIds) {
      WireWriter writer = new WireWriter().writeByte(BEACON).writeLong(clusterId.getAsLong());
      new Beacon(heardIds.contains(receiverId), encodedPaths).writeTo(writer);
      network.send(receiverId, PeerChannel.SEQUENCER, writer.toBuffer());
    }
  }

  @Override
  public void send(int nodeId, PeerChannel channel, ByteBuffer... parts) {
    List<Integer> path = indirectPaths.get(nodeId);
    if (path == null) {
      network.send(nodeId, channel, Frames.prependHeader(DIRECT_HEADER, parts));
    } else {
      forwardMessage(ownId, path, channel, parts);
    }
  }

  private void forwardMessage(
      int originId, List<Integer> path, PeerChannel channel, ByteBuffer... parts) {
    WireWriter header = new WireWriter().writeByte(RELAYED).writeVarInt(originId);
    PathTable.writePath(path.subList(1, path.size()), header);
    network.send(path.getFirst(), channel, Frames.prependHeader(header.toBuffer(), parts));
  }

  @Override
  public void listen(PeerChannel channel, Scheduler scheduler, PeerListener listener) {
    network.listen(channel, scheduler, new Receiver(channel, listener));
  }

  @Override
  public void setAddress(int nodeId, Address address) {
    network.setAddress(nodeId, address);
  }

  @Override
  public void connect(int nodeId, PeerChannel channel) {
    network.connect(nodeId, channel);
  }

  @Override
  public void sendToAddress(Address address, ByteBuffer... parts) {
    network.sendToAddress(address, Frames.prependHeader(DIRECT_HEADER, parts));
  }

  @Override
  public double getRetransmissionRate(int nodeId) {
    return network.getRetransmissionRate(
        indirectPaths.getOrDefault(nodeId, List.of(nodeId)).getFirst());
  }

  private final class Receiver implements PeerListener {
    private final PeerChannel channel;
    private final PeerListener listener;

    Receiver(PeerChannel channel, PeerListener listener) {
      this.channel = channel;
      this.listener = listener;
    }

    @Override
    public void onMessage(int senderId, ByteBuffer message) {
      WireReader reader = new WireReader(message);
      int kind = reader.readByte();
      switch (kind) {
        case DIRECT -> listener.onMessage(senderId, reader.readRaw(reader.remaining()));
        case RELAYED -> receiveRelayed(reader);
        case BEACON -> {
          if (reader.readLong() == clusterId.getAsLong() && senderId != ownId) {
            routes.recordBeacon(senderId, Beacon.readFrom(reader));
          }
        }
        default -> throw new FormatException("unknown relay message " + kind);
      }
    }

    private void receiveRelayed(WireReader reader) {
      int originId = reader.readVarInt();
      List<Integer> path = PathTable.readPath(reader);
      ByteBuffer content = reader.readRaw(reader.remaining());
      if (path.isEmpty()) {
        listener.onMessage(originId, content);
      } else {
        forwardMessage(originId, path, channel, content);
      }
    }

    @Override
    public void onDisconnect(int nodeId) {
      if (!indirectPaths.containsKey(nodeId)) {
        listener.onDisconnect(nodeId);
      }
    }

    @Override
    public void onExit(int nodeId) {
      if (!indirectPaths.containsKey(nodeId)) {
        listener.onExit(nodeId);
      }
    }
  }
}
