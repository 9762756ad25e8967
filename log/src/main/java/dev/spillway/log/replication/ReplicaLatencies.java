package dev.spillway.log.replication;

import dev.spillway.transport.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * The mean time in which each peer has recently synced this node's input. A peer that is much
 * slower than the fastest one ranks lower among the {@link WriteTargets}, which shortens this
 * node's writes and leaves that peer more CPU time for its own work. A mean expires without
 * samples, so the peer is then tried again. See journal/replica-path.md.
 *
 * <p>For example, peers 1 and 2 both take 17 ms, so neither ranks lower. A probe then finds that
 * peer 3 takes 8 ms. The next chunks go to peer 3, and to peer 4, which has no mean yet.
 */
final class ReplicaLatencies {
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A mean covers about this many samples. */
  private static final int MAX_SAMPLE_COUNT = 16;

  /** A rank is this much wider than the noise of a mean, or half of the fastest mean if larger. */
  private static final long MIN_RANK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A longer sample counts as this many times the mean, so that one pause changes no rank. */
  private static final int MAX_SAMPLE_FACTOR = 3;

  private record Mean(long nanos, int sampleCount, long lastSampleNanos) {}

  private final Clock clock;
  private final Map<Integer, Mean> meansByNodeId = new HashMap<>();
  private long lastProbeNanos;

  ReplicaLatencies(Clock clock) {
    this.clock = clock;
    lastProbeNanos = clock.getMonotonicNanos();
  }

  void recordDuration(int nodeId, long durationNanos) {
    long nowNanos = clock.getMonotonicNanos();
    Mean previous = meansByNodeId.get(nodeId);
    if (previous == null) {
      meansByNodeId.put(nodeId, new Mean(durationNanos, 1, nowNanos));
      return;
    }
    int sampleCount = Math.min(MAX_SAMPLE_COUNT, previous.sampleCount() + 1);
    long sampleNanos = Math.min(durationNanos, MAX_SAMPLE_FACTOR * previous.nanos());
    long meanNanos = previous.nanos() + (sampleNanos - previous.nanos()) / sampleCount;
    meansByNodeId.put(nodeId, new Mean(meanNanos, sampleCount, nowNanos));
  }

  boolean hasMean(int nodeId) {
    return meansByNodeId.containsKey(nodeId);
  }

  void removeExpiredMeans() {
    long nowNanos = clock.getMonotonicNanos();
    meansByNodeId.values().removeIf(mean -> nowNanos - mean.lastSampleNanos() > LIFETIME_NANOS);
  }

  /**
   * Returns 0 for a peer that has no mean, or is about as fast as the fastest of those that {@code
   * isComparable} selects. Slower peers have higher ranks.
   */
  int computeRank(int nodeId, IntPredicate isComparable) {
    Mean own = meansByNodeId.get(nodeId);
    if (own == null || own.nanos() < MIN_RANK_NANOS) {
      return 0;
    }
    long fastestNanos = own.nanos();
    for (Map.Entry<Integer, Mean> other : meansByNodeId.entrySet()) {
      if (other.getValue().nanos() < fastestNanos && isComparable.test(other.getKey())) {
        fastestNanos = other.getValue().nanos();
      }
    }
    return (int) ((own.nanos() - fastestNanos) / Math.max(MIN_RANK_NANOS, fastestNanos / 2));
  }

  /**
   * Returns whether the next chunk should have one more copy, which shows whether another peer is
   * faster. That is never so while all peers are too fast to differ by a rank.
   */
  boolean tryStartProbe() {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - lastProbeNanos < PROBE_INTERVAL_NANOS) {
      return false;
    }
    lastProbeNanos = nowNanos;
    return meansByNodeId.values().stream().anyMatch(mean -> mean.nanos() > 2 * MIN_RANK_NANOS);
  }
}
