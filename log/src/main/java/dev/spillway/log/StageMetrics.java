package dev.spillway.log;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.Objects;

/** One histogram for each stage of the path from a producer to a subscriber. Thread-safe. */
public final class StageMetrics {
  /** The stages, in the order in which an event passes them. */
  public enum Stage {
    /** From a batch's arrival until its chunk is sealed. */
    CHUNK_LINGER,
    /** From sealing an input chunk until its required copies are synced. */
    INPUT_REPLICATION,
    /** From proposing an input chunk until its outcomes arrive. */
    INPUT_COMMIT,
    /** From a window's end until this node applies the entry that closes it. */
    CLOSING_ENTRY,
    /** From the closing entry until this node's units are computed. */
    LAST_TASKS,
    /** From there until its contributions are encoded and sent. */
    SPLIT,
    /** From a window's end until the last of an owner's contributions was sent. */
    SLOWEST_NODE,
    /** From the closing entry until an owner has every contribution. */
    EXCHANGE,
    /** From the closing entry until the ranking of an overall top-k has every candidate. */
    CANDIDATES,
    /** From there until the owner has merged, ranked and encoded the result. */
    MERGE,
    /** From there until the required copies of the result are synced. */
    RESULT_REPLICATION,
    /** From proposing a result until it commits. */
    RESULT_COMMIT,
    /** From a window's end until the timestamp of the entry that publishes it. */
    PUBLICATION,
    /** From that timestamp until this node applies the entry, by the node's own clock. */
    PUBLISHING_ENTRY,
    /** Reading published rows for a subscriber. */
    FETCH
  }

  private final Map<Stage, DistributionDataPoint> histograms = new java.util.EnumMap<>(Stage.class);

  public StageMetrics(PrometheusRegistry registry) {
    Histogram histogram =
        Histogram.builder()
            .name("spillway_stage_seconds")
            .help("Time spent in each stage of the delay budget")
            .labelNames("stage")
            .classicOnly()
            .classicUpperBounds(
                0.001, 0.002, 0.005, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5,
                1, 2, 5, 30)
            .withoutExemplars()
            .register(registry);
    for (Stage stage : Stage.values()) {
      histograms.put(stage, histogram.labelValues(stage.name().toLowerCase(java.util.Locale.ROOT)));
    }
  }

  public void record(Stage stage, long nanos) {
    Objects.requireNonNull(histograms.get(stage)).observe(Math.max(0, nanos) / 1e9);
  }
}
