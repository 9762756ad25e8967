package dev.spillway.server.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.codec.WireReader;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.wire.ClientSession;
import dev.spillway.server.kafka.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/**
 * Holds the groups that this node coordinates, and runs all work on them on one thread. A group is
 * loaded from the store on first use, so its members continue after a failover without a rebalance.
 * It stays in memory only while this node is its coordinator in every membership.
 */
public final class GroupCoordinator implements AutoCloseable {
  private static final int MAX_GROUP_COUNT = 10_000;
  private static final int MAX_GROUP_ID_LENGTH = 255;
  private static final long MAX_MEMBER_BYTES = 16 << 20;
  private static final long MEMBER_CHECK_MILLIS = 200;
  private static final Duration OFFSET_RETENTION = Duration.ofDays(7);

  /** Work on a group, whose writes to the store must name {@code epoch}. */
  interface GroupAction<T> {
    CompletableFuture<T> apply(ConsumerGroup group, int epoch);
  }

  private final Map<String, ConsumerGroup> groups = new HashMap<>();
  private final Map<String, List<CompletableFuture<ConsumerGroup>>> waitersByGroupId =
      new HashMap<>();

  /** The groups whose age is being read, and that no request has used since that began. */
  private final Set<String> expiringGroupIds = new HashSet<>();

  private final NodeService node;
  private final GroupStore store;
  private final CoordinatorHistory history;
  private final MetadataCache cache;
  private final ScheduledExecutorService executor;
  private final List<Future<?>> timers;

  /** The latest membership epoch against which {@link #groups} has been checked. */
  private int checkedEpoch;

  private volatile LongConsumer returnListener = _ -> {};
  private long memberBytes;
  private boolean isClosed;

  /** {@code executor} must have a single thread. */
  public GroupCoordinator(
      NodeService node, MetadataCache cache, ScheduledExecutorService executor) {
    this.node = node;
    this.store = new GroupStore(node);
    this.cache = cache;
    this.history = new CoordinatorHistory(cache.getMetadata());
    this.executor = executor;
    this.checkedEpoch = getEpoch(cache.getMetadata());
    this.timers =
        List.of(
            executor.scheduleWithFixedDelay(
                this::expireMembers, 0, MEMBER_CHECK_MILLIS, TimeUnit.MILLISECONDS),
            executor.scheduleWithFixedDelay(this::deleteExpiredGroups, 1, 10, TimeUnit.MINUTES));
    node.addClusterListener(this::onClusterChanged);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    timers.forEach(timer -> timer.cancel(false));
  }

  /** {@code listener} gets the time before which connections cannot change a returned group. */
  public void setReturnListener(LongConsumer listener) {
    returnListener = listener;
  }

  /** Returns the only thread that may use a group. */
  Executor getExecutor() {
    return executor;
  }

  ClusterMetadata getMetadata() {
    return cache.getMetadata();
  }

  GroupStore getStore() {
    return store;
  }

  ResultStreams getResults() {
    return node.getResults();
  }

  long getClusterTimeMillis() {
    return node.getClusterTimeMillis();
  }

  /**
   * As {@link #accessGroup}, for a request that may change the group. A connection that has
   * outlasted another coordinator is closed instead, and its client opens a new one.
   */
  <T> CompletableFuture<T> updateGroup(
      Request request, String groupId, GroupAction<T> action, Function<Errors, T> onError) {
    return accessGroup(
        request.getSession(),
        groupId,
        (group, epoch) -> {
          if (history.mayHaveLostGroup(groupId, request.getSession().getOpenNanos())) {
            request.disconnectAfterResponse();
            return completedFuture(onError.apply(Errors.NOT_COORDINATOR));
          }
          return action.apply(group, epoch);
        },
        onError);
  }

