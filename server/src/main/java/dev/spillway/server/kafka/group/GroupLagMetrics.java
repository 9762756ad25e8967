package dev.spillway.server.kafka.group;

import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.RetentionService.Lag;
import dev.spillway.server.api.RetentionService.Position;
import dev.spillway.server.kafka.group.GroupStore.CommittedOffset;
import dev.spillway.server.kafka.group.GroupStore.StreamPartition;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.metadata.Topic;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exports how close to retention the committed offsets of this node's consumer groups are. */
public final class GroupLagMetrics implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GroupLagMetrics.class);
  private static final long REFRESH_INTERVAL_SECONDS = 5;

  private record Subscription(String groupId, String topicName) {}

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
                    (key, lag) -> gauge.call(value.applyAsDouble(lag), key.groupId, key.topicName)))
        .register(registry);
  }

  private void refreshLags() {
    var _ =
        new GroupStore(node)
            .loadAllOffsets(eventLoop)
            .thenCompose(this::computeLags)
            .whenComplete(
                (latest, failure) -> {
                  lags = failure == null ? latest : Map.of();
                  if (failure != null) {
                    LOG.debug("Cannot read the offsets of consumer groups", failure);
                  }
                });
  }

  private CompletableFuture<Map<Subscription, Lag>> computeLags(
      Map<String, Map<StreamPartition, CommittedOffset>> offsetsByGroupId) {
    ClusterMetadata metadata = cache.getMetadata();
    Map<Integer, String> topicNames =
        metadata.topics().values().stream().collect(Collectors.toMap(Topic::id, Topic::name));
    Map<Subscription, List<Position>> positions = new HashMap<>();
    offsetsByGroupId.forEach(
        (groupId, offsets) ->
            offsets.forEach(
                (key, committed) -> {
                  String topicName = topicNames.get(key.streamId());
                  if (topicName != null && metadata.isLocal(metadata.getCoordinator(groupId))) {
                    positions
                        .computeIfAbsent(
                            new Subscription(groupId, topicName), _ -> new ArrayList<>())
                        .add(new Position(key.streamId(), key.partition(), committed.offset()));
                  }
                }));
    return node.getRetention()
        .computeLags(positions.values().stream().flatMap(List::stream).toList())
        .thenApplyAsync(lagByPosition -> sumPartitions(positions, lagByPosition), eventLoop);
  }

  private static Map<Subscription, Lag> sumPartitions(
      Map<Subscription, List<Position>> positions, Map<Position, Lag> lagByPosition) {
    Map<Subscription, Lag> sums = new HashMap<>();
    positions.forEach(
        (subscription, partitions) ->
            partitions.stream()
                .map(lagByPosition::get)
                .filter(Objects::nonNull)
                .reduce(
                    (first, second) ->
                        new Lag(
                            first.rowCount() + second.rowCount(),
                            first.lostCount() + second.lostCount(),
                            Math.max(first.retentionUse(), second.retentionUse())))
                .ifPresent(sum -> sums.put(subscription, sum)));
    return sums;
  }
}
