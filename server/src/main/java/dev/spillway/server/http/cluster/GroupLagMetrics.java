package dev.spillway.server.http.cluster;

import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.RetentionService.Lag;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exports how close to retention the committed offsets of this node's consumer groups are. The
 * registry would hold all of their series in memory for each scrape, and there can be a million.
 */
final class GroupLagMetrics {
  private static final Logger LOG = LoggerFactory.getLogger(GroupLagMetrics.class);
  private static final long REFRESH_INTERVAL_SECONDS = 5;

  private final NodeService node;
  private final LagTable lags;

  GroupLagMetrics(NodeService node, LagTable lags) {
    this.node = node;
    this.lags = lags;
  }

  /** Refreshes the lags on {@code executor} until {@code timer} shuts down. */
  void scheduleRefresh(ScheduledExecutorService timer, Executor executor) {
    var _ =
        timer.schedule(
            () -> refreshLags(timer, executor), REFRESH_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  private void refreshLags(ScheduledExecutorService timer, Executor executor) {
    var _ =
        node.loadGroupLags(true, executor)
            .whenCompleteAsync(
                (latest, failure) -> {
                  lags.replaceAll(failure == null ? latest : Map.of());
                  if (failure != null) {
                    LOG.debug("Cannot read the offsets of consumer groups", failure);
                  }
                  scheduleRefresh(timer, executor);
                },
                executor);
  }

  /** Writes the Prometheus text format. */
  void writeGauges(LagTable.TextOutput output) throws IOException, InterruptedException {
    if (lags.isEmpty()) {
      return;
    }
    writeGauge(
        output,
        "lag_rows",
        "Rows past the group's committed offsets",
        lag -> (double) lag.rowCount());
    writeGauge(
        output,
        "lost_rows",
        "Rows past the group's committed offsets that retention has deleted",
        lag -> (double) lag.lostCount());
    writeGauge(
        output,
        "retention_use",
        "The fraction of the age or size limit that the group's unread rows take",
        Lag::retentionUse);
  }

  private void writeGauge(
      LagTable.TextOutput output, String suffix, String help, ToDoubleFunction<Lag> value)
      throws IOException, InterruptedException {
    String name = "spillway_consumer_group_" + suffix;
    output.write("# HELP " + name + " " + help + "\n# TYPE " + name + " gauge\n");
    lags.writeEntries(
        output,
        "",
        (key, lag) ->
            name
                + "{group=\""
                + escapeLabel(key.groupId())
                + "\",topic=\""
                + escapeLabel(key.topicName())
                + "\"} "
                + value.applyAsDouble(lag)
                + "\n");
  }

  private static String escapeLabel(String value) {
    return value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
  }
}
