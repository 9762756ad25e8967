package dev.spillway.log.consensus.identity;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.message.MemberAddresses;
import dev.spillway.log.consensus.store.RaftFileStore;
import dev.spillway.log.consensus.store.RaftImage;
import dev.spillway.log.state.InitRefusal;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which cluster a node belongs to, and reports conflicts with other clusters. It runs on
 * the consensus loop, except where a method says otherwise.
 *
 * <p>The invariant is that a disk stores its cluster id before anything else, and keeps it unless
 * the operator starts the node with {@code --force-recovery}. An empty node selects the cluster of
 * its seeds, and may change that choice until it is {@linkplain ClusterNetwork bound}. For example,
 * a seed whose disk was replaced while the other nodes are down has no id and waits. When they
 * start, it adopts their id, answers their {@code LogComparison} as a lost disk, and catches up.
 */
public final class IdentityManager implements ClusterDiscovery.Participant {
  private static final Logger LOGGER = LoggerFactory.getLogger(IdentityManager.class);

  /** The time in which running nodes reach one that would otherwise start without them. */
  private static final long DISCOVERY_DELAY_MILLIS = 1_500;

  /** Three rounds of announcements. */
  private static final long RESUME_DELAY_MILLIS = 750;

  /** Added to the fence timeout, after which a member that is still responsive must be running. */
  private static final long DUPLICATE_MARGIN_MILLIS = 5_000;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final RandomGenerator random;
  private final ClusterNetwork network;
  private final PeerDirectory peers;
  private final ClusterFile file;
  private final Runnable onLogDeleted;
  private final ClusterDiscovery discovery;
  private final ClusterInitializer initializer;
  private final GrowthGuard growth;
  private final ForcedRecovery recovery;

  /** The cluster that the disk belonged to at the start. */
  private ClusterIdentity stored = ClusterIdentity.NONE;

  private long idTakenMillis;
  private boolean isDuplicate;
  private volatile boolean isDisplaced;
  private volatile Optional<String> conflict = Optional.empty();

  public IdentityManager(
      LogConfig config,
      LogEnvironment environment,
      RandomGenerator random,
      ClusterNetwork network,
      ClusterFile file,
      BooleanSupplier isSoleVoter,
      Runnable onLogDeleted) {
    this.config = config;
    this.environment = environment;
    this.random = random;
    this.network = network;
    this.file = file;
    this.onLogDeleted = onLogDeleted;
    peers = network.getPeers();
    discovery = new ClusterDiscovery(config, network, peers, this);
    initializer = new ClusterInitializer(config, file, discovery);
    growth = new GrowthGuard(config, file, discovery, isSoleVoter);
    recovery = new ForcedRecovery(config, environment.consensusDisk(), file);
  }

  /** Called once the cluster file is loaded, with the intact log that the disk holds. */
  public void start(Optional<RaftImage> log) throws IOException {
    Optional<RaftImage> intactPrefix =
        log.isPresent() ? log : RaftFileStore.loadIntactPrefix(environment.consensusDisk());
    stored = file.getIdentity();
    if (stored.isNone()) {
      stored =
          ClusterIdentity.forNewCluster(
              intactPrefix.map(prefix -> prefix.replayEntries().getClusterId()).orElse(0L));
    }
    recovery.start(log, intactPrefix);
    network.selectIdentity(stored);
    network.setMembers(
        file.getMemberAddresses(),
        isAlone()
            && log.filter(RaftImage::isSoleVoter)
                .filter(own -> own.replayEntries().getMembership().getMembers().size() == 1)
                .isPresent());
    network.setDiscoveryListener(discovery);
    if (file.hasJoined()) {
      peers.putStored(file.getMemberAddresses().addresses());
    }
  }

  /** Returns why this node may be unable to join. May be called from any thread. */
  public Optional<String> getConflict() {
    return conflict;
  }

  /**
   * Returns whether this node must not serve, because clients that reach it mean another cluster,
   * and would lose their events here. See {@link #isDisplacedBy}. Any thread may call.
   */
  public boolean isDisplaced() {
    return isDisplaced;
  }