  /**
   * Runs {@code action} on the coordinator's thread. If the client lacks the right, or the group is
   * not available here, the result comes from {@code onError} instead.
   */
  <T> CompletableFuture<T> accessGroup(
      ClientSession session, String groupId, GroupAction<T> action, Function<Errors, T> onError) {
    if (!session.getUser().canUseGroup(groupId)) {
      return completedFuture(onError.apply(Errors.GROUP_AUTHORIZATION_FAILED));
    }
    if (groupId.isEmpty() || groupId.length() > MAX_GROUP_ID_LENGTH) {
      return completedFuture(onError.apply(Errors.INVALID_GROUP_ID));
    }
    return runOnGroup(
        groupId,
        (group, epoch) -> {
          expiringGroupIds.remove(groupId);
          return action.apply(group, epoch);
        },
        onError);
  }

  /** Returns the members in a group's stored state, whichever node coordinates it. */
  CompletableFuture<List<String>> loadMemberIds(String groupId) {
    return store
        .loadState(groupId)
        .thenApplyAsync(state -> createGroup(groupId, state).listMemberIds(), executor);
  }

  /** Returns the stored and loaded groups that this node coordinates. */
  CompletableFuture<List<String>> listGroupIds() {
    return store
        .listGroupIds()
        .thenApplyAsync(
            storedIds ->
                Stream.concat(storedIds.stream(), groups.keySet().stream())
                    .distinct()
                    .filter(id -> isCoordinator(cache.getMetadata(), id))
                    .toList(),
            executor);
  }

  /** Deletes the groups that have had no member and no commit within the retention time. */
  public void deleteExpiredGroups() {
    var _ = listGroupIds().thenAccept(ids -> ids.forEach(this::deleteIfExpired));
  }

  private void deleteIfExpired(String groupId) {
    var _ =
        runOnGroup(
            groupId,
            (group, epoch) -> {
              if (!group.isUnused()) {
                return completedFuture(false);
              }
              expiringGroupIds.add(groupId);
              return store
                  .loadGroup(groupId)
                  .thenComposeAsync(stored -> expireUnusedGroup(epoch, groupId, stored), executor)
                  .whenCompleteAsync((_, _) -> expiringGroupIds.remove(groupId), executor);
            },
            _ -> false);
  }

  /** A group whose departure time is unknown, as one that never had a member, starts to age now. */
  private CompletableFuture<Boolean> expireUnusedGroup(
      int epoch, String groupId, GroupStore.StoredGroup stored) {
    if (!expiringGroupIds.contains(groupId)) {
      return completedFuture(false);
    }
    if (stored.lastUseMillis().isEmpty()) {
      return store.saveEmptyState(epoch, groupId, getClusterTimeMillis());
    }
    return node.computeAgeMillis(stored.lastUseMillis().getAsLong()) > OFFSET_RETENTION.toMillis()
        ? store.deleteGroup(epoch, stored)
        : completedFuture(false);
  }

  /**
   * The epoch is that of the request's arrival, so its writes cannot follow a later coordinator's.
   */
  private <T> CompletableFuture<T> runOnGroup(
      String groupId, GroupAction<T> action, Function<Errors, T> onError) {
    ClusterMetadata metadata = cache.getMetadata();
    if (!isCoordinator(metadata, groupId)) {
      return completedFuture(onError.apply(Errors.NOT_COORDINATOR));
    }
    return completedFuture(groupId)
        .thenComposeAsync(id -> loadAndRun(id, getEpoch(metadata), action), executor)
        .exceptionally(_ -> onError.apply(Errors.COORDINATOR_NOT_AVAILABLE));
  }

