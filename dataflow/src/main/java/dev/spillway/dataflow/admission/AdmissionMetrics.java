package dev.spillway.dataflow.admission;

import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** The metrics of admission control. */
final class AdmissionMetrics {
  final Gauge memoryBytes;
  final Gauge windowDelaySeconds;
  final Gauge refusing;

  AdmissionMetrics(PrometheusRegistry registry) {
    memoryBytes =
        createGauge(
            registry,
            "spillway_merge_memory_bytes",
            "Memory of aggregate tables and queued contributions");
    windowDelaySeconds =
        createGauge(
            registry,
            "spillway_oldest_window_delay_seconds",
            "Time since the end of the oldest window that has no result");
    refusing =
        createGauge(
            registry,
            "spillway_admission_refusing",
            "1 while this node refuses the input of any table");
  }

  private static Gauge createGauge(PrometheusRegistry registry, String name, String help) {
    return Gauge.builder().name(name).help(help).withoutExemplars().register(registry);
  }
}
