package dev.spillway.log.consensus.raft;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.health.FailureDetector;
import dev.spillway.log.consensus.message.ConsensusMessage.StepDown;
import dev.spillway.log.consensus.store.VoterId;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.VoteResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica campaigns, yields to another candidate or gives up its leadership, in
 * place of MicroRaft's timeouts. MicroRaft still grants and counts the votes.
 */
public final class ElectionDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ElectionDriver.class);

  private final LogEnvironment environment;
  private final RaftReplica replica;
  private final ScaledTime time;
  private final FailureDetector detector;
  private final CandidateOrder candidates;

  ElectionDriver(
      LogConfig.Timing timing, LogEnvironment environment, RaftReplica replica, ScaledTime time) {
    this.environment = environment;
    this.replica = replica;
    this.time = time;
    detector = new FailureDetector(environment.clock(), timing);
    candidates = new CandidateOrder(environment.clock(), 2 * timing.getIdleMillis());
  }

  void start() {
    time.execute(this::tick);
  }

  public FailureDetector getDetector() {
    return detector;
  }

  /**
   * Returns whether enough voters to commit have answered this leader in the last {@code millis}.
   */
  public boolean hasHeardQuorumWithin(long millis) {
    long answeringCount = 1 + detector.countResponders(replica.listVoters(), millis);
    return answeringCount >= getQuorumSize();
  }

  /** Starts an election at once if {@code nodeId} is the leader. */
  public void suspect(int nodeId, String evidence) {
    if (detector.isLastLeader(nodeId)) {
      replaceLeader(evidence);
    }
  }

  void recordPreVoteRequest(PreVoteRequest request) {
    // A leader that has stepped down has the best log, but may not receive the answers.
    if (!detector.isLastLeader(((VoterId) request.getSender()).nodeId())) {
      candidates.recordRequest(request);
    }
  }

  /** Notes that the replica has voted for another. */
  void recordVote() {
    candidates.recordVote();
  }

  /**
   * MicroRaft learns a higher term from vote requests only, and the floor can drop all of those. A
   * candidate with a worse log would then refuse this replica's pre-votes indefinitely. A response
   * may also just repeat the requested term, which is one above the current one.
   */
  void adoptTerm(PreVoteResponse response) {
    if (!replica.hasLeader() && response.getTerm() > replica.getTerm() + 1) {
      replica.raiseTerm(response.getTerm());
    }
  }

  /** Returns whether the replica must ignore the answers to its pre-vote. */
  boolean isYielding() {
    return candidates.isYielding(replica.getId().nodeId(), replica.getLastPosition());
  }

  /** Starts the next election at once if {@code response} completes a split vote. */
  void repeatSplitVote(VoteResponse response) {
    long answerCount =
        replica.listOtherVoters().stream()
            .filter(id -> !detector.isLastLeader(id.nodeId()))
            .count();
    if (candidates.recordVoteResponse(response, answerCount) && !isYielding()) {
      time.execute(() -> MicroRaftInternals.repeatElection(replica.getNode(), response.getTerm()));
    }
  }

  private void tick() {
    if (replica.isTerminated()) {
      return;
    }
    long delayMillis = detector.tick();
    long timeoutMillis = detector.getTimeoutMillis();
    replica.getProbes().sendIfDue();
    int term = replica.getTerm();
    if (!replica.isLeader(term)) {
      if (detector.getLeaderSilenceMillis() >= timeoutMillis) {
        replaceLeader("has been silent for " + detector.getLeaderSilenceMillis() + " ms");
        // A deposed leader is distrusted already and does not campaign here, but it must vote.
        time.skipTimeout();
      }
    } else if (hasHeardQuorumWithin(timeoutMillis)) {
      detector.trustLeader();
    } else if (hasHeardQuorumWithin(2 * timeoutMillis)) {
      detector.suspectLeader();
    } else {
      stepDown(term);
    }
    environment.consensusLoop().scheduleTick(delayMillis, this::tick);
  }

  private int getQuorumSize() {
    return replica.getNode().getEffectiveMembers().getMajorityQuorumSize();
  }

  /**
   * A leader that cannot commit would keep restarted voters from resuming indefinitely, and one
   * that can still send would keep the others from electing a successor.
   */
  private void stepDown(int term) {
    LOGGER.warn("giving up the leadership of term {}: this node hears too few voters", term);
    replica.raiseTerm(term + 1);
    replica.sendToOtherVoters(new StepDown(term));
  }

  private void replaceLeader(String evidence) {
    if (replica.isLeader(replica.getTerm()) || !detector.suspectLeader()) {
      return;
    }
    if (replica.getNode().getTerm().getLeaderEndpoint() instanceof VoterId leader) {
      LOGGER.info("the leader, node {}, {}", leader.nodeId(), evidence);
    }
    candidates.recordCampaign();
    // Queued behind the messages that MicroRaft has already been given.
    time.execute(this::campaign);
  }

  private void campaign() {
    if (replica.isTerminated() || replica.isLeader(replica.getTerm())) {
      return;
    }
    time.skipTimeout();
    MicroRaftInternals.startPreVote(replica.getNode());
    // Voters that noticed the failure earlier were refused.
    candidates.listRequests().forEach(replica.getNode()::handle);
  }
}
