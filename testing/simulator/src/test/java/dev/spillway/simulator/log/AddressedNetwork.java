package dev.spillway.simulator.log;

import dev.spillway.simulator.environment.SimulatedNetwork;
import dev.spillway.transport.Address;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerListener;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Routes by address, as the real transport does. The ids of the simulated network stand for hosts,
 * so a node can move, and several clusters can have the same node ids.
 */
final class AddressedNetwork implements PeerNetwork {
  private static final int ANY_NODE = -1;

  private final int nodeId;
  private final PeerNetwork hosts;
  private final Map<Integer, Integer> hostIdsByNodeId = new TreeMap<>();

  AddressedNetwork(int nodeId, PeerNetwork hosts) {
    this.nodeId = nodeId;
    this.hosts = hosts;
  }

  @Override
  public void setAddress(int peerId, Address address) {
    int hostId = SimulatedNetwork.parseNodeId(address);
    hostIdsByNodeId.put(peerId, hostId);
    hosts.setAddress(hostId, address);
  }

  @Override
  public void listen(PeerChannel channel, Scheduler scheduler, PeerListener listener) {
    hosts.listen(
        channel,
        scheduler,
        new PeerListener() {
          @Override
          public void onMessage(int hostId, ByteBuffer message) {
            int senderId = message.getInt();
            int receiverId = message.getInt();
            if (receiverId == nodeId || receiverId == ANY_NODE) {
              listener.onMessage(senderId, message.slice());
            }
          }

          @Override
          public void onDisconnect(int hostId) {
            listNodesOn(hostId).forEach(listener::onDisconnect);
          }

          @Override
          public void onExit(int hostId) {
            listNodesOn(hostId).forEach(listener::onExit);
          }
        });
  }

  @Override
  public void send(int peerId, PeerChannel channel, ByteBuffer... parts) {
    Integer hostId = hostIdsByNodeId.get(peerId);
    if (hostId != null) {
      hosts.send(hostId, channel, prependIds(peerId, parts));
    }
  }

  @Override
  public void sendToAddress(Address address, ByteBuffer... parts) {
    hosts.sendToAddress(address, prependIds(ANY_NODE, parts));
  }

  @Override
  public double getRetransmissionRate(int peerId) {
    return hosts.getRetransmissionRate(hostIdsByNodeId.getOrDefault(peerId, peerId));
  }

  private Stream<Integer> listNodesOn(int hostId) {
    return hostIdsByNodeId.keySet().stream().filter(id -> hostIdsByNodeId.get(id) == hostId);
  }

  private ByteBuffer[] prependIds(int receiverId, ByteBuffer[] parts) {
    ByteBuffer ids =
        ByteBuffer.allocate(2 * Integer.BYTES).putInt(nodeId).putInt(receiverId).flip();
    return Stream.concat(Stream.of(ids), Stream.of(parts)).toArray(ByteBuffer[]::new);
  }
}
