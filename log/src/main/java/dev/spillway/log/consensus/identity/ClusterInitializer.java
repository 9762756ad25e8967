package dev.spillway.log.consensus.identity;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.state.InitRefusal;
import dev.spillway.transport.Address;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Decides whether empty seeds may create a cluster. They cannot tell a first start from the loss of
 * their disks while the other nodes are down, so the operator says so with {@code spillway init}.
 *
 * <p>Any seed accepts that request, and repeats it in its announcements for a few seconds. Only the
 * first seed creates the cluster, so requests to several seeds create one. Consensus loop only.
 */
final class ClusterInitializer {
  /** An older request must not create a cluster when its operator no longer expects that. */
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;

  private final LogConfig config;
  private final ClusterFile file;
  private final ClusterDiscovery discovery;
  private long requestEndMillis;

  /** A node that has shown that the seeds have a cluster. That stays true if it falls silent. */
  private Optional<Contact> knownMember = Optional.empty();

  ClusterInitializer(LogConfig config, ClusterFile file, ClusterDiscovery discovery) {
    this.config = config;
    this.file = file;
    this.discovery = discovery;
  }

  void recordContact(Contact contact) {
    if (contact.announcement().hasJoined() && contact.isConfiguredPeer()) {
      knownMember = Optional.of(contact);
    }
  }

  /** Accepts {@code spillway init} if all seeds are present and empty. */
  Optional<InitRefusal> acceptRequest() {
    Optional<InitRefusal> refusal = findRefusal();
    if (refusal.isEmpty()) {
      requestEndMillis = discovery.getListeningMillis() + REQUEST_TIMEOUT_MILLIS;
    }
    return refusal;
  }

  private Optional<InitRefusal> findRefusal() {
    if (file.hasJoined()) {
      return createConflict("node " + config.nodeId(), file.getIdentity());
    }
    if (knownMember.isPresent()) {
      return createConflict(knownMember.get().toString(), knownMember.get().getIdentity());
    }
    if (!discovery.isSeed()) {
      return Optional.of(new InitRefusal(describeAddedNode(), true));
    }
    Map<Integer, Address> absentSeeds = new TreeMap<>(config.seeds());
    absentSeeds.remove(config.nodeId());
    discovery.getContacts().forEach(contact -> absentSeeds.remove(contact.nodeId()));
    return absentSeeds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new InitRefusal(
                "a cluster is created from all of cluster.seeds, but the nodes %s do not answer"
                    .formatted(absentSeeds),
                true));
  }

  private static Optional<InitRefusal> createConflict(String node, ClusterIdentity cluster) {
    return Optional.of(
        new InitRefusal(
            "%s already belongs to %s; a cluster is created once, from empty data directories"
                .formatted(node, cluster),
            false));
  }

  boolean isRequested() {
    return discovery.getListeningMillis() < requestEndMillis;
  }

  /** Returns whether this node may create a cluster, provided that it is the first empty seed. */
  boolean isCreationAllowed() {
    return knownMember.isEmpty()
        && discovery.isSeed()
        && (config.isAutoInitEnabled()
            || isRequested()
            || discovery.getContacts().stream()
                .anyMatch(contact -> contact.isSeed() && contact.announcement().isInitRequested()));
  }

  /** Returns what an empty node that has found no cluster is waiting for. */
  String describeWait() {
    if (!discovery.isSeed()) {
      return describeAddedNode();
    }
    return config.isAutoInitEnabled()
        ? findRefusal().map(InitRefusal::reason).orElse("the seeds are creating a cluster")
        : "node.data-dir is empty, and no cluster answers at cluster.seeds %s; start a node of the existing cluster, or create a new one with spillway init"
            .formatted(config.seeds().values());
  }

  private String describeAddedNode() {
    return "no cluster answers at cluster.seeds %s, and this node creates none, because its address %s is not among them"
        .formatted(config.seeds().values(), config.addresses().internal());
  }
}
