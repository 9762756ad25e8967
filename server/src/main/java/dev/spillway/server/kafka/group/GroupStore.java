package dev.spillway.server.kafka.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.server.api.NodeService;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/**
 * Keeps groups in the replicated key-value store. Thread-safe.
 *
 * <p>Under {@code kafka/v1/GROUP/}, the key {@code state} holds the last stable generation in
 * Base64, and {@code STREAM/PARTITION} holds {@code OFFSET,COMMIT_MILLIS,METADATA}. Offsets are
 * stored by stream id, so a view that is dropped and created again does not inherit them. While the
 * group has no member, {@code empty-since} holds the time at which that began. {@code topic-STREAM}
 * holds {@code MEMBER,NAME} for each view that the group has consumed.
 *
 * <p>Each write names the membership epoch in which this node was the group's coordinator, and
 * commits in that epoch or never. So the writes of two coordinators cannot interleave.
 */
final class GroupStore {
  private static final String PREFIX = "kafka/v1/";
  private static final String STATE_KEY = "state";
  private static final String EMPTY_SINCE_KEY = "empty-since";
  private static final String TOPIC_KEY_PREFIX = "topic-";
  private static final String DELETED = "";

  record StreamPartition(int streamId, int partition) {}

  record CommittedOffset(long offset, long commitMillis, String metadata) {}

  /**
   * A view's name, and the oldest member at the time when the group read its offsets, if it had
   * one.
   */
  record ConsumedTopic(String memberId, String name) {}

  record Positions(
      Map<StreamPartition, CommittedOffset> offsets, Map<Integer, ConsumedTopic> topicsById) {}

  /**
   * All that is stored for a group.
   *
   * @param lastUseMillis the later of the last commit and the last member's departure. That is the
   *     earliest time for a group without offsets, and nothing if no departure is recorded
   */
  record StoredGroup(Set<String> keys, OptionalLong lastUseMillis) {}

  private final NodeService node;

  GroupStore(NodeService node) {
    this.node = node;
  }

  CompletableFuture<Set<String>> listGroupIds() {
    return node.getValues(PREFIX)
        .thenApply(
            values ->
                values.keySet().stream().map(GroupStore::parseGroupId).collect(Collectors.toSet()));
  }

  CompletableFuture<Optional<byte[]>> loadState(String groupId) {
    String key = getPrefix(groupId) + STATE_KEY;
    return node.getValues(key)
        .thenApply(values -> Optional.ofNullable(values.get(key)).map(Base64.getDecoder()::decode));
  }

  CompletableFuture<Boolean> saveState(int epoch, String groupId, byte[] state) {
    return putState(epoch, groupId, Base64.getEncoder().encodeToString(state), DELETED);
  }

  CompletableFuture<Boolean> saveEmptyState(int epoch, String groupId, long nowMillis) {
    return putState(epoch, groupId, DELETED, Long.toString(nowMillis));
  }

  private CompletableFuture<Boolean> putState(
      int epoch, String groupId, String state, String emptySince) {
    String prefix = getPrefix(groupId);
    return node.putValues(
        epoch, Map.of(prefix + STATE_KEY, state, prefix + EMPTY_SINCE_KEY, emptySince));
  }

  CompletableFuture<StoredGroup> loadGroup(String groupId) {
    String prefix = getPrefix(groupId);
    return node.getValues(prefix)
        .thenApply(values -> new StoredGroup(values.keySet(), findLastUseMillis(prefix, values)));
  }

