package dev.spillway.server.kafka.group;

import dev.spillway.server.kafka.metadata.Topic;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.jspecify.annotations.Nullable;

/**
 * Notices a view that a classic group subscribes to and has not assigned. Its leader assigned while
 * the view was dropped, and librdkafka does not join again when the name returns.
 */
final class UnassignedViews {
  /** The leader's metadata can lag once. After that, its assignor omits the view on purpose. */
  private static final int MAX_REBALANCES_PER_VIEW = 2;

  private final Map<Integer, Integer> rebalanceCountsByViewId = new HashMap<>();
  private @Nullable Map<String, Topic> checkedTopics;
  private int checkedGenerationId;

  /** Returns whether a stable generation needs a rebalance. It is checked once for each catalog. */
  @SuppressWarnings("ReferenceEquality") // A map of topics is replaced, never modified.
  boolean needsRebalance(
      int generationId,
      String protocolName,
      Collection<GroupMember> members,
      Map<String, Topic> topics) {
    if (topics == checkedTopics && generationId == checkedGenerationId) {
      return false;
    }
    checkedTopics = topics;
    checkedGenerationId = generationId;
    boolean isNeeded = false;
    for (String name : listUnassignedNames(protocolName, members)) {
      Topic topic = topics.get(name);
      if (topic != null && topic.kind() == Topic.Kind.STREAM) {
        isNeeded |=
            rebalanceCountsByViewId.merge(topic.id(), 1, Integer::sum) <= MAX_REBALANCES_PER_VIEW;
      }
    }
    return isNeeded;
  }

  private static Set<String> listUnassignedNames(
      String protocolName, Collection<GroupMember> members) {
    Set<String> names = new HashSet<>();
    try {
      for (GroupMember member : members) {
        ByteBuffer metadata = ByteBuffer.wrap(member.getMetadata(protocolName));
        names.addAll(ConsumerProtocol.deserializeSubscription(metadata).topics());
      }
      for (GroupMember member : members) {
        if (member.assignment.length > 0) {
          ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(member.assignment))
              .partitions()
              .forEach(partition -> names.remove(partition.topic()));
        }
      }
      return names;
    } catch (SchemaException _) {
      // The members use a format of their own, which the protocol allows.
      return Set.of();
    }
  }
}
