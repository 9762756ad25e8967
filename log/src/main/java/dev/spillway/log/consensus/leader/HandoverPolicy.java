package dev.spillway.log.consensus.leader;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.consensus.health.NodeSessions;
import dev.spillway.log.consensus.health.SlownessDetector;
import dev.spillway.log.consensus.message.ConsensusMessage.Heartbeat;
import dev.spillway.log.consensus.message.NodePhase;
import dev.spillway.log.consensus.raft.RaftReplica;
import dev.spillway.log.consensus.raft.VoterProbes;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Decides when a slow, terminating or partly partitioned leader hands over, and to whom. */
final class HandoverPolicy {
  /**
   * The least time in office is this, doubled for each recent leader. It limits the handovers if
   * the leader's own duties are what makes it slow.
   */
  private static final long MIN_TENURE_MILLIS = 250;

  private static final int MAX_TENURE_DOUBLINGS = 7;

  /** Voters notice a failed voter at different times, which must not count as a partition. */
  private static final long MIN_PARTITION_MILLIS = 1_000;

  /** A dedicated leader may be slow for this long, until it has lost its work and is compiled. */
  private static final long DEDICATION_MILLIS = 5_000;

  private final int nodeId;
  private final RaftReplica replica;
  private final NodeSessions sessions;
  private final SlownessDetector slowness;
  private final long timeoutMillis;
  private final long minPartitionMillis;
  private long remainingTenureMillis;
  private long tenureMillis;
  private long partitionMillis;

  HandoverPolicy(LogConfig config, RaftReplica replica, NodeSessions sessions) {
    this.replica = replica;
    this.sessions = sessions;
    nodeId = config.nodeId();
    timeoutMillis = config.timing().nodeTimeoutMillis();
    slowness = new SlownessDetector(timeoutMillis, false);
    int leaderCount = replica.getElections().getDetector().countRecentLeaders();
    remainingTenureMillis = MIN_TENURE_MILLIS << Math.min(leaderCount, MAX_TENURE_DOUBLINGS);
    // Packet loss on all links looks like a series of short partitions, which no leader escapes.
    minPartitionMillis = Math.max(MIN_PARTITION_MILLIS, remainingTenureMillis);
  }

  /** Measures the last {@code elapsedMillis}, and returns the voter that should lead instead. */
  Optional<VoterId> update(long elapsedMillis, boolean isLeaderSlow) {
    VoterProbes probes = replica.getProbes();
    List<VoterId> others =
        replica.listOtherVoters().stream()
            .filter(id -> probes.getQuorumMillis(id) < timeoutMillis)
            .toList();
    long limitMillis =
        SlownessDetector.computeLimitMillis(others.stream().mapToLong(probes::getQuorumMillis));
    boolean isCommitSlow =
        slowness.record(probes.getOwnQuorumMillis() > limitMillis, elapsedMillis);
    remainingTenureMillis -= elapsedMillis;

    // A node that the leader does not reach cannot serve.
    int ownCount = probes.getOwnReachableCount();
    List<VoterId> candidates =
        others.stream()
            .filter(id -> probes.isReachable(id) && !isTerminating(id.nodeId()))
            .toList();
    int bestCount = candidates.stream().mapToInt(probes::getReachableCount).max().orElse(0);
    List<VoterId> successors =
        candidates.stream().filter(id -> probes.getReachableCount(id) == bestCount).toList();
    partitionMillis =
        bestCount > probes.getOwnConnectedCount() ? partitionMillis + elapsedMillis : 0;

    Membership membership = replica.getState().getMembership();
    boolean isSuccessorHealthy = successors.stream().anyMatch(id -> isWarm(membership, id));
    tenureMillis += elapsedMillis;
    boolean hasLostWork =
        isLeaderSlow && (!membership.hasDedicatedLeader() || tenureMillis >= DEDICATION_MILLIS);
    boolean isDue =
        isTerminating(nodeId)
            || (remainingTenureMillis <= 0
                && !replica.isRecovering()
                && bestCount >= ownCount
                && (isCommitSlow
                    || (hasLostWork && isSuccessorHealthy)
                    || partitionMillis >= minPartitionMillis));
    return successors.stream()
        .filter(_ -> isDue)
        .min(
            Comparator.comparing((VoterId id) -> !isWarm(membership, id))
                .thenComparingLong(id -> probes.getQuorumMillis(id) + getStallPercent(id)));
  }

  /** A percent is 0.1 ms per wake-up, and a window needs about ten wake-ups of the leader. */
  private int getStallPercent(VoterId id) {
    return sessions
        .get(id.nodeId())
        .findHeartbeat(timeoutMillis)
        .map(Heartbeat::stallPercent)
        .orElse(0);
  }

  private boolean isTerminating(int candidateId) {
    return sessions
        .get(candidateId)
        .findHeartbeat(timeoutMillis)
        .filter(heartbeat -> heartbeat.phase() == NodePhase.TERMINATING)
        .isPresent();
  }

  private static boolean isWarm(Membership membership, VoterId id) {
    return membership
        .findByNodeId(id.nodeId())
        .filter(Member::isActive)
        .filter(Member::isWarm)
        .isPresent();
  }
}
