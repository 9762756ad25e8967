package dev.spillway.log.consensus;

import dev.spillway.transport.Address;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerNetwork;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The internal address of every node that this one has heard of. Thread-safe. */
public final class PeerDirectory {
  private final PeerNetwork network;
  private final NavigableMap<Integer, Address> addresses =
      new java.util.concurrent.ConcurrentSkipListMap<>();

  public PeerDirectory(PeerNetwork network) {
    this.network = network;
  }

  public void put(int nodeId, Address address) {
    if (!address.equals(addresses.put(nodeId, address))) {
      network.setAddress(nodeId, address);
    }
  }

  /** Adds a second-hand address, which may be outdated. */
  public void putIfAbsent(int nodeId, Address address) {
    if (addresses.putIfAbsent(nodeId, address) == null) {
      network.setAddress(nodeId, address);
    }
  }

  /** Returns a copy, by ascending node id. */
  Map<Integer, Address> getAddresses() {
    return new TreeMap<>(addresses);
  }

  /** Opens {@code channel} to every known node, unless it is open. */
  public void connectAll(PeerChannel channel) {
    addresses.keySet().forEach(nodeId -> network.connect(nodeId, channel));
  }

  /** Sends {@code message} to every known node, this one included. */
  public void broadcast(PeerChannel channel, ByteBuffer message) {
    addresses.keySet().forEach(nodeId -> network.send(nodeId, channel, message));
  }
}
