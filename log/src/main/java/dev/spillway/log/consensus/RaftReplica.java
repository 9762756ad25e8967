package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.StateEncoder.EncodedState;
import dev.spillway.log.state.SequencerEntry;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.StateListener;
import dev.spillway.transport.PeerChannel;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.LeaderElectionTask;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.report.RaftGroupMembers;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running MicroRaft node under one {@link VoterId}, with its own copy of the state. */
final class RaftReplica implements StateMachine, Transport {

  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);
  private static final int MAX_PENDING_ENTRIES = 256;
  private static final int ENTRIES_PER_REQUEST = 128;

  private final LogEnvironment environment;
  private final RaftImage image;
  private final RaftFileStore store;
  private final ScaledTime time;
  private final RaftNode node;
  private final LogPosition floor;
  private final long heartbeatGapMillis;
  private final FailureDetector detector;
  private final CandidateOrder candidates;
  private final SnapshotSchedule snapshotSchedule;
  private final SnapshotFiles snapshotFiles;
  private final StateEncoder encoder;
  private final Consumer<RaftReplica> onLeadership;
  private final Map<Integer, Long> lastAppendMillis = new HashMap<>();
  private final MajorityGate majorityGate = new MajorityGate();
  private final EntryHistory history = new EntryHistory();
  private SequencerState state = new SequencerState();
  private OptionalLong clockOffsetMillis = OptionalLong.empty();
  private Optional<EncodedState> preparedState = Optional.empty();
  private Runnable onApplied = () -> {};

  /**
   * @param floor a log at least as good as any that this id can have acknowledged before a restart.
   *     The replica neither votes for a worse log nor campaigns with one
   * @param onLeadership called once this replica leads and has applied all earlier terms
   */
  RaftReplica(
      LogConfig config,
      LogEnvironment environment,
      RandomGenerator random,
      RaftImage image,
      LogPosition floor,
      Consumer<RaftReplica> onLeadership)
      throws IOException {
    this.environment = environment;
    this.image = image;
    this.floor = floor;
    snapshotSchedule = new SnapshotSchedule(config.snapshotInterval());
    snapshotFiles = new SnapshotFiles(environment, random);
    encoder = new StateEncoder(environment);
    this.onLeadership = onLeadership;
    long heartbeatPeriodMillis = config.timing().getIdleMillis();
    heartbeatGapMillis = heartbeatPeriodMillis / 2;
    detector = new FailureDetector(environment.clock(), config.timing());
    candidates = new CandidateOrder(environment.clock(), 2 * heartbeatPeriodMillis);
    store = new RaftFileStore(environment.consensusDisk(), snapshotFiles, image);
    time = new ScaledTime(environment.clock(), environment.consensusLoop(), heartbeatPeriodMillis);
    RaftConfig raftConfig =
        RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(ScaledTime.TIMEOUT_SECONDS)
            .setLeaderElectionTimeoutMillis(ScaledTime.TIMEOUT_SECONDS * 1_000L / 4)
            .setCommitCountToTakeSnapshot(config.snapshotInterval())
            .setMaxPendingLogEntryCount(MAX_PENDING_ENTRIES)
            .setAppendEntriesRequestBatchSize(ENTRIES_PER_REQUEST)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE / 1_000)
            .build();
    node =
        RaftNode.newBuilder()
            .setGroupId(RaftMessageCodec.GROUP_ID)
            .setRestoredState(image.toRestoredState())
            .setConfig(raftConfig)
            .setExecutor(time)
            .setClock(time.createClock())
            .setRandom(time.createJitter(random))
            .setTransport(this)
            .setStateMachine(this)
            .setStore(store)
            .build();
    var _ = node.start();
    time.execute(this::tick);
  }

  RaftNode getNode() {
    return node;
  }

  SequencerState getState() {
    return state;
  }

  FailureDetector getDetector() {
    return detector;
  }

  EntryHistory getHistory() {
    return history;
  }

  /** Returns the latest entry's time less the monotonic time at which it was applied. */
  OptionalLong getClockOffsetMillis() {
    return clockOffsetMillis;
  }

  void setOnApplied(Runnable onApplied) {
    this.onApplied = onApplied;
  }

  boolean isTerminated() {
    return node.getStatus() == RaftNodeStatus.TERMINATED;
  }

  boolean hasLeader() {
    return node.getTerm().getLeaderEndpoint() != null;
  }

  boolean isLeader(int term) {
    return !isTerminated()
        && node.getTerm().getTerm() == term
        && image.getId().equals(node.getTerm().getLeaderEndpoint());
  }

  boolean isBelowFloor() {
    return image.getLastPosition().compareTo(floor) < 0;
  }

  /** Takes a snapshot soon, unless it would lie near another. */
  void takeSnapshotIfSafe() {
    if (isExtraSnapshotSafe()) {
      prepareSnapshot(
          () -> {
            if (isExtraSnapshotSafe()) {
              var _ = node.takeSnapshot();
            }
          });
    }
  }

  private boolean isExtraSnapshotSafe() {
    return snapshotSchedule.isExtraSnapshotSafe(
        image.getLastPosition().index(), image.getSnapshotIndex());
  }

  /** Gives {@code callback} the present state later, unless this replica has stopped by then. */
  void encodeState(Consumer<EncodedState> callback) {
    encoder.encode(
        encoded -> {
          if (!isTerminated()) {
            callback.accept(encoded);
          }
        });
  }

  private void prepareSnapshot(Runnable onPrepared) {
    encodeState(
        encoded ->
            snapshotFiles.prepare(
                encoded.bytes(),
                () -> {
                  preparedState = Optional.of(encoded);
                  onPrepared.run();
                }));
  }

  /**
   * Returns whether enough voters to commit have answered this leader in the last {@code millis}.
   */
  boolean hasHeardQuorumWithin(long millis) {
    RaftGroupMembers members = node.getEffectiveMembers();
    long answeringCount =
        1 + detector.countResponders(VoterId.castAll(members.getVotingMembers()), millis);
    return answeringCount >= members.getMajorityQuorumSize();
  }

  /**
   * Lets the next request go to followers that keep up, although their last is unanswered. It
   * repeats that one's entries, so nothing depends on the order of delivery.
   */
  void allowOverlappingRequests() {
    RaftState raft = ((RaftNodeImpl) node).state();
    for (FollowerState follower : raft.leaderState().getFollowerStates().values()) {
      if (follower.matchIndex() > Math.max(0, raft.commitIndex() - 2)) {
        follower.resetRequestBackoff();
      }
    }
  }

  private void tick() {
    if (isTerminated()) {
      return;
    }
    long delayMillis = detector.tick(state);
    long timeoutMillis = detector.getTimeoutMillis(state);
    int term = node.getTerm().getTerm();
    if (!isLeader(term)) {
      if (detector.getLeaderSilenceMillis() >= timeoutMillis) {
        replaceLeader("has been silent for " + detector.getLeaderSilenceMillis() + " ms");
      }
    } else if (!hasHeardQuorumWithin(timeoutMillis * 3 / 2)) {
      stepDown(term);
    }
    environment.consensusLoop().schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), this::tick);
  }

  /**
   * A leader that cannot commit would keep restarted voters from resuming for ever, and one that
   * can still send would keep the others from electing a successor.
   */
  private void stepDown(int term) {
    LOGGER.warn("giving up the leadership of term {}: too few voters answer", term);
    raiseTerm(term + 1);
    for (VoterId id : VoterId.castAll(node.getEffectiveMembers().getVotingMembers())) {
      if (!id.equals(image.getId())) {
        sendToNode(id, new ConsensusMessage.StepDown(term));
      }
    }
  }

  /**
   * Starts an election at once if {@code nodeId} is the leader. The successor fences that node
   * unless it is heard within {@code graceMillis}.
   */
  void suspect(int nodeId, long graceMillis, String evidence) {
    if (detector.isLastLeader(nodeId)) {
      detector.limitLeaderGrace(graceMillis);
      replaceLeader(evidence);
    }
  }

  private void replaceLeader(String evidence) {
    if (isLeader(node.getTerm().getTerm()) || !detector.distrustLeader()) {
      return;
    }
    if (node.getTerm().getLeaderEndpoint() instanceof VoterId leader) {
      LOGGER.info("the leader, node {}, {}", leader.nodeId(), evidence);
    }
    candidates.recordCampaign();
    // Queued behind the messages that MicroRaft has already been given.
    time.execute(this::campaign);
  }

  /** MicroRaft's API has no way to start an election before its next periodic check. */
  private void campaign() {
    if (isTerminated() || isLeader(node.getTerm().getTerm())) {
      return;
    }
    time.skipTimeout();
    RaftNodeImpl implementation = (RaftNodeImpl) node;
    if (implementation.state().role() == RaftRole.FOLLOWER) {
      implementation.leader(null);
      implementation.runPreVote();
    }
    // Voters that noticed the failure earlier were refused.
    candidates.listRequests().forEach(node::handle);
  }

  void receive(RaftMessage message) {
    if (!isAllowed(message)) {
      return;
    }
    VoterId sender = (VoterId) message.getSender();
    switch (message) {
      case AppendEntriesRequest _, InstallSnapshotRequest _ -> {
        if (message.getTerm() >= node.getTerm().getTerm()) {
          detector.recordAppend(sender.nodeId(), message.getTerm());
        }
      }
      case PreVoteRequest request -> {
        // A leader that has stepped down has the best log, but may not receive the answers.
        if (!detector.isLastLeader(sender.nodeId())) {
          candidates.recordRequest(request);
        }
      }
      case PreVoteResponse response -> {
        adoptTerm(response);
        if (isYielding()) {
          return;
        }
      }
      case AppendEntriesSuccessResponse response when isLeader(response.getTerm()) -> {
        detector.recordResponse(sender);
        List<VoterId> voters = VoterId.castAll(node.getEffectiveMembers().getVotingMembers());
        majorityGate.admit(response, voters).forEach(node::handle);
        return;
      }
      case VoteResponse response when response.getTerm() == node.getTerm().getTerm() -> {
        detector.recordResponse(sender);
        node.handle(response);
        repeatSplitVote(response);
        return;
      }
      case VoteRequest _ -> {}
      default -> detector.recordResponse(sender);
    }
    node.handle(message);
  }

  private void repeatSplitVote(VoteResponse response) {
    long answerCount =
        VoterId.castAll(node.getEffectiveMembers().getVotingMembers()).stream()
            .filter(id -> !id.equals(image.getId()) && !detector.isLastLeader(id.nodeId()))
            .count();
    if (candidates.recordBallot(response, answerCount) && !isYielding()) {
      RaftNodeImpl implementation = (RaftNodeImpl) node;
      time.execute(
          () -> {
            if (implementation.state().role() == RaftRole.CANDIDATE
                && node.getTerm().getTerm() == response.getTerm()) {
              new LeaderElectionTask(implementation, true).run();
            }
          });
    }
  }

  private boolean isYielding() {
    return candidates.isYielding(image.getId().nodeId(), image.getLastPosition());
  }

  /**
   * MicroRaft learns a higher term from vote requests only, and the floor can drop all of those. A
   * candidate with a worse log would then refuse this replica's pre-votes for ever. A response may
   * also just repeat the requested term, which is one above the current one.
   */
  private void adoptTerm(PreVoteResponse response) {
    if (!hasLeader() && response.getTerm() > node.getTerm().getTerm() + 1) {
      raiseTerm(response.getTerm());
    }
  }

  /** Refuses every leader below {@code term} from now on. */
  void raiseTerm(int term) {
    if (node.getTerm().getTerm() < term) {
      node.handle(
          RaftMessageCodec.createVoteRequest(VoterId.NOBODY, term, LogPosition.EMPTY, false));
    }
  }

  void stop() throws IOException {
    var _ = node.terminate();
    store.close();
  }

  private boolean isAllowed(RaftMessage message) {
    LogPosition candidate =
        switch (message) {
          case PreVoteRequest request -> LogPosition.of(request);
          case VoteRequest request ->
              new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
          default -> floor;
        };
    return candidate.compareTo(floor) >= 0;
  }

  @Override
  public void send(@Nullable RaftEndpoint endpoint, RaftMessage message) {
    // A new learner that has no configuration yet forgets its leader, and then answers null.
    if (endpoint instanceof VoterId target
        && !target.equals(VoterId.NOBODY)
        && isAllowed(message)
        && !isRedundant(target, message)) {
      if (message instanceof VoteResponse response && response.isGranted()) {
        candidates.recordVote();
      }
      sendToNode(target, new ConsensusMessage.Raft(target, message));
    }
  }

  private void sendToNode(VoterId target, ConsensusMessage message) {
    environment.network().send(target.nodeId(), PeerChannel.CONSENSUS, message.encode());
  }

  /**
   * MicroRaft follows each commit with an empty request to each follower. Nodes learn commits from
   * the leader's feed instead, so such a request is needed only as a heartbeat.
   */
  private boolean isRedundant(VoterId target, RaftMessage message) {
    if (!(message instanceof AppendEntriesRequest request)) {
      return false;
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    Long lastMillis = lastAppendMillis.get(target.nodeId());
    if (request.getFlowControlSequenceNumber() == 0
        && lastMillis != null
        && nowMillis - lastMillis < heartbeatGapMillis) {
      return true;
    }
    lastAppendMillis.put(target.nodeId(), nowMillis);
    return false;
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  @Override
  public @Nullable Object runOperation(long commitIndex, Object operation) {
    try {
      time.recordLeaderSeen();
      if (operation instanceof ByteBuffer bytes) {
        state.apply(SequencerEntry.decode(bytes), StateListener.NONE);
        history.add(state.getEntryCount(), bytes);
        encoder.apply(bytes);
        if (snapshotSchedule.startPreparation(commitIndex)) {
          prepareSnapshot(() -> {});
        }
        clockOffsetMillis =
            OptionalLong.of(state.getTimeMillis() - environment.clock().getMonotonicMillis());
        onApplied.run();
      } else if (operation instanceof RaftLogCodec.NewTerm(int term)) {
        if (isLeader(term)) {
          detector.recordElection(term);
          onLeadership.accept(this);
        }
      }
    } catch (RuntimeException | AssertionError e) {
      // MicroRaft would log the failure and continue on a state that has diverged.
      environment
          .consensusLoop()
          .execute(
              () -> {
                throw new IllegalStateException("failed to apply Raft entry " + commitIndex, e);
              });
    }
    return null;
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
    chunkConsumer.accept(
        preparedState
            .flatMap(
                base ->
                    history
                        .findAfter(base.entryCount())
                        .map(entries -> new Snapshot(base.bytes(), entries)))
            .orElseGet(() -> new Snapshot(state.encodeSnapshot(), List.of())));
    preparedState = Optional.empty();
  }

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {
    Snapshot snapshot = (Snapshot) chunks.getFirst();
    state = snapshot.decode();
    encoder.install(snapshot);
    history.clear();
  }

  @Override
  public Object getNewTermOperation() {
    return new RaftLogCodec.NewTerm(node.getTerm().getTerm());
  }
}
