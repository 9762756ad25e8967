package dev.spillway.log.consensus.leader;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.health.NodeSession;
import dev.spillway.log.consensus.health.NodeSessions;
import dev.spillway.log.consensus.message.FeedEnvelope;
import dev.spillway.log.consensus.message.FeedMessage;
import dev.spillway.log.consensus.raft.RaftReplica;
import dev.spillway.log.consensus.raft.StateEncoder.EncodedState;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Sends the leader's committed entries to the main loop of every node that is sending heartbeats.
 */
final class EntryFeed {
  private static final long SNAPSHOT_INTERVAL_MILLIS = 1_000;
  private static final long SUBSCRIPTION_TIMEOUT_MILLIS = 1_000;

  /** Up to this many nodes, the extra hop through a relay would cost more than it saves. */
  private static final int MAX_DIRECT_COUNT = 12;

  /** Each node gets each entry from this many relays, so that one slow relay delays nobody. */
  private static final int RELAYS_PER_GROUP = 2;

  /** A node's queued heartbeats all ask for the same entries, which one answer covers. */
  private static final long CATCH_UP_INTERVAL_MILLIS = 100;

  private record CatchUp(long entryCount, long sentMillis) {}

  private final LogConfig config;
  private final LogEnvironment environment;
  private final RaftReplica replica;
  private final NodeSessions sessions;
  private final VoterManager voters;
  private final Map<Integer, Long> nextSnapshotMillis = new HashMap<>();
  private final Map<Integer, CatchUp> lastCatchUps = new HashMap<>();

  /** The nodes that share the snapshot being encoded. After a power loss, all nodes need one. */
  private final Set<Integer> snapshotReceiverIds = new TreeSet<>();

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

  ByteBuffer encodeStatus() {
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
    long nowMillis = environment.clock().getMonotonicMillis();
    CatchUp last = lastCatchUps.get(nodeId);
    if (last != null
        && entryCount < last.entryCount()
        && nowMillis - last.sentMillis() < CATCH_UP_INTERVAL_MILLIS) {
      return;
    }
    lastCatchUps.put(nodeId, new CatchUp(replica.getState().getEntryCount(), nowMillis));
    Optional<List<ByteBuffer>> entries =
        replica.getStateMachine().getHistory().findAfter(entryCount);
    if (entries.isPresent()) {
      send(nodeId, encode(entries.get()));
    } else if (nowMillis >= nextSnapshotMillis.getOrDefault(nodeId, nowMillis)) {
      if (snapshotReceiverIds.isEmpty()) {
        replica.getStateMachine().encodeState(this::sendSnapshot);
      }
      snapshotReceiverIds.add(nodeId);
    }
  }

  private void sendSnapshot(EncodedState encoded) {
    if (replica.isLeader(term)) {
      ByteBuffer message = encode(encoded.entryCount(), List.of(), Optional.of(encoded.bytes()));
      for (int nodeId : snapshotReceiverIds) {
        nextSnapshotMillis.put(
            nodeId, environment.clock().getMonotonicMillis() + SNAPSHOT_INTERVAL_MILLIS);
        send(nodeId, message);
      }
    }
    snapshotReceiverIds.clear();
  }

  private ByteBuffer encode(List<ByteBuffer> entries) {
    return encode(replica.getState().getEntryCount(), entries, Optional.empty());
  }

  private ByteBuffer encode(
      long entryCount, List<ByteBuffer> entries, Optional<ByteBuffer> snapshot) {
    return new FeedMessage(
            term,
            environment.clock().getMonotonicMillis(),
            voters.getVoterNodeIds(),
            voters.isSettled(),
            entryCount,
            entries,
            snapshot)
        .encode();
  }

  private void sendToAll(ByteBuffer message) {
    lastSendMillis = environment.clock().getMonotonicMillis();
    Membership membership = replica.getState().getMembership();
    List<Integer> relayedIds = new ArrayList<>();
    if (membership.getWarmMembers().size() > MAX_DIRECT_COUNT) {
      membership.getResponsiveMembers().stream()
          .map(Member::nodeId)
          .filter(nodeId -> nodeId != config.nodeId())
          .forEach(relayedIds::add);
    }
    for (NodeSession session : sessions.getAll()) {
      if (session.getNodeId() != config.nodeId()
          && Collections.binarySearch(relayedIds, session.getNodeId()) < 0
          && isSubscribed(session)) {
        send(session.getNodeId(), message);
      }
    }
    List<Integer> voterIds = voters.getVoterNodeIds();
    // This number of groups gives the leader about as many messages to send as a relay.
    int groupCount = (int) Math.sqrt((double) relayedIds.size() / RELAYS_PER_GROUP);
    for (int index = 0; index < groupCount; index++) {
      List<Integer> group =
          new ArrayList<>(
              relayedIds.subList(
                  index * relayedIds.size() / groupCount,
                  (index + 1) * relayedIds.size() / groupCount));
      // The relays are the first warm nodes, and no voters, which apply each entry twice.
      group.sort(
          Comparator.comparing(
                  (Integer nodeId) -> !membership.findByNodeId(nodeId).orElseThrow().isWarm())
              .thenComparing(voterIds::contains));
      FeedEnvelope envelope =
          new FeedEnvelope(config.nodeId(), group.subList(RELAYS_PER_GROUP, group.size()), message);
      group
          .subList(0, RELAYS_PER_GROUP)
          .forEach(relayId -> envelope.send(environment.network(), relayId));
    }
    // This comes last, because the main loop that it wakes can take the core from this thread.
    if (isSubscribed(sessions.get(config.nodeId()))) {
      send(config.nodeId(), message);
    }
  }

  private static boolean isSubscribed(NodeSession session) {
    return session.getSilenceMillis() <= SUBSCRIPTION_TIMEOUT_MILLIS;
  }

  private void send(int nodeId, ByteBuffer message) {
    new FeedEnvelope(config.nodeId(), List.of(), message).send(environment.network(), nodeId);
  }
}
