package dev.spillway.log;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.health.StallMeter;
import dev.spillway.log.consensus.identity.ClusterNetwork;
import dev.spillway.log.consensus.message.ConsensusMessage.FeedReceipt;
import dev.spillway.log.consensus.message.ConsensusMessage.Heartbeat;
import dev.spillway.log.consensus.message.ConsensusMessage.Registration;
import dev.spillway.log.consensus.message.FeedMessage;
import dev.spillway.log.consensus.message.NodePhase;
import dev.spillway.log.consensus.message.VoterStatus;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.transport.PeerChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Sends this node's heartbeats and proposals to the leader, and to everyone while it knows none.
 *
 * <p>The invariant is that each proposal takes effect at most once, and in the order of its {@link
 * ProposalKind}. The sequencer applies only the next counter of a live incarnation, so a proposal
 * can be sent again at any time. It stays in its {@link ProposalQueue} until the feed shows it as
 * applied, or until the incarnation ends.
 *
 * <p>For example, the leader fails after it has committed proposal 7, but before this node has seen
 * that. The node sends 7 and 8 to the new leader, and only 8 takes effect.
 */
final class LeaderLink {
  /** A new leader announces itself, so a node need not give up on the old one quickly. */
  private static final int LEADER_TIMEOUT_FACTOR = 8;

  private static final long RESEND_MILLIS = 200;
  private static final long CATCH_UP_REQUEST_MILLIS = 20;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final ClockStepFilter wallClock;
  private final StallMeter stallMeter;
  private final ClusterNetwork network;
  private final Supplier<SequencerState> state;
  private final Supplier<VoterStatus> voterStatus;
  private final BooleanSupplier isDiskFull;
  private Supplier<NodeReport> report = () -> NodeReport.IDLE;
  private BooleanSupplier isWarmedUp = () -> true;
  private LongSupplier inputDelayMillis = () -> 0;
  private NodePhase phase = NodePhase.WARMING_UP;
  private NodeReport lastReport = NodeReport.IDLE;
  private List<ProposalQueue> queues = List.of();
  private long token;
  private int term;
  private volatile int leaderId = -1;
  private volatile long lastFeedMillis;
  private long feedSentMillis;
  private long lastSendMillis;
  private long lastCatchUpRequestMillis;
  private boolean needsResend;
  private boolean isFlushScheduled;

  LeaderLink(
      LogConfig config,
      LogEnvironment environment,
      ClusterNetwork network,
      Supplier<SequencerState> state,
      Supplier<VoterStatus> voterStatus,
      BooleanSupplier isDiskFull) {
    this.config = config;
    this.environment = environment;
    wallClock = new ClockStepFilter(environment.clock());
    stallMeter = new StallMeter(environment.clock(), environment.timerLoop());
    this.network = network;
    this.state = state;
    this.voterStatus = voterStatus;
    this.isDiskFull = isDiskFull;
    token = environment.random().nextLong();
    lastSendMillis = environment.clock().getMonotonicMillis();
    lastCatchUpRequestMillis = lastSendMillis;
  }

  void startStallMeter() {
    stallMeter.startTimer();
  }

  long getToken() {
    return token;
  }

  /** Returns the node whose feed arrived last, or -1. */
  int getLeaderId() {
    return leaderId;
  }

  Leadership getLeadership() {
    return new Leadership(leaderId, term);
  }

  /** May be called from any thread. */
  boolean hasHeardLeaderWithin(long millis) {
    return leaderId >= 0 && environment.clock().getMonotonicMillis() - lastFeedMillis <= millis;
  }

  /** Returns the time until the next feed message is overdue, which is negative once it is. */
  long getMillisUntilFeedOverdue() {
    long maxIntervalMillis = config.timing().getIdleMillis() + config.timing().getTickMillis();
    return lastFeedMillis + maxIntervalMillis - environment.clock().getMonotonicMillis();
  }

  /** May be called from any thread. */
  boolean hasLeader() {
    return hasHeardLeaderWithin(LEADER_TIMEOUT_FACTOR * config.timing().electionTimeoutMillis());
  }

  void setReport(Supplier<NodeReport> report) {
    this.report = report;
  }

  void setInputDelay(LongSupplier inputDelayMillis) {
    this.inputDelayMillis = inputDelayMillis;
  }

  void setWarmUpCondition(BooleanSupplier isWarmedUp) {
    this.isWarmedUp = isWarmedUp;
  }

  /** Asks the leader to move this node's work and leadership to the others, permanently. */
  void announceTermination() {
    phase = NodePhase.TERMINATING;
    send();
  }

