package dev.spillway.log.consensus.health;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.transport.Clock;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a follower when its leader has failed, and a leader when its quorum has. Silence counts
 * only time in which this replica ran, so its own pause causes no suspicion.
 */
public final class FailureDetector {
  private static final long ELECTION_MEMORY_MILLIS = 60_000;

  private final Clock clock;
  private final long tickMillis;
  private final RecentEvents elections;
  private final AdaptiveTimeout timeout;
  private final Map<VoterId, Long> lastResponseMillis = new HashMap<>();
  private long lastTickMillis;
  private long runningMillisAtTick;
  private int leaderTerm;
  private int leaderId = -1;
  private boolean isLeaderTrusted;
  private long lastAppendMillis;
  private long lastTrustMillis;

  public FailureDetector(Clock clock, LogConfig.Timing timing) {
    this.clock = clock;
    elections = new RecentEvents(clock, ELECTION_MEMORY_MILLIS);
    timeout = new AdaptiveTimeout(clock, timing.electionTimeoutMillis());
    tickMillis = timing.getTickMillis();
    lastTickMillis = clock.getMonotonicMillis();
  }

  /** Returns the delay until the next call, which is timed to meet the leader's timeout. */
  public long tick() {
    runningMillisAtTick = getRunningMillis();
    lastTickMillis = clock.getMonotonicMillis();
    long remainingMillis = getTimeoutMillis() - getLeaderSilenceMillis();
    return remainingMillis > 0 ? Math.min(remainingMillis, tickMillis) : tickMillis;
  }

  /** Notes entries or a heartbeat from the leader of the current or a later term. */
  public void recordAppend(int senderId, int term) {
    if (term != leaderTerm) {
      recordElection(term);
    }
    leaderId = senderId;
    lastAppendMillis = getRunningMillis();
    trustLeader();
  }

  /** Notes that the leader works, which may be this replica. */
  public void trustLeader() {
    isLeaderTrusted = true;
    lastTrustMillis = getRunningMillis();
  }

  public void recordElection(int term) {
    leaderTerm = term;
    elections.record();
  }

  /** Returns how many leaders have begun a term in the last minute. */
  public int countRecentLeaders() {
    return elections.count();
  }

  public void recordResponse(VoterId sender) {
    long nowMillis = getRunningMillis();
    if (lastResponseMillis.put(sender, nowMillis) == null) {
      lastResponseMillis
          .values()
          .removeIf(millis -> nowMillis - millis > 2 * timeout.getMaxMillis());
    }
  }

  /** Returns how many of {@code voters} have sent a response in the last {@code millis}. */
  public long countResponders(Collection<VoterId> voters, long millis) {
    long sinceMillis = getRunningMillis() - millis;
    return voters.stream()
        .filter(id -> lastResponseMillis.getOrDefault(id, sinceMillis) > sinceMillis)
        .count();
  }

  public boolean isLastLeader(int nodeId) {
    return nodeId == leaderId;
  }

  /** Gives up the leader until its next request. Returns false if that had been done already. */
  public boolean suspectLeader() {
    boolean wasTrusted = isLeaderTrusted;
    isLeaderTrusted = false;
    if (wasTrusted) {
      timeout.recordStall();
    }
    return wasTrusted;
  }

  /** After a restart of all voters, a leader is silent while its cold JVM replays the log. */
  public void expectReplay() {
    timeout.expectStalls();
  }

  public long getTimeoutMillis() {
    return timeout.getMillis();
  }

  public long getLeaderSilenceMillis() {
    return getRunningMillis() - lastTrustMillis;
  }

  /**
   * Hands the last leader's silence to its successor's sessions, once. One that caused the election
   * counts twice, because a majority has confirmed it. With the default timeouts, that node's work
   * then moves at the successor's first tick, unless the node answers before.
   */
  public void transferSilence(NodeSessions sessions) {
    if (leaderId >= 0) {
      long silenceMillis = getRunningMillis() - lastAppendMillis;
      long timeoutMillis = getTimeoutMillis();
      sessions
          .get(leaderId)
          .inheritSilence(silenceMillis < timeoutMillis ? silenceMillis : 2 * timeoutMillis);
      leaderId = -1;
    }
  }

  private long getRunningMillis() {
    return runningMillisAtTick
        + Math.min(clock.getMonotonicMillis() - lastTickMillis, tickMillis * 3 / 2);
  }
}