  public Optional<InitRefusal> acceptInitRequest() {
    return initializer.acceptRequest();
  }

  public void tick(long intervalMillis) {
    if (isDuplicate) {
      return;
    }
    discovery.tick(intervalMillis, peers.hasLeader());
    selectIdentity();
    isDisplaced = hasContact(this::isDisplacedBy);
    Optional<String> current = findConflict();
    if (current.isPresent() && conflict.isEmpty() && !hasContact(this::isForeign)) {
      LOGGER.warn("{}", current.get());
    }
    conflict = current;
    idTakenMillis = isIdTaken() && !peers.hasLeader() ? idTakenMillis + intervalMillis : 0;
    if (idTakenMillis > config.timing().getFenceTimeoutMillis() + DUPLICATE_MARGIN_MILLIS) {
      withdrawAsDuplicate();
    }
  }

  /** Otherwise this process would take over the id at the next restart of the node that has it. */
  private void withdrawAsDuplicate() {
    isDuplicate = true;
    conflict = Optional.of(describeTakenId() + "; this process no longer tries to join");
    LOGGER.error("{}", conflict.get());
    network.disable();
  }

  /** Returns whether the nodes with {@code repliedIds} can be trusted to be the whole cluster. */
  public boolean isWholeCluster(Set<Integer> repliedIds, boolean isCreation) {
    Predicate<Contact> isConflicting =
        contact ->
            contact.belongsTo(network.getIdentity())
                ? contact.hasLeader() || !repliedIds.contains(contact.nodeId())
                : isDisplacedBy(contact) || (isCreation && isForeign(contact));
    return discovery.getListeningMillis() >= DISCOVERY_DELAY_MILLIS
        && (isCreation ? initializer.isCreationAllowed() : growth.findWaitReason().isEmpty())
        && !hasContact(isConflicting);
  }

  /** Returns whether this node, as the leader, may register the node with {@code nodeId}. */
  public boolean mayRegister(int nodeId) {
    return !growth.isClosed()
        || peers.getMembership().findByNodeId(nodeId).isPresent()
        || nodeId == config.nodeId();
  }

  /**
   * Returns whether the node may start Raft without a leader. It must first have listened for a
   * successor of its cluster, and for a running original of which its disk is a copy.
   */
  public boolean mayResume() {
    return discovery.getListeningMillis() >= RESUME_DELAY_MILLIS && !isSuperseded() && !isIdTaken();
  }

  private boolean isSuperseded() {
    return !network.isBound() && hasContact(this::isSuccessor);
  }

  private boolean isIdTaken() {
    return hasContact(contact -> !isForeign(contact) && contact.announcement().isReceiverIdTaken());
  }

  /** Keeps the identity of a creation that was interrupted, because other seeds may have it. */
  public void createIdentity() {
    if (network.getIdentity().isNone()) {
      network.bindIdentity(ClusterIdentity.forNewCluster(ClusterFounder.createClusterId(random)));
    }
  }

