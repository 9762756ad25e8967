package dev.spillway.log.consensus.raft;

import dev.spillway.log.consensus.message.ConsensusMessage.Probe;
import dev.spillway.log.consensus.message.ConsensusMessage.ProbeReply;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.transport.Clock;
import dev.spillway.transport.PeerNetwork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures each voter's quorum round trip: the time in which a majority answers it, and so the time
 * that its commits would take. Probes wait on the consensus loops, so they cover the disks too.
 */
public final class VoterProbes {
  /** The round trip to a voter that has never answered. */
  private static final long UNKNOWN_MILLIS = Integer.MAX_VALUE;

  /** Above this rate most probes are still fast, but many windows wait for a retransmission. */
  private static final double MAX_RETRANSMISSION_RATE = 0.01;

  /** The minimum of Linux. It is added to the round trip of a link above that rate. */
  private static final long RETRANSMISSION_TIMEOUT_MILLIS = 200;

  /** A voter whose round trip is longer counts as unreachable. */
  private static final long MAX_ROUND_TRIP_MILLIS = 500;

  /**
   * The same while most links lose packets. A probe can then wait for several retransmissions,
   * which another leader would not avoid.
   */
  private static final long MAX_LOSSY_ROUND_TRIP_MILLIS = 3_000;

  private record Sample(ProbeReply reply, long roundTripMillis) {}

  private final Clock clock;
  private final PeerNetwork network;
  private final RaftReplica replica;
  private final long intervalMillis;
  private final Map<Integer, Sample> sampleByNodeId = new HashMap<>();
  private long lastProbeMillis;

  VoterProbes(Clock clock, PeerNetwork network, RaftReplica replica, long intervalMillis) {
    this.clock = clock;
    this.network = network;
    this.replica = replica;
    this.intervalMillis = intervalMillis;
    lastProbeMillis = clock.getMonotonicMillis();
  }

  void sendIfDue() {
    if (clock.getMonotonicMillis() - lastProbeMillis >= intervalMillis) {
      lastProbeMillis = clock.getMonotonicMillis();
      replica.sendToOtherVoters(new Probe(lastProbeMillis));
    }
  }

  public ProbeReply createReply(Probe probe) {
    return new ProbeReply(probe.sentMillis(), getOwnQuorumMillis(), getOwnReachableCount());
  }

  public void record(int nodeId, ProbeReply reply) {
    long roundTripMillis = clock.getMonotonicMillis() - reply.sentMillis();
    // A reply to an earlier run of this node refers to another clock.
    if (roundTripMillis >= 0 && roundTripMillis < UNKNOWN_MILLIS) {
      sampleByNodeId.put(nodeId, new Sample(reply, roundTripMillis));
    }
  }

  public long getOwnQuorumMillis() {
    List<VoterId> others = replica.listOtherVoters();
    return others.stream()
        .mapToLong(this::getRoundTripMillis)
        .sorted()
        .limit((others.size() + 1) / 2)
        .max()
        .orElse(0);
  }

  /** Returns what {@code id} last reported, or its silence since then if that is longer. */
  public long getQuorumMillis(VoterId id) {
    Sample sample = sampleByNodeId.get(id.nodeId());
    return sample == null
        ? UNKNOWN_MILLIS
        : Math.max(
            sample.reply().quorumMillis(), getOverdueMillis(sample) - sample.roundTripMillis());
  }

  public int getOwnReachableCount() {
    return countVotersWithin(MAX_ROUND_TRIP_MILLIS);
  }

  /** As {@link #getOwnReachableCount}, with the voters that only a general packet loss delays. */
  public int getOwnConnectedCount() {
    List<VoterId> others = replica.listOtherVoters();
    long lossyCount = others.stream().filter(id -> getLossPenaltyMillis(id.nodeId()) > 0).count();
    return countVotersWithin(
        2 * lossyCount > others.size() ? MAX_LOSSY_ROUND_TRIP_MILLIS : MAX_ROUND_TRIP_MILLIS);
  }

  public boolean isReachable(VoterId id) {
    return getRoundTripMillis(id) <= MAX_ROUND_TRIP_MILLIS;
  }

  private int countVotersWithin(long roundTripMillis) {
    return (int)
        replica.listOtherVoters().stream()
            .filter(id -> getRoundTripMillis(id) <= roundTripMillis)
            .count();
  }

  /** Returns how many other voters {@code id} last reported as reachable. */
  public int getReachableCount(VoterId id) {
    Sample sample = sampleByNodeId.get(id.nodeId());
    return sample == null ? 0 : sample.reply().reachableCount();
  }

  private long getRoundTripMillis(VoterId id) {
    Sample sample = sampleByNodeId.get(id.nodeId());
    return sample == null
        ? UNKNOWN_MILLIS
        : Math.max(sample.roundTripMillis(), getOverdueMillis(sample))
            + getLossPenaltyMillis(id.nodeId());
  }

  /** Returns what packet loss adds to a voter's round trip, unless most links lose packets. */
  public long getPeerLossMillis(int nodeId) {
    long penaltyMillis = getLossPenaltyMillis(nodeId);
    return penaltyMillis > 0
            && getOwnQuorumMillis() < penaltyMillis
            && replica.listOtherVoters().stream().anyMatch(id -> id.nodeId() == nodeId)
        ? penaltyMillis
        : 0;
  }

  private long getLossPenaltyMillis(int nodeId) {
    return network.getRetransmissionRate(nodeId) > MAX_RETRANSMISSION_RATE
        ? RETRANSMISSION_TIMEOUT_MILLIS
        : 0;
  }

  /** Returns a lower bound on the age of the first probe that has no reply. */
  private long getOverdueMillis(Sample sample) {
    return clock.getMonotonicMillis() - sample.reply().sentMillis() - 2 * intervalMillis;
  }
}
