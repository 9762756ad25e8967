package dev.spillway.log.consensus.health;

import dev.spillway.log.consensus.message.ConsensusMessage.Heartbeat;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.membership.Incarnation;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the leader knows about one node during its term. */
public final class NodeSession {
  private static final int CLOCK_SAMPLE_COUNT = 8;

  private final int nodeId;

  private final long[] clockOffsets = new long[CLOCK_SAMPLE_COUNT];
  private final long[] queuedIds = new long[ProposalKind.COUNT];
  private @Nullable Heartbeat heartbeat;
  private int nextSample;

  /** Silence counts only time in which the leader itself ran, so its own pause accuses nobody. */
  private long silenceMillis;

  /** The time since the node last showed that its incarnation both sends and receives. */
  private long incarnationSilenceMillis;

  private long roundTripMillis;

  NodeSession(int nodeId) {
    this.nodeId = nodeId;
    Arrays.fill(clockOffsets, Long.MIN_VALUE);
  }

  public int getNodeId() {
    return nodeId;
  }

  /** Returns the latest time from the leader through the node's main loop and back. */
  public long getRoundTripMillis() {
    return roundTripMillis;
  }

  /** Returns the latest heartbeat, if it is at most {@code maxAgeMillis} old. */
  public Optional<Heartbeat> findHeartbeat(long maxAgeMillis) {
    return silenceMillis <= maxAgeMillis ? Optional.ofNullable(heartbeat) : Optional.empty();
  }

  public long getSilenceMillis() {
    return silenceMillis;
  }

  public long getIncarnationSilenceMillis() {
    return incarnationSilenceMillis;
  }

  /**
   * Returns the node's wall clock less the leader's monotonic one, from the fastest recent sample.
   */
  long getClockOffsetMillis() {
    long highest = Long.MIN_VALUE;
    for (long offset : clockOffsets) {
      highest = Math.max(highest, offset);
    }
    return highest;
  }

  public void record(Heartbeat received, int term, long monotonicMillis) {
    heartbeat = received;
    received
        .receipt()
        .filter(receipt -> receipt.term() == term)
        .ifPresent(
            receipt ->
                roundTripMillis = monotonicMillis - receipt.sentMillis() - receipt.ageMillis());
    silenceMillis = 0;
    clockOffsets[nextSample] = received.wallMillis() - monotonicMillis;
    nextSample = (nextSample + 1) % CLOCK_SAMPLE_COUNT;
  }

  /** Notes a heartbeat of the incarnation, whose feed is {@code feedDelayMillis} overdue. */
  public void confirmIncarnation(long feedDelayMillis) {
    incarnationSilenceMillis = Math.min(incarnationSilenceMillis, feedDelayMillis);
  }

  public void addSilence(long millis) {

    silenceMillis += millis;
    incarnationSilenceMillis += millis;
  }

  /** Counts the silence that led to the election, so that one failure costs one timeout. */
  void inheritSilence(long millis) {
    incarnationSilenceMillis = millis;
  }

  /**
   * Returns whether {@code proposalId} follows the last one queued or applied, and if so notes it.
   */
  public boolean enqueue(long proposalId, Incarnation incarnation) {
    ProposalKind kind = ProposalId.getKind(proposalId);
    long appliedId =
        ProposalId.create(
            ProposalId.getIncarnation(proposalId), kind, incarnation.getLastCounter(kind));
    if (proposalId != Math.max(appliedId, queuedIds[kind.getIndex()]) + 1) {
      return false;
    }
    queuedIds[kind.getIndex()] = proposalId;
    return true;
  }

  /** Accepts again what was queued but did not reach the Raft log. */
  public void clearQueuedIds() {
    Arrays.fill(queuedIds, 0);
  }
}
