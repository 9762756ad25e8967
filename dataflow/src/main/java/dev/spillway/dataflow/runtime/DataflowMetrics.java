package dev.spillway.dataflow.runtime;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** The metrics of the merge. */
public final class DataflowMetrics {
  public final CounterDataPoint acceptedContributions;
  public final CounterDataPoint duplicateContributions;
  public final CounterDataPoint resentContributions;
  public final CounterDataPoint startedSpeculations;
  public final CounterDataPoint usedSpeculations;
  public final Counter lateWindows;
  public final Counter recomputedRecords;
  public final Counter suspendedMerges;
  public final Counter hedgedMerges;
  public final Counter spilledBytes;
  public final Counter reloadedStates;
  public final Counter loadedStateGroups;
  public final Gauge stateBytes;
  public final Gauge stateGroups;
  public final WindowTimeline timeline = new WindowTimeline();

  public DataflowMetrics(PrometheusRegistry registry) {
    Counter contributions =
        createCounter(
            registry,
            "spillway_merge_contributions_total",
            "Contributions that this node accepted, dropped as duplicates, or sent on request",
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
            "Records of late or fenced nodes that this node aggregated from replicas");
    spilledBytes =
        createCounter(
            registry,
            "spillway_merge_spilled_bytes_total",
            "Compressed window state that this node wrote to temporary files");
    hedgedMerges =
        createCounter(
            registry,
            "spillway_merge_hedges_total",
            "Merges that this node started in place of a late owner");
    reloadedStates =
        createCounter(
            registry,
            "spillway_state_reloads_total",
            "Key groups of running state that this node discarded and loaded again");
    loadedStateGroups =
        createCounter(
            registry,
            "spillway_state_loaded_groups_total",
            "Groups of running state that this node built from the log to become their owner or standby");
    stateBytes =
        createViewGauge(
            registry,
            "spillway_state_memory_bytes",
            "Running state in this node's memory, as owner or standby");
    stateGroups =
        createViewGauge(
            registry,
            "spillway_state_groups",
            "Groups of running state on this node, as owner or standby");
  }

  private static Gauge createViewGauge(PrometheusRegistry registry, String name, String help) {
    return Gauge.builder()
        .name(name)
        .help(help)
        .labelNames("view")
        .withoutExemplars()
        .register(registry);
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
