package dev.spillway.log.consensus.leader;

import dev.spillway.codec.Format;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.health.NodeSession;
import dev.spillway.log.consensus.health.NodeSessions;
import dev.spillway.log.consensus.raft.MicroRaftInternals;
import dev.spillway.log.consensus.raft.RaftReplica;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.transport.Cancellable;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Packs proposals into timestamped Raft entries. Input waits for the entry in flight, so its
 * batches grow with the commit latency. So does a result that completes no window. Other proposals,
 * and the entry at each window boundary, do not.
 */
final class EntryAppender {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryAppender.class);
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_TIMER_NANOS = 200_000;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_ENTRY_BYTES = 512 << 10;

  /** The time that a new leader gives every reachable node to report its clock. */
  private static final long CLOCK_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LogEnvironment environment;
  private final RaftReplica replica;
  private final NodeSessions sessions;
  private final int term;
  private final int seedCount;
  private final InputRound round;
  private final ClusterClock clusterClock;
  private final long maxResultWaitNanos;
  private final ProposedResults results = new ProposedResults();
  private final ArrayDeque<Proposal> queue = new ArrayDeque<>();
  private final EntryByteBudget byteBudget = new EntryByteBudget();
  private @Nullable VoterId successor;
  private boolean isCampaignRequested;
  private boolean hasUrgentProposal;

  /** When the queued results and reports are due, if no entry of input has taken them by then. */
  private OptionalLong deadlineNanos = OptionalLong.empty();

  private int inFlightCount;
  private long lastTimeMillis;
  private long lastAppendNanos;
  private long earliestAppendNanos;
  private @Nullable Cancellable timer;
  private long timerNanos;
  private OptionalLong clockPollStartNanos = OptionalLong.empty();

  EntryAppender(
      LogConfig config, LogEnvironment environment, RaftReplica replica, NodeSessions sessions) {
    this.environment = environment;
    this.replica = replica;
    this.sessions = sessions;
    term = replica.getTerm();
    long entryIntervalNanos = TimeUnit.MILLISECONDS.toNanos(config.timing().entryIntervalMillis());
    round =
        new InputRound(
            entryIntervalNanos,
            TimeUnit.MILLISECONDS.toNanos(config.timing().chunkIntervalMillis()));
    maxResultWaitNanos = 2 * entryIntervalNanos;
    seedCount = config.seeds().size();
    long termStartNanos = environment.clock().getMonotonicNanos();
    clusterClock = new ClusterClock(replica.getState().getTimeMillis(), termStartNanos);
    earliestAppendNanos = termStartNanos;
    lastAppendNanos = earliestAppendNanos - MAX_IDLE_NANOS;
    replica.getState().getWindows().listVersionRepairs().forEach(this::add);
  }

  /** Queues a proposal. {@link #appendIfDue} must follow. */
  void add(Proposal proposal) {
    queue.add(proposal);
    if (ProposalId.getKind(proposal.id()) == ProposalKind.INPUT) {
      round.addProposal(
          ProposalId.getIncarnation(proposal.id()), environment.clock().getMonotonicNanos());
    } else if (proposal
        .findResultHeader()
        .map(header -> results.addChunk(header, replica.getState().getWindows()))
        .orElse(true)) {
      hasUrgentProposal = true;
    } else {
      limitWait(maxResultWaitNanos);
    }
  }

  private void limitWait(long waitNanos) {
    long dueNanos = environment.clock().getMonotonicNanos() + waitNanos;
    if (deadlineNanos.isEmpty() || dueNanos - deadlineNanos.getAsLong() < 0) {
      deadlineNanos = OptionalLong.of(dueNanos);
    }
  }

  void add(Command command) {
    queue.add(Proposal.create(ProposalId.LEADER, command));
    // Reports are frequent, and can share the next entry of input.
    if (command instanceof Command.Report) {
      limitWait(0);
    } else {
      hasUrgentProposal = true;
    }
  }

  /**
   * Appends a last entry, and asks {@code voter} to campaign as soon as it has received that. If it
   * lacks earlier entries, the transfer follows once those in flight have committed. The nodes send
   * their other proposals again to {@code voter}. If the transfer fails, appending resumes.
   */
  void handOver(VoterId voter) {
    if (successor == null) {
      LOGGER.info("handing over the leadership of term {} to node {}", term, voter.nodeId());
      successor = voter;
      advanceHandover();
    }
  }

  boolean isHandingOver() {
    return successor != null;
  }

  private void advanceHandover() {
    VoterId voter = successor;
    if (voter == null || inFlightCount == RaftReplica.MAX_IN_FLIGHT_COUNT) {
      return;
    }
    if (!isCampaignRequested) {
      hasUrgentProposal = true;
      appendIfDue();
      isCampaignRequested = true;
      replica.requestCampaign(voter);
    }
    if (inFlightCount == 0) {
      var _ =
          replica
              .getNode()
              .transferLeadership(voter)
              .whenCompleteAsync(
                  (_, _) -> {
                    successor = null;
                    isCampaignRequested = false;
                    appendIfDue();
                  },
                  environment.consensusLoop());
    }
  }

  void appendIfDue() {
    if (inFlightCount == RaftReplica.MAX_IN_FLIGHT_COUNT
        || isCampaignRequested
        || !replica.isLeader(term)) {
      return;
    }
    // The founder is the only voter at first, but all seeds are running.
    int majority =
        replica.getState().getClusterId() == 0
            ? seedCount / 2 + 1
            : replica.getNode().getCommittedMembers().getMajorityQuorumSize();
    OptionalLong offsetMillis =
        sessions.getClockOffsetMillis(majority, replica.getStateMachine().getClockOffsetMillis());
    long nowNanos = environment.clock().getMonotonicNanos();
    if (offsetMillis.isEmpty() || needsMoreClocks(offsetMillis.getAsLong(), nowNanos)) {
      return;
    }
    long medianMillis =
        Math.floorDiv(nowNanos, 1_000_000)
            + sessions.selectClockOffsetMillis(
                offsetMillis.getAsLong(),
                getNodeCount(),
                replica.getStateMachine().getClockOffsetMillis());
    long timeMillis = clusterClock.getTimeMillis(nowNanos, medianMillis);
    long waitNanos = Math.max(getWaitNanos(nowNanos, timeMillis), earliestAppendNanos - nowNanos);
    if (waitNanos <= 0) {
      clusterClock.recordEntry(nowNanos, medianMillis);
      append(nowNanos, timeMillis);
    } else if (timer == null || nowNanos + waitNanos + MIN_TIMER_NANOS < timerNanos) {
      setTimer(nowNanos, Math.max(waitNanos, MIN_TIMER_NANOS));
    }
  }

  /**
   * The first few heartbeats of a term may come from the only wrong clocks. Time cannot go back, so
   * one entry that is too far ahead would misdate all windows until the right clocks catch up.
   */
  private boolean needsMoreClocks(long offsetMillis, long nowNanos) {
    clockPollStartNanos = OptionalLong.of(clockPollStartNanos.orElse(nowNanos));
    return nowNanos - clockPollStartNanos.getAsLong() < CLOCK_POLL_NANOS
        && sessions.isClockDisputed(
            offsetMillis, getNodeCount(), replica.getStateMachine().getClockOffsetMillis());
  }

  private int getNodeCount() {
    SequencerState state = replica.getState();
    return state.getClusterId() == 0 ? seedCount : state.getMembership().getMembers().size();
  }

  private long getWaitNanos(long nowNanos, long timeMillis) {
    SequencerState state = replica.getState();
    long boundaryMillis =
        state.getWindows().getNextBoundary(Math.max(state.getTimeMillis(), lastTimeMillis));
    long boundaryNanos =
        TimeUnit.MILLISECONDS.toNanos(Math.min(boundaryMillis, timeMillis + 1_000) - timeMillis);
    if (byteBudget.isExceeded()) {
      // An overlapping request would repeat the large entry.
      return inFlightCount == 0 ? 0 : MAX_IDLE_NANOS;
    }
    if (hasUrgentProposal) {
      return 0;
    }
    if (inFlightCount > 0) {
      return boundaryNanos;
    }
    if (queue.isEmpty()) {
      return Math.min(boundaryNanos, lastAppendNanos + MAX_IDLE_NANOS - nowNanos);
    }
    // An open round takes the other proposals along.
    return Math.min(
        boundaryNanos,
        round.isOpen() ? round.getWaitNanos(nowNanos) : deadlineNanos.orElse(nowNanos) - nowNanos);
  }

  private void setTimer(long nowNanos, long waitNanos) {
    if (timer != null) {
      timer.cancel();
    }
    timerNanos = nowNanos + waitNanos;
    timer =
        environment
            .consensusLoop()
            .schedule(
                waitNanos,
                () -> {
                  timer = null;
                  appendIfDue();
                });
  }

  private void append(long nowNanos, long timeMillis) {
    List<Proposal> proposals = new ArrayList<>();
    for (int byteCount = 0;
        !queue.isEmpty()
            && byteCount < MAX_ENTRY_BYTES
            && queue.getFirst().command().remaining()
                <= byteBudget.getMaxProposalBytes() - byteCount; ) {
      proposals.add(queue.removeFirst());
      byteCount += proposals.getLast().command().remaining();
    }
    hasUrgentProposal = !queue.isEmpty();
    deadlineNanos = OptionalLong.empty();
    round.close();
    if (inFlightCount++ > 0) {
      MicroRaftInternals.allowOverlappingRequests(replica.getNode());
    }
    lastTimeMillis = timeMillis;
    lastAppendNanos = nowNanos;
    int level = replica.getState().getFeatureLevels().getCommittedLevel();
    int version = Format.SEQUENCER_ENTRY.getVersion(level);
    ByteBuffer entry = new SequencerEntry(version, Math.max(0, timeMillis), proposals).encode();
    byteBudget.recordEntry(entry.remaining());
    var _ =
        replica
            .getNode()
            .replicate(entry)
            .whenCompleteAsync(
                (_, failure) -> finish(proposals, failure), environment.consensusLoop());
  }

  private void finish(List<Proposal> proposals, @Nullable Throwable failure) {
    inFlightCount--;
    proposals.forEach(proposal -> proposal.findResultHeader().ifPresent(results::removeChunk));
    if (failure != null) {
      queue.clear();
      results.clear();
      hasUrgentProposal = false;
      lastTimeMillis = 0;
      round.close();
      sessions.getAll().forEach(NodeSession::clearQueuedIds);
      earliestAppendNanos = environment.clock().getMonotonicNanos() + RETRY_NANOS;
    }
    advanceHandover();
    appendIfDue();
  }
}
