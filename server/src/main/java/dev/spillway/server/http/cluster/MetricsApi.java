package dev.spillway.server.http.cluster;

import dev.spillway.log.state.UnavailableData;
import dev.spillway.server.api.ClusterStatus;
import dev.spillway.server.api.ClusterStatus.NodeStatus;
import dev.spillway.server.api.ClusterStatus.TableStatus;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.http.protocol.Response;
import dev.spillway.server.http.protocol.ServerContext;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * {@code GET /metrics}. Adds the cluster-wide figures to what the node's components register; those
 * are absent while the node is not serving.
 */
public final class MetricsApi {
  private static final int MAX_CONCURRENT_SCRAPES = 8;

  private final PrometheusRegistry registry;
  private final LagTable lags = new LagTable();
  private final GroupLagMetrics lagMetrics;

  /** A streamed response holds the registry's text until its client has read it. */
  private final Semaphore scrapePermits = new Semaphore(MAX_CONCURRENT_SCRAPES, true);

  private final ActivityHistory history;
  private final PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();

  public MetricsApi(NodeService node, ActivityHistory history, PrometheusRegistry registry) {
    this.registry = registry;
    this.history = history;
    lagMetrics = new GroupLagMetrics(node, lags);
    ServerContext.registerGauge(
        registry,
        "spillway_ready",
        "1 if /readyz succeeds.",
        () -> node.getUnreadyReason().isEmpty() ? 1 : 0);
    addCounter("events_total", "Acknowledged events.", status -> (double) status.eventCount());
    addCounter(
        "dead_letters_total",
        "Published dead letters.",
        status -> (double) status.deadLetterCount());
    addGauge(
        "result_delay_seconds",
        "Time from a window's end to its publication, in the slowest view.",
        status -> status.delayMillis() / 1e3);
    addGauge("workers", "Short-lived workers.", ClusterStatus::workerCount);
    addGauge("burst_plan", "1 while the plan is reshaped.", status -> status.isReshaped() ? 1 : 0);
    addGauge("plan_epoch", "Number of plan changes.", status -> (double) status.planEpoch());
    addGauge("sequencer_leader", "The leader's node index, or -1.", ClusterStatus::sequencerLeader);
    addNodeGauge("live_nodes", "Live nodes.", member -> member.member().isResponsive());
    addNodeGauge(
        "down_nodes",
        "Nodes that are silent or fenced.",
        member -> !member.member().isResponsive());
    addGauge(
        "unavailable_chunks",
        "Stored chunks without a copy on a live node.",
        status -> status.unavailableData().map(UnavailableData::chunkCount).orElse(0));
    addGauge(
        "under_replicated_chunks",
        "Stored chunks with too few copies on live nodes.",
        status -> status.placement().underReplicatedChunkCount());
    addGauge(
        "single_zone_chunks",
        "Stored chunks whose copies on live nodes are all in one zone.",
        status -> status.placement().singleZoneChunkCount());
    addGauge(
        "waiting_views",
        "Views that wait because their executors fail.",
        status ->
            (double)
                status.waitingViews().stream()
                    .map(ClusterStatus.WaitingView::name)
                    .distinct()
                    .count());
    addNodeGauge("full_disks", "Nodes whose disk takes no more input.", NodeStatus::isDiskFull);
    addNodeGauge(
        "overloaded_nodes",
        "Nodes that make the cluster refuse a table.",
        member -> member.report().findOverloadReason().isPresent());
    addTableGauge(
        "table_delay_seconds",
        "Time from a window's end to its publication, in the table's slowest view.",
        (table, callback) -> callback.call(table.delayMillis() / 1e3, table.name()),
        "table");
    addTableGauge(
        "table_watermark_seconds",
        "The watermark of a table with a view by event time, since the epoch.",
        (table, callback) ->
            table
                .watermark()
                .filter(watermark -> watermark.timeMillis() > 0)
                .ifPresent(watermark -> callback.call(watermark.timeMillis() / 1e3, table.name())),
        "table");
    CounterWithCallback.builder()
        .name("spillway_cluster_late_events_total")
        .help("Events of a view by event time whose step had closed.")
        .labelNames("view")
        .callback(
            callback ->
                findStatus().stream()
                    .flatMap(status -> status.views().stream())
                    .forEach(
                        view ->
                            view.lateEventCount()
                                .ifPresent(count -> callback.call((double) count, view.name()))))
        .register(registry);
    addTableGauge(
        "table_refusing",
        "1 for each cause for which a node refuses the table's input.",
        (table, callback) ->
            table.refusals().stream()
                .map(StatusApi::getCauseName)
                .distinct()
                .forEach(cause -> callback.call(1, table.name(), cause)),
        "table",
        "cause");
  }

  /** Refreshes the lags of consumer groups on {@code executor} until {@code timer} shuts down. */
  public void start(ScheduledExecutorService timer, Executor executor) {
    lagMetrics.scheduleRefresh(timer, executor);
  }

  /** Blocks. */
  public Response getMetrics() {
    return lags.createResponse(
        writer.getContentType(),
        output -> {
          writeRegistry(output);
          lagMetrics.writeGauges(output);
        });
  }

  private void writeRegistry(LagTable.TextOutput output) throws IOException, InterruptedException {
    scrapePermits.acquire();
    try {
      MetricSnapshots snapshots = registry.scrape();
      // On a virtual thread, the library's BufferedWriter starts small and is copied at nearly
      // every write, which allocates 18 MB for one response.
      output.write(CompletableFuture.supplyAsync(() -> formatSnapshots(snapshots)).join());
    } finally {
      scrapePermits.release();
    }
  }

  private String formatSnapshots(MetricSnapshots snapshots) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      writer.write(text, snapshots);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString(StandardCharsets.UTF_8);
  }

  private void addTableGauge(
      String name,
      String help,
      BiConsumer<TableStatus, GaugeWithCallback.Callback> reporter,
      String... labelNames) {
    GaugeWithCallback.builder()
        .name("spillway_cluster_" + name)
        .help(help)
        .labelNames(labelNames)
        .callback(
            callback ->
                findStatus()
                    .ifPresent(
                        status ->
                            status.tables().forEach(table -> reporter.accept(table, callback))))
        .register(registry);
  }

  private void addNodeGauge(String name, String help, Predicate<NodeStatus> isCounted) {
    addGauge(name, help, status -> (double) status.nodes().stream().filter(isCounted).count());
  }

  private void addGauge(String name, String help, ToDoubleFunction<ClusterStatus> value) {
    GaugeWithCallback.builder()
        .name("spillway_cluster_" + name)
        .help(help)
        .callback(
            callback ->
                findStatus().ifPresent(status -> callback.call(value.applyAsDouble(status))))
        .register(registry);
  }

  private void addCounter(String name, String help, ToDoubleFunction<ClusterStatus> value) {
    CounterWithCallback.builder()
        .name("spillway_cluster_" + name)
        .help(help)
        .callback(
            callback ->
                findStatus().ifPresent(status -> callback.call(value.applyAsDouble(status))))
        .register(registry);
  }

  private Optional<ClusterStatus> findStatus() {
    return Optional.ofNullable(history.getLatestStatus());
  }
}
