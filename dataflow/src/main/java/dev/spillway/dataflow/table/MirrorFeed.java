package dev.spillway.dataflow.table;

import dev.spillway.codec.FormatException;
import dev.spillway.engine.RowProjector;
import dev.spillway.engine.mirror.ChangeBlock;
import dev.spillway.engine.mirror.MirrorPosition;
import dev.spillway.engine.mirror.MirrorRequest;
import dev.spillway.engine.mirror.MirrorResponse;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.LogListener;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.window.MirrorStep;
import dev.spillway.log.state.window.TableLog;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the requests of the mirrors of this node's host, and of any worker host. A request waits
 * until one of its mirrors has an update, so a table whose chunks are unavailable delays no other.
 * The large updates in progress are limited by size, and the mirrors take turns. Main loop only.
 */
public final class MirrorFeed implements LogListener, LocalMirrors {
  private static final Logger LOG = LoggerFactory.getLogger(MirrorFeed.class);
  private static final long LIST_INTERVAL_MILLIS = 100;

  /** Windows end with whole seconds, and their merges and commits need the CPU for this long. */
  private static final long UPDATE_OFFSET_MILLIS = 300;

  /** An update is dropped if no follower has taken it in this time, or its chunks are not read. */
  private static final long UPDATE_TIMEOUT_MILLIS = 10_000;

  /** An update up to this size keeps a loaded mirror current, and waits for no other. */
  private static final int MAX_UNLIMITED_BYTES = 32 << 10;

  /** One follower starts large updates while it has less than this share of the limit. */
  private static final int FOLLOWER_DIVISOR = 2;

  private final ReplicatedLog log;
  private final long maxUpdateBytes;
  private final Scheduler mainLoop;
  private final Supplier<Scheduler> threadFactory;
  private final Set<Poll> polls = new LinkedHashSet<>();

  /** The followers that keep up are at the same position, and share an update. */
  private final Map<Origin, PendingUpdate> updates = new HashMap<>();

  private List<Projection> projections = List.of();
  private long listMillis;

  /** The index in {@link #projections} of the mirror whose large update starts next. */
  private int nextIndex;

  private Map<String, MirrorPosition> localPositions = Map.of();
  private @Nullable Scheduler thread;

  private record Origin(String name, MirrorPosition position) {}

  private static final class PendingUpdate {
    final long startMillis;
    final long byteCount;
    MirrorResponse.@Nullable Update result;
    boolean isDelivered;

    PendingUpdate(long startMillis, long byteCount) {
      this.byteCount = byteCount;
      this.startMillis = startMillis;
    }
  }

  private static final class Poll {
    final MirrorRequest request;
    final CompletableFuture<MirrorResponse> response = new CompletableFuture<>();

    Poll(MirrorRequest request) {
      this.request = request;
    }
  }

  /**
   * Creates a feed.
   *
   * @param threadFactory starts the thread that projects chunks, when it is first needed
   * @param maxUpdateBytes no large update starts while the chunks of those in progress exceed this
   */
  public MirrorFeed(
      ReplicatedLog log,
      Scheduler mainLoop,
      Supplier<Scheduler> threadFactory,
      long maxUpdateBytes) {
    this.maxUpdateBytes = maxUpdateBytes;
    this.log = log;
    this.mainLoop = mainLoop;
    this.threadFactory = threadFactory;
  }

  /** Answers the follower of this node's resident executors. Without joins, that only waits. */
  public CompletableFuture<MirrorResponse> pollLocally(MirrorRequest request) {
    localPositions = request.clusterId() == getClusterId() ? request.positions() : Map.of();
    return request.positions().isEmpty() ? addPoll(request).response : pollWithTimeout(request);
  }

