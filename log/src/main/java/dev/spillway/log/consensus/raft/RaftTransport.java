package dev.spillway.log.consensus.raft;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.message.ConsensusMessage;
import dev.spillway.log.consensus.store.LogPosition;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.transport.PeerChannel;
import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends a replica's messages, except candidacies below its floor and redundant heartbeats. */
final class RaftTransport implements Transport {
  private final LogEnvironment environment;
  private final LogPosition floor;
  private final long heartbeatGapMillis;
  private final Runnable onVoteGranted;
  private final Map<Integer, Long> lastAppendMillis = new HashMap<>();

  RaftTransport(
      LogEnvironment environment,
      LogPosition floor,
      long heartbeatPeriodMillis,
      Runnable onVoteGranted) {
    this.environment = environment;
    this.floor = floor;
    this.onVoteGranted = onVoteGranted;
    heartbeatGapMillis = heartbeatPeriodMillis / 2;
  }

  /** Returns false for a candidacy, sent or received, whose log is worse than the floor. */
  boolean isAllowed(RaftMessage message) {
    LogPosition candidate =
        switch (message) {
          case PreVoteRequest request -> LogPosition.of(request);
          case VoteRequest request ->
              new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
          default -> floor;
        };
    return candidate.compareTo(floor) >= 0;
  }

  @Override
  public void send(@Nullable RaftEndpoint endpoint, RaftMessage message) {
    // A new learner that has no configuration yet forgets its leader, and then answers null.
    if (endpoint instanceof VoterId target
        && !target.equals(VoterId.PLACEHOLDER)
        && isAllowed(message)
        && !isRedundant(target, message)) {
      if (message instanceof VoteResponse response && response.isGranted()) {
        onVoteGranted.run();
      }
      sendToNode(target, new ConsensusMessage.Raft(target, message));
    }
  }

  void sendToNode(VoterId target, ConsensusMessage message) {
    environment.network().send(target.nodeId(), PeerChannel.CONSENSUS, message.encode());
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  /**
   * MicroRaft follows each commit with an empty request to each follower. Nodes learn commits from
   * the leader's feed instead, so such a request is needed only as a heartbeat.
   */
  private boolean isRedundant(VoterId target, RaftMessage message) {
    if (!(message instanceof AppendEntriesRequest request)) {
      return false;
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    Long lastMillis = lastAppendMillis.get(target.nodeId());
    if (request.getFlowControlSequenceNumber() == 0
        && request.getLogEntries().isEmpty()
        && lastMillis != null
        && nowMillis - lastMillis < heartbeatGapMillis) {
      return true;
    }
    lastAppendMillis.put(target.nodeId(), nowMillis);
    return false;
  }
}
