package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.Clock;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a follower when its leader has failed, and a leader when its quorum has. Silence counts
 * only time in which this replica ran, so its own pause causes no suspicion.
 */
final class FailureDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);

  private final Clock clock;
  private final FailureTimeout timeout;
  private final long tickMillis;
  private final Deque<Long> electionMillis = new ArrayDeque<>();
  private final Map<VoterId, Long> lastResponseMillis = new HashMap<>();
  private long lastTickMillis;
  private long runningMillisAtTick;
  private int leaderTerm;
  private int leaderId = -1;
  private boolean isLeaderTrusted;
  private long lastAppendMillis;

  /** The leader's node may outlive its leadership, as when only its Raft log has stalled. */
  private long lastLeaderNodeMillis;

  private long leaderNodeGraceMillis = Long.MAX_VALUE;

  private boolean isLeaderUnstable;

  FailureDetector(Clock clock, LogConfig.Timing timing) {
    this.clock = clock;
    timeout = new FailureTimeout(clock, timing.electionTimeoutMillis());
    tickMillis = timing.getTickMillis();
    lastTickMillis = clock.getMonotonicMillis();
  }

  /** Returns the delay until the next call, which is timed to meet the leader's timeout. */
  long tick(SequencerState state) {
    runningMillisAtTick = getRunningMillis();
    lastTickMillis = clock.getMonotonicMillis();
    long remainingMillis = getTimeoutMillis(state) - getLeaderSilenceMillis();
    return remainingMillis > 0 ? Math.min(remainingMillis, tickMillis) : tickMillis;
  }

  /** Notes entries or a heartbeat from the leader of the current or a later term. */
  void recordAppend(int senderId, int term) {
    if (term != leaderTerm) {
      recordElection(term);
      isLeaderUnstable = false;
    } else if (timeout.recordGap(getLeaderSilenceMillis())) {
      LOGGER.info("the leader, node {}, was silent for {} ms", senderId, getLeaderSilenceMillis());
    }
    leaderId = senderId;
    isLeaderTrusted = true;
    leaderNodeGraceMillis = Long.MAX_VALUE;
    lastAppendMillis = getRunningMillis();
    recordHeartbeat(senderId);
  }

  void recordElection(int term) {
    leaderTerm = term;
    electionMillis.add(clock.getMonotonicMillis());
  }

  /** Notes a message that shows {@code nodeId} to be running. */
  void recordHeartbeat(int nodeId) {
    if (isLastLeader(nodeId)) {
      lastLeaderNodeMillis = getRunningMillis();
    }
  }

  void recordResponse(VoterId sender) {
    long nowMillis = getRunningMillis();
    if (lastResponseMillis.put(sender, nowMillis) == null) {
      lastResponseMillis
          .values()
          .removeIf(millis -> nowMillis - millis > 2 * timeout.getMaxMillis());
    }
  }

  /** Returns how many of {@code voters} have sent a response in the last {@code millis}. */
  long countResponders(Collection<VoterId> voters, long millis) {
    long sinceMillis = getRunningMillis() - millis;
    return voters.stream()
        .filter(id -> lastResponseMillis.getOrDefault(id, sinceMillis) > sinceMillis)
        .count();
  }

  boolean isLastLeader(int nodeId) {
    return nodeId == leaderId;
  }

  /** Has the successor fence the last leader's node unless it is heard within {@code millis}. */
  void limitLeaderGrace(long millis) {
    leaderNodeGraceMillis = Math.min(leaderNodeGraceMillis, millis);
  }

  /** Notes that {@code nodeId} has stepped down because of its links. */
  void recordUnstableLeader(int nodeId) {
    isLeaderUnstable = isLastLeader(nodeId);
  }

  long getMaxTimeoutMillis() {
    return timeout.getMaxMillis();
  }

  /** Gives up the leader until its next request. Returns false if that had been done already. */
  boolean distrustLeader() {
    boolean wasTrusted = isLeaderTrusted;
    isLeaderTrusted = false;
    return wasTrusted;
  }

  long getTimeoutMillis(SequencerState state) {
    long sinceMillis = clock.getMonotonicMillis() - FailureTimeout.MEMORY_MILLIS;
    while (!electionMillis.isEmpty() && electionMillis.getFirst() < sinceMillis) {
      electionMillis.removeFirst();
    }
    return timeout.getMillis(state, electionMillis.size());
  }

  long getLeaderSilenceMillis() {
    return getRunningMillis() - lastAppendMillis;
  }

  /** Hands what is known about the last leader's node to its successor's sessions, once. */
  void transferSuspicion(NodeSessions sessions, UnstableLinkPolicy links) {
    if (leaderId >= 0) {
      NodeSession session = sessions.get(leaderId);
      session.inheritSilence(getRunningMillis() - lastLeaderNodeMillis);
      session.limitGrace(leaderNodeGraceMillis);
      if (isLeaderUnstable) {
        links.inheritInstability(leaderId);
      }
      leaderId = -1;
    }
  }

  private long getRunningMillis() {
    return runningMillisAtTick
        + Math.min(clock.getMonotonicMillis() - lastTickMillis, tickMillis * 3 / 2);
  }
}
