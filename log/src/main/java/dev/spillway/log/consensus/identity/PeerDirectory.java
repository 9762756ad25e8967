package dev.spillway.log.consensus.identity;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.transport.Address;
import dev.spillway.transport.Clock;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerNetwork;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** The internal address of every node of this cluster that this one has heard of. Thread-safe. */
public final class PeerDirectory {
  /** For this long after a node's own message, its address is certain. */
  private static final long CONTACT_TIMEOUT_MILLIS = 1_000;

  private final int ownId;
  private final PeerNetwork network;
  private final Clock clock;
  private final BooleanSupplier hasLeader;
  private final NavigableMap<Integer, Address> addresses =
      new java.util.concurrent.ConcurrentSkipListMap<>();
  private final Map<Integer, Long> contactMillisByNodeId = new ConcurrentHashMap<>();
  private volatile Map<Integer, Address> storedAddresses = Map.of();
  private volatile Membership membership = Membership.EMPTY;

  /**
   * @param hasLeader thread-safe; whether this node is receiving a leader's feed
   */
  public PeerDirectory(LogConfig config, LogEnvironment environment, BooleanSupplier hasLeader) {
    ownId = config.nodeId();
    network = environment.network();
    clock = environment.clock();
    this.hasLeader = hasLeader;
    put(ownId, config.addresses().internal());
  }

  public synchronized void put(int nodeId, Address address) {
    if (!address.equals(addresses.put(nodeId, address))) {
      contactMillisByNodeId.remove(nodeId);
      network.setAddress(nodeId, address);
    }
  }

  /** Adds a second-hand address, which may be outdated. */
  public synchronized void putIfAbsent(int nodeId, Address address) {
    if (!addresses.containsKey(nodeId)) {
      put(nodeId, address);
    }
  }

  /** Sets a recent second-hand address, unless the node itself is sending from another. */
  public synchronized void putUnlessInContact(int nodeId, Address address) {
    if (!isInContact(nodeId)) {
      put(nodeId, address);
    }
  }

  /** Adds the members that the disk remembers. */
  void putStored(Map<Integer, Address> stored) {
    storedAddresses = stored;
    stored.forEach(this::putIfAbsent);
  }

  void setMembership(Membership current) {
    membership = current;
  }

  public boolean hasLeader() {
    return hasLeader.getAsBoolean();
  }

  Membership getMembership() {
    return membership;
  }

  /** Returns the members' addresses from the feed or, before it has arrived, from the disk. */
  Collection<Address> listMemberAddresses() {
    return membership.getMembers().isEmpty()
        ? storedAddresses.values()
        : membership.getMembers().stream().map(member -> member.addresses().internal()).toList();
  }

  /** Records a message's origin, unless a running process at another address has {@code nodeId}. */
  boolean admitSender(int nodeId, Address sender) {
    Address current = addresses.get(nodeId);
    if (!sender.equals(current)) {
      if (nodeId == ownId || (current != null && !canMove(nodeId, current, sender))) {
        return false;
      }
      put(nodeId, sender);
    }
    contactMillisByNodeId.put(nodeId, clock.getMonotonicMillis());
    return true;
  }

  /** Returns whether the leader is hearing a member with {@code nodeId} at another address. */
  boolean isIdTaken(int nodeId, Address address) {
    return hasLeader()
        && membership
            .findByNodeId(nodeId)
            .filter(
                member -> member.isResponsive() && !member.addresses().internal().equals(address))
            .isPresent();
  }

  private boolean canMove(int nodeId, Address current, Address requested) {
    Optional<Member> member = membership.findByNodeId(nodeId);
    Address registered =
        member.map(known -> known.addresses().internal()).orElse(storedAddresses.get(nodeId));
    if (hasLeader() && member.filter(Member::isLive).isPresent()) {
      return requested.equals(registered) || (!current.equals(registered) && !isInContact(nodeId));
    }
    return requested.equals(registered) || !isInContact(nodeId);
  }

  private boolean isInContact(int nodeId) {
    Long contactMillis = contactMillisByNodeId.get(nodeId);
    return nodeId == ownId
        || (contactMillis != null
            && clock.getMonotonicMillis() - contactMillis < CONTACT_TIMEOUT_MILLIS);
  }

  /** Returns the id of the node that is sending from {@code address}. */
  Optional<Integer> findRecentSender(Address address) {
    return addresses.entrySet().stream()
        .filter(entry -> entry.getValue().equals(address))
        .map(Map.Entry::getKey)
        .filter(this::isInContact)
        .findFirst();
  }

  /** Returns the addresses from which nodes are sending. */
  public Map<Integer, Address> getRecentSenders() {
    Map<Integer, Address> senders = getAddresses();
    senders.keySet().removeIf(nodeId -> !isInContact(nodeId));
    return senders;
  }

  public List<Integer> listNodeIds() {
    return List.copyOf(addresses.keySet());
  }

  /** Returns a copy, by ascending node id. */
  public Map<Integer, Address> getAddresses() {
    return new TreeMap<>(addresses);
  }

  /** Opens {@code channel} to every known node, unless it is open. */
  public void connectAll(PeerChannel channel) {
    addresses.keySet().forEach(nodeId -> network.connect(nodeId, channel));
  }
}
