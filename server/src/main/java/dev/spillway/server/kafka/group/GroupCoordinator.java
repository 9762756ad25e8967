package dev.spillway.server.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.codec.WireReader;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.wire.ClientSession;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/**
 * Holds the groups that this node coordinates, and runs all work on them on one thread. A group is
 * loaded from the store on first use, so its members continue after a failover without a rebalance.
 */
public final class GroupCoordinator implements AutoCloseable {
  private static final int MAX_GROUP_COUNT = 10_000;
  private static final int MAX_GROUP_ID_LENGTH = 255;
  private static final long MEMBER_CHECK_MILLIS = 200;
  private static final Duration OFFSET_RETENTION = Duration.ofDays(7);

  private final Map<String, ConsumerGroup> groups = new HashMap<>();
  private final GroupStore store;
  private final MetadataCache cache;
  private final ScheduledExecutorService executor;
  private final List<Future<?>> timers;

  /** {@code executor} must have a single thread. */
  public GroupCoordinator(
      NodeService node, MetadataCache cache, ScheduledExecutorService executor) {
    this.store = new GroupStore(node);
    this.cache = cache;
    this.executor = executor;
    this.timers =
        List.of(
            executor.scheduleWithFixedDelay(
                this::expireMembers, 0, MEMBER_CHECK_MILLIS, TimeUnit.MILLISECONDS),
            executor.scheduleWithFixedDelay(
                () -> deleteExpiredGroups(System.currentTimeMillis()), 1, 10, TimeUnit.MINUTES));
  }

  @Override
  public void close() {
    timers.forEach(timer -> timer.cancel(false));
  }

  GroupStore getStore() {
    return store;
  }

  /**
   * Runs {@code action} on the coordinator's thread. If the client lacks the right, or the group is
   * not available here, the result comes from {@code onError} instead.
   */
  <T> CompletableFuture<T> accessGroup(
      ClientSession session,
      String groupId,
      Function<ConsumerGroup, CompletableFuture<T>> action,
      Function<Errors, T> onError) {
    if (!session.getUser().canUseGroup(groupId)) {
      return completedFuture(onError.apply(Errors.GROUP_AUTHORIZATION_FAILED));
    }
    if (groupId.isEmpty() || groupId.length() > MAX_GROUP_ID_LENGTH) {
      return completedFuture(onError.apply(Errors.INVALID_GROUP_ID));
    }
    return runOnGroup(groupId, action, onError);
  }

  /** Returns the stored and loaded groups that this node coordinates. */
  CompletableFuture<List<String>> listGroupIds() {
    return store
        .listGroupIds()
        .thenApplyAsync(
            storedIds ->
                Stream.concat(storedIds.stream(), groups.keySet().stream())
                    .distinct()
                    .filter(this::isCoordinator)
                    .toList(),
            executor);
  }

  /** Deletes the groups that have had no member and no commit within the retention time. */
  public void deleteExpiredGroups(long nowMillis) {
    var _ = listGroupIds().thenAccept(ids -> ids.forEach(id -> deleteIfExpired(id, nowMillis)));
  }

  private void deleteIfExpired(String groupId, long nowMillis) {
    var _ =
        store
            .loadLastUseMillis(groupId)
            .thenCompose(
                lastUse ->
                    runOnGroup(
                        groupId,
                        group ->
                            group.isUnused()
                                ? expireUnusedGroup(groupId, lastUse, nowMillis)
                                : completedFuture(false),
                        _ -> false));
  }

  /** A group whose departure time is unknown, as one that never had a member, starts to age now. */
  private CompletableFuture<Boolean> expireUnusedGroup(
      String groupId, OptionalLong lastUseMillis, long nowMillis) {
    if (lastUseMillis.isEmpty()) {
      return store.saveEmptyState(groupId, nowMillis);
    }
    return lastUseMillis.getAsLong() < nowMillis - OFFSET_RETENTION.toMillis()
        ? store.deleteGroup(groupId)
        : completedFuture(false);
  }

  private <T> CompletableFuture<T> runOnGroup(
      String groupId,
      Function<ConsumerGroup, CompletableFuture<T>> action,
      Function<Errors, T> onError) {
    if (!isCoordinator(groupId)) {
      return completedFuture(onError.apply(Errors.NOT_COORDINATOR));
    }
    return completedFuture(groupId)
        .thenComposeAsync(id -> loadAndRun(id, action), executor)
        .exceptionally(_ -> onError.apply(Errors.COORDINATOR_NOT_AVAILABLE));
  }

  private <T> CompletableFuture<T> loadAndRun(
      String groupId, Function<ConsumerGroup, CompletableFuture<T>> action) {
    ConsumerGroup loaded = groups.get(groupId);
    if (loaded != null) {
      return action.apply(loaded);
    }
    if (groups.size() >= MAX_GROUP_COUNT) {
      throw new IllegalStateException("this node coordinates " + groups.size() + " groups");
    }
    return store
        .loadState(groupId)
        .thenComposeAsync(
            state -> action.apply(groups.computeIfAbsent(groupId, id -> createGroup(id, state))),
            executor);
  }

  private ConsumerGroup createGroup(String groupId, Optional<byte[]> state) {
    var group =
        new ConsumerGroup(
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
            changed -> saveState(groupId, changed));
    state.map(WireReader::new).ifPresent(group::restoreState);
    return group;
  }

  /** Best effort: a lost write costs one rebalance after a failover. */
  private void saveState(String groupId, ConsumerGroup group) {
    var _ =
        group.hasMembers()
            ? store.saveState(groupId, group.encodeState())
            : store.saveEmptyState(groupId, System.currentTimeMillis());
  }

  private boolean isCoordinator(String groupId) {
    ClusterMetadata metadata = cache.getMetadata();
    return metadata.isServing() && metadata.isLocal(metadata.getCoordinator(groupId));
  }

  private void expireMembers() {
    groups.entrySet().removeIf(entry -> expireGroup(entry.getKey(), entry.getValue()));
  }

  /** Returns whether the group can be dropped from memory. */
  private boolean expireGroup(String groupId, ConsumerGroup group) {
    if (!isCoordinator(groupId)) {
      group.failPendingRequests(Errors.NOT_COORDINATOR);
      return true;
    }
    group.expireMembers();
    return group.isUnused();
  }
}