  private static OptionalLong findLastUseMillis(String prefix, Map<String, String> values) {
    OptionalLong lastCommit =
        parseOffsets(prefix, values).values().stream()
            .mapToLong(CommittedOffset::commitMillis)
            .max();
    if (lastCommit.isEmpty()) {
      return OptionalLong.of(Long.MIN_VALUE);
    }
    String emptySince = values.get(prefix + EMPTY_SINCE_KEY);
    return emptySince == null
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(lastCommit.getAsLong(), Long.parseLong(emptySince)));
  }

  CompletableFuture<Positions> loadPositions(String groupId) {
    String prefix = getPrefix(groupId);
    return node.getValues(prefix)
        .thenApply(
            values ->
                new Positions(
                    parseOffsets(prefix, values),
                    parseConsumedTopics(prefix + TOPIC_KEY_PREFIX, values)));
  }

  /** Completes with false if the store is full. */
  CompletableFuture<Boolean> saveConsumedTopics(
      int epoch, String groupId, Map<Integer, ConsumedTopic> topicsById) {
    return node.putValues(epoch, encodeConsumedTopics(groupId, topicsById));
  }

  private static Map<String, String> encodeConsumedTopics(
      String groupId, Map<Integer, ConsumedTopic> topicsById) {
    String prefix = getPrefix(groupId) + TOPIC_KEY_PREFIX;
    Map<String, String> values = new HashMap<>();
    topicsById.forEach(
        (id, topic) -> values.put(prefix + id, topic.memberId() + "," + topic.name()));
    return values;
  }

  private static Map<Integer, ConsumedTopic> parseConsumedTopics(
      String prefix, Map<String, String> values) {
    Map<Integer, ConsumedTopic> topicsById = new HashMap<>();
    values.forEach(
        (key, value) -> {
          if (key.startsWith(prefix)) {
            String[] fields = value.split(",", 2);
            topicsById.put(
                Integer.parseInt(key.substring(prefix.length())),
                new ConsumedTopic(fields[0], fields[1]));
          }
        });
    return topicsById;
  }

  /** Returns the offsets of every group by its id. They are parsed on {@code executor}. */
  CompletableFuture<Map<String, Map<StreamPartition, CommittedOffset>>> loadAllOffsets(
      Executor executor) {
    return node.getValues(PREFIX)
        .thenApplyAsync(
            values -> {
              Map<String, Map<String, String>> valuesByGroupId = new HashMap<>();
              values.forEach(
                  (key, value) ->
                      valuesByGroupId
                          .computeIfAbsent(parseGroupId(key), _ -> new HashMap<>())
                          .put(key, value));
              return valuesByGroupId.entrySet().stream()
                  .collect(
                      Collectors.toMap(
                          Map.Entry::getKey,
                          group -> parseOffsets(getPrefix(group.getKey()), group.getValue())));
            },
            executor);
  }

  /** Completes with false if the store is full. */
  CompletableFuture<Boolean> saveOffsets(
      int epoch,
      String groupId,
      Map<StreamPartition, CommittedOffset> offsets,
      Map<Integer, ConsumedTopic> topicsById) {
    String prefix = getPrefix(groupId);
    Map<String, String> values = encodeConsumedTopics(groupId, topicsById);
    offsets.forEach(
        (key, value) ->
            values.put(
                prefix + key.streamId() + "/" + key.partition(),
                value.offset() + "," + value.commitMillis() + "," + value.metadata()));
    return node.putValues(epoch, values);
  }

  /** Completes with false if nothing was stored for the group. */
  CompletableFuture<Boolean> deleteGroup(int epoch, StoredGroup group) {
    return group.keys().isEmpty()
        ? CompletableFuture.completedFuture(false)
        : node.putValues(
            epoch, group.keys().stream().collect(Collectors.toMap(key -> key, _ -> DELETED)));
  }

  private static Map<StreamPartition, CommittedOffset> parseOffsets(
      String prefix, Map<String, String> values) {
    Map<StreamPartition, CommittedOffset> offsets = new HashMap<>();
    values.forEach(
        (key, value) -> {
          String[] ids = key.substring(prefix.length()).split("/", 2);
          if (ids.length == 2) {
            String[] fields = value.split(",", 3);
            offsets.put(
                new StreamPartition(Integer.parseInt(ids[0]), Integer.parseInt(ids[1])),
                new CommittedOffset(
                    Long.parseLong(fields[0]), Long.parseLong(fields[1]), fields[2]));
          }
        });
    return offsets;
  }

  private static String parseGroupId(String key) {
    return URLDecoder.decode(
        key.substring(PREFIX.length(), key.indexOf('/', PREFIX.length())), UTF_8);
  }

  private static String getPrefix(String groupId) {
    return PREFIX + URLEncoder.encode(groupId, UTF_8) + "/";
  }
}
