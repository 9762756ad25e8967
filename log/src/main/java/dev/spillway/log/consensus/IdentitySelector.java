package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.transport.Address;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Chooses the cluster of a starting node from its disk, its configuration and its contacts. */
final class IdentitySelector {
  /** The time that an empty node gives all seeds to answer, so that one wrong seed is outvoted. */
  private static final long SEED_TIMEOUT_MILLIS = 1_000;

  /** The time in which a node looks for its own branch before it joins a successor. */
  private static final long OWN_BRANCH_TIMEOUT_MILLIS = 3_000;

  private final LogConfig config;
  private final long seedsHash;
  private final ClusterIdentity stored;
  private final boolean isBranchKnown;
  private final boolean haveSeedsChanged;
  private final boolean isCopy;
  private final boolean mayBePartialCopy;
  private final long lastEntryMillis;

  IdentitySelector(LogConfig config, ClusterFile file, Optional<RaftImage> image) {
    this.config = config;
    seedsHash = ClusterIdentity.hashSeeds(config.seeds());
    isBranchKnown = !file.getIdentity().isNone();
    stored =
        isBranchKnown
            ? file.getIdentity()
            : ClusterIdentity.forNewCluster(
                image.map(log -> log.replayEntries().getClusterId()).orElse(0L));
    lastEntryMillis = image.map(RaftImage::getLastEntryMillis).orElse(0L);
    haveSeedsChanged = file.getLocation().filter(old -> old.seedsHash() == seedsHash).isEmpty();
    Map<Integer, Address> members = file.getMemberAddresses().addresses();
    Address ownAddress = config.addresses().internal();
    Address oldAddress =
        file.getLocation()
            .map(ClusterFile.Location::address)
            .orElse(members.getOrDefault(config.nodeId(), ownAddress));
    isCopy =
        haveSeedsChanged
            && !ownAddress.equals(oldAddress)
            && config.seeds().values().stream().noneMatch(members::containsValue);
    mayBePartialCopy =
        !isCopy
            && haveSeedsChanged
            && file.getLocation().isPresent()
            && !members.values().containsAll(config.seeds().values());
  }

  /**
   * Returns whether the disk may belong to a copy that uses some addresses of its original. Only a
   * contact can tell that from a cluster of which some nodes have moved.
   */
  boolean mayBePartialCopy() {
    return mayBePartialCopy;
  }

  /** Returns whether the disk has a new address, and new seeds of which none is in its cluster. */
  boolean isCopy() {
    return isCopy;
  }

  ClusterIdentity getInitialIdentity() {
    return isCopy ? stored.deriveCopy(seedsHash) : stored;
  }

  /** Returns nothing if {@code contacts} give no reason to change the identity. */
  Optional<ClusterIdentity> selectIdentity(Collection<Contact> contacts, long listeningMillis) {
    if (stored.isNone()) {
      return selectForEmptyDisk(contacts, listeningMillis);
    }
    ClusterIdentity initial = getInitialIdentity();
    List<Contact> originals =
        contacts.stream().filter(contact -> contact.hasLeaderIn(stored)).toList();
    boolean isOriginalConfigured =
        originals.stream()
            .anyMatch(
                contact -> contact.isSeed() || contact.announcement().seedsHash() == seedsHash);
    if (mayBePartialCopy
        && !originals.isEmpty()
        && !isOriginalConfigured
        && originals.stream().noneMatch(contact -> contact.announcement().isReceiverMember())) {
      // The original runs without this node's address and without its seeds.
      return Optional.of(stored.deriveCopy(seedsHash));
    }
    if (contacts.stream().anyMatch(contact -> contact.hasLeaderIn(initial))) {
      return Optional.of(initial);
    }
    if (isOriginalConfigured) {
      // The new seeds are those of the original, or other names for its nodes.
      return Optional.of(stored);
    }
    return contacts.stream()
        .filter(contact -> canJoin(contact, listeningMillis))
        .map(Contact::getIdentity)
        .max(Comparator.comparingInt(identity -> identity.ancestors().size()))
        .or(() -> isCopy ? selectCopy(contacts) : Optional.empty());
  }

  /** The nodes of a copy derive different branches if their seeds differ, and must agree on one. */
  private Optional<ClusterIdentity> selectCopy(Collection<Contact> contacts) {
    List<Contact> copies =
        contacts.stream()
            .filter(contact -> contact.isSeed() || contact.announcement().isReceiverSeed())
            .filter(contact -> contact.getIdentity().originalBranchId() == stored.branchId())
            .toList();
    return copies.stream()
        .filter(contact -> contact.announcement().hasLeader())
        .map(Contact::getIdentity)
        .findFirst()
        .or(
            () ->
                Stream.concat(
                        Stream.of(getInitialIdentity()), copies.stream().map(Contact::getIdentity))
                    .min(Comparator.comparingLong(ClusterIdentity::branchId)));
  }

  /** Returns whether {@code contact} has replaced this disk's branch, and the disk may follow. */
  boolean isSuccessor(Contact contact) {
    // A log with later entries belongs to a cluster that has continued beside its successor.
    return contact
        .getIdentity()
        .findAncestor(getInitialIdentity())
        .filter(own -> lastEntryMillis <= own.endMillis() + contact.clockLagMillis())
        .isPresent();
  }

  private boolean canJoin(Contact contact, long listeningMillis) {
    ClusterIdentity other = contact.getIdentity();
    if (other.clusterId() != stored.clusterId()) {
      return false;
    }
    if (!isBranchKnown) {
      return contact.announcement().isJoinable() && isConfiguredCluster(contact);
    }
    // This node has kept its address in a cluster whose seeds have all moved.
    boolean hasMoved = haveSeedsChanged && other.equals(stored.deriveCopy(seedsHash));
    return listeningMillis >= OWN_BRANCH_TIMEOUT_MILLIS && (isSuccessor(contact) || hasMoved);
  }

  private Optional<ClusterIdentity> selectForEmptyDisk(
      Collection<Contact> contacts, long listeningMillis) {
    long otherSeedCount =
        config.seeds().values().stream()
            .filter(seed -> !seed.equals(config.addresses().internal()))
            .count();
    if (listeningMillis < SEED_TIMEOUT_MILLIS
        && contacts.stream().filter(Contact::isSeed).count() < otherSeedCount) {
      return Optional.empty();
    }
    List<ClusterIdentity> votes =
        contacts.stream()
            .filter(contact -> contact.announcement().isJoinable() && isConfiguredCluster(contact))
            .sorted(
                Comparator.comparing(
                        (Contact contact) -> !contact.announcement().isReceiverMember())
                    .thenComparing(contact -> !contact.announcement().hasLeader()))
            .map(Contact::getIdentity)
            .toList();
    return votes.stream().max(Comparator.comparingInt(vote -> Collections.frequency(votes, vote)));
  }

  /** Returns whether the seeds of this node, or of {@code contact}, put both in one cluster. */
  boolean isConfiguredCluster(Contact contact) {
    Announcement announcement = contact.announcement();
    return contact.isSeed()
        || (announcement.isReceiverMember() && announcement.seedsHash() == seedsHash)
        || (announcement.isReceiverSeed()
            && (announcement.isReceiverMember() || announcement.hasLeader()));
  }
}