  /** If this node is to force a recovery, founds the successor and returns its first log. */
  public Optional<RaftImage> startRecoveryIfDue() {
    if (network.isBound()
        || isSuperseded()
        || !recovery.isDue(stored, discovery.getContacts(), discovery.getListeningMillis())) {
      return Optional.empty();
    }
    ClusterIdentity successor = stored.createSuccessor(ClusterFounder.createClusterId(random));
    if (!network.bindUnlessBound(successor)) {
      return Optional.empty();
    }
    LOGGER.warn("node {} forces a recovery of {} as {}", config.nodeId(), stored, successor);
    try {
      return Optional.of(recovery.foundSuccessor(successor, environment.clock().getWallMillis()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot force recovery: node.data-dir cannot be written", e);
    }
  }

  /** Binds the node to its identity and stores that. It must precede every change of the log. */
  public void storeIdentity() throws IOException {
    ClusterIdentity identity = network.getIdentity();
    network.bindIdentity(identity);
    recovery.cancel();
    boolean isNew = !identity.isSameCluster(file.getIdentity());
    file.recordIdentity(identity);
    if (isNew) {
      discovery.sendRequests(peers.hasLeader());
    }
  }

  public void recordMembership(Membership membership, boolean isSoleVoter) throws IOException {
    peers.setMembership(membership);
    try {
      storeIdentity();
      MemberAddresses members = MemberAddresses.of(membership);
      if (isLeftAlone(members)) {
        file.recordFormerSeeds();
      }
      file.recordMembers(members);
      file.recordRecoveryOption(config.isRecoveryForced());
    } finally {
      network.setMembers(
          file.getMemberAddresses(),
          isSoleVoter && isAlone() && membership.getMembers().size() == 1);
    }
  }

  /** Returns whether the other members have left. A founder is alone before they register. */
  private boolean isLeftAlone(MemberAddresses members) {
    MemberAddresses previous = file.getMemberAddresses();
    return members.epoch() > previous.epoch()
        && !members.hasOtherThan(config.nodeId())
        && (file.hasJoined() ? previous.hasOtherThan(config.nodeId()) : !config.hasFounderId());
  }

  @Override
  public Announcement createAnnouncement(
      Announcement.Kind kind, Address receiver, boolean isIdTaken) {
    ClusterIdentity identity = network.getIdentity();
    boolean isCertain = !identity.isNone() && (network.isBound() || !stored.isNone());
    return new Announcement(
        kind,
        identity,
        isCertain && !growth.isClosed(),
        file.hasJoined(),
        peers.hasLeader(),
        initializer.isRequested(),
        peers.listMemberAddresses().contains(receiver),
        config.seeds().containsValue(receiver),
        isIdTaken,
        recovery.getPosition());
  }

  @Override
  public void onContact(Contact contact, boolean isNew) {
    initializer.recordContact(contact);
    if (!network.isBound() && hasLaterMembership(contact)) {
      abandonLog(contact + " has joined the cluster since node.data-dir was last used");
    } else if (recovery.isRequested()
        && isSuccessor(contact)
        // After a crash in its recovery, the other node may be about to found yet another cluster.
        && contact.announcement().forcedPosition().isEmpty()
        && network.bindUnlessBound(contact.getIdentity())) {
      abandonLog("this node joins the forced recovery of " + contact);
      peers.admitSender(contact.nodeId(), contact.address());
    }
    selectIdentity();
    if (isNew && isForeign(contact) && !network.getIdentity().isNone()) {
      LOGGER.warn("{}", describeConflict(contact));
    }
  }

  /** Deletes the log, so that the node catches up like one that has lost it. */
  private void abandonLog(String cause) {
    LOGGER.warn("{}; keeping the previous Raft log as raft/abandoned-*", cause);
    try {
      RaftFileStore.saveAbandonedCopy(environment.consensusDisk(), stored.clusterId());
      RaftFileStore.deleteAll(environment.consensusDisk());
      file.recordIdentity(network.getIdentity());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot abandon the Raft log in node.data-dir", e);
    }
    recovery.cancel();
    network.setMembers(file.getMemberAddresses(), false);
    onLogDeleted.run();
  }

  private void selectIdentity() {
    if (!stored.isNone()) {
      return;
    }
    Optional<ClusterIdentity> selected =
        ClusterSelector.selectCluster(
            config, discovery.getContacts(), discovery.getListeningMillis());
    if (selected.isPresent() && network.selectIdentity(selected.get())) {
      LOGGER.info("node {} joins {}", config.nodeId(), selected.get());
      discovery.getContacts().stream()
          .filter(contact -> contact.belongsTo(selected.get()))
          .forEach(contact -> peers.admitSender(contact.nodeId(), contact.address()));
    }
  }

  /** Returns whether this is the cluster's only node, apart from those that are draining. */
  private boolean isAlone() {
    return !file.getIdentity().isNone() && file.getMemberAddresses().isOnly(config.nodeId());
  }

  private boolean hasContact(Predicate<Contact> condition) {
    return discovery.getContacts().stream().anyMatch(condition);
  }

  private boolean isForeign(Contact contact) {
    return !contact.getIdentity().isNone() && !contact.belongsTo(network.getIdentity());
  }

  private boolean isSuccessor(Contact contact) {
    return contact.getIdentity().isSuccessorOf(network.getIdentity());
  }

  /** Returns whether {@code contact} proves that this sole member has a disk from before growth. */
  private boolean hasLaterMembership(Contact contact) {
    return contact.belongsTo(network.getIdentity())
        && network.isLaterHistory(contact.nodeId(), contact.memberEpoch());
  }

  /** Returns whether {@code contact} has a leader in a cluster that a forced recovery replaced. */
  private boolean isRunningPredecessor(Contact contact) {
    return contact.hasLeader() && network.getIdentity().isSuccessorOf(contact.getIdentity());
  }

  /**
   * Returns whether {@code contact} is a sole node that this one cannot join. A node that is still
   * joining is not joinable either.
   */
  private boolean isRefusedBy(Contact contact) {
    return contact.hasLeader()
        && contact.announcement().hasJoined()
        && !contact.announcement().isJoinable()
        && (network.getIdentity().isNone() || !isForeign(contact))
        && !contact.announcement().isReceiverMember();
  }

  private boolean isDisplacedBy(Contact contact) {
    boolean isAddressClaimed =
        isAlone()
            && isForeign(contact)
            && contact.announcement().isReceiverMember()
            && !network.getIdentity().isSuccessorOf(contact.getIdentity());
    return isAddressClaimed || isRunningPredecessor(contact) || hasLaterMembership(contact);
  }

  private Optional<String> findConflict() {
    Optional<String> contactConflict =
        discovery.getContacts().stream()
            .filter(
                contact ->
                    isForeign(contact) || hasLaterMembership(contact) || isRefusedBy(contact))
            .max(Comparator.comparing(this::isDisplacedBy).thenComparing(this::isSuccessor))
            .map(this::describeConflict);
    if (contactConflict.isPresent() || network.isBound()) {
      return contactConflict;
    }
    long listeningMillis = discovery.getListeningMillis();
    if (listeningMillis < 2 * DISCOVERY_DELAY_MILLIS) {
      return Optional.empty();
    }
    if (network.getIdentity().isNone()) {
      return Optional.of(initializer.describeWait());
    }
    if (isIdTaken()) {
      return Optional.of(describeTakenId());
    }
    Optional<String> waitReason = growth.findWaitReason();
    if (waitReason.isPresent()) {
      return waitReason;
    }
    return recovery.isRequested() && recovery.getPosition().isEmpty()
        ? Optional.of(
            "this node has no readable Raft log or snapshot; start a surviving voter with --force-recovery too")
        : Optional.empty();
  }

  private String describeTakenId() {
    return "a running node of %s has node.id %d; if node.data-dir is a copy, prepare it with spillway restore"
        .formatted(network.getIdentity(), config.nodeId());
  }

  private String describeConflict(Contact contact) {
    ClusterIdentity own = network.getIdentity();
    if (hasLaterMembership(contact)) {
      return "this node does not serve, because it has resumed alone from a node.data-dir that is older than %s; restart it to rejoin %s, without the events that it has accepted alone"
          .formatted(contact, own);
    }
    if (isRunningPredecessor(contact)) {
      return "this node does not serve, because %s is a forced recovery of %s, which still runs on %s; stop all nodes of one of the two"
          .formatted(own, contact.getIdentity(), contact);
    }
    if (isSuccessor(contact)) {
      return "%s belongs to %s, a forced recovery of this node's %s; to join it and give up the commits that it lacks, restart this node with --force-recovery"
          .formatted(contact, contact.getIdentity(), own);
    }
    if (isRefusedBy(contact)) {
      return "%s is the only node of %s and admits no other; restart it with %s added to its cluster.seeds or, if that is already among them, with node.resume-alone=false"
          .formatted(contact, contact.getIdentity(), config.addresses().internal());
    }
    return "%s belongs to %s, but this node belongs to %s; check node.data-dir and cluster.seeds of both, and restart the wrong one"
        .formatted(contact, contact.getIdentity(), own);
  }
}
