package dev.spillway.log.consensus;

import dev.spillway.log.consensus.leader.SequencerLeader;
import dev.spillway.log.consensus.raft.RaftReplica;
import dev.spillway.log.consensus.store.RaftImage;
import java.util.Optional;

/**
 * A node's part in the Raft group.
 *
 * <p>The invariant is that a node votes only while it is {@link Running}, and starts running only
 * if its disk cannot have forgotten a promise. A process therefore starts as {@link Stopped}.
 *
 * <ul>
 *   <li>Stopped or Unreadable to Running: a leader invites the node under a new id with an empty
 *       log, a {@link LogComparison} lets it resume or create the cluster, or it forces a recovery.
 *   <li>Running to Running: it wins an election, or a leader invites it under a newer id.
 *   <li>Running to Stopped: its id is removed or replaced, a write fails, or the log that it waits
 *       for does not appear. The log is then read from the disk again.
 *   <li>Stopped to {@link Unreadable} and back: that read fails, and is retried until it succeeds.
 * </ul>
 *
 * <p>For example, a follower that restarts is Stopped with its old log, and says so in its
 * heartbeats. The leader removes the old id and invites a new one. The node is then Running as a
 * learner, and gets its vote once it has caught up.
 */
sealed interface ReplicaState {
  /** Returns the log that this node reports in a {@link LogComparison}. */
  Optional<RaftImage> findLog();

  /**
   * The node neither votes nor stores entries.
   *
   * @param log empty if the disk has none, or a damaged one
   */
  record Stopped(Optional<RaftImage> log) implements ReplicaState {
    @Override
    public Optional<RaftImage> findLog() {
      return log;
    }
  }

  /** The node answers no comparison, because a reply without a log would count as a lost disk. */
  record Unreadable() implements ReplicaState {
    @Override
    public Optional<RaftImage> findLog() {
      return Optional.empty();
    }
  }

  /**
   * The node runs Raft as a learner, follower or leader.
   *
   * @param startMillis the monotonic time at which {@code replica} started
   * @param leader of the last term that {@code replica} has won. It ignores input after that term
   */
  record Running(
      RaftReplica replica, RaftImage log, long startMillis, Optional<SequencerLeader> leader)
      implements ReplicaState {
    @Override
    public Optional<RaftImage> findLog() {
      return Optional.of(log);
    }

    Running withLeader(SequencerLeader elected) {
      return new Running(replica, log, startMillis, Optional.of(elected));
    }
  }
}