  /** Requests that wait for a group's load keep their order, also against later ones. */
  private <T> CompletableFuture<T> loadAndRun(String groupId, int epoch, GroupAction<T> action) {
    ConsumerGroup loaded = groups.get(groupId);
    if (loaded != null) {
      return action.apply(loaded, epoch);
    }
    var waiters = waitersByGroupId.get(groupId);
    if (waiters == null) {
      if (groups.size() + waitersByGroupId.size() >= MAX_GROUP_COUNT) {
        throw new IllegalStateException("this node coordinates " + MAX_GROUP_COUNT + " groups");
      }
      waiters = new ArrayList<>();
      waitersByGroupId.put(groupId, waiters);
      CompletableFuture<Optional<byte[]>> state = store.loadState(groupId);
      var _ = state.whenCompleteAsync((_, _) -> finishLoad(groupId, epoch, state), executor);
    }
    CompletableFuture<ConsumerGroup> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    return waiter.thenCompose(group -> action.apply(group, epoch));
  }

  private void finishLoad(String groupId, int epoch, CompletableFuture<Optional<byte[]>> state) {
    var waiters = Objects.requireNonNull(waitersByGroupId.remove(groupId));
    try {
      if (getEpoch(cache.getMetadata()) != epoch) {
        throw new IllegalStateException("membership epoch " + epoch + " has ended");
      }
      ConsumerGroup group = createGroup(groupId, state.join());
      groups.put(groupId, group);
      waiters.forEach(waiter -> waiter.complete(group));
    } catch (RuntimeException e) {
      waiters.forEach(waiter -> waiter.completeExceptionally(e));
    }
  }

  private ConsumerGroup createGroup(String groupId, Optional<byte[]> state) {
    var group =
        new ConsumerGroup(
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
            changed -> {
              var _ = saveState(groupId, changed);
            },
            this::tryReserveBytes);
    state.map(WireReader::new).ifPresent(group::restoreState);
    return group;
  }

  private boolean tryReserveBytes(long byteCount) {
    boolean fits = byteCount <= 0 || memberBytes + byteCount <= MAX_MEMBER_BYTES;
    memberBytes += fits ? byteCount : 0;
    return fits;
  }

  /** Completes once the group's present state has committed, or with false if the store is full. */
  CompletableFuture<Boolean> commitState(String groupId, ConsumerGroup group) {
    return completedFuture(group).thenComposeAsync(_ -> saveState(groupId, group), executor);
  }

  /** A write that fails is repeated for as long as this node coordinates the group. */
  private CompletableFuture<Boolean> saveState(String groupId, ConsumerGroup group) {
    if (!group.equals(groups.get(groupId))) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("group " + groupId + " has another coordinator"));
    }
    CompletableFuture<Boolean> outcome =
        group.hasMembers()
            ? store.saveState(checkedEpoch, groupId, group.encodeState())
            : store.saveEmptyState(checkedEpoch, groupId, getClusterTimeMillis());
    return outcome.whenCompleteAsync(
        (_, error) -> {
          if (error != null) {
            group.markUnsaved();
          }
        },
        executor);
  }

  private synchronized void onClusterChanged() {
    if (!isClosed) {
      ClusterMetadata metadata = cache.getMetadata();
      long nowNanos = System.nanoTime();
      executor.execute(
          () -> {
            history.recordView(metadata, nowNanos).ifPresent(returnListener);
            dropMovedGroups(metadata);
          });
    }
  }

  private void dropMovedGroups(ClusterMetadata metadata) {
    checkedEpoch = getEpoch(metadata);
    for (var entry : Map.copyOf(groups).entrySet()) {
      if (!isCoordinator(metadata, entry.getKey())) {
        groups.remove(entry.getKey());
        entry.getValue().getClassic().failPendingRequests(Errors.NOT_COORDINATOR);
      }
    }
  }

  private void expireMembers() {
    groups.values().forEach(ConsumerGroup::expireMembers);
    groups.values().removeIf(ConsumerGroup::isUnused);
    memberBytes = groups.values().stream().mapToLong(ConsumerGroup::computeByteCount).sum();
  }

  private static boolean isCoordinator(ClusterMetadata metadata, String groupId) {
    return metadata.isServing() && metadata.isLocal(metadata.getCoordinator(groupId));
  }

  private static int getEpoch(ClusterMetadata metadata) {
    return metadata.view().membership().getEpoch();
  }
}
