package dev.spillway.log.replication;

import dev.spillway.transport.Clock;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Times the answers to this node's chunk requests. It says when to hedge a request, and which nodes
 * are late: those whose latest request missed that time. See journal/chunk-hedging.md.
 */
public final class ResponseMonitor {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A late answer is remembered, and a missing one awaited, for this long. */
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Longer chunks get more time, as on a link or disk of 50 MB/s. */
  private static final int NANOS_PER_BYTE = 20;

  private static final double SAMPLE_WEIGHT = 0.05;
  private static final int DEVIATION_FACTOR = 4;

  private record Request(long startNanos, long deadlineNanos) {}

  private static final class Peer {
    final LinkedHashMap<Long, Request> requestsByChunk = new LinkedHashMap<>();
    long lateUntilNanos;
    long lastRequestNanos;
    long lastAnswerNanos;

    Peer(long nowNanos) {
      lateUntilNanos = nowNanos;
      lastRequestNanos = nowNanos - PROBE_INTERVAL_NANOS;
      lastAnswerNanos = nowNanos - MEMORY_NANOS;
    }
  }

  private final Clock clock;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private double meanNanos;
  private double deviationNanos;

  public ResponseMonitor(Clock clock) {
    this.clock = clock;
  }

  /**
   * Returns the time after which a request for a chunk of {@code length} is hedged. It is computed
   * like TCP's retransmission timeout, so hedges stay rare when every node is slow.
   */
  long getTimeoutNanos(int length) {
    return Math.max(MIN_TIMEOUT_NANOS, (long) (meanNanos + DEVIATION_FACTOR * deviationNanos))
        + (long) length * NANOS_PER_BYTE;
  }

  /** Returns the mean duration of the recent transfers. */
  long getMeanNanos() {
    return (long) meanNanos;
  }

  /** Adds the duration of a completed transfer to the estimate behind {@link #getTimeoutNanos}. */
  void recordDuration(long nanos) {
    double errorNanos = Math.min(nanos, MEMORY_NANOS) - meanNanos;
    meanNanos += SAMPLE_WEIGHT * errorNanos;
    deviationNanos += SAMPLE_WEIGHT * (Math.abs(errorNanos) - deviationNanos);
  }

  void recordRequest(int nodeId, long chunkId, int length) {
    long nowNanos = clock.getMonotonicNanos();
    Peer peer = getPeer(nodeId, nowNanos);
    peer.requestsByChunk.putIfAbsent(
        chunkId, new Request(nowNanos, nowNanos + getTimeoutNanos(length)));
    peer.lastRequestNanos = nowNanos;
  }

  /** Returns the time since the first request, unless that has been answered or forgotten. */
  OptionalLong recordAnswer(int nodeId, long chunkId) {
    long nowNanos = clock.getMonotonicNanos();
    Peer peer = getPeer(nodeId, nowNanos);
    Request request = peer.requestsByChunk.remove(chunkId);
    if (request == null) {
      return OptionalLong.empty();
    }
    peer.lastAnswerNanos = nowNanos;
    peer.lateUntilNanos =
        nowNanos - request.deadlineNanos() > 0 ? nowNanos + MEMORY_NANOS : nowNanos;
    return OptionalLong.of(nowNanos - request.startNanos());
  }

  boolean isLate(int nodeId) {
    long nowNanos = clock.getMonotonicNanos();
    Peer peer = getPeer(nodeId, nowNanos);
    Map.Entry<Long, Request> oldest = peer.requestsByChunk.firstEntry();
    return peer.lateUntilNanos - nowNanos > 0
        || (oldest != null && nowNanos - oldest.getValue().deadlineNanos() >= 0);
  }

  /** Returns the number of this node's requests that {@code nodeId} has not answered. */
  int getPendingCount(int nodeId) {
    return getPeer(nodeId, clock.getMonotonicNanos()).requestsByChunk.size();
  }

  /**
   * Returns whether a late node should get a request that nothing waits for, to see whether it has
   * recovered. One at a time, so that no queue grows toward it.
   */
  boolean isProbeDue(int nodeId) {
    long nowNanos = clock.getMonotonicNanos();
    Peer peer = getPeer(nodeId, nowNanos);
    return peer.requestsByChunk.isEmpty()
        && nowNanos - peer.lastRequestNanos >= PROBE_INTERVAL_NANOS;
  }

  boolean hasAnsweredWithin(int nodeId, long nanos) {
    long nowNanos = clock.getMonotonicNanos();
    return nowNanos - getPeer(nodeId, nowNanos).lastAnswerNanos < nanos;
  }

  /** Also forgets the node's requests whose answers are presumably lost. */
  private Peer getPeer(int nodeId, long nowNanos) {
    Peer peer = peers.computeIfAbsent(nodeId, _ -> new Peer(nowNanos));
    for (Map.Entry<Long, Request> oldest = peer.requestsByChunk.firstEntry();
        oldest != null && nowNanos - oldest.getValue().deadlineNanos() > MEMORY_NANOS;
        oldest = peer.requestsByChunk.firstEntry()) {
      peer.requestsByChunk.remove(oldest.getKey());
      peer.lateUntilNanos = nowNanos + MEMORY_NANOS;
    }
    return peer;
  }
}
