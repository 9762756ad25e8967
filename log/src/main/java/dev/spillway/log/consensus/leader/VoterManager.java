package dev.spillway.log.consensus.leader;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.health.NodeSession;
import dev.spillway.log.consensus.health.NodeSessions;
import dev.spillway.log.consensus.message.ConsensusMessage;
import dev.spillway.log.consensus.message.ConsensusMessage.Heartbeat;
import dev.spillway.log.consensus.message.ConsensusMessage.Invitation;
import dev.spillway.log.consensus.raft.RaftReplica;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.membership.PlacementPolicy;
import dev.spillway.transport.PeerChannel;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftNode;
import io.microraft.report.RaftGroupMembers;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the Raft group at full strength, one change at a time: removes the ids of restarted nodes,
 * replaces voters that stay silent or are leaving, spreads the votes over the zones, and promotes
 * learners once they have caught up. Each removal of a voter must pass {@link #isRemovalSafe}.
 *
 * <p>Beside a learner, a group of four or five voters loses none, except for the one of five that
 * is on the learner's node. {@code LogComparison} relies on that.
 */
final class VoterManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoterManager.class);
  private static final long REPLACEMENT_TIMEOUT_MILLIS = 3_000;
  private static final long LEARNER_TIMEOUT_MILLIS = 20_000;
  private static final long MAX_LEARNER_LAG = 32;

  /** A node that failed to become a voter gets no preference for its zone for this long. */
  private static final long CANDIDATE_BACKOFF_MILLIS = 60_000;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final RaftReplica replica;
  private final RaftNode raft;
  private final NodeSessions sessions;
  private final int term;
  private final Map<VoterId, Long> removalDueMillisById = new HashMap<>();
  private final Map<Integer, Long> backoffEndMillisByNodeId = new HashMap<>();
  private int invitationCount;
  private @Nullable VoterId invited;
  private long invitedMillis;
  private long learnerStartedMillis = Long.MIN_VALUE;

  /** The learner that replaces a stale voter on the same node, until it runs. */
  private @Nullable Invitation replacement;

  /** By node id, the start time of the run that did not accept its replacement. */
  private final Map<Integer, Long> failedStartNanos = new HashMap<>();

  private boolean isLearnerCaughtUp;
  private boolean isChanging;
  private boolean isSettled;
  private Membership settledMembership = Membership.EMPTY;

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

  /** Returns whether the last {@link #step} found nothing to change for the present members. */
  boolean isSettled() {
    Membership membership = replica.getState().getMembership();
    return isSettled
        && settledMembership.getPermanentCount() == membership.getPermanentCount()
        && settledMembership.getPlacement().hasSameZones(membership.getPlacement());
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
    return isSettled && hasTargetCount();
  }

  boolean hasTargetCount() {
    return getVoters().size() >= getTargetCount();
  }

  void step() {
    RaftGroupMembers members = raft.getCommittedMembers();
    if (isChanging || members.getLogIndex() != raft.getEffectiveMembers().getLogIndex()) {
      return;
    }
    List<VoterId> all = VoterId.castAll(members.getMembers());
    removeNonMembers(all);
    removalDueMillisById.keySet().retainAll(all);
    settledMembership = replica.getState().getMembership();
    isSettled =
        !(advanceReplacement(all)
            || removeStale(all)
            || advanceLearner(all)
            || removeSurplus()
            || invite(all)
            || unblockStale()
            || addAbsentVoter());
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
  private void removeNonMembers(List<VoterId> members) {
    for (NodeSession session : sessions.getAll()) {
      findHeartbeat(session.getNodeId())
          .flatMap(heartbeat -> heartbeat.voter().id())
          .filter(id -> id.getTerm() <= term && !members.contains(id) && !id.equals(invited))
          .ifPresent(id -> send(id.nodeId(), new ConsensusMessage.RemoveVoterRequest(id)));
    }
  }

  /**
   * Returns whether the other voters have a running majority, and whether enough of them answer to
   * resume after they lose it. The removal of a silent voter makes neither harder.
   */
  private boolean isRemovalSafe(VoterId id) {
    List<VoterId> others = getVoters().stream().filter(other -> !other.equals(id)).toList();
    // A delayed heartbeat can come from a voter that had failed before the removal became due.
    long dueMillis =
        removalDueMillisById.computeIfAbsent(id, _ -> environment.clock().getMonotonicMillis());
    long runningCount =
        others.stream().filter(other -> isOwn(other) || isRunningAfter(other, dueMillis)).count();
    long absentCount =
        others.stream()
            .filter(other -> !isOwn(other) && findHeartbeat(other.nodeId()).isEmpty())
            .count();
    return 2 * runningCount > others.size()
        && (isSilent(id) || absentCount <= (others.size() >= 5 || isReplaceable(id) ? 1 : 0));
  }

  /** Returns whether {@code id} is a stale one of five voters, whose node is to keep its vote. */
  private boolean isReplaceable(VoterId id) {
    return getVoters().size() == 5
        && getTargetCount() == 5
        && isStale(id)
        && !isDraining(id.nodeId())
        && !Objects.equals(failedStartNanos.get(id.nodeId()), getStartNanos(id));
  }

  private long getStartNanos(VoterId id) {
    return findHeartbeat(id.nodeId()).orElseThrow().voter().startNanos();
  }

  /** Adds the node's next id first, so that each configuration names all five nodes. */
  private void startReplacement(VoterId stale) {
    VoterId id = VoterId.create(stale.nodeId(), term, ++invitationCount);
    replacement = new Invitation(id, getStartNanos(stale));
    invited = null;
    invitedMillis = environment.clock().getMonotonicMillis();
    addLearner(id);
  }

  /** Removes the stale voter, and only then invites the learner, which deletes the voter's log. */
  private boolean advanceReplacement(List<VoterId> members) {
    if (replacement == null) {
      return false;
    }
    VoterId id = replacement.id();
    if (!members.contains(id) || isRunning(id)) {
      learnerStartedMillis = environment.clock().getMonotonicMillis();
      replacement = null;
      return false;
    }
    if (getInvitationAgeMillis() > REPLACEMENT_TIMEOUT_MILLIS) {
      failedStartNanos.put(id.nodeId(), replacement.startNanos());
      replacement = null;
      return false;
    }
    Optional<VoterId> stale =
        getVoters().stream().filter(voter -> voter.nodeId() == id.nodeId()).findFirst();
    if (stale.isPresent()) {
      if (isRemovalSafe(stale.get())) {
        change(stale.get(), MembershipChangeMode.REMOVE_MEMBER);
      }
    } else if (findHeartbeat(id.nodeId()).filter(Heartbeat::hasLeader).isPresent()) {
      send(id.nodeId(), replacement);
    }
    return true;
  }

  private void addLearner(VoterId id) {
    // MicroRaft probes a new follower backwards one entry at a time; a snapshot shortens the way.
    replica.takeSnapshotIfSafe();
    change(id, MembershipChangeMode.ADD_LEARNER);
  }

  /**
   * Removes a learner that does not run, or gives it the fifth vote as {@link #addAbsentVoter}
   * does.
   */
  private void retireLearner(VoterId id) {
    boolean isPromoted = lacksFifthVoter() && !isDraining(id.nodeId());
    change(
        id,
        isPromoted
            ? MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER
            : MembershipChangeMode.REMOVE_MEMBER);
  }

  private boolean lacksFifthVoter() {
    return getVoters().size() == 4 && getTargetCount() == 5;
  }

  /** Two voters stay two: with one, a single lost disk would lose everything. */
  private boolean removeStale(List<VoterId> members) {
    List<VoterId> voters = getVoters();
    boolean mustKeepVoters =
        voters.size() <= 2 || (members.size() > voters.size() && voters.size() >= 4);
    for (VoterId id : members) {
      if (isStale(id) && !voters.contains(id)) {
        retireLearner(id);
        return true;
      }
      if (isStale(id) && !mustKeepVoters && isRemovalSafe(id)) {
        if (isReplaceable(id)) {
          startReplacement(id);
        } else {
          change(id, MembershipChangeMode.REMOVE_MEMBER);
        }
        return true;
      }
    }
    return false;
  }

  /** Removes a silent voter that no node can replace, if it keeps a stale id in the group. */
  private boolean unblockStale() {
    List<VoterId> voters = getVoters();
    if (voters.stream().noneMatch(this::isStale)) {
      return false;
    }
    voters.stream()
        .filter(id -> isSilent(id) && isRemovalSafe(id))
        .findFirst()
        .ifPresent(id -> change(id, MembershipChangeMode.REMOVE_MEMBER));
    return true;
  }

  /**
   * Gives a silent node the fifth vote, under an id that it treats as lost. Four voters and five
   * both commit with three, but four resume only if all of them return.
   */
  private boolean addAbsentVoter() {
    if (!lacksFifthVoter()) {
      return false;
    }
    Optional<Integer> absentId =
        replica.getState().getMembership().getMembers().stream()
            .map(Member::nodeId)
            .filter(nodeId -> isSilent(nodeId) && !isDraining(nodeId) && !hasMemberOn(nodeId))
            .findFirst();
    absentId.ifPresent(
        nodeId ->
            change(
                VoterId.create(nodeId, term, ++invitationCount),
                MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER));
    return absentId.isPresent();
  }

  private boolean advanceLearner(List<VoterId> members) {
    List<VoterId> voters = getVoters();
    VoterId learner = members.stream().filter(id -> !voters.contains(id)).findFirst().orElse(null);
    if (learner == null) {
      return false;
    }
    if (isSilent(learner) || hasDiskFailure(learner.nodeId())) {
      retireLearner(learner);
    } else if (isDraining(learner.nodeId()) || getInvitationAgeMillis() > LEARNER_TIMEOUT_MILLIS) {
      startBackoff(learner);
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
    // Failed voters leave first, so a draining one stays until a running node replaces it.
    List<Integer> fitNodeIds = listFitVoterNodeIds();
    Comparator<VoterId> bestFirst =
        Comparator.comparing((VoterId id) -> isSilent(id))
            .thenComparing(id -> hasDiskFailure(id.nodeId()))
            .thenComparing(id -> isDraining(id.nodeId()))
            .thenComparingInt(
                id ->
                    getPlacement().isZoned()
                        ? getPlacement().countInZone(id.nodeId(), fitNodeIds)
                        : 0)
            .thenComparing(id -> !isOwn(id));
    VoterId worst = Collections.max(voters, bestFirst);
    if (!isRemovalSafe(worst)) {
      return true;
    }
    if (isOwn(worst)) {
      track(raft.transferLeadership(Collections.min(voters, bestFirst)));
    } else {
      change(worst, MembershipChangeMode.REMOVE_MEMBER);
    }
    return true;
  }

  private boolean invite(List<VoterId> members) {
    if (invited != null && getInvitationAgeMillis() > REPLACEMENT_TIMEOUT_MILLIS) {
      startBackoff(invited);
      invited = null;
    }
    if (invited == null) {
      List<Integer> candidates = selectCandidates(members);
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
    if (isRunning(id)) {
      addLearner(id);
      learnerStartedMillis = environment.clock().getMonotonicMillis();
      invited = null;
    } else {
      findHeartbeat(id.nodeId())
          .map(heartbeat -> new Invitation(id, heartbeat.voter().startNanos()))
          .ifPresent(invitation -> send(id.nodeId(), invitation));
    }
    return true;
  }

  /**
   * Returns the nodes to invite: for a missing vote, or for one that moves out of the fullest zone.
   * {@link #removeSurplus} completes such a move.
   */
  private List<Integer> selectCandidates(List<VoterId> members) {
    PlacementPolicy placement = getPlacement();
    List<Integer> fitNodeIds = listFitVoterNodeIds();
    boolean isVoteMissing = fitNodeIds.size() < getTargetCount();
    if (!placement.isZoned()) {
      return isVoteMissing ? listCandidates(members) : List.of();
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    backoffEndMillisByNodeId.values().removeIf(endMillis -> endMillis <= nowMillis);
    List<Integer> preferredIds =
        listCandidates(members).stream()
            .filter(nodeId -> !backoffEndMillisByNodeId.containsKey(nodeId))
            .filter(nodeId -> isVoteMissing || placement.improvesSpread(nodeId, fitNodeIds))
            .toList();
    return isVoteMissing && preferredIds.isEmpty()
        ? listCandidates(members)
        : placement.filterEmptiestZones(preferredIds, fitNodeIds);
  }

  private List<Integer> listFitVoterNodeIds() {
    return getVoterNodeIds().stream()
        .filter(nodeId -> !isSilent(nodeId) && !hasDiskFailure(nodeId) && !isDraining(nodeId))
        .toList();
  }

  private void startBackoff(VoterId id) {
    backoffEndMillisByNodeId.put(
        id.nodeId(), environment.clock().getMonotonicMillis() + CANDIDATE_BACKOFF_MILLIS);
  }

  private PlacementPolicy getPlacement() {
    return replica.getState().getMembership().getPlacement();
  }

  private List<Integer> listCandidates(List<VoterId> members) {
    return sessions.getAll().stream()
        .map(NodeSession::getNodeId)
        .filter(nodeId -> findHeartbeat(nodeId).filter(Heartbeat::hasLeader).isPresent())
        .filter(nodeId -> members.stream().noneMatch(id -> id.nodeId() == nodeId))
        .filter(nodeId -> !isDraining(nodeId) && !hasDiskFailure(nodeId))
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
    return isSilent(id.nodeId());
  }

  private boolean isSilent(int nodeId) {
    return nodeId != config.nodeId()
        && sessions.get(nodeId).getSilenceMillis() > REPLACEMENT_TIMEOUT_MILLIS;
  }

  private boolean isRunningAfter(VoterId id, long millis) {
    return isRunning(id)
        && findHeartbeat(id.nodeId()).filter(last -> isSentAfter(last, millis)).isPresent();
  }

  private boolean isRunning(VoterId id) {
    return findHeartbeat(id.nodeId()).filter(last -> last.voter().isRunningAs(id)).isPresent();
  }

  /**
   * Returns whether the node has given up {@code id}, and could run Raft under a new one. A delayed
   * heartbeat from before {@code id} started does not show that.
   */
  private boolean isStale(VoterId id) {
    return !isOwn(id)
        && !isRunning(id)
        && findHeartbeat(id.nodeId())
            .filter(
                last -> last.voter().isDiskWritable() && isSentAfter(last, learnerStartedMillis))
            .isPresent();
  }

  /** Returns whether {@code heartbeat} was sent in this term, after the leader's {@code millis}. */
  private boolean isSentAfter(Heartbeat heartbeat, long millis) {
    return heartbeat
        .receipt()
        .filter(receipt -> receipt.term() == term && receipt.sentMillis() > millis)
        .isPresent();
  }

  private boolean hasDiskFailure(int nodeId) {
    return findHeartbeat(nodeId).filter(last -> !last.voter().isDiskWritable()).isPresent();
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
