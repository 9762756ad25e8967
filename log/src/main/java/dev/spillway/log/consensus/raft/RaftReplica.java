package dev.spillway.log.consensus.raft;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.health.FailureDetector;
import dev.spillway.log.consensus.message.ConsensusMessage;
import dev.spillway.log.consensus.message.RaftMessageCodec;
import dev.spillway.log.consensus.store.LogPosition;
import dev.spillway.log.consensus.store.RaftFileStore;
import dev.spillway.log.consensus.store.RaftImage;
import dev.spillway.log.consensus.store.SnapshotFiles;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.Clock;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.log.RaftLog;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One running MicroRaft node under one {@link VoterId}. It assembles the node's parts, and filters
 * the messages that the node receives.
 */
public final class RaftReplica {
  /** The most entries that a leader has appended and not yet committed. */
  public static final int MAX_IN_FLIGHT_COUNT = 3;

  /**
   * Sizes MicroRaft's ring buffer, which silently drops the oldest entries of a longer restored
   * log. After a restart no entry past the snapshot counts as committed, so each follower must also
   * hold the whole log of any other voter. Release 0.1.0 left up to 8,192 entries and those in
   * flight.
   */
  private static final int MAX_PENDING_ENTRIES = 16_384;

  private static final int ENTRIES_PER_REQUEST = 128;

  /** The time in which cold nodes catch up on the producers' backlog after a power loss. */
  private static final long RECOVERY_MILLIS = 30_000;

  private final Clock clock;
  private final long startMillis;
  private final RaftImage image;
  private final LogPosition floor;
  private final Consumer<RaftReplica> onLeadership;
  private final SnapshotSchedule snapshotSchedule;
  private final RaftFileStore store;
  private final ScaledTime time;
  private final RaftStateMachine stateMachine;
  private final ElectionDriver elections;
  private final VoterProbes probes;
  private final RaftTransport transport;
  private final RaftNode node;
  private final MajorityGate majorityGate = new MajorityGate();
  private Consumer<RaftReplica> onHandover = _ -> {};

  /** A leader's latest request that this replica campaign. */
  private @Nullable TriggerLeaderElectionRequest handoverRequest;

  /**
   * @param floor a log at least as good as any that this id can have acknowledged before a restart.
   *     The replica neither votes for a worse log nor campaigns with one
   * @param onLeadership called once this replica leads and has applied all earlier terms
   */
  public RaftReplica(
      LogConfig config,
      LogEnvironment environment,
      RandomGenerator random,
      RaftImage image,
      LogPosition floor,
      Consumer<RaftReplica> onLeadership)
      throws IOException {
    clock = environment.clock();
    startMillis = clock.getMonotonicMillis();
    this.image = image;
    this.floor = floor;
    this.onLeadership = onLeadership;
    long heartbeatPeriodMillis = config.timing().getIdleMillis();
    SnapshotFiles snapshotFiles = new SnapshotFiles(environment, random);
    int snapshotInterval =
        chooseSnapshotInterval(config.snapshotInterval(), image.getSnapshotIndex());
    snapshotSchedule = new SnapshotSchedule(snapshotInterval);
    stateMachine =
        new RaftStateMachine(config.release(), environment, this, snapshotSchedule, snapshotFiles);
    store = new RaftFileStore(environment.consensusDisk(), snapshotFiles, image);
    time = new ScaledTime(environment.clock(), environment.consensusLoop(), heartbeatPeriodMillis);
    elections = new ElectionDriver(config.timing(), environment, this, time);
    probes =
        new VoterProbes(environment.clock(), environment.network(), this, heartbeatPeriodMillis);
    transport = new RaftTransport(environment, floor, heartbeatPeriodMillis, elections::recordVote);
    node =
        RaftNode.newBuilder()
            .setGroupId(RaftMessageCodec.GROUP_ID)
            .setRestoredState(image.toRestoredState())
            .setConfig(createRaftConfig(snapshotInterval, image))
            .setExecutor(time)
            .setClock(time.createClock())
            .setRandom(time.createJitter(random))
            .setTransport(transport)
            .setStateMachine(stateMachine)
            .setStore(store)
            .build();
    var _ = node.start();
    if (isRecovering()) {
      elections.getDetector().expectReplay();
    }
    elections.start();
  }

  /**
   * A release with another interval may have taken the restored snapshot so shortly before the next
   * one that MicroRaft would try to keep entries that it does not have.
   */
  private static int chooseSnapshotInterval(int minInterval, long snapshotIndex) {
    int interval = minInterval;
    while (interval - snapshotIndex % interval
        < RaftLog.getMaxLogEntryCountToKeepAfterSnapshot(interval)) {
      interval++;
    }
    return interval;
  }

