package dev.spillway.log.consensus.raft;

import dev.spillway.log.consensus.store.VoterId;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.handler.AbstractResponseHandler;
import io.microraft.impl.handler.AppendEntriesSuccessResponseHandler;
import io.microraft.impl.handler.PreVoteRequestHandler;
import io.microraft.impl.handler.PreVoteResponseHandler;
import io.microraft.impl.handler.VoteResponseHandler;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.QueryState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderElectionTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.ReplicateTask;
import io.microraft.model.impl.message.DefaultPreVoteResponseOrBuilder;
import io.microraft.model.impl.message.DefaultVoteRequestOrBuilder;
import io.microraft.model.impl.message.DefaultVoteResponseOrBuilder;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.RaftMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations that MicroRaft's API lacks. Review each of them when its version changes. */
public final class MicroRaftInternals {
  private MicroRaftInternals() {}

  /**
   * Loads and returns the classes that only an election needs, so that it does not wait for them.
   */
  public static List<Class<?>> loadElectionClasses() {
    return List.of(
        PreVoteRequestHandler.class,
        DefaultPreVoteResponseOrBuilder.class,
        AbstractResponseHandler.class,
        PreVoteResponseHandler.class,
        LeaderElectionTask.class,
        DefaultVoteRequestOrBuilder.class,
        LeaderElectionTimeoutTask.class,
        DefaultVoteResponseOrBuilder.class,
        VoteResponseHandler.class,
        LeaderState.class,
        QueryState.class,
        FollowerState.class,
        AppendEntriesSuccessResponseHandler.class,
        ReplicateTask.class);
  }

  /** Has a follower drop its leader and ask for pre-votes before its next periodic check. */
  static void startPreVote(RaftNode node) {
    RaftNodeImpl implementation = (RaftNodeImpl) node;
    if (implementation.state().role() == RaftRole.FOLLOWER) {
      implementation.leader(null);
      implementation.runPreVote();
    }
  }

  /** Has a candidate of {@code term} start the next election before its timeout. */
  static void repeatElection(RaftNode node, int term) {
    RaftNodeImpl implementation = (RaftNodeImpl) node;
    if (implementation.state().role() == RaftRole.CANDIDATE && node.getTerm().getTerm() == term) {
      new LeaderElectionTask(implementation, true).run();
    }
  }

  /**
   * Sends {@code id} the entries that it lacks, unless a request is unanswered. MicroRaft does so
   * only after an answer that shows progress, which the answer to a repeated request does not.
   */
  static void sendMissingEntries(RaftNode node, VoterId id) {
    RaftNodeImpl implementation = (RaftNodeImpl) node;
    RaftState raft = implementation.state();
    FollowerState follower = findFollower(node, id);
    if (follower != null && follower.nextIndex() <= raft.log().lastLogOrSnapshotIndex()) {
      implementation.sendAppendEntriesRequest(id);
    }
  }

  /**
   * Asks {@code id} again to campaign, if it is the target of a transfer. It ignores a request
   * while it lacks entries, and MicroRaft repeats one only after a heartbeat period.
   */
  static void repeatTransferRequest(RaftNode node, VoterId id) {
    RaftState raft = ((RaftNodeImpl) node).state();
    if (raft.leadershipTransferState() != null
        && raft.leadershipTransferState().endpoint().equals(id)) {
      sendCampaignRequest(node, id);
    }
  }

  /**
   * Sends the first entry of a new leader's term to all followers, and syncs it. MicroRaft first
   * spends a round trip on an empty request, although the logs nearly match after a handover.
   */
  static void sendFirstEntry(RaftNode node) {
    RaftNodeImpl implementation = (RaftNodeImpl) node;
    RaftState raft = implementation.state();
    long index = raft.log().lastLogOrSnapshotIndex();
    // Followers that have voted refuse the entries that the previous leader had in flight.
    long previousIndex = Math.max(raft.commitIndex(), index - 1 - RaftReplica.MAX_IN_FLIGHT_COUNT);
    if (previousIndex == index || !raft.log().containsLogEntry(previousIndex)) {
      return;
    }
    RaftMessage request =
        implementation
            .getModelFactory()
            .createAppendEntriesRequestBuilder()
            .setGroupId(node.getGroupId())
            .setSender(node.getLocalEndpoint())
            .setTerm(raft.term())
            .setCommitIndex(raft.commitIndex())
            .setPreviousLogIndex(previousIndex)
            .setPreviousLogTerm(raft.log().getLogEntry(previousIndex).getTerm())
            .setLogEntries(raft.log().getLogEntriesBetween(previousIndex + 1, index))
            .build();
    raft.remoteMembers().forEach(follower -> implementation.send(follower, request));
    new FlushTask(implementation).run();
  }

  /** Has a leader send {@code id} the rest of its log, and ask it to campaign with that. */
  static void requestCampaign(RaftNode node, VoterId id) {
    FollowerState follower = findFollower(node, id);
    if (follower != null) {
      follower.resetRequestBackoff();
      sendMissingEntries(node, id);
      sendCampaignRequest(node, id);
    }
  }

  private static @Nullable FollowerState findFollower(RaftNode node, VoterId id) {
    RaftState raft = ((RaftNodeImpl) node).state();
    return raft.leaderState() == null ? null : raft.leaderState().getFollowerStateOrNull(id);
  }

  private static void sendCampaignRequest(RaftNode node, VoterId id) {
    RaftNodeImpl implementation = (RaftNodeImpl) node;
    RaftState raft = implementation.state();
    BaseLogEntry last = raft.log().lastLogOrSnapshotEntry();
    implementation.send(
        id,
        implementation
            .getModelFactory()
            .createTriggerLeaderElectionRequestBuilder()
            .setGroupId(node.getGroupId())
            .setSender(node.getLocalEndpoint())
            .setTerm(raft.term())
            .setLastLogTerm(last.getTerm())
            .setLastLogIndex(last.getIndex())
            .build());
  }

  /**
   * Lets a leader's next request go to followers that keep up, although their last is unanswered.
   * It repeats that one's entries, so nothing depends on the order of delivery.
   */
  public static void allowOverlappingRequests(RaftNode node) {
    RaftState raft = ((RaftNodeImpl) node).state();
    for (FollowerState follower : raft.leaderState().getFollowerStates().values()) {
      if (follower.matchIndex() > Math.max(0, raft.commitIndex() - 2)) {
        follower.resetRequestBackoff();
      }
    }
  }
}
