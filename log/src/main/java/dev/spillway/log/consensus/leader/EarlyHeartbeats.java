package dev.spillway.log.consensus.leader;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.identity.PeerDirectory;
import dev.spillway.log.consensus.message.ConsensusMessage.Heartbeat;
import dev.spillway.log.consensus.message.FeedEnvelope;
import dev.spillway.log.consensus.message.FeedMessage;
import dev.spillway.log.consensus.raft.RaftReplica;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Collects the nodes' clocks and proposals while the successor of a handover commits the first
 * entry of its term, so that its {@link SequencerLeader} can append at once. Consensus loop only.
 */
public final class EarlyHeartbeats {
  record Received(int nodeId, Heartbeat heartbeat, long receivedMillis) {}

  /** Nodes repeat the proposals of the heartbeats that are dropped above this count. */
  private static final int MAX_HEARTBEAT_COUNT = 1_024;

  private final LogEnvironment environment;
  private final PeerDirectory peers;
  private final List<Received> heartbeats = new ArrayList<>();

  /** The term whose heartbeats are collected, or 0. */
  private int term;

  public EarlyHeartbeats(LogEnvironment environment, PeerDirectory peers) {
    this.environment = environment;
    this.peers = peers;
  }

  /** Announces {@code elected} with an entry count of 0, because its state is not current yet. */
  public void requestHeartbeats(RaftReplica elected) {
    term = elected.getTerm();
    heartbeats.clear();
    long nowMillis = environment.clock().getMonotonicMillis();
    ByteBuffer status =
        new FeedMessage(term, nowMillis, List.of(), false, 0, List.of(), Optional.empty()).encode();
    FeedEnvelope envelope = new FeedEnvelope(elected.getId().nodeId(), List.of(), status);
    peers.listNodeIds().forEach(nodeId -> envelope.send(environment.network(), nodeId));
  }

  public void addHeartbeat(RaftReplica replica, int nodeId, Heartbeat heartbeat) {
    if (replica.isLeader(term) && heartbeats.size() < MAX_HEARTBEAT_COUNT) {
      heartbeats.add(new Received(nodeId, heartbeat, environment.clock().getMonotonicMillis()));
    }
  }

  /** Ends the collection, and returns its heartbeats if they belong to {@code currentTerm}. */
  public List<Received> takeHeartbeats(int currentTerm) {
    List<Received> taken = currentTerm == term ? List.copyOf(heartbeats) : List.of();
    term = 0;
    heartbeats.clear();
    return taken;
  }
}
