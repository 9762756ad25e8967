package dev.spillway.server.kafka.group;

import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.RetentionService.Lag;
import dev.spillway.server.api.RetentionService.Subscription;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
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

  private void refreshLags() {
    ClusterMetadata metadata = cache.getMetadata();
    var _ =
        new GroupLags(node, cache)
            .loadLags(groupId -> metadata.isLocal(metadata.getCoordinator(groupId)), eventLoop)
            .whenComplete(
                (latest, failure) -> {
                  lags = failure == null ? latest : Map.of();
                  if (failure != null) {
                    LOG.debug("Cannot read the offsets of consumer groups", failure);
                  }
                });
  }
}