  /** Answers within {@link MirrorRequest#MAX_WAIT_MILLIS}. */
  public CompletableFuture<MirrorResponse> pollWithTimeout(MirrorRequest request) {
    Poll poll = addPoll(request);
    Cancellable timeout =
        mainLoop.schedule(
            TimeUnit.MILLISECONDS.toNanos(MirrorRequest.MAX_WAIT_MILLIS),
            () -> answerPoll(poll, List.of()));
    return poll.response.whenComplete((_, _) -> timeout.cancel());
  }

  /** Returns the listener of a connection that carries only {@link MirrorRequest}s. */
  public ConnectionListener acceptFollower(Connection connection) {
    return new ConnectionListener() {
      private boolean isAnswering;

      @Override
      public void onMessage(ByteBuffer message) {
        try {
          if (isAnswering) {
            throw new FormatException("it has not waited for the answer to its previous request");
          }
          MirrorRequest request = MirrorRequest.decode(message);
          isAnswering = true;
          var _ = pollWithTimeout(request).thenAccept(this::sendResponse);
        } catch (FormatException e) {
          LOG.warn("Disconnecting a follower of joined tables: {}", e.getMessage());
          connection.close();
        }
      }

      private void sendResponse(MirrorResponse response) {
        isAnswering = false;
        connection.send(response.encode());
      }

      @Override
      public void onClose() {}
    };
  }

  @Override
  public List<String> listMissingMirrors(ViewDefinition view, long arrivalMillis) {
    long versionMillis = Lookup.getRecordVersionMillis(arrivalMillis);
    return Projection.collect(view).stream()
        .map(Projection::name)
        .filter(name -> !getLocalPosition(name).hasVersion(versionMillis))
        .toList();
  }

  /** Returns whether this host's mirrors have all versions that this node's state has. */
  public boolean isCaughtUp() {
    return projections.stream()
        .noneMatch(needed -> findDueTable(needed, getLocalPosition(needed.name())).isPresent());
  }

  /** Returns the mirrors of this host that lack the version which new input joins. */
  List<Projection> listLateProjections() {
    long versionMillis = Lookup.getRecordVersionMillis(log.getState().getTimeMillis());
    return projections.stream()
        .filter(needed -> !getLocalPosition(needed.name()).hasVersion(versionMillis))
        .toList();
  }

  MirrorPosition getLocalPosition(String name) {
    return localPositions.getOrDefault(name, MirrorPosition.EMPTY);
  }

  private long getClusterId() {
    return log.getState().getClusterId();
  }

  @Override
  public void onReset() {
    updates.clear();
    listProjections();
  }

  @Override
  public void onEntryApplied() {
    if (log.getState().getTimeMillis() >= listMillis + LIST_INTERVAL_MILLIS) {
      listProjections();
      updates.values().removeIf(update -> listMillis - update.startMillis > UPDATE_TIMEOUT_MILLIS);
    }
    if (!projections.isEmpty()) {
      checkPolls();
    }
  }

  private void listProjections() {
    projections = log.getState().getWindows().listProjections();
    listMillis = log.getState().getTimeMillis();
  }

  private Poll addPoll(MirrorRequest request) {
    Poll poll = new Poll(request);
    polls.add(poll);
    checkPolls();
    return poll;
  }

  private void checkPolls() {
    if (getClusterId() != 0) {
      List.copyOf(polls).forEach(this::checkPoll);
      updates.values().removeIf(update -> update.isDelivered);
    }
  }

  private void checkPoll(Poll poll) {
    Map<String, MirrorPosition> positions =
        poll.request.clusterId() == getClusterId() ? poll.request.positions() : Map.of();
    List<MirrorResponse.Update> results = new ArrayList<>();
    List<Integer> dueIndexes = new ArrayList<>();
    long ownBytes = 0;
    for (int offset = 0; offset < projections.size(); offset++) {
      int index = (nextIndex + offset) % projections.size();
      Origin origin = getOrigin(projections.get(index), positions);
      if (findDueTable(projections.get(index), origin.position).isEmpty()
          || !canStartUpdate(origin.position)) {
        continue;
      }
      PendingUpdate update = updates.get(origin);
      if (update == null) {
        dueIndexes.add(index);
        continue;
      }
      ownBytes += update.byteCount;
      if (update.result != null) {
        update.isDelivered = true;
        results.add(update.result);
      }
    }
    startUpdates(dueIndexes, positions, maxUpdateBytes / FOLLOWER_DIVISOR - ownBytes);
    if (!results.isEmpty()) {
      answerPoll(poll, results);
    }
  }