  private static RaftConfig createRaftConfig(int snapshotInterval, RaftImage image) {
    int restoredCount = Math.toIntExact(image.getLastPosition().index() - image.getSnapshotIndex());
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(ScaledTime.TIMEOUT_SECONDS)
        .setLeaderElectionTimeoutMillis(ScaledTime.TIMEOUT_SECONDS * 1_000L / 4)
        .setCommitCountToTakeSnapshot(snapshotInterval)
        .setMaxPendingLogEntryCount(restoredCount + MAX_PENDING_ENTRIES)
        .setAppendEntriesRequestBatchSize(ENTRIES_PER_REQUEST)
        .setTransferSnapshotsFromFollowersEnabled(false)
        .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE / 1_000)
        .build();
  }

  /**
   * {@code onHandover} is called once this replica has won an election that its leader requested.
   */
  public void setOnHandover(Consumer<RaftReplica> onHandover) {
    this.onHandover = onHandover;
  }

  public RaftNode getNode() {
    return node;
  }

  public RaftStateMachine getStateMachine() {
    return stateMachine;
  }

  public ElectionDriver getElections() {
    return elections;
  }

  public VoterProbes getProbes() {
    return probes;
  }

  public SequencerState getState() {
    return stateMachine.getState();
  }

  public VoterId getId() {
    return image.getId();
  }

  public int getTerm() {
    return node.getTerm().getTerm();
  }

  LogPosition getLastPosition() {
    return image.getLastPosition();
  }

  /** Returns the voters of the newest configuration, committed or not. */
  public List<VoterId> listVoters() {
    return VoterId.castAll(node.getEffectiveMembers().getVotingMembers());
  }

  public List<VoterId> listOtherVoters() {
    return listVoters().stream().filter(id -> !id.equals(getId())).toList();
  }

  public boolean isTerminated() {
    return node.getStatus() == RaftNodeStatus.TERMINATED;
  }

  public boolean hasLeader() {
    return node.getTerm().getLeaderEndpoint() != null;
  }

  public boolean isLeader(int term) {
    return !isTerminated()
        && getTerm() == term
        && getId().equals(node.getTerm().getLeaderEndpoint());
  }

  /**
   * Returns whether this replica has recently resumed without a leader, as after a restart of all
   * nodes. They are then all cold and saturated, so none of them counts as slow.
   */
  public boolean isRecovering() {
    return !floor.equals(LogPosition.EMPTY)
        && clock.getMonotonicMillis() - startMillis < RECOVERY_MILLIS;
  }

  public boolean isBelowFloor() {
    return getLastPosition().compareTo(floor) < 0;
  }

  /** Takes a snapshot soon, unless it would lie near another. */
  public void takeSnapshotIfSafe() {
    if (isExtraSnapshotSafe()) {
      stateMachine.prepareSnapshot(
          () -> {
            if (isExtraSnapshotSafe()) {
              var _ = node.takeSnapshot();
            }
          });
    }
  }

  private boolean isExtraSnapshotSafe() {
    return snapshotSchedule.isExtraSnapshotSafe(
        getLastPosition().index(), image.getSnapshotIndex());
  }

  public void receive(RaftMessage message) {
    if (!transport.isAllowed(message)) {
      return;
    }
    VoterId sender = (VoterId) message.getSender();
    FailureDetector detector = elections.getDetector();
    switch (message) {
      case AppendEntriesRequest _, InstallSnapshotRequest _ -> {
        if (message.getTerm() >= getTerm()) {
          detector.recordAppend(sender.nodeId(), message.getTerm());
        }
      }
      case PreVoteRequest request -> elections.recordPreVoteRequest(request);
      case PreVoteResponse response -> {
        elections.adoptTerm(response);
        if (elections.isYielding()) {
          return;
        }
      }
      case AppendEntriesSuccessResponse response when isLeader(response.getTerm()) -> {
        detector.recordResponse(sender);
        majorityGate.admit(response, listVoters()).forEach(this::handleAcknowledgement);
        return;
      }
      case VoteResponse response when response.getTerm() == getTerm() -> {
        detector.recordResponse(sender);
        node.handle(response);
        elections.repeatSplitVote(response);
        if (handoverRequest != null) {
          time.execute(this::completeHandover);
        }
        return;
      }
      case TriggerLeaderElectionRequest request when request.getTerm() == getTerm() ->
          handoverRequest = request;
      case VoteRequest _ -> {}
      default -> detector.recordResponse(sender);
    }
    node.handle(message);
    if (handoverRequest != null
        && handoverRequest.getTerm() == getTerm()
        && getLastPosition().index() < handoverRequest.getLastLogIndex()) {
      // MicroRaft has ignored the request, and message may have the entries that were missing.
      node.handle(handoverRequest);
    }
  }

  /** Asks {@code successor} to campaign, after the entries that were submitted before. */
  public void requestCampaign(VoterId successor) {
    time.execute(() -> MicroRaftInternals.requestCampaign(node, successor));
  }

  private void completeHandover() {
    if (handoverRequest != null && isLeader(handoverRequest.getTerm() + 1)) {
      handoverRequest = null;
      MicroRaftInternals.sendFirstEntry(node);
      onHandover.accept(this);
    }
  }

  void sendToOtherVoters(ConsensusMessage message) {
    listOtherVoters().forEach(id -> transport.sendToNode(id, message));
  }

  /** Refuses every leader below {@code term} from now on. */
  public void raiseTerm(int term) {
    if (getTerm() < term) {
      node.handle(
          RaftMessageCodec.createVoteRequest(VoterId.PLACEHOLDER, term, LogPosition.EMPTY, false));
    }
  }

  /** Called before each committed entry is applied. */
  void recordCommit() {
    time.recordLeaderSeen();
  }

  /** Called when the first entry of {@code term} is applied. */
  void onTermCommitted(int term) {
    if (isLeader(term)) {
      elections.getDetector().recordElection(term);
      onLeadership.accept(this);
    }
  }

  private void handleAcknowledgement(AppendEntriesSuccessResponse response) {
    node.handle(response);
    time.execute(
        () -> {
          if (isLeader(response.getTerm())) {
            MicroRaftInternals.sendMissingEntries(node, (VoterId) response.getSender());
            MicroRaftInternals.repeatTransferRequest(node, (VoterId) response.getSender());
          }
        });
  }

  public void stop() throws IOException {
    // Termination is a task too, and those ahead of it would write to the closed store.
    time.cancelTasks();
    var _ = node.terminate();
    store.close();
  }
}
