package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.ConsensusMessage.Heartbeat;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.PeerChannel;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftNode;
import io.microraft.report.RaftGroupMembers;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the Raft group at full strength, one change at a time: removes the ids of restarted nodes,
 * replaces voters that stay silent or are leaving, and promotes learners once they have caught up.
 */
final class VoterManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoterManager.class);
  private static final long REPLACEMENT_TIMEOUT_MILLIS = 3_000;
  private static final long LEARNER_TIMEOUT_MILLIS = 20_000;
  private static final long MAX_LEARNER_LAG = 32;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final RaftReplica replica;
  private final RaftNode raft;
  private final NodeSessions sessions;
  private final int term;
  private int invitationCount;
  private @Nullable VoterId invited;
  private long invitedMillis;
  private boolean isLearnerCaughtUp;
  private boolean isChanging;
  private boolean isSettled;

  VoterManager(
      LogConfig config, LogEnvironment environment, RaftReplica replica, NodeSessions sessions) {
    this.config = config;
    this.environment = environment;
    this.replica = replica;
    this.sessions = sessions;
    raft = replica.getNode();
    term = raft.getTerm().getTerm();
    invitedMillis = environment.clock().getMonotonicMillis();
  }

  /** Returns whether the last {@link #step} found nothing to change. */
  boolean isSettled() {
    return isSettled;
  }

  List<Integer> getVoterNodeIds() {
    return getVoters().stream().map(VoterId::nodeId).toList();
  }

  /** Returns whether a committed or pending configuration has an id of {@code nodeId}. */
  boolean hasMemberOn(int nodeId) {
    return Stream.of(raft.getCommittedMembers(), raft.getEffectiveMembers())
        .flatMap(members -> VoterId.castAll(members.getMembers()).stream())
        .anyMatch(id -> id.nodeId() == nodeId);
  }

  boolean isComplete() {
    return isSettled && getVoters().size() >= getTargetCount();
  }

  void step() {
    RaftGroupMembers members = raft.getCommittedMembers();
    if (isChanging || members.getLogIndex() != raft.getEffectiveMembers().getLogIndex()) {
      return;
    }
    List<VoterId> all = VoterId.castAll(members.getMembers());
    dismissOutsiders(all);
    isSettled = !(removeStale(all) || advanceLearner(all) || removeSurplus() || invite(all));
  }

  private List<VoterId> getVoters() {
    return VoterId.castAll(raft.getCommittedMembers().getVotingMembers());
  }

  private int getTargetCount() {
    SequencerState state = replica.getState();
    int nodeCount =
        state.getClusterId() == 0
            ? config.seeds().size()
            : state.getMembership().getPermanentCount();
    return nodeCount >= 5 ? 5 : Math.min(nodeCount, 3);
  }

  /** An id from this or an earlier term that is not a member now can never become one. */
  private void dismissOutsiders(List<VoterId> members) {
    for (NodeSession session : sessions.getAll()) {
      findHeartbeat(session.getNodeId())
          .flatMap(heartbeat -> heartbeat.voter().id())
          .filter(id -> id.getTerm() <= term && !members.contains(id) && !id.equals(invited))
          .ifPresent(id -> send(id.nodeId(), new ConsensusMessage.Dismissal(id)));
    }
  }

  /** Two voters stay two: with one, a single lost disk would lose everything. */
  private boolean removeStale(List<VoterId> members) {
    List<VoterId> voters = getVoters();
    for (VoterId id : members) {
      boolean isStale =
          findHeartbeat(id.nodeId())
              .filter(heartbeat -> !heartbeat.voter().isRunningAs(id))
              .isPresent();
      if (isStale && !isOwn(id) && (voters.size() > 2 || !voters.contains(id))) {
        change(id, MembershipChangeMode.REMOVE_MEMBER);
        return true;
      }
    }
    return false;
  }

  private boolean advanceLearner(List<VoterId> members) {
    List<VoterId> voters = getVoters();
    VoterId learner = members.stream().filter(id -> !voters.contains(id)).findFirst().orElse(null);
    if (learner == null) {
      return false;
    }
    if (isSilent(learner)
        || isDraining(learner.nodeId())
        || getInvitationAgeMillis() > LEARNER_TIMEOUT_MILLIS) {
      change(learner, MembershipChangeMode.REMOVE_MEMBER);
    } else if (isLearnerCaughtUp) {
      change(learner, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
    } else {
      var _ =
          raft.getReport()
              .thenAccept(
                  report -> {
                    long matchIndex =
                        report
                            .getResult()
                            .getLog()
                            .getFollowerMatchIndices()
                            .getOrDefault(learner, 0L);
                    isLearnerCaughtUp =
                        matchIndex > 0 && matchIndex + MAX_LEARNER_LAG >= report.getCommitIndex();
                  });
    }
    return true;
  }

  private boolean removeSurplus() {
    List<VoterId> voters = getVoters();
    if (voters.size() <= getTargetCount()) {
      return false;
    }
    Comparator<VoterId> unfitness =
        Comparator.comparing((VoterId id) -> isDraining(id.nodeId()))
            .thenComparing(this::isSilent)
            .thenComparing(id -> !isOwn(id));
    VoterId worst = Collections.max(voters, unfitness);
    if (isOwn(worst)) {
      track(raft.transferLeadership(Collections.min(voters, unfitness)));
    } else {
      change(worst, MembershipChangeMode.REMOVE_MEMBER);
    }
    return true;
  }

  private boolean invite(List<VoterId> members) {
    if (invited != null && getInvitationAgeMillis() > REPLACEMENT_TIMEOUT_MILLIS) {
      invited = null;
    }
    if (invited == null) {
      long fitCount =
          getVoters().stream().filter(id -> !isSilent(id) && !isDraining(id.nodeId())).count();
      List<Integer> candidates = fitCount < getTargetCount() ? listCandidates(members) : List.of();
      if (candidates.isEmpty()) {
        return false;
      }
      // Rotating keeps one node that cannot start Raft from blocking the others.
      invited =
          VoterId.create(
              candidates.get(invitationCount % candidates.size()), term, ++invitationCount);
      invitedMillis = environment.clock().getMonotonicMillis();
    }
    VoterId id = invited;
    if (findHeartbeat(id.nodeId())
        .filter(heartbeat -> heartbeat.voter().isRunningAs(id))
        .isPresent()) {
      // MicroRaft probes a new follower backwards one entry at a time; a snapshot shortens the way.
      replica.takeSnapshotIfSafe();
      change(id, MembershipChangeMode.ADD_LEARNER);
      invited = null;
    } else {
      findHeartbeat(id.nodeId())
          .map(heartbeat -> new ConsensusMessage.Invitation(id, heartbeat.voter().startNanos()))
          .ifPresent(invitation -> send(id.nodeId(), invitation));
    }
    return true;
  }

  private List<Integer> listCandidates(List<VoterId> members) {
    return sessions.getAll().stream()
        .map(NodeSession::getNodeId)
        .filter(nodeId -> findHeartbeat(nodeId).filter(Heartbeat::hasLeader).isPresent())
        .filter(nodeId -> members.stream().noneMatch(id -> id.nodeId() == nodeId))
        .filter(nodeId -> !isDraining(nodeId))
        .toList();
  }

  private void change(VoterId id, MembershipChangeMode mode) {
    LOGGER.info("Raft membership: {} {}", mode, id.getId());
    isLearnerCaughtUp = false;
    track(raft.changeMembership(id, mode, raft.getCommittedMembers().getLogIndex()));
  }

  boolean isChanging() {
    return isChanging;
  }

  /** The next step repeats a change that failed. */
  private void track(CompletableFuture<?> change) {
    isChanging = true;
    var _ = change.whenComplete((_, _) -> isChanging = false);
  }

  private Optional<Heartbeat> findHeartbeat(int nodeId) {
    return sessions.get(nodeId).findHeartbeat(config.timing().nodeTimeoutMillis());
  }

  private long getInvitationAgeMillis() {
    return environment.clock().getMonotonicMillis() - invitedMillis;
  }

  private boolean isOwn(VoterId id) {
    return id.equals(raft.getLocalEndpoint());
  }

  private boolean isSilent(VoterId id) {
    return sessions.get(id.nodeId()).getSilenceMillis() > REPLACEMENT_TIMEOUT_MILLIS;
  }

  /** A node that has left, or has not joined yet, counts as draining. */
  private boolean isDraining(int nodeId) {
    SequencerState state = replica.getState();
    return state.getClusterId() == 0
        ? !config.seeds().containsKey(nodeId)
        : state.getMembership().findByNodeId(nodeId).map(Member::isDraining).orElse(true);
  }

  private void send(int nodeId, ConsensusMessage message) {
    environment.network().send(nodeId, PeerChannel.CONSENSUS, message.encode());
  }
}
