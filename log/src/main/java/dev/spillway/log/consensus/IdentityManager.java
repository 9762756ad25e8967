package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.Membership;
import dev.spillway.transport.Address;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the identity of a node's network and disk: it selects one at the start, stores it before
 * anything else is stored, starts new branches, and reports conflicts with other clusters. It runs
 * on the consensus loop, except where a method says otherwise.
 */
final class IdentityManager implements ClusterDiscovery.Participant {
  private static final Logger LOGGER = LoggerFactory.getLogger(IdentityManager.class);

  /** The time in which a living cluster reaches an empty seed, before that creates a new one. */
  private static final long CREATION_DELAY_MILLIS = 3_000;

  /** The same for a disk that knows no other node, and may predate the cluster's growth. */
  private static final long SOLE_NODE_DELAY_MILLIS = 1_500;

  /** Added to the fence timeout, after which a member that is still responsive must be running. */
  private static final long DUPLICATE_MARGIN_MILLIS = 5_000;

  /** Three rounds of announcements. */
  private static final long RESUME_DELAY_MILLIS = 750;

  private static final long HOST_RECORD_RETRY_MILLIS = 1_000;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final RandomGenerator random;
  private final ClusterNetwork network;
  private final PeerDirectory peers;
  private final ClusterFile file;
  private final ClusterFile.Location location;
  private final Supplier<Optional<RaftImage>> image;
  private final ClusterDiscovery discovery;
  private final ForcedRecovery recovery;
  private final HostRecord hostRecord;
  private IdentitySelector selector;
  private boolean hasFoundCluster;
  private boolean hasRegistered;
  private boolean isGrowing;
  private long idTakenMillis;
  private boolean isDuplicate;
  private long nextHostRecordMillis;
  private volatile Optional<String> missingRecordReason = Optional.empty();
  private volatile boolean isClaimed;
  private volatile Optional<String> conflict = Optional.empty();

  IdentityManager(
      LogConfig config,
      LogEnvironment environment,
      RandomGenerator random,
      ClusterNetwork network,
      ClusterFile file,
      Supplier<Optional<RaftImage>> image) {
    this.config = config;
    this.environment = environment;
    this.random = random;
    this.network = network;
    this.file = file;
    this.image = image;
    peers = network.getPeers();
    location =
        new ClusterFile.Location(
            config.addresses().internal(), ClusterIdentity.hashSeeds(config.seeds()));
    discovery = new ClusterDiscovery(config, environment.clock(), network, peers, this);
    recovery = new ForcedRecovery(config, environment.consensusDisk(), file);
    hostRecord = new HostRecord(config, environment.hostDisk(), file);
    selector = new IdentitySelector(config, file, Optional.empty());
  }

  /** Called once the cluster file is loaded, with the log that the disk holds. */
  void start(Optional<RaftImage> stored) throws IOException {
    Optional<RaftImage> intactPrefix =
        stored.isPresent() ? stored : RaftFileStore.loadIntactPrefix(environment.consensusDisk());
    selector = new IdentitySelector(config, file, intactPrefix);
    recovery.start(stored, intactPrefix);
    hostRecord.load();
    network.setFeedBlocked(selector.mayBePartialCopy());
    network.selectIdentity(selector.getInitialIdentity());
    network.setDiscoveryListener(discovery);
    if (selector.isCopy()) {
      LOGGER.warn(
          "node.address and cluster.seeds are new to this data directory, so it continues as {}, apart from {}",
          network.getIdentity(),
          file.getIdentity());
    } else if (file.hasJoined()) {
      peers.putStored(file.getMemberAddresses().addresses());
    }
  }

  /** Returns why this node may be unable to join. May be called from any thread. */
  Optional<String> getConflict() {
    return conflict;
  }

  /** See {@link HostRecord#findMissingRecordReason}. May be called from any thread. */
  Optional<String> getMissingRecordReason() {
    return missingRecordReason;
  }

  /**
   * Returns whether this is a cluster of one node whose address another cluster counts as a member,
   * or a forced recovery of a cluster that is still running. Clients that mean the other cluster
   * would lose their events here. Any thread may call.
   */
  boolean isClaimed() {
    return isClaimed;
  }

