package dev.spillway.cli.cluster;

import java.time.Duration;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders all additional nodes when a burst lasts, and drains them when it is over. Once they have
 * taken the load the cluster looks calm, so the end of a burst is judged by the input rate.
 */
final class NodeScaler {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  /** A shorter overload is left to workers. */
  private static final long MIN_BURST_MILLIS = 3_000;

  private static final long OVERLOAD_DELAY_MILLIS = 1_000;

  /** The burst is over below this share of its highest rate. */
  private static final double CALM_RATE_SHARE = 0.5;

  /**
   * One sample of the cluster's status.
   *
   * @param liveNodeIds the members that are up and not draining
   */
  record Load(
      long timeMillis,
      long eventCount,
      boolean isReshaped,
      long delayMillis,
      Set<Integer> liveNodeIds) {}

  private final Provisioner provisioner;
  private final IntConsumer drainer;
  private final int nodeCount;
  private final int maxNodeCount;
  private final long idleMillis;
  private @Nullable Load previous;
  private long overloadMillis;
  private long calmMillis;

  /** Events per second, or 0 outside a burst. */
  private double peakRate;

  /** The ids from {@code nodeCount} to below {@code maxNodeCount} are for additional nodes. */
  NodeScaler(
      Provisioner provisioner,
      IntConsumer drainer,
      int nodeCount,
      int maxNodeCount,
      long idleMillis) {
    this.provisioner = provisioner;
    this.drainer = drainer;
    this.nodeCount = nodeCount;
    this.maxNodeCount = maxNodeCount;
    this.idleMillis = idleMillis;
  }

  void update(Load load) {
    Load last = previous;
    previous = load;
    if (last == null || load.timeMillis <= last.timeMillis) {
      return;
    }
    long elapsedMillis = load.timeMillis - last.timeMillis;
    double rate = (load.eventCount - last.eventCount) * 1000.0 / elapsedMillis;
    boolean isOverloaded = load.isReshaped || load.delayMillis > OVERLOAD_DELAY_MILLIS;
    overloadMillis = isOverloaded ? overloadMillis + elapsedMillis : 0;
    if (overloadMillis >= MIN_BURST_MILLIS && rate > 0) {
      peakRate = Math.max(peakRate, rate);
      IntStream.range(nodeCount, maxNodeCount).forEach(provisioner::startNode);
    }
    boolean isCalm = !isOverloaded && (peakRate == 0 || rate < CALM_RATE_SHARE * peakRate);
    calmMillis = isCalm ? calmMillis + elapsedMillis : 0;
    if (isCalm && calmMillis >= idleMillis) {
      peakRate = 0;
      provisioner.getNodeIds().stream()
          .filter(load.liveNodeIds::contains)
          .sorted()
          .forEach(drainer::accept);
    }
  }
}