  private static Origin getOrigin(Projection projection, Map<String, MirrorPosition> positions) {
    return new Origin(
        projection.name(), positions.getOrDefault(projection.name(), MirrorPosition.EMPTY));
  }

  /** The others start at a later check, which follows each entry, poll and finished update. */
  private void startUpdates(
      List<Integer> indexes, Map<String, MirrorPosition> positions, long followerFreeBytes) {
    if (indexes.isEmpty()) {
      return;
    }
    long usedBytes = updates.values().stream().mapToLong(update -> update.byteCount).sum();
    long freeBytes = Math.min(followerFreeBytes, maxUpdateBytes - usedBytes);
    for (int index : indexes) {
      Projection projection = projections.get(index);
      Origin origin = getOrigin(projection, positions);
      MirrorStep step =
          MirrorStep.plan(findDueTable(projection, origin.position).orElseThrow(), origin.position);
      if (step.getByteCount() <= MAX_UNLIMITED_BYTES) {
        startUpdate(projection, origin, step, 0);
      } else if (freeBytes > 0) {
        freeBytes -= step.getByteCount();
        nextIndex = index + 1;
        startUpdate(projection, origin, step, step.getByteCount());
      }
    }
  }

  private void answerPoll(Poll poll, List<MirrorResponse.Update> results) {
    polls.remove(poll);
    List<String> names = projections.stream().map(Projection::name).toList();
    poll.response.complete(new MirrorResponse(getClusterId(), listMillis, names, results));
  }

  private Optional<TableLog> findDueTable(Projection projection, MirrorPosition position) {
    return log.getState()
        .getWindows()
        .findTableLog(projection.tableId())
        .filter(table -> MirrorStep.isDue(table, position));
  }

  /** Only a mirror that lacks the version of new input is updated while windows are finished. */
  private boolean canStartUpdate(MirrorPosition position) {
    long timeMillis = log.getState().getTimeMillis();
    return timeMillis - Lookup.floorToVersion(timeMillis) >= UPDATE_OFFSET_MILLIS
        || !position.hasVersion(Lookup.getRecordVersionMillis(timeMillis));
  }

  private void startUpdate(Projection projection, Origin origin, MirrorStep step, long byteCount) {
    PendingUpdate update = new PendingUpdate(listMillis, byteCount);
    updates.put(origin, update);
    List<CompletableFuture<ByteBuffer>> reads =
        step.parts().stream().map(part -> log.readChunk(part.chunkId())).toList();
    var _ =
        CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    projectChunks(projection, step, reads, update);
                  } else {
                    // A compaction has deleted a chunk. The next entry plans the step again.
                    updates.remove(origin, update);
                  }
                },
                mainLoop);
  }

  private void projectChunks(
      Projection projection,
      MirrorStep step,
      List<CompletableFuture<ByteBuffer>> reads,
      PendingUpdate update) {
    thread = thread == null ? threadFactory.get() : thread;
    thread.execute(
        () -> {
          RowProjector projector = new RowProjector(projection);
          List<ChangeBlock> blocks =
              IntStream.range(0, reads.size())
                  .mapToObj(
                      index ->
                          projector.projectChunk(
                              reads.get(index).join(), step.parts().get(index).endMillis()))
                  .toList();
          mainLoop.execute(
              () -> {
                update.result =
                    new MirrorResponse.Update(
                        projection.name(), step.isRestart(), blocks, step.position());
                checkPolls();
              });
        });
  }
}
