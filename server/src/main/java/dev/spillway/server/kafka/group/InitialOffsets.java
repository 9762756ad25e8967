package dev.spillway.server.kafka.group;

import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.kafka.group.GroupStore.CommittedOffset;
import dev.spillway.server.kafka.group.GroupStore.ConsumedTopic;
import dev.spillway.server.kafka.group.GroupStore.Positions;
import dev.spillway.server.kafka.group.GroupStore.StreamPartition;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.metadata.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Starts a group at the first row of a view if it consumed a dropped view with the same name.
 * Without an offset, a consumer starts at the end of each partition that it is newly assigned. If
 * retention has deleted that row, the consumer learns of it as from any outdated offset.
 */
final class InitialOffsets {
  private final GroupStore store;
  private final ResultStreams results;
  private final MetadataCache cache;

  InitialOffsets(GroupStore store, ResultStreams results, MetadataCache cache) {
    this.cache = cache;
    this.store = store;
    this.results = results;
  }

  /**
   * Returns the group's committed offsets, and its initial ones in {@code topics}. Unless {@code
   * memberIds} is empty, it first records that the group consumes {@code topics}. A failure of that
   * fails the result only if {@code isCoordinator}.
   */
  CompletableFuture<Map<StreamPartition, CommittedOffset>> resolveOffsets(
      int epoch,
      boolean isCoordinator,
      String groupId,
      List<String> memberIds,
      List<Topic> topics) {
    return store
        .loadPositions(groupId)
        .thenCompose(
            positions ->
                recordTopics(epoch, groupId, positions, memberIds, topics)
                    .exceptionallyCompose(
                        error ->
                            isCoordinator
                                ? CompletableFuture.failedFuture(error)
                                : CompletableFuture.completedFuture(false))
                    .thenCompose(_ -> addInitialOffsets(positions, memberIds, topics)));
  }

  private CompletableFuture<Boolean> recordTopics(
      int epoch, String groupId, Positions positions, List<String> memberIds, List<Topic> topics) {
    Map<Integer, ConsumedTopic> changes = new HashMap<>();
    for (Topic topic : topics) {
      ConsumedTopic stored = positions.topicsById().get(topic.id());
      if (!memberIds.isEmpty() && (stored == null || !memberIds.contains(stored.memberId()))) {
        changes.put(topic.id(), new ConsumedTopic(memberIds.getFirst(), topic.name()));
      }
    }
    return changes.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : store.saveConsumedTopics(epoch, groupId, changes);
  }

  private CompletableFuture<Map<StreamPartition, CommittedOffset>> addInitialOffsets(
      Positions positions, List<String> memberIds, List<Topic> topics) {
    Map<StreamPartition, CommittedOffset> offsets = new ConcurrentHashMap<>(positions.offsets());
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    boolean hasUnnamedView = hasOffsetsOfUnnamedDroppedView(positions);
    for (Topic topic : topics) {
      boolean isSuccessor = hasConsumedPredecessor(positions, memberIds, topic);
      if (isSuccessor || hasUnnamedView) {
        lookups.add(addViewOffsets(offsets, topic, isSuccessor));
      }
    }
    return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> offsets);
  }

  /** Unless {@code isSuccessor}, this adds nothing for a view that continues no dropped one. */
  private CompletableFuture<Void> addViewOffsets(
      Map<StreamPartition, CommittedOffset> offsets, Topic topic, boolean isSuccessor) {
    List<CompletableFuture<Long>> lookups =
        IntStream.range(0, topic.partitionCount())
            .mapToObj(index -> results.getInitialOffset(topic.id(), index))
            .toList();
    return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              if (isSuccessor || lookups.stream().anyMatch(lookup -> lookup.join() > 0)) {
                for (int index = 0; index < lookups.size(); index++) {
                  offsets.putIfAbsent(
                      new StreamPartition(topic.id(), index),
                      new CommittedOffset(lookups.get(index).join(), 0, ""));
                }
              }
            });
  }

  /** Releases up to 0.4.0 stored no names, so such a view can have had any. */
  private boolean hasOffsetsOfUnnamedDroppedView(Positions positions) {
    Collection<Topic> topics = cache.getMetadata().topics().values();
    return positions.offsets().keySet().stream()
        .map(StreamPartition::streamId)
        .distinct()
        .filter(id -> id > 0 && !positions.topicsById().containsKey(id))
        .anyMatch(id -> topics.stream().noneMatch(topic -> topic.id() == id));
  }

  /** A group that never commits follows {@code auto.offset.reset} again after a restart. */
  private static boolean hasConsumedPredecessor(
      Positions positions, List<String> memberIds, Topic topic) {
    return positions.topicsById().entrySet().stream()
        .filter(entry -> entry.getKey() != topic.id())
        .map(Map.Entry::getValue)
        .filter(consumed -> consumed.name().equals(topic.name()))
        .anyMatch(
            consumed -> !positions.offsets().isEmpty() || memberIds.contains(consumed.memberId()));
  }
}
