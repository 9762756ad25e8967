package dev.spillway.server.kafka.group;

import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.RetentionService.Lag;
import dev.spillway.server.api.RetentionService.Subscription;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exports how close to retention the committed offsets of this node's consumer groups are. */
public final class GroupLagMetrics implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GroupLagMetrics.class);
  private static final long REFRESH_INTERVAL_SECONDS = 5;

  /** The text of one gauge. It suffices for about 10,000 pairs of a group and a topic. */
  private static final int MAX_GAUGE_CHARS = 1 << 20;

  private static final int SERIES_OVERHEAD_CHARS = 70;

  private final NodeService node;
  private final MetadataCache cache;
  private final EventLoop eventLoop;
  private final Future<?> refreshTask;
  private volatile Map<Subscription, Lag> lags = Map.of();

  public GroupLagMetrics(
      NodeService node, MetadataCache cache, EventLoop eventLoop, PrometheusRegistry registry) {
    this.node = node;
    this.cache = cache;
    this.eventLoop = eventLoop;
    addGauge(
        registry,
        "lag_rows",
        "Rows past the group's committed offsets",
        lag -> (double) lag.rowCount());
    addGauge(
        registry,
        "lost_rows",
        "Rows past the group's committed offsets that retention has deleted",
        lag -> (double) lag.lostCount());
    addGauge(
        registry,
        "retention_use",
        "The fraction of the age or size limit that the group's unread rows take",
        Lag::retentionUse);
    refreshTask =
        eventLoop.scheduleWithFixedDelay(
            this::refreshLags,
            REFRESH_INTERVAL_SECONDS,
            REFRESH_INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    refreshTask.cancel(false);
  }

  private void addGauge(
      PrometheusRegistry registry, String name, String help, ToDoubleFunction<Lag> value) {
    GaugeWithCallback.builder()
        .name("spillway_consumer_group_" + name)
        .help(help)
        .labelNames("group", "topic")
        .callback(
            gauge ->
                lags.forEach(
                    (key, lag) ->
                        gauge.call(value.applyAsDouble(lag), key.groupId(), key.topicName())))
        .register(registry);
  }

  /** Returns the lags that fit into {@link #MAX_GAUGE_CHARS}, those closest to a loss first. */
  private static Map<Subscription, Lag> selectWorstLags(Map<Subscription, Lag> allLags) {
    Comparator<Lag> severity =
        Comparator.comparingLong(Lag::lostCount)
            .thenComparingDouble(Lag::retentionUse)
            .thenComparingLong(Lag::rowCount);
    var entries = new ArrayList<>(allLags.entrySet());
    entries.sort(Map.Entry.comparingByValue(severity.reversed()));
    Map<Subscription, Lag> selected = new HashMap<>();
    int charCount = 0;
    for (Map.Entry<Subscription, Lag> entry : entries) {
      Subscription key = entry.getKey();
      charCount += SERIES_OVERHEAD_CHARS + key.groupId().length() + key.topicName().length();
      if (charCount > MAX_GAUGE_CHARS) {
        break;
      }
      selected.put(key, entry.getValue());
    }
    return selected;
  }

  private void refreshLags() {
    ClusterMetadata metadata = cache.getMetadata();
    var _ =
        new GroupLags(node, cache)
            .loadLags(groupId -> metadata.isLocal(metadata.getCoordinator(groupId)), eventLoop)
            .whenComplete(
                (latest, failure) -> {
                  lags = failure == null ? selectWorstLags(latest) : Map.of();
                  if (failure != null) {
                    LOG.debug("Cannot read the offsets of consumer groups", failure);
                  }
                });
  }
}
