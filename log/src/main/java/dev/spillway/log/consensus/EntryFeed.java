package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.StateEncoder.EncodedState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Sends the leader's committed entries to the main loop of every node that is sending heartbeats.
 */
final class EntryFeed {
  private static final long SNAPSHOT_INTERVAL_MILLIS = 1_000;
  private static final long SUBSCRIPTION_TIMEOUT_MILLIS = 1_000;

  /** Up to this many nodes, the extra hop through a relay would cost more than it saves. */
  private static final int MAX_DIRECT_COUNT = 12;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final RaftReplica replica;
  private final NodeSessions sessions;
  private final VoterManager voters;
  private final Map<Integer, Long> nextSnapshotMillis = new HashMap<>();
  private final int term;
  private long lastSendMillis;

  EntryFeed(
      LogConfig config,
      LogEnvironment environment,
      RaftReplica replica,
      NodeSessions sessions,
      VoterManager voters) {
    this.config = config;
    this.environment = environment;
    this.replica = replica;
    this.sessions = sessions;
    this.voters = voters;
    term = replica.getTerm();
  }

  /** Tells {@code nodeIds} who leads, whether or not they have sent a heartbeat. */
  void announce(Set<Integer> nodeIds) {
    ByteBuffer status = encodeStatus();
    nodeIds.forEach(nodeId -> send(nodeId, status));
  }

  private ByteBuffer encodeStatus() {
    return encode(List.of());
  }

  void sendLatestEntry() {
    long previousCount = replica.getState().getEntryCount() - 1;
    sendToAll(
        encode(replica.getStateMachine().getHistory().findAfter(previousCount).orElse(List.of())));
  }

  void sendStatusIfIdle(long idleMillis) {
    if (environment.clock().getMonotonicMillis() - lastSendMillis >= idleMillis) {
      sendToAll(encodeStatus());
    }
  }

  /** Sends {@code nodeId} what it lacks, given that it has applied {@code entryCount} entries. */
  void catchUp(int nodeId, long entryCount) {
    if (entryCount >= replica.getState().getEntryCount()) {
      send(nodeId, encodeStatus());
      return;
    }
    Optional<List<ByteBuffer>> entries =
        replica.getStateMachine().getHistory().findAfter(entryCount);
    long nowMillis = environment.clock().getMonotonicMillis();
    if (entries.isPresent()) {
      send(nodeId, encode(entries.get()));
    } else if (nowMillis >= nextSnapshotMillis.getOrDefault(nodeId, nowMillis)) {
      nextSnapshotMillis.put(nodeId, Long.MAX_VALUE);
      replica.getStateMachine().encodeState(encoded -> sendSnapshot(nodeId, encoded));
    }
  }

  private void sendSnapshot(int nodeId, EncodedState encoded) {
    nextSnapshotMillis.put(
        nodeId, environment.clock().getMonotonicMillis() + SNAPSHOT_INTERVAL_MILLIS);
    if (replica.isLeader(term)) {
      send(nodeId, encode(encoded.entryCount(), List.of(), Optional.of(encoded.bytes())));
    }
  }

  private ByteBuffer encode(List<ByteBuffer> entries) {
    return encode(replica.getState().getEntryCount(), entries, Optional.empty());
  }

  private ByteBuffer encode(
      long entryCount, List<ByteBuffer> entries, Optional<ByteBuffer> snapshot) {
    return new FeedMessage(
            term, voters.getVoterNodeIds(), voters.isSettled(), entryCount, entries, snapshot)
        .encode();
  }

  private void sendToAll(ByteBuffer message) {
    lastSendMillis = environment.clock().getMonotonicMillis();
    List<Integer> relayedIds = new ArrayList<>();
    boolean isRelaying = sessions.getAll().size() > MAX_DIRECT_COUNT;
    for (NodeSession session : sessions.getAll()) {
      if (isRelaying
          && session.getNodeId() != config.nodeId()
          && session.getIncarnationSilenceMillis() <= 2 * config.timing().getHeartbeatMillis()) {
        relayedIds.add(session.getNodeId());
      } else if (session.getSilenceMillis() <= SUBSCRIPTION_TIMEOUT_MILLIS) {
        send(session.getNodeId(), message);
      }
    }
    int groupSize = (int) Math.ceil(Math.sqrt(relayedIds.size()));
    for (int start = 0; start < relayedIds.size(); start += groupSize) {
      List<Integer> forwardIds =
          relayedIds.subList(start + 1, Math.min(start + groupSize, relayedIds.size()));
      new FeedEnvelope(config.nodeId(), forwardIds, message)
          .send(environment.network(), relayedIds.get(start));
    }
  }

  private void send(int nodeId, ByteBuffer message) {
    new FeedEnvelope(config.nodeId(), List.of(), message).send(environment.network(), nodeId);
  }
}
