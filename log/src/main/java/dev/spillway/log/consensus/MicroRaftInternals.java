package dev.spillway.log.consensus;

import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.LeaderElectionTask;
import io.microraft.model.log.BaseLogEntry;

/** The operations that MicroRaft's API lacks. Review each of them when its version changes. */
final class MicroRaftInternals {
  private MicroRaftInternals() {}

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
    FollowerState follower =
        raft.leaderState() == null ? null : raft.leaderState().getFollowerStateOrNull(id);
    if (follower != null && follower.nextIndex() <= raft.log().lastLogOrSnapshotIndex()) {
      implementation.sendAppendEntriesRequest(id);
    }
  }

  /**
   * Asks {@code id} again to campaign, if it is the target of a transfer. It ignores a request
   * while it lacks entries, and MicroRaft repeats one only after a heartbeat period.
   */
  static void repeatTransferRequest(RaftNode node, VoterId id) {
    RaftNodeImpl implementation = (RaftNodeImpl) node;
    RaftState raft = implementation.state();
    BaseLogEntry last = raft.log().lastLogOrSnapshotEntry();
    if (raft.leadershipTransferState() != null
        && raft.leadershipTransferState().endpoint().equals(id)) {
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
  }

  /**
   * Lets a leader's next request go to followers that keep up, although their last is unanswered.
   * It repeats that one's entries, so nothing depends on the order of delivery.
   */
  static void allowOverlappingRequests(RaftNode node) {
    RaftState raft = ((RaftNodeImpl) node).state();
    for (FollowerState follower : raft.leaderState().getFollowerStates().values()) {
      if (follower.matchIndex() > Math.max(0, raft.commitIndex() - 2)) {
        follower.resetRequestBackoff();
      }
    }
  }
}
