package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.ConsensusMessage.Dismissal;
import dev.spillway.log.consensus.ConsensusMessage.Heartbeat;
import dev.spillway.log.consensus.ConsensusMessage.Invitation;
import dev.spillway.log.consensus.ConsensusMessage.LogQuery;
import dev.spillway.log.consensus.ConsensusMessage.LogReply;
import dev.spillway.log.consensus.ConsensusMessage.StepDown;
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
import java.util.function.BooleanSupplier;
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

  /** Puts a forced recovery above every term that the lost disks can have reached. */
  private static final int FORCED_TERM_STEP = 100_000;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final RandomGenerator random;
  private final PeerDirectory peers;
  private final BooleanSupplier hasLeader;
  private final LogComparison comparison;
  private final ClusterFile clusterFile;
  private final Map<Integer, Integer> exitedIncarnationByNodeId = new HashMap<>();
  private Optional<RaftImage> image = Optional.empty();
  private @Nullable RaftReplica replica;
  private @Nullable SequencerLeader leader;
  private long resumedMillis;
  private volatile VoterStatus status;

  /**
   * @param hasLeader thread-safe; whether this node is receiving a leader's feed
   */
  public Consensus(
      LogConfig config,
      LogEnvironment environment,
      PeerDirectory peers,
      BooleanSupplier hasLeader) {
    this.config = config;
    this.environment = environment;
    this.peers = peers;
    this.hasLeader = hasLeader;
    status = new VoterStatus(Optional.empty(), false, environment.clock().getMonotonicNanos());
    random = new SplittableRandom(environment.random().nextLong());
    comparison = new LogComparison(config, random);
    clusterFile = new ClusterFile(environment.consensusDisk(), config.seeds());
  }

  /** Reads the disk on the calling thread. Returns the cluster that it belongs to, or 0. */
  public long start() throws IOException {
    Disk disk = environment.consensusDisk();
    clusterFile.load();
    clusterFile.getMemberAddresses().addresses().forEach(peers::putIfAbsent);
    setStored(RaftFileStore.load(disk));
    if (config.isRecoveryForced()) {
      RaftImage forced =
          image.orElseThrow(
              () ->
                  new IOException(
                      "cannot force recovery: node " + config.nodeId() + " has no Raft log"));
      forced.makeSoleVoter(forced.getTerm() + FORCED_TERM_STEP);
      environment.consensusLoop().execute(() -> run(forced, LogPosition.EMPTY));
    }
    long clusterId = clusterFile.getClusterId();
    environment.network().listen(PeerChannel.CONSENSUS, environment.consensusLoop(), this);
    environment.consensusLoop().repeat(TICK_MILLIS, this::tick);
    return clusterId;
  }

  /** May be called from any thread. */
  public VoterStatus getStatus() {
    return status;
  }

  /**
   * Marks the disk as used, so that it is never taken for a new cluster's, and remembers the nodes.
   * Any thread may call.
   */
  public void recordCluster(long clusterId, Membership membership) {
    environment
        .consensusLoop()
        .execute(
            () -> {
              try {
                clusterFile.update(clusterId, MemberAddresses.of(membership));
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
        heartbeat
            .registration()
            .ifPresent(request -> peers.put(senderId, request.addresses().internal()));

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
    if (replica != null && (replica.isTerminated() || isWaitingForLostLog(replica))) {
      stopReplica();
      reloadImage();
    }
    if (!status.isDiskWritable()) {
      probeDisk();
    }
    boolean isReceivingFeed = hasLeader.getAsBoolean();
    if (replica != null || isReceivingFeed) {
      comparison.reset();
    }
    if (!isReceivingFeed) {
      // A running replica compares nothing. Its query tells restarted nodes its address.
      LogQuery query = comparison.getQuery(environment.clock().getMonotonicMillis());
      peers.broadcast(PeerChannel.CONSENSUS, query.encode());
    }
  }

  /** The best log of the comparison may have been lost since. Then only a new one can end. */
  private boolean isWaitingForLostLog(RaftReplica running) {
    return running.isBelowFloor()
        && !running.hasLeader()
        && environment.clock().getMonotonicMillis() - resumedMillis > FLOOR_TIMEOUT_MILLIS;
  }

  private void answer(int senderId, LogQuery query) {
    peers.put(senderId, query.sender());
    if (replica != null && !replica.hasLeader()) {
      replica.raiseTerm(query.minTerm());
    }
    // Queued behind the change of term.
    environment
        .consensusLoop()
        .execute(
            () -> {
              LogReply reply =
                  new LogReply(
                      query.nonce(),
                      replica != null && !replica.isTerminated() && replica.hasLeader(),
                      clusterFile.getClusterId() != 0,
                      replica != null,
                      image.map(LogSummary::of),
                      image
                          .filter(_ -> query.copySourceId() == config.nodeId())
                          .map(RaftImage::encode),
                      getRetiredGeneration(),
                      clusterFile.getMemberAddresses(),
                      peers.getAddresses());
              environment.network().send(senderId, PeerChannel.CONSENSUS, reply.encode());
            });
  }

  private void compare(int senderId, LogReply reply) {
    reply.peers().forEach(peers::putIfAbsent);
    if (replica != null && reply.log().filter(this::hasLaterOwnId).isPresent()) {
      // An old disk has followed an outdated invitation, and the group may need the later id's
      // vote.
      stopReplica();
      reloadImage();
    }
    if (replica == null) {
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
      replica = new RaftReplica(config, environment, random, newImage, floor, this::lead);
      resumedMillis = environment.clock().getMonotonicMillis();
      image = Optional.of(newImage);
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
              random,
              peers,
              elected,
              exitedIncarnationByNodeId::containsValue);
      leader.start();
    }
  }

  private void dismiss(VoterId id) {
    if (status.id().equals(Optional.of(id))) {
      stopReplica();
      try {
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
    leader = null;
  }

  /** After a failed write the image in memory is ahead of the disk. */
  private void reloadImage() {
    try {
      setStored(RaftFileStore.load(environment.consensusDisk()));
    } catch (IOException e) {
      LOGGER.warn("cannot read the Raft log: {}", e.toString());
      setStored(Optional.empty());
    }
  }

  private void setStored(Optional<RaftImage> stored) {
    image = stored;
    // This node's own reply in the current round describes the previous image.
    comparison.reset();
    status = new VoterStatus(stored.map(RaftImage::getId), false, status.startNanos());
    probeDisk();
  }

  private void probeDisk() {
    status = status.withDiskWritable(DiskProbe.isWritable(environment.consensusDisk()));
  }
}
