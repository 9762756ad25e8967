package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.ReplicaState.Running;
import dev.spillway.log.consensus.ReplicaState.Stopped;
import dev.spillway.log.consensus.ReplicaState.Unreadable;
import dev.spillway.log.consensus.identity.ClusterFile;
import dev.spillway.log.consensus.identity.ClusterIdentity;
import dev.spillway.log.consensus.identity.ClusterNetwork;
import dev.spillway.log.consensus.identity.IdentityManager;
import dev.spillway.log.consensus.identity.PeerDirectory;
import dev.spillway.log.consensus.leader.EarlyHeartbeats;
import dev.spillway.log.consensus.leader.SequencerLeader;
import dev.spillway.log.consensus.message.ConsensusMessage;
import dev.spillway.log.consensus.message.ConsensusMessage.Heartbeat;
import dev.spillway.log.consensus.message.ConsensusMessage.Invitation;
import dev.spillway.log.consensus.message.ConsensusMessage.LogQuery;
import dev.spillway.log.consensus.message.ConsensusMessage.LogReply;
import dev.spillway.log.consensus.message.ConsensusMessage.RemoveVoterRequest;
import dev.spillway.log.consensus.message.ConsensusMessage.StepDown;
import dev.spillway.log.consensus.message.LogSummary;
import dev.spillway.log.consensus.message.VoterStatus;
import dev.spillway.log.consensus.raft.RaftReplica;
import dev.spillway.log.consensus.store.DiskProbe;
import dev.spillway.log.consensus.store.LogPosition;
import dev.spillway.log.consensus.store.RaftFileStore;
import dev.spillway.log.consensus.store.RaftImage;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.log.state.InitRefusal;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.transport.Disk;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerListener;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a node between the {@link ReplicaState}s, and routes the consensus messages to its replica
 * and leader. It runs on the consensus loop, except where a method says otherwise.
 */