  void openQueues(int incarnation) {

    queues =
        Arrays.stream(ProposalKind.values())
            .map(kind -> new ProposalQueue(incarnation, kind))
            .toList();
  }

  /** Gives up the incarnation. The heartbeats now ask for a new one. */
  void closeQueues(UnavailableException cause) {
    List<ProposalQueue> closed = queues;
    queues = List.of();
    token = environment.random().nextLong();
    closed.forEach(queue -> queue.failAll(cause));
  }

  ProposalQueue getQueue(ProposalKind kind) {
    return queues.get(kind.getIndex());
  }

  /** Gives {@code slot} its command. All that one main loop task proposes goes in one message. */
  void propose(ProposalQueue.Slot slot, Command command) {
    slot.proposal = Proposal.create(slot.id, command);
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      environment.mainLoop().execute(this::flushProposals);
    }
  }

  private void flushProposals() {
    isFlushScheduled = false;
    for (ProposalQueue queue : queues) {
      if (queue.hasSendable()) {
        send();
        return;
      }
    }
  }

  /** Proposes a command that needs no chunk, and returns whether the sequencer accepted it. */
  CompletableFuture<Boolean> proposeCommand(Command command) {
    ProposalQueue.Slot slot = getQueue(ProposalKind.COMMAND).reserve();
    propose(slot, command);
    return slot.outcome;
  }

  /** Notes a feed message that has been applied as far as it could be. */
  void onFeed(int senderId, FeedMessage message, boolean isBehind) {
    int senderTerm = message.term();
    boolean hadLeader = hasLeader();
    if (senderTerm < term && hadLeader) {
      return;
    }
    boolean isNewLeader = senderTerm != term || !hadLeader;
    long nowMillis = environment.clock().getMonotonicMillis();
    if (!isNewLeader && message.sentMillis() < feedSentMillis) {
      // A later message has arrived by another path.
      return;
    }
    term = senderTerm;
    feedSentMillis = message.sentMillis();
    lastFeedMillis = nowMillis;
    leaderId = senderId;
    needsResend = isBehind;
    if (isNewLeader) {
      queues.forEach(ProposalQueue::rewind);
      send();
    } else if (isBehind && nowMillis - lastCatchUpRequestMillis >= CATCH_UP_REQUEST_MILLIS) {
      send();
    }
  }

  /** Called at least twice per heartbeat interval. */
  void tick() {
    long nowMillis = environment.clock().getMonotonicMillis();
    lastReport = report.get();
    if (phase == NodePhase.WARMING_UP && isWarmedUp.getAsBoolean()) {
      phase = NodePhase.READY;
    }
    for (ProposalQueue queue : queues) {
      if (queue.isStalledSince(nowMillis - RESEND_MILLIS)) {
        queue.rewind();
      }
    }
    if (nowMillis - lastSendMillis >= config.timing().getHeartbeatMillis() * 3 / 4) {
      send();
    }
  }

  /** Sends a heartbeat now. */
  void send() {
    lastSendMillis = environment.clock().getMonotonicMillis();
    boolean hasLeader = hasLeader();
    FeedReceipt receipt = new FeedReceipt(term, feedSentMillis, lastSendMillis - lastFeedMillis);
    List<Proposal> proposals = new ArrayList<>();
    if (hasLeader) {
      queues.forEach(queue -> queue.takeSendable(proposals, lastSendMillis));
    }
    ByteBuffer heartbeat =
        new Heartbeat(
                token,
                wallClock.readWallMillis(),
                Optional.of(receipt).filter(_ -> hasLeader),
                state.get().getEntryCount(),
                needsResend,
                phase,
                inputDelayMillis.getAsLong(),
                stallMeter.getStallPercent(),
                voterStatus.get(),
                lastReport,
                isDiskFull.getAsBoolean(),
                getRegistration(),
                proposals)
            .encode();
    if (needsResend) {
      // The next feed message shows whether the request was lost.
      needsResend = false;
      lastCatchUpRequestMillis = lastSendMillis;
    }
    if (hasLeader) {
      PeerChannel channel = proposals.isEmpty() ? PeerChannel.CONSENSUS : PeerChannel.PROPOSALS;
      network.send(leaderId, channel, heartbeat);
    } else {
      network.broadcast(PeerChannel.CONSENSUS, heartbeat);
    }
  }

  private Optional<Registration> getRegistration() {
    if (!queues.isEmpty() || phase == NodePhase.TERMINATING) {
      return Optional.empty();
    }
    int previous =
        state
            .get()
            .getMembership()
            .findByNodeId(config.nodeId())
            .map(Member::incarnation)
            .orElse(0);
    return Optional.of(new Registration(previous, config.addresses(), config.release()));
  }
}
