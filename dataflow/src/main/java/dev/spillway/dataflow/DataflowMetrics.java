package dev.spillway.dataflow;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** The metrics of the merge. */
final class DataflowMetrics {
  final CounterDataPoint acceptedContributions;
  final CounterDataPoint duplicateContributions;
  final CounterDataPoint resentContributions;
  final CounterDataPoint startedSpeculations;
  final CounterDataPoint usedSpeculations;
  final Counter lateWindows;
  final Counter recomputedRecords;
  final Counter suspendedMerges;
  final Counter spilledBytes;

  DataflowMetrics(PrometheusRegistry registry) {
    Counter contributions =
        createCounter(
            registry,
            "spillway_merge_contributions_total",
            "Contributions that this node accepted, dropped as duplicates, or resent after a pull",
            "outcome");
    acceptedContributions = contributions.labelValues("accepted");
    duplicateContributions = contributions.labelValues("duplicate");
    resentContributions = contributions.labelValues("resent");
    Counter speculations =
        createCounter(
            registry,
            "spillway_merge_speculative_chunks_total",
            "Chunks whose aggregation started before their commit, and those whose partials were used",
            "outcome");
    startedSpeculations = speculations.labelValues("started");
    usedSpeculations = speculations.labelValues("used");
    lateWindows =
        createCounter(
            registry,
            "spillway_late_windows_total",
            "Windows whose result this node committed late, by their longest stage",
            "stage");
    suspendedMerges =
        createCounter(
            registry,
            "spillway_merge_suspensions_total",
            "Tables that were discarded above the memory limit, to be merged again later");
    recomputedRecords =
        createCounter(
            registry,
            "spillway_merge_recomputed_records_total",
            "Records of fenced nodes that this node aggregated from replicas");
    spilledBytes =
        createCounter(
            registry,
            "spillway_merge_spilled_bytes_total",
            "Recomputed contributions that were written to disk above the memory limit");
  }

  private static Counter createCounter(
      PrometheusRegistry registry, String name, String help, String... labels) {
    return Counter.builder()
        .name(name)
        .help(help)
        .labelNames(labels)
        .withoutExemplars()
        .register(registry);
  }
}
