package dev.spillway.log.consensus.identity;

import dev.spillway.log.config.LogConfig;
import dev.spillway.transport.Address;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Exchanges {@link Announcement}s, and remembers the recent ones. A node without a leader asks
 * every address that it knows. One with a leader tells the absent members and seeds, because an
 * empty node there may know no living address. Consensus loop only.
 */
final class ClusterDiscovery implements ClusterNetwork.DiscoveryListener {
  private static final long INTERVAL_MILLIS = 250;
  private static final long CONTACT_TIMEOUT_MILLIS = 3_000;

  /** The node whose cluster is announced. */
  interface Participant {
    Announcement createAnnouncement(Announcement.Kind kind, Address receiver, boolean isIdTaken);

    /** {@code isNew} tells whether the sender has just appeared or changed its identity. */
    void onContact(Contact contact, boolean isNew);
  }

  private final LogConfig config;
  private final ClusterNetwork network;
  private final PeerDirectory peers;
  private final Participant participant;
  private final Map<Address, Contact> contactsByAddress = new LinkedHashMap<>();
  private final Set<Address> foreignSenders = new LinkedHashSet<>();

  /** The seeds, and the addresses by which the nodes there call themselves. */
  private final Set<Address> seedAddresses;

  private long listeningMillis;
  private long nextSendMillis;

  ClusterDiscovery(
      LogConfig config, ClusterNetwork network, PeerDirectory peers, Participant participant) {
    this.config = config;
    this.network = network;
    this.peers = peers;
    this.participant = participant;
    seedAddresses = new LinkedHashSet<>(config.seeds().values());
  }

  /** Returns the sum of the ticks, which leaves out the time in which the process was stalled. */
  long getListeningMillis() {
    return listeningMillis;
  }

  Collection<Contact> getContacts() {
    return contactsByAddress.values();
  }

  /** Returns whether other nodes reach this one at the address of a seed. */
  boolean isSeed() {
    return seedAddresses.contains(config.addresses().internal());
  }

  void tick(long intervalMillis, boolean hasLeader) {
    listeningMillis += intervalMillis;
    getContacts()
        .removeIf(contact -> listeningMillis - contact.receivedMillis() > CONTACT_TIMEOUT_MILLIS);
    if (listeningMillis >= nextSendMillis) {
      sendRequests(hasLeader);
    }
  }

  void sendRequests(boolean hasLeader) {
    nextSendMillis = listeningMillis + INTERVAL_MILLIS;
    Set<Address> receivers = new LinkedHashSet<>(config.seeds().values());
    receivers.addAll(peers.listMemberAddresses());
    if (hasLeader) {
      peers
          .getMembership()
          .getResponsiveMembers()
          .forEach(member -> receivers.remove(member.addresses().internal()));
    }
    receivers.addAll(foreignSenders);
    foreignSenders.clear();
    receivers.remove(config.addresses().internal());
    receivers.forEach(receiver -> send(Announcement.Kind.REQUEST, receiver, false));
  }

  @Override
  public void onForeignMessage(Address sender) {
    foreignSenders.add(sender);
  }

  @Override
  public void onAnnouncement(
      int senderId, Address sender, int memberEpoch, Announcement announcement) {
    boolean isOwn = senderId == config.nodeId() && sender.equals(config.addresses().internal());
    if (announcement.kind() == Announcement.Kind.SEED_REPLY
        || (isOwn && announcement.isReceiverSeed())) {
      seedAddresses.add(sender);
    }
    if (isOwn) {
      return;
    }
    Contact contact =
        new Contact(
            senderId,
            sender,
            memberEpoch,
            announcement,
            seedAddresses.contains(sender),
            listeningMillis);
    Contact previous = contactsByAddress.put(sender, contact);
    participant.onContact(contact, previous == null || !previous.belongsTo(contact.getIdentity()));
    if (announcement.kind() == Announcement.Kind.REQUEST) {
      send(
          announcement.isReceiverSeed() ? Announcement.Kind.SEED_REPLY : Announcement.Kind.REPLY,
          sender,
          peers.isIdTaken(senderId, sender));
    }
  }

  private void send(Announcement.Kind kind, Address receiver, boolean isIdTaken) {
    network.sendAnnouncement(receiver, participant.createAnnouncement(kind, receiver, isIdTaken));
  }
}