  void tick(long intervalMillis) {
    if (isDuplicate) {
      return;
    }
    discovery.tick(intervalMillis, peers.hasLeader());
    selectIdentity();
    if (hostRecord.hasFailure()
        && hasRegistered
        && discovery.getListeningMillis() >= nextHostRecordMillis) {
      updateHostRecord();
    }
    isClaimed =
        discovery.getContacts().stream()
            .anyMatch(contact -> isClaimedBy(contact) || isRunningOriginal(contact));
    Optional<String> current = findConflict();
    if (current.isPresent()
        && conflict.isEmpty()
        && discovery.getContacts().stream().noneMatch(this::isForeign)) {
      LOGGER.warn("{}", current.get());
    }
    conflict = current;
    boolean isIdTaken =
        discovery.getContacts().stream()
            .anyMatch(contact -> !isForeign(contact) && contact.announcement().isReceiverIdTaken());
    idTakenMillis = isIdTaken && !peers.hasLeader() ? idTakenMillis + intervalMillis : 0;
    if (idTakenMillis > config.timing().getFenceTimeoutMillis() + DUPLICATE_MARGIN_MILLIS) {
      withdrawAsDuplicate();
    }
  }

  /** Otherwise this process would take over the id at the next restart of the node that has it. */
  private void withdrawAsDuplicate() {
    isDuplicate = true;
    conflict =
        Optional.of(
            "a running node of %s has node.id %d, so this process no longer tries to join"
                .formatted(network.getIdentity(), config.nodeId()));
    LOGGER.error("{}", conflict.get());
    network.disable();
  }

  /** Returns whether the nodes with {@code repliedIds} can be trusted to be the whole cluster. */
  boolean isWholeCluster(Set<Integer> repliedIds, boolean isCreation) {
    long delayMillis = isCreation ? CREATION_DELAY_MILLIS : SOLE_NODE_DELAY_MILLIS;
    if (discovery.getListeningMillis() < delayMillis
        || isWaitingForNewSeeds()
        || hostRecord.findObstacle(repliedIds).isPresent()
        || (isCreation && (hasFoundCluster || !discovery.isSeed()))) {
      return false;
    }
    for (Contact contact : discovery.getContacts()) {
      boolean isObstacle =
          contact.getIdentity().equals(network.getIdentity())
              ? contact.announcement().hasLeader() || !repliedIds.contains(contact.nodeId())
              : isClaimedBy(contact) || (isCreation && isForeign(contact));
      if (isObstacle) {
        return false;
      }
    }
    return true;
  }

  /** Seeds that were added since this disk was last used suggest that its cluster has grown. */
  private boolean isWaitingForNewSeeds() {
    return isAlone()
        && config.seeds().size() > (discovery.isSeed() ? 1 : 0)
        && hasNewSeeds()
        && discovery.getContacts().stream().noneMatch(Contact::isSeed);
  }

  private boolean hasNewSeeds() {
    List<Address> addedSeeds =
        config.seeds().values().stream()
            .filter(seed -> !seed.equals(location.address()) && !file.wasSeed(seed))
            .toList();
    boolean hasUnknownSeed = !addedSeeds.stream().allMatch(file::hasHadMember);
    if (file.getLocation().isEmpty()) {
      // Releases before 0.3.0 stored no seeds, so a seed counts as new if it was never a member.
      return hasUnknownSeed;
    }
    // A drained seed may have rejoined, unless the host record shows that it has not.
    return file.getLocation().get().seedsHash() != location.seedsHash()
        && !addedSeeds.isEmpty()
        && (hasUnknownSeed || !hostRecord.isDirectoryCurrent());
  }

  /** Returns whether the node has listened for a successor of its branch, and heard of none. */
  boolean mayResume() {
    return discovery.getListeningMillis() >= RESUME_DELAY_MILLIS && !isSuperseded();
  }

  /**
   * Returns whether the node must not resume its branch, because it is about to join a successor.
   */
  private boolean isSuperseded() {
    return !network.isBound()
        && network.getIdentity().equals(selector.getInitialIdentity())
        && discovery.getContacts().stream().anyMatch(selector::isSuccessor);
  }

  /** Keeps the identity of a creation that was interrupted, because other seeds may have it. */
  void createIdentity() {
    if (network.getIdentity().isNone()) {
      network.bindIdentity(ClusterIdentity.forNewCluster(random.nextLong() | 1));
    }
  }

  /** If a recovery is to be forced, starts its branch and returns its log. */
  Optional<RaftImage> startRecoveryIfDue() {
    boolean isStarted =
        !network.isBound()
            && !isSuperseded()
            && recovery.isDue(
                network.getIdentity(), discovery.getContacts(), discovery.getListeningMillis())
            && network.getIdentity().equals(selector.getInitialIdentity())
            && network.selectIdentity(createSuccessor(true));
    return isStarted ? Optional.of(recovery.rewriteLog()) : Optional.empty();
  }

