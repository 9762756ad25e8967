package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.ConsensusMessage.Dismissal;
import dev.spillway.log.consensus.ConsensusMessage.Heartbeat;
import dev.spillway.log.consensus.ConsensusMessage.Invitation;
import dev.spillway.log.consensus.ConsensusMessage.LogQuery;
import dev.spillway.log.consensus.ConsensusMessage.LogReply;
import dev.spillway.log.consensus.ConsensusMessage.StepDown;
import dev.spillway.log.state.InitRefusal;
import dev.spillway.log.state.Membership;
import dev.spillway.transport.Disk;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerListener;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in the Raft group: none, a stored id that must not vote yet, a running replica, or
 * the leader. It runs on the consensus loop, except where a method says otherwise.
 */
public final class Consensus implements PeerListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Consensus.class);
  private static final long TICK_MILLIS = 50;
  private static final long FLOOR_TIMEOUT_MILLIS = 5_000;
  private static final long BLOCKED_TIMEOUT_MILLIS = 10_000;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final RandomGenerator random;
  private final PeerDirectory peers;
  private final ClusterNetwork network;
  private final IdentityManager identities;
  private final LogComparison comparison;
  private final ClusterFile clusterFile;
  private final EarlyHeartbeats earlyHeartbeats;
  private final Map<Integer, Integer> exitedIncarnationByNodeId = new HashMap<>();
  private Optional<RaftImage> image = Optional.empty();
  private @Nullable RaftReplica replica;
  private @Nullable SequencerLeader leader;
  private ClusterIdentity comparedIdentity = ClusterIdentity.NONE;
  private boolean isImageIdentified;
  private boolean isImageUnreadable;
  private boolean isDiskDamaged;
  private long resumedMillis;

  private volatile VoterStatus status;
  private volatile long lastTickMillis;
  private volatile boolean hasVote;
  private volatile boolean isStarted;
  private volatile boolean hasRegistered;

  /** {@code network} must also be that of {@code environment}. */
  public Consensus(LogConfig config, LogEnvironment environment, ClusterNetwork network) {
    this.config = config;
    this.environment = environment;
    this.network = network;
    peers = network.getPeers();
    earlyHeartbeats = new EarlyHeartbeats(environment, peers);
    status = new VoterStatus(Optional.empty(), false, environment.clock().getMonotonicNanos());
    random = new SplittableRandom(environment.random().nextLong());
    clusterFile = new ClusterFile(environment.consensusDisk(), config.seeds());
    identities =
        new IdentityManager(config, environment, random, network, clusterFile, this::reloadImage);
    comparison = new LogComparison(config, random, identities::isWholeCluster);
  }

  /** Reads the disk on the calling thread. */
  public void start() throws IOException {
    Disk disk = environment.consensusDisk();
    clusterFile.load();
    Optional<RaftImage> stored = RaftFileStore.load(disk);
    isDiskDamaged =
        stored.isEmpty()
            && clusterFile.getIdentity().isNone()
            && !RaftFileStore.listFiles(disk).isEmpty();
    identities.start(stored);
    comparedIdentity = network.getIdentity();
    isImageIdentified = !network.getIdentity().isNone();
    setStored(stored);
    lastTickMillis = environment.clock().getMonotonicMillis();
    environment.network().listen(PeerChannel.CONSENSUS, environment.consensusLoop(), this);
    environment.consensusLoop().repeat(TICK_MILLIS, this::tick);
    isStarted = true;
  }

  /** Notes that the cluster has accepted this process as a member. Any thread may call. */
  public void recordRegistration() {
    hasRegistered = true;
  }

  /** Handles {@code spillway init}, and completes with its refusal, if any. Any thread may call. */
  public CompletableFuture<Optional<InitRefusal>> requestInit() {
    if (!isStarted) {
      return CompletableFuture.completedFuture(
          Optional.of(new InitRefusal("the node is starting", true)));
    }
    return CompletableFuture.supplyAsync(
        identities::acceptInitRequest, environment.consensusLoop());
  }

  /** See {@link IdentityManager#getConflict}. */
  public Optional<String> getConflict() {
    return identities.getConflict();
  }

  /** See {@link IdentityManager#isDisplaced}. */
  public boolean isDisplaced() {
    return identities.isDisplaced();
  }

  /** Returns whether the running replica is a voter in its own log. Any thread may call. */
  public boolean hasVote() {
    return hasVote;
  }

  /**
   * Gives {@code callback} a snapshot of the state, on the consensus loop. It is never called
   * unless this node's replica has applied {@code minEntryCount} entries. Any thread may call.
   */
  public void encodeState(long minEntryCount, Consumer<ByteBuffer> callback) {
    environment
        .consensusLoop()
        .execute(
            () -> {
              if (replica != null && replica.getState().getEntryCount() >= minEntryCount) {
                replica.getStateMachine().encodeState(encoded -> callback.accept(encoded.bytes()));
              }
            });
  }

  /** Returns why this node cannot run Raft. May be called from any thread. */
  public Optional<String> findFailure() {
    long blockedMillis = environment.clock().getMonotonicMillis() - lastTickMillis;
    if (blockedMillis > BLOCKED_TIMEOUT_MILLIS) {
      return Optional.of("the Raft thread has been blocked for " + blockedMillis + " ms");
    }
    return status.isDiskWritable()
        ? Optional.empty()
        : Optional.of("the Raft log in node.data-dir cannot be written");
  }

  /** May be called from any thread. */
  public VoterStatus getStatus() {
    return status;
  }

  /**
   * Marks the disk as used, so that it is never taken for a new cluster's, and remembers the nodes.
   * Any thread may call.
   */
  public void recordCluster(Membership membership) {
    environment
        .consensusLoop()
        .execute(
            () -> {
              try {
                identities.recordMembership(
                    membership,
                    replica != null && image.filter(RaftImage::isSoleVoter).isPresent());
              } catch (IOException e) {
                LOGGER.warn("cannot write the cluster file: {}", e.toString());
              }
            });
  }

  @Override
  public void onMessage(int senderId, ByteBuffer bytes) {
    switch (ConsensusMessage.decode(bytes)) {
      case ConsensusMessage.Raft raft -> {
        if (replica != null && status.isRunningAs(raft.target())) {
          replica.receive(raft.message());
        }
      }
      case Heartbeat heartbeat -> {
        if (replica != null) {
          earlyHeartbeats.addHeartbeat(replica, senderId, heartbeat);
        }
        if (leader != null) {
          leader.onHeartbeat(senderId, heartbeat);
        }
      }
      case Invitation(VoterId id, long startNanos) -> {
        // An earlier run may have voted as this id, and the disk may have lost that.
        if (startNanos == status.startNanos()
            && id.generation() > getRetiredGeneration()
            && !status.id().equals(Optional.of(id))) {
          run(new RaftImage(id), LogPosition.EMPTY);
        }
      }
      case StepDown stepDown -> {
        if (replica != null && replica.getTerm() == stepDown.term()) {
          replica.getElections().suspect(senderId, "hears too few voters");
        }
      }
      case ConsensusMessage.Probe probe -> {
        if (replica != null) {
          environment
              .network()
              .send(
                  senderId, PeerChannel.CONSENSUS, replica.getProbes().createReply(probe).encode());
        }
      }
      case ConsensusMessage.ProbeReply reply -> {
        if (replica != null) {
          replica.getProbes().record(senderId, reply);
        }
      }
      case Dismissal(VoterId id) -> dismiss(id);
      case LogQuery query -> answer(senderId, query);
      case LogReply reply -> compare(senderId, reply);
    }
  }

  @Override
  public void onDisconnect(int nodeId) {
    if (replica != null) {
      replica.getElections().suspect(nodeId, "has closed its connection");
    }
  }

  /** The evidence is kept, because this node may become the leader that fences {@code nodeId}. */
  @Override
  public void onExit(int nodeId) {
    if (replica != null) {
      replica
          .getState()
          .getMembership()
          .findByNodeId(nodeId)
          .ifPresent(member -> exitedIncarnationByNodeId.put(nodeId, member.incarnation()));
    }
    if (leader != null) {
      leader.onExit();
    }
  }

  private void tick() {
    lastTickMillis = environment.clock().getMonotonicMillis();
    if (replica != null && (replica.isTerminated() || isWaitingForLostLog(replica))) {
      stopReplica();
      reloadImage();
    } else if (isImageUnreadable) {
      reloadImage();
    }
    hasVote = replica != null && replica.listVoters().contains(replica.getId());
    if (!status.isDiskWritable()) {
      probeDisk();
    }
    identities.tick(TICK_MILLIS);
    identities.startRecoveryIfDue().ifPresent(this::forceRecovery);
    boolean isReceivingFeed = peers.hasLeader();
    if (replica != null || isReceivingFeed) {
      comparison.reset();
    }
    if (!isReceivingFeed) {
      // A running replica compares nothing. Its query tells restarted nodes its address.
      LogQuery query = comparison.getQuery(environment.clock().getMonotonicMillis());
      network.broadcast(PeerChannel.CONSENSUS, query.encode());
    }
  }

  private void forceRecovery(RaftImage forced) {
    run(forced, LogPosition.EMPTY);
    if (replica == null) {
      throw new IllegalStateException("cannot force recovery: the Raft log cannot be written");
    }
  }

  /** The best log of the comparison may have been lost since. Then only a new one can end. */
  private boolean isWaitingForLostLog(RaftReplica running) {
    return running.isBelowFloor()
        && !running.hasLeader()
        && environment.clock().getMonotonicMillis() - resumedMillis > FLOOR_TIMEOUT_MILLIS;
  }

  private void answer(int senderId, LogQuery query) {
    if (replica != null && !replica.hasLeader()) {
      replica.raiseTerm(query.minTerm());
    }
    // Queued behind the change of term.
    environment
        .consensusLoop()
        .execute(
            () -> {
              if (isImageUnreadable) {
                // A reply without a log would count as that of a lost disk.
                return;
              }
              LogReply reply =
                  new LogReply(
                      query.nonce(),
                      replica != null && !replica.isTerminated() && replica.hasLeader(),
                      clusterFile.hasJoined() || isDiskDamaged,
                      replica != null,
                      image.map(LogSummary::of),
                      image
                          .filter(_ -> query.copySourceId() == config.nodeId())
                          .map(RaftImage::encode),
                      getRetiredGeneration(),
                      clusterFile.getMemberAddresses(),
                      peers.getAddresses(),
                      peers.getRecentSenders());
              environment.network().send(senderId, PeerChannel.CONSENSUS, reply.encode());
            });
  }

  private void compare(int senderId, LogReply reply) {
    reply.peers().forEach(peers::putIfAbsent);
    reply.recentSenders().forEach(peers::putUnlessInContact);
    if (!comparedIdentity.equals(network.getIdentity())) {
      // The round's earlier replies came from another cluster.
      comparedIdentity = network.getIdentity();
      comparison.reset();
    }
    if (replica != null && reply.log().filter(this::hasLaterOwnId).isPresent()) {
      // An old disk has followed an outdated invitation, and the group may need the later id's
      // vote.
      stopReplica();
      reloadImage();
    }
    if (replica == null && identities.mayResume()) {
      comparison.accept(senderId, reply).ifPresent(this::leaveRecovery);
    }
  }

  private boolean hasLaterOwnId(LogSummary log) {
    VoterId own = status.id().orElseThrow();
    return log.voters().stream()
        .anyMatch(id -> id.nodeId() == own.nodeId() && id.generation() > own.generation());
  }

  private void leaveRecovery(LogComparison.Outcome outcome) {
    switch (outcome) {
      case LogComparison.Create() -> {
        LOGGER.info("node {} creates the cluster", config.nodeId());
        identities.createIdentity();
        RaftImage founder = new RaftImage(VoterId.create(config.nodeId(), 0, 0));
        founder.makeSoleVoter(1);
        run(founder, LogPosition.EMPTY);
      }
      case LogComparison.Resume(
              VoterId id,
              int term,
              LogPosition floor,
              Optional<RaftImage> copy) -> {
        LOGGER.info("{} resumes in term {}; the best log ends at {}", id.getId(), term, floor);
        RaftImage resumed = copy.or(() -> image).orElseThrow();
        resumed.setTerm(term, Optional.of(id));
        run(resumed, floor);
      }
    }
  }

  private void run(RaftImage newImage, LogPosition floor) {
    stopReplica();
    comparison.reset();
    try {
      identities.storeIdentity();
      replica = new RaftReplica(config, environment, random, newImage, floor, this::lead);
      replica.setOnHandover(earlyHeartbeats::requestHeartbeats);
      resumedMillis = environment.clock().getMonotonicMillis();
      image = Optional.of(newImage);
      isImageIdentified = true;
      isImageUnreadable = false;
      status = new VoterStatus(Optional.of(newImage.getId()), true, status.startNanos());
    } catch (IOException e) {
      LOGGER.warn("cannot start Raft: {}", e.toString());
      reloadImage();
    }
  }

  private void lead(RaftReplica elected) {
    if (elected.equals(replica)) {
      leader =
          new SequencerLeader(
              config,
              environment,
              network.getClusterId(),
              peers,
              elected,
              exitedIncarnationByNodeId::containsValue);
      leader.start(earlyHeartbeats.takeHeartbeats(elected.getTerm()));
    }
  }

  private void dismiss(VoterId id) {
    // A drained node keeps its log, because the disk may be a backup.
    if (hasRegistered && status.id().equals(Optional.of(id))) {
      stopReplica();
      try {
        identities.storeIdentity();
        clusterFile.recordDismissal(id);
        RaftFileStore.deleteAll(environment.consensusDisk());
      } catch (IOException e) {
        LOGGER.warn("cannot delete the Raft log of {}: {}", id.getId(), e.toString());
      }
      reloadImage();
    }
  }

  /** Returns the generation up to which this node's ids have been removed permanently, or -1. */
  private long getRetiredGeneration() {
    // A node is invited only while none of its ids is a member.
    long replacedGeneration = status.id().map(id -> id.generation() - 1).orElse(-1L);
    return Math.max(replacedGeneration, clusterFile.getDismissedGeneration());
  }

  private void stopReplica() {
    try {
      if (replica != null) {
        replica.stop();
      }
    } catch (IOException e) {
      LOGGER.warn("cannot close the Raft log: {}", e.toString());
    }
    replica = null;
    hasVote = false;
    leader = null;
  }

  /** After a failed write the image in memory is ahead of the disk. */
  private void reloadImage() {
    try {
      setStored(RaftFileStore.load(environment.consensusDisk()));
      isImageUnreadable = false;
    } catch (IOException e) {
      if (!isImageUnreadable) {
        LOGGER.warn("cannot read the Raft log, and will retry: {}", e.toString());
      }
      isImageUnreadable = true;
      setStored(Optional.empty());
    }
  }

  private void setStored(Optional<RaftImage> stored) {
    // Without an identity, the log ends before the cluster was created, and could be any cluster's.
    image = stored.filter(_ -> isImageIdentified);
    // This node's own reply in the current round describes the previous image.
    comparison.reset();
    status = new VoterStatus(image.map(RaftImage::getId), false, status.startNanos());
    probeDisk();
  }

  private void probeDisk() {
    status = status.withDiskWritable(DiskProbe.isWritable(environment.consensusDisk()));
  }
}
