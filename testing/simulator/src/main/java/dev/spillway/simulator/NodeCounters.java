package dev.spillway.simulator;

import dev.spillway.simulator.cluster.NodeProcess;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.util.List;

/** Reads the Prometheus counters of simulated nodes. */
final class NodeCounters {
  private NodeCounters() {}

  /**
   * Sums the series whose name starts with {@code prefix} and that have all {@code labelValues}.
   */
  static double sumCounter(List<NodeProcess> nodes, String prefix, String... labelValues) {
    return nodes.stream()
        .flatMap(node -> node.getRegistry().scrape(name -> name.startsWith(prefix)).stream())
        .flatMap(snapshot -> ((CounterSnapshot) snapshot).getDataPoints().stream())
        .filter(
            point ->
                point.getLabels().stream()
                    .map(label -> label.getValue())
                    .toList()
                    .containsAll(List.of(labelValues)))
        .mapToDouble(CounterSnapshot.CounterDataPointSnapshot::getValue)
        .sum();
  }
}