  /** Binds the node to its identity and stores that. It must precede every change of the log. */
  void storeIdentity() throws IOException {
    ClusterIdentity identity = network.getIdentity();
    network.bindIdentity(identity);
    recovery.cancel();
    boolean isNew = !identity.equals(file.getIdentity());
    if (identity.findAncestor(file.getIdentity()).isPresent()) {
      AbandonedLogs.saveCopy(environment.consensusDisk(), file.getIdentity());
    }
    file.recordIdentity(identity, location);
    if (isNew) {
      discovery.sendRequests(peers.hasLeader());
    }
  }

  void recordRegistration() {
    hasRegistered = true;
    try {
      // The membership that holds the registration is later than all that the disk had seen.
      file.rollBackMembers(MemberAddresses.of(peers.getMembership()));
    } catch (IOException e) {
      LOGGER.warn("cannot write the cluster file: {}", e.toString());
    }
  }

  /** Returns whether this process is or was a member, so that its membership is not an old one. */
  boolean hasRegistered() {
    return hasRegistered;
  }

  void recordMembership(Membership membership) throws IOException {
    peers.setMembership(membership);
    storeIdentity();
    file.recordMembers(MemberAddresses.of(membership));
    updateHostRecord();
    isGrowing &= isAlone();
    file.recordRecoveryOption(config.isRecoveryForced());
  }

  private void updateHostRecord() {
    boolean isFounder = config.hasFounderId() && discovery.isSeed();
    hostRecord.recordMembers(isFounder);
    missingRecordReason = hostRecord.findMissingRecordReason(isFounder);
    nextHostRecordMillis = discovery.getListeningMillis() + HOST_RECORD_RETRY_MILLIS;
  }

  @Override
  public Announcement createAnnouncement(
      Announcement.Kind kind, Address receiver, boolean isIdTaken) {
    ClusterIdentity identity = network.getIdentity();
    boolean isCertain = network.isBound() || identity.equals(selector.getInitialIdentity());
    return new Announcement(
        kind,
        identity,
        location.seedsHash(),
        environment.clock().getWallMillis(),
        !identity.isNone() && isCertain && (!isAlone() || isGrowing || hasOtherVoter()),
        file.hasJoined(),
        peers.hasLeader(),
        peers.listMemberAddresses().contains(receiver),
        config.seeds().containsValue(receiver),
        isIdTaken,
        recovery.getPosition());
  }

  @Override
  public void onContact(Contact contact, boolean isNew) {
    hasFoundCluster |= contact.announcement().hasJoined() && selector.isConfiguredCluster(contact);
    if (isAlone() && !isGrowing && !isClaimed && isJoining(contact)) {
      startGrowth();
    } else if (isGrowthOfOwnCluster(contact)) {
      network.bindIdentity(contact.getIdentity());
    }
    selectIdentity();
    if (isNew && isForeign(contact) && !network.getIdentity().isNone()) {
      LOGGER.warn("{}", describeConflict(contact));
    }
  }

  /** Returns whether this is the cluster's only node, apart from those that are draining. */
  private boolean isAlone() {
    return !file.getIdentity().isNone()
        && file.getMemberAddresses().addresses().keySet().equals(Set.of(config.nodeId()));
  }

  /**
   * While a draining node votes, no copy of this disk can resume alone, and a node joins without a
   * new branch. That node may be the leader, which could admit a third one to the old branch.
   */
  private boolean hasOtherVoter() {
    return image.get().stream()
        .flatMap(log -> log.getVoters().stream())
        .anyMatch(id -> id.nodeId() != config.nodeId());
  }

  private boolean isJoining(Contact contact) {
    // An empty node may have taken an earlier branch from a draining node.
    boolean isOnEarlierBranch =
        !contact.announcement().hasJoined()
            && network.getIdentity().hasGrownFrom(contact.getIdentity());
    return (!isForeign(contact) || isOnEarlierBranch)
        && hasRegistered
        && peers.getMembership().getPermanentCount() == 1
        && image.get().filter(RaftImage::isSoleVoter).isPresent()
        && (contact.getIdentity().isNone()
            || peers.getMembership().findByNodeId(contact.nodeId()).isEmpty());
  }

  /** A node that is joining or draining must follow when the only other one starts a branch. */
  private boolean isGrowthOfOwnCluster(Contact contact) {
    Set<Integer> memberIds = file.getMemberAddresses().addresses().keySet();
    boolean isDraining = !memberIds.contains(config.nodeId());
    return network.isBound()
        && !isAlone()
        && contact.getIdentity().hasGrownFrom(network.getIdentity())
        && (!file.hasJoined()
            || (isDraining && memberIds.contains(contact.nodeId()))
            || List.of(config.nodeId(), contact.nodeId()).containsAll(memberIds));
  }