public final class Consensus implements PeerListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Consensus.class);
  private static final long TICK_MILLIS = 50;
  private static final long FLOOR_TIMEOUT_MILLIS = 5_000;
  private static final long WARM_UP_DELAY_MILLIS = 5_000;
  private static final long BLOCKED_TIMEOUT_MILLIS = 10_000;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final RandomGenerator random;
  private final PeerDirectory peers;
  private final ClusterNetwork network;
  private final IdentityManager identities;
  private final LogComparison comparison;
  private final MissingVoters missingVoters = new MissingVoters();
  private final CommitLossDetector lossDetector;
  private final ClusterFile clusterFile;
  private final EarlyHeartbeats earlyHeartbeats;
  private final Map<Integer, Integer> exitedIncarnationByNodeId = new HashMap<>();
  private ReplicaState state = new Stopped(Optional.empty());
  private ClusterIdentity comparedIdentity = ClusterIdentity.NONE;

  /** False while the stored log ends before its cluster was created, and could be any cluster's. */
  private boolean isLogIdentified;

  /** Whether the disk had Raft files at the start, but neither a readable log nor a cluster id. */
  private boolean isDiskDamaged;

  private boolean isLeaderWarm;

  private volatile VoterStatus status;
  private volatile Optional<String> missingVotersReason = Optional.empty();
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
        new IdentityManager(
            config, environment, random, network, clusterFile, this::isSoleVoter, this::reloadLog);
    lossDetector = new CommitLossDetector(config.nodeId());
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
    isLogIdentified = !network.getIdentity().isNone();
    setStoredLog(stored);
    state.findLog().ifPresent(lossDetector::recordOwnLog);
    lastTickMillis = environment.clock().getMonotonicMillis();
    environment.network().listen(PeerChannel.CONSENSUS, environment.consensusLoop(), this);
    // Only the end of a connection of Raft starts an election.
    PeerListener proposals = (senderId, message) -> onMessage(senderId, message);
    environment.network().listen(PeerChannel.PROPOSALS, environment.consensusLoop(), proposals);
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

  /** Returns why this node may have no leader, if it knows. Any thread may call. */
  public Optional<String> findLeaderlessReason() {
    return identities.getConflict().or(() -> missingVotersReason);
  }

  public CommitLossDetector getLossDetector() {
    return lossDetector;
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
              if (state instanceof Running running
                  && running.replica().getState().getEntryCount() >= minEntryCount) {
                running
                    .replica()
                    .getStateMachine()
                    .encodeState(encoded -> callback.accept(encoded.bytes()));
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
                    membership, state instanceof Running running && running.log().isSoleVoter());
              } catch (IOException e) {
                LOGGER.warn("cannot write the cluster file: {}", e.toString());
              }
            });
  }

  @Override
  public void onMessage(int senderId, ByteBuffer bytes) {
    ConsensusMessage message = ConsensusMessage.decode(bytes);
    switch (message) {
      case Invitation invitation -> acceptInvitation(invitation);
      case RemoveVoterRequest(VoterId id) -> removeVoter(id);
      case LogQuery query -> answerQuery(senderId, query);
      case LogReply reply -> compareLog(senderId, reply);
      case ConsensusMessage.Raft _,
          Heartbeat _,
          StepDown _,
          ConsensusMessage.Probe _,
          ConsensusMessage.ProbeReply _ -> {
        if (state instanceof Running running) {
          deliverMessage(running, senderId, message);
        }
      }
    }
  }

  private void deliverMessage(Running running, int senderId, ConsensusMessage message) {
    RaftReplica replica = running.replica();
    switch (message) {
      case ConsensusMessage.Raft raft when status.isRunningAs(raft.target()) ->
          replica.receive(raft.message());
      case Heartbeat heartbeat -> {
        earlyHeartbeats.addHeartbeat(replica, senderId, heartbeat);
        running.leader().ifPresent(leader -> leader.onHeartbeat(senderId, heartbeat));
      }
      case StepDown(int term) when term == replica.getTerm() ->
          replica.getElections().suspect(senderId, "hears too few voters");
      case ConsensusMessage.Probe probe ->
          sendMessage(senderId, replica.getProbes().createReply(probe));
      case ConsensusMessage.ProbeReply reply -> replica.getProbes().record(senderId, reply);
      default -> {
        // The message is for an earlier id or term of this node.
      }
    }
  }

  private void acceptInvitation(Invitation invitation) {
    VoterId id = invitation.id();
    // An earlier run may have voted as this id, and the disk may have lost that.
    if (invitation.startNanos() == status.startNanos()
        && id.generation() > getRetiredGeneration()
        && !status.id().equals(Optional.of(id))) {
      startReplica(new RaftImage(id), LogPosition.EMPTY);
    }
  }

  @Override
  public void onDisconnect(int nodeId) {
    if (state instanceof Running running) {
      running.replica().getElections().suspect(nodeId, "has closed its connection");
    }
  }

  /** The evidence is kept, because this node may become the leader that fences {@code nodeId}. */
  @Override
  public void onExit(int nodeId) {
    if (state instanceof Running running) {
      running
          .replica()
          .getState()
          .getMembership()
          .findByNodeId(nodeId)
          .ifPresent(member -> exitedIncarnationByNodeId.put(nodeId, member.incarnation()));
      running.leader().ifPresent(SequencerLeader::onExit);
    }
  }

  private void tick() {
    lastTickMillis = environment.clock().getMonotonicMillis();
    if (state instanceof Running running
        && (running.replica().isTerminated() || isWaitingForLostLog(running))) {
      stopReplica();
      reloadLog();
    } else if (state instanceof Unreadable) {
      reloadLog();
    }
    hasVote =
        state instanceof Running running
            && running.replica().listVoters().contains(running.replica().getId());
    if (hasVote && state instanceof Running running) {
      warmUpLeaderIfDue(running);
    }
    if (!status.isDiskWritable()) {
      probeDisk();
    }
    identities.tick(TICK_MILLIS);
    identities.startRecoveryIfDue().ifPresent(this::forceRecovery);
    boolean isReceivingFeed = peers.hasLeader();
    missingVotersReason =
        isReceivingFeed ? Optional.empty() : missingVoters.describe(lastTickMillis);
    if (state instanceof Running || isReceivingFeed) {
      comparison.reset();
    }
    if (!isReceivingFeed) {
      if (state instanceof Running running && !running.replica().hasLeader()) {
        lossDetector.recordOwnLog(running.log());
      }
      // A running replica compares nothing. Its query tells restarted nodes its address.
      LogQuery query = comparison.getQuery(environment.clock().getMonotonicMillis());
      network.broadcast(PeerChannel.CONSENSUS, query.encode());
    }
  }

  private boolean isSoleVoter() {
    return state.findLog().filter(RaftImage::isSoleVoter).isPresent();
  }

  private void forceRecovery(RaftImage firstLog) {
    startReplica(firstLog, LogPosition.EMPTY);
    if (!(state instanceof Running)) {
      throw new IllegalStateException("cannot force recovery: the Raft log cannot be written");
    }
  }

  /** The best log of the comparison may have been lost since. Then only a new one can end. */
  private boolean isWaitingForLostLog(Running running) {
    return running.replica().isBelowFloor()
        && !running.replica().hasLeader()
        && environment.clock().getMonotonicMillis() - running.startMillis() > FLOOR_TIMEOUT_MILLIS;
  }

  private void answerQuery(int senderId, LogQuery query) {
    if (state instanceof Running running && !running.replica().hasLeader()) {
      running.replica().raiseTerm(query.minTerm());
    }
    // The reply is queued behind the change of term.
    environment
        .consensusLoop()
        .execute(
            () -> {
              if (!(state instanceof Unreadable)) {
                sendMessage(senderId, createReply(query));
              }
            });
  }

  private LogReply createReply(LogQuery query) {
    Optional<RaftImage> log = state.findLog();
    return new LogReply(
        query.nonce(),
        state instanceof Running running
            && !running.replica().isTerminated()
            && running.replica().hasLeader(),
        clusterFile.hasJoined() || isDiskDamaged,
        state instanceof Running,
        log.map(LogSummary::of),
        log.filter(_ -> query.copySourceId() == config.nodeId()).map(RaftImage::encode),
        getRetiredGeneration(),
        clusterFile.getMemberAddresses(),
        peers.getAddresses(),
        peers.getRecentSenders());
  }

  private void sendMessage(int nodeId, ConsensusMessage message) {
    environment.network().send(nodeId, PeerChannel.CONSENSUS, message.encode());
  }

  private void compareLog(int senderId, LogReply reply) {
    missingVoters.record(senderId, reply, environment.clock().getMonotonicMillis());
    reply.peers().forEach(peers::putIfAbsent);
    reply.recentSenders().forEach(peers::putUnlessInContact);
    if (!comparedIdentity.equals(network.getIdentity())) {
      // The round's earlier replies came from another cluster.
      comparedIdentity = network.getIdentity();
      comparison.reset();
    }
    if (state instanceof Running && reply.log().filter(this::hasLaterOwnId).isPresent()) {
      // An old disk has followed an outdated invitation, and the group may need the later id's
      // vote.
      stopReplica();
      reloadLog();
    }
    if (!(state instanceof Running) && identities.mayResume()) {
      comparison.accept(senderId, reply).ifPresent(this::applyOutcome);
    }
  }

  private boolean hasLaterOwnId(LogSummary log) {
    VoterId own = status.id().orElseThrow();
    return log.voters().stream()
        .anyMatch(id -> id.nodeId() == own.nodeId() && id.generation() > own.generation());
  }

  private void applyOutcome(LogComparison.Outcome outcome) {
    switch (outcome) {
      case LogComparison.Create() -> {
        LOGGER.info("node {} creates the cluster", config.nodeId());
        identities.createIdentity();
        RaftImage founder = new RaftImage(VoterId.create(config.nodeId(), 0, 0));
        founder.makeSoleVoter(1);
        startReplica(founder, LogPosition.EMPTY);
      }
      case LogComparison.Resume(
              VoterId id,
              int term,
              LogPosition floor,
              Optional<RaftImage> copy,
              List<Integer> silentIds) -> {
        LOGGER.info("{} resumes in term {}; the best log ends at {}", id.getId(), term, floor);
        RaftImage resumed = copy.or(state::findLog).orElseThrow();
        resumed.setTerm(term, Optional.of(id));
        lossDetector.recordResumption(silentIds, term, floor, resumed);
        startReplica(resumed, floor);
      }
    }
  }

  private void startReplica(RaftImage log, LogPosition floor) {
    stopReplica();
    comparison.reset();
    try {
      identities.storeIdentity();
      RaftReplica replica =
          new RaftReplica(config, environment, random, log, floor, this::startLeader);
      replica.setOnHandover(earlyHeartbeats::requestHeartbeats);
      state = new Running(replica, log, environment.clock().getMonotonicMillis(), Optional.empty());
      isLogIdentified = true;
      status = new VoterStatus(Optional.of(log.getId()), true, status.startNanos());
    } catch (IOException e) {
      LOGGER.warn("cannot start Raft: {}", e.toString());
      reloadLog();
    }
  }

  private void startLeader(RaftReplica elected) {
    if (state instanceof Running running && elected.equals(running.replica())) {
      SequencerLeader leader = createLeader(elected, exitedIncarnationByNodeId::containsValue);
      state = running.withLeader(leader);
      leader.start(earlyHeartbeats.takeHeartbeats(elected.getTerm()));
    }
  }

  private SequencerLeader createLeader(RaftReplica replica, IntPredicate hasExited) {
    return new SequencerLeader(
        config,
        environment,
        network.getClusterId(),
        peers,
        replica,
        hasExited,
        identities::mayRegister);
  }

  /** This blocks the loop for tens of milliseconds, so the voters take turns. */
  private void warmUpLeaderIfDue(Running running) {
    long dueMillis = running.startMillis() + WARM_UP_DELAY_MILLIS + 500L * (config.nodeId() % 10);
    if (!isLeaderWarm && lastTickMillis >= dueMillis && running.replica().hasLeader()) {
      isLeaderWarm = true;
      createLeader(running.replica(), _ -> false).warmUp();
    }
  }

  private void removeVoter(VoterId id) {
    // A drained node keeps its log, because the disk may be a backup.
    if (hasRegistered && status.id().equals(Optional.of(id))) {
      stopReplica();
      try {
        identities.storeIdentity();
        clusterFile.recordRemoval(id);
        RaftFileStore.deleteAll(environment.consensusDisk());
      } catch (IOException e) {
        LOGGER.warn("cannot delete the Raft log of {}: {}", id.getId(), e.toString());
      }
      reloadLog();
    }
  }

  /** Returns the generation up to which this node's ids have been removed permanently, or -1. */
  private long getRetiredGeneration() {
    // A node is invited only while none of its ids is a member.
    long replacedGeneration = status.id().map(id -> id.generation() - 1).orElse(-1L);
    return Math.max(replacedGeneration, clusterFile.getRemovedGeneration());
  }

  /** The caller must then start a replica or reload the log. */
  private void stopReplica() {
    if (state instanceof Running running) {
      try {
        running.replica().stop();
      } catch (IOException e) {
        LOGGER.warn("cannot close the Raft log: {}", e.toString());
      }
      state = new Stopped(running.findLog());
    }
    hasVote = false;
  }

  /** After a failed write, the log in memory is ahead of the disk. */
  private void reloadLog() {
    try {
      setStoredLog(RaftFileStore.load(environment.consensusDisk()));
    } catch (IOException e) {
      if (!(state instanceof Unreadable)) {
        LOGGER.warn("cannot read the Raft log, and will retry: {}", e.toString());
      }
      enterState(new Unreadable());
    }
  }

  private void setStoredLog(Optional<RaftImage> stored) {
    enterState(new Stopped(stored.filter(_ -> isLogIdentified)));
  }

  /** Enters a state without a replica. */
  private void enterState(ReplicaState next) {
    state = next;
    // This node's own reply in the current round describes the previous log.
    comparison.reset();
    status = new VoterStatus(next.findLog().map(RaftImage::getId), false, status.startNanos());
    probeDisk();
  }

  private void probeDisk() {
    status = status.withDiskWritable(DiskProbe.isWritable(environment.consensusDisk()));
  }
}
