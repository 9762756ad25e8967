package dev.spillway.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders all additional nodes when a burst lasts, and drains them when it is over. Once they have
 * taken the load the cluster looks calm, so the end of a burst is judged by the input rate.
 */
public final class NodeScaler {
  public static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  public static final long DEFAULT_IDLE_MILLIS = 15_000;

  /** A shorter overload is left to workers. */
  private static final long MIN_BURST_MILLIS = 3_000;

  private static final long OVERLOAD_DELAY_MILLIS = 1_000;

  /** An added node that is down for less time may be restarting. */
  private static final long DOWN_TIMEOUT_MILLIS = 60_000;

  /** The burst is over below this share of its highest rate. */
  private static final double LOW_LOAD_RATE_SHARE = 0.5;

  /**
   * One sample of the cluster's status.
   *
   * @param liveNodeIds the members that are up and not draining
   * @param downNodeIds the members that are not responsive
   */
  public record Load(
      long timeMillis,
      long eventCount,
      boolean isReshaped,
      long delayMillis,
      Set<Integer> liveNodeIds,
      Set<Integer> downNodeIds) {
    /** Reads a response of {@code /v1/status}. It has no sample if its node does not serve. */
    public static Optional<Load> parseStatus(JsonNode status) {
      if (!status.path("serving").asBoolean()) {
        return Optional.empty();
      }
      return Optional.of(
          new Load(
              Instant.parse(status.path("time").asText()).toEpochMilli(),
              status.path("event_count").asLong(),
              status.path("plan").asText().equals("burst"),
              status.path("delay_ms").asLong(),
              findNodeIds(status, "live"),
              findNodeIds(status, "down")));
    }

    private static Set<Integer> findNodeIds(JsonNode status, String state) {
      return status
          .path("nodes")
          .valueStream()
          .filter(node -> node.path("state").asText().equals(state))
          .map(node -> node.path("id").asInt())
          .collect(Collectors.toSet());
    }
  }

  private final Provisioner provisioner;
  private final IntConsumer readmitter;
  private final IntConsumer drainer;
  private final int nodeCount;
  private final int maxNodeCount;
  private final long idleMillis;
  private final Map<Integer, Long> downMillisByNodeId = new HashMap<>();
  private @Nullable Load previous;
  private long overloadMillis;
  private long lowLoadMillis;

  /** Events per second, or 0 outside a burst. */
  private double peakRate;

  /** The ids from {@code nodeCount} to below {@code maxNodeCount} are for additional nodes. */
  public NodeScaler(
      Provisioner provisioner,
      IntConsumer readmitter,
      IntConsumer drainer,
      int nodeCount,
      int maxNodeCount,
      long idleMillis) {
    this.provisioner = provisioner;
    this.readmitter = readmitter;
    this.drainer = drainer;
    this.nodeCount = nodeCount;
    this.maxNodeCount = maxNodeCount;
    this.idleMillis = idleMillis;
  }

  public void update(Load load) {
    Load last = previous;
    previous = load;
    if (last == null || load.timeMillis <= last.timeMillis) {
      return;
    }
    long elapsedMillis = load.timeMillis - last.timeMillis;
    drainDeadNodes(load, elapsedMillis);
    double rate = (load.eventCount - last.eventCount) * 1000.0 / elapsedMillis;
    boolean isOverloaded = load.isReshaped || load.delayMillis > OVERLOAD_DELAY_MILLIS;
    overloadMillis = isOverloaded ? overloadMillis + elapsedMillis : 0;
    if (overloadMillis >= MIN_BURST_MILLIS && rate > 0) {
      peakRate = Math.max(peakRate, rate);
      IntStream.range(nodeCount, maxNodeCount).forEach(this::orderNode);
    }
    boolean isLowLoad = !isOverloaded && (peakRate == 0 || rate < LOW_LOAD_RATE_SHARE * peakRate);
    lowLoadMillis = isLowLoad ? lowLoadMillis + elapsedMillis : 0;
    if (isLowLoad && lowLoadMillis >= idleMillis) {
      peakRate = 0;
      provisioner.getNodeIds().stream()
          .filter(load.liveNodeIds::contains)
          .sorted()
          .forEach(drainer::accept);
    }
  }

  /**
   * Outside a burst, drains the added nodes that stay down. The provisioner may no longer list
   * them, so the id range decides.
   */
  private void drainDeadNodes(Load load, long elapsedMillis) {
    downMillisByNodeId.keySet().retainAll(load.downNodeIds);
    // The time between two samples may be an outage of the whole cluster.
    long observedMillis = Math.min(elapsedMillis, 2 * SAMPLE_INTERVAL.toMillis());
    for (int nodeId = nodeCount; nodeId < maxNodeCount; nodeId++) {
      if (load.downNodeIds.contains(nodeId)
          && downMillisByNodeId.merge(nodeId, observedMillis, Long::sum) >= DOWN_TIMEOUT_MILLIS
          && peakRate == 0) {
        downMillisByNodeId.remove(nodeId);
        drainer.accept(nodeId);
      }
    }
  }

  private void orderNode(int nodeId) {
    if (!provisioner.getNodeIds().contains(nodeId)) {
      readmitter.accept(nodeId);
      provisioner.startNode(nodeId);
    }
  }
}