  /**
   * An older copy of this disk would resume alone, so it must not share the grown cluster's branch.
   */
  private void startGrowth() {
    if (!hostRecord.verifyWrite()) {
      return;
    }
    ClusterIdentity grown = createSuccessor(false);
    try {
      file.recordIdentity(grown, location);
      isGrowing = true;
      network.bindIdentity(grown);
    } catch (IOException e) {
      LOGGER.warn(
          "cannot admit a second node, because the cluster file cannot be written: {}",
          e.toString());
    }
  }

  private ClusterIdentity createSuccessor(boolean isRecovery) {
    long lastEntryMillis = image.get().map(RaftImage::getLastEntryMillis).orElse(0L);
    return network
        .getIdentity()
        .createSuccessor(
            random, Math.max(lastEntryMillis, environment.clock().getWallMillis()), isRecovery);
  }

  private void selectIdentity() {
    if (network.isBound()) {
      return;
    }
    Optional<ClusterIdentity> selected =
        selector
            .selectIdentity(discovery.getContacts(), discovery.getListeningMillis())
            .filter(identity -> !identity.equals(network.getIdentity()));
    if (selected.isPresent() && network.selectIdentity(selected.get())) {
      LOGGER.info("node {} joins {}", config.nodeId(), selected.get());
      discovery.getContacts().stream()
          .filter(contact -> contact.getIdentity().equals(selected.get()))
          .forEach(contact -> peers.admitSender(contact.nodeId(), contact.address()));
    }
    if (discovery.getContacts().stream()
        .anyMatch(contact -> contact.hasLeaderIn(network.getIdentity()))) {
      network.setFeedBlocked(false);
    }
  }

  private boolean isForeign(Contact contact) {
    return !contact.getIdentity().isNone() && !contact.getIdentity().equals(network.getIdentity());
  }

  private boolean isClaimedBy(Contact contact) {
    ClusterIdentity own = network.getIdentity();
    ClusterIdentity other = contact.getIdentity();
    return isAlone()
        && isForeign(contact)
        && contact.announcement().isReceiverMember()
        && (other.clusterId() != own.clusterId() || other.findAncestor(own).isPresent());
  }

  /** Returns whether {@code contact} has a leader in a branch that a forced recovery replaced. */
  private boolean isRunningOriginal(Contact contact) {
    return contact.announcement().hasLeader()
        && network
            .getIdentity()
            .findAncestor(contact.getIdentity())
            .filter(ClusterIdentity.Ancestor::isRolledBack)
            .isPresent();
  }

  private Optional<String> findConflict() {
    Optional<String> foreign =
        discovery.getContacts().stream()
            .filter(this::isForeign)
            .max(Comparator.comparing(this::isRunningOriginal))
            .map(this::describeConflict);
    if (foreign.isPresent()
        || network.isBound()
        || discovery.getListeningMillis() < CREATION_DELAY_MILLIS) {
      return foreign;
    }
    ClusterIdentity own = network.getIdentity();
    if (discovery.getContacts().stream()
        .anyMatch(
            contact -> contact.hasLeaderIn(own) && !contact.announcement().isReceiverMember())) {
      return Optional.of(
          "%s has not admitted this node; check that no running node has node.id %d"
              .formatted(own, config.nodeId()));
    }
    Optional<String> obstacle = hostRecord.findObstacle(Set.of());
    if ((!file.hasJoined() || isAlone()) && obstacle.isPresent()) {
      return obstacle;
    }
    if (isWaitingForNewSeeds()) {
      return Optional.of(
          "node.data-dir knows no other node and may be outdated; start another of the new cluster.seeds %s, or remove them"
              .formatted(config.seeds().values()));
    }
    if (own.isNone() && !discovery.isSeed()) {
      return Optional.of(
          "no cluster answers at cluster.seeds %s, and this node creates none, because its address %s is not among them"
              .formatted(config.seeds().values(), location.address()));
    }
    return Optional.empty();
  }

  private String describeConflict(Contact contact) {
    ClusterIdentity own = network.getIdentity();
    if (isRunningOriginal(contact)) {
      return "this node does not serve, because %s is a forced recovery of %s, which still runs on node %d at %s; stop all nodes of one of the two"
          .formatted(own, contact.getIdentity(), contact.nodeId(), contact.address());
    }
    if (own.isNone()
        && contact.hasLeaderIn(contact.getIdentity())
        && !contact.announcement().isJoinable()) {
      return "node %d at %s is the only node of %s, and admits no second one; see its log"
          .formatted(contact.nodeId(), contact.address(), contact.getIdentity());
    }
    return "node %d at %s belongs to %s, but this node belongs to %s; check node.data-dir and cluster.seeds of both, and restart the wrong one"
        .formatted(
            contact.nodeId(),
            contact.address(),
            contact.getIdentity(),
            own.isNone() ? "none" : own);
  }
}
