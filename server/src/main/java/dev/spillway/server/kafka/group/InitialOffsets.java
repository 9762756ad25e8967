package dev.spillway.server.kafka.group;

import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.kafka.group.GroupStore.CommittedOffset;
import dev.spillway.server.kafka.group.GroupStore.ConsumedTopic;
import dev.spillway.server.kafka.group.GroupStore.Positions;
import dev.spillway.server.kafka.group.GroupStore.StreamPartition;
import dev.spillway.server.kafka.metadata.Topic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Starts a group at the first row of a view if it consumed a dropped view with the same name.
 * Without an offset, a consumer starts at the end of each partition that it is newly assigned. If
 * retention has deleted that row, the consumer learns of it as from any outdated offset.
 */
final class InitialOffsets {
  private final GroupStore store;
  private final ResultStreams results;

  InitialOffsets(GroupStore store, ResultStreams results) {
    this.store = store;
    this.results = results;
  }

  /**
   * Returns the group's committed offsets, and its initial ones in {@code topics}. Unless {@code
   * memberIds} is empty, it first records that the group consumes {@code topics}.
   */
  CompletableFuture<Map<StreamPartition, CommittedOffset>> resolveOffsets(
      int epoch, String groupId, List<String> memberIds, List<Topic> topics) {
    return store
        .loadPositions(groupId)
        .thenCompose(
            positions ->
                recordTopics(epoch, groupId, positions, memberIds, topics)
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
    for (Topic topic : topics) {
      if (!hasConsumedPredecessor(positions, memberIds, topic)) {
        continue;
      }
      for (int index = 0; index < topic.partitionCount(); index++) {
        var partition = new StreamPartition(topic.id(), index);
        if (!offsets.containsKey(partition)) {
          lookups.add(
              results
                  .getInitialOffset(topic.id(), index)
                  .thenAccept(
                      offset -> offsets.put(partition, new CommittedOffset(offset, 0, ""))));
        }
      }
    }
    return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> offsets);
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
