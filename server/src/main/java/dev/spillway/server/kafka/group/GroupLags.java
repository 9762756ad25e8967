package dev.spillway.server.kafka.group;

import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.RetentionService.Lag;
import dev.spillway.server.api.RetentionService.Position;
import dev.spillway.server.api.RetentionService.Subscription;
import dev.spillway.server.kafka.group.GroupStore.CommittedOffset;
import dev.spillway.server.kafka.group.GroupStore.StreamPartition;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.metadata.Topic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Computes how close to retention the committed offsets of consumer groups are. */
public final class GroupLags {
  private final NodeService node;
  private final MetadataCache cache;
  private final ClientSecurity security;

  public GroupLags(NodeService node, MetadataCache cache, ClientSecurity security) {
    this.node = node;
    this.cache = cache;
    this.security = security;
  }

  /** See {@link NodeService#loadGroupLags}. */
  public CompletableFuture<Map<Subscription, Lag>> loadLags(
      boolean isLocalOnly, Executor executor) {
    ClusterMetadata metadata = cache.getMetadata();
    Predicate<String> groupFilter =
        groupId -> !isLocalOnly || metadata.isLocal(metadata.getCoordinator(groupId));
    return new GroupStore(node)
        .loadAllOffsets(executor)
        .thenCompose(offsets -> computeLags(offsets, groupFilter, executor));
  }

  private CompletableFuture<Map<Subscription, Lag>> computeLags(
      Map<String, Map<StreamPartition, CommittedOffset>> offsetsByGroupId,
      Predicate<String> groupFilter,
      Executor executor) {
    ClusterMetadata metadata = cache.getMetadata();
    Map<Integer, String> topicNames =
        metadata.topics().values().stream().collect(Collectors.toMap(Topic::id, Topic::name));
    Map<Subscription, List<Position>> positions = new HashMap<>();
    offsetsByGroupId.forEach(
        (groupId, offsets) ->
            offsets.forEach(
                (key, committed) -> {
                  String topicName = topicNames.get(key.streamId());
                  if (topicName != null && groupFilter.test(groupId)) {
                    positions
                        .computeIfAbsent(
                            new Subscription(groupId, topicName), _ -> new ArrayList<>())
                        .add(createPosition(groupId, key, committed.offset()));
                  }
                }));
    return node.getRetention()
        .computeLags(positions.values().stream().flatMap(List::stream).toList())
        .thenApplyAsync(lagByPosition -> sumPartitions(positions, lagByPosition), executor);
  }

  /** A limited reader's groups start with its name, and lose only the rows that it may read. */
  private Position createPosition(String groupId, StreamPartition key, long offset) {
    Right right = key.streamId() == ResultStreams.DEAD_LETTERS ? Right.DEAD_LETTERS : Right.READ;
    Optional<User> owner =
        Optional.of(groupId)
            .filter(id -> key.streamId() < 0 && id.contains(":"))
            .flatMap(id -> security.findUser(id.substring(0, id.indexOf(':'))))
            .filter(user -> user.hasRightForAnyName(right));
    return new Position(
        key.streamId(),
        key.partition(),
        offset,
        source -> owner.isEmpty() || owner.get().canReadRows(key.streamId(), source));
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
