package dev.spillway.dataflow.table;

import dev.spillway.codec.WireReader;
import dev.spillway.dataflow.memory.MemoryBudget;
import dev.spillway.log.LogListener;
import dev.spillway.log.OverloadException;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.window.TableLog;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows of keyed tables on any node. It needs only the sequencer's state and the committed
 * chunks, so no node owns a row, and nothing moves when the members change. Main loop only.
 *
 * <p>A read waits until its {@link TableLog} has the version, and then alternates between searching
 * the chunks that it has and loading those that it lacks, or excerpts of them. If a compaction has
 * deleted one, it starts again with the new segments, which hold the same rows.
 *
 * <p>Each such round reserves the size of its chunks first, and frees it once they are searched.
 */
public final class TableReader implements LogListener {
  private static final long CLEANING_INTERVAL_MILLIS = 1_000;
  private static final long READ_TIMEOUT_SECONDS = 5;
  private static final long PREFETCH_TIMEOUT_MILLIS = 500;

  /** A round that waits longer frees its memory, so that a lost chunk blocks no other read. */
  private static final long ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReplicatedLog log;
  private final MemoryBudget roundBudget;
  private final Scheduler mainLoop;
  private final RowCache cache;
  private final int smallChunkBytes;
  private final ExcerptProtocol excerptProtocol;

  private final Set<Read> activeReads = new LinkedHashSet<>();

  /** The reads whose version is not complete yet. */
  private final Set<Read> waitingReads = new LinkedHashSet<>();

  /** The reads that wait for each chunk that is being read. */
  private final Map<Long, Set<Read>> readsByChunkId = new HashMap<>();

  private long nextCleaningMillis;

  /**
   * What to read.
   *
   * @param minMillis the version must include the changes before this time
   * @param endMillis it includes none from this time on, which the log must keep as a boundary
   * @param keys in the form of {@link dev.spillway.engine.json.RowText}
   */
  public record Query(int tableId, long minMillis, long endMillis, Collection<String> keys) {}

  /** One query in progress. */
  public final class Read {
    private final Query query;
    private final int budgetOwnerId;
    private final Executor work;
    private final IntPredicate canDecode;
    private final BiConsumer<String, Optional<String>> rows;
    private final Runnable onEnd;
    private final SequencedMap<Long, ByteBuffer> contents = new LinkedHashMap<>();
    private final SequencedMap<Long, ChunkExcerpt> excerpts = new LinkedHashMap<>();
    private final Set<Long> missingChunkIds = new LinkedHashSet<>();
    private final long startMillis = log.getState().getTimeMillis();
    private @Nullable RowSearch search;
    private List<RowSearch.Request> roundRequests = List.of();
    private MemoryBudget.@Nullable Reservation roundMemory;
    private @Nullable Cancellable roundTimer;
    private boolean isWaitingForMemory;
    private boolean isCancelled;

    private Read(
        Query query,
        int budgetOwnerId,
        Executor work,
        IntPredicate canDecode,
        BiConsumer<String, Optional<String>> rows,
        Runnable onEnd) {
      this.query = query;
      this.budgetOwnerId = budgetOwnerId;
      this.canDecode = canDecode;
      this.work = work;
      this.rows = rows;
      this.onEnd = onEnd;
    }

    /** Stops it. A round that is running may still pass on rows. Idempotent. */
    public void cancel() {
      isCancelled = true;
      activeReads.remove(this);
      stopWaiting();
      releaseMemory();
    }

    private Read start() {
      activeReads.add(this);
      startSearch();
      return this;
    }

    private void releaseMemory() {
      Optional.ofNullable(roundMemory).ifPresent(MemoryBudget.Reservation::release);
    }

    private void stopWaiting() {
      waitingReads.remove(this);
      Optional.ofNullable(roundTimer).ifPresent(Cancellable::cancel);
      missingChunkIds.forEach(
          id -> Optional.ofNullable(readsByChunkId.get(id)).ifPresent(all -> all.remove(this)));
      missingChunkIds.clear();
      contents.clear();
      excerpts.clear();
    }

    /** A table that has been dropped has no rows. */
    private void startSearch() {
      Optional<TableLog> table = log.getState().getWindows().findTableLog(query.tableId);
      if (table.filter(found -> found.getAppliedMillis() < query.minMillis).isPresent()) {
        waitingReads.add(this);
        return;
      }
      stopWaiting();
      RowSearch started =
          new RowSearch(
              cache,
              smallChunkBytes,
              table.map(found -> found.listSegments(query.endMillis)).orElse(List.of()),
              canDecode,
              rows);
      search = started;
      runRound(() -> started.start(query.keys));
    }

    private void runRound(Supplier<List<RowSearch.Request>> round) {
      work.execute(
          () -> {
            List<RowSearch.Request> requests = round.get();
            mainLoop.execute(() -> startRound(requests));
          });
    }

    private void startRound(List<RowSearch.Request> requests) {
      releaseMemory();
      if (isCancelled) {
        return;
      }
      if (requests.isEmpty()) {
        activeReads.remove(this);
        onEnd.run();
        return;
      }
      roundRequests = requests;
      isWaitingForMemory = true;
      roundMemory =
          roundBudget.createReservation(
              budgetOwnerId, requests.stream().mapToLong(RowSearch.Request::getMemoryBytes).sum());
      roundMemory.start(this::loadChunks);
    }

    private void loadChunks() {
      isWaitingForMemory = false;
      roundTimer = mainLoop.schedule(ROUND_TIMEOUT_NANOS, this::onRoundTimeout);
      for (RowSearch.Request request : roundRequests) {
        long chunkId = request.chunkId();
        // Another read can have loaded it while this one has waited for memory.
        if (cache.findChunk(chunkId) != null) {
          continue;
        }
        missingChunkIds.add(chunkId);
        if (request.keys().isEmpty()) {
          requestChunk(chunkId, this);
        } else {
          excerptProtocol.requestExcerpt(
              chunkId, request.keys(), excerpt -> addExcerpt(chunkId, excerpt));
        }
      }
      resumeIfComplete();
    }

    private void onRoundTimeout() {
      if (contents.isEmpty() && excerpts.isEmpty()) {
        releaseMemory();
        roundTimer = mainLoop.schedule(ROUND_TIMEOUT_NANOS, this::onRoundTimeout);
      } else {
        resumeSearch();
      }
    }

    /** An excerpt for an earlier search can lack keys, which the next round then requests. */
    private void addExcerpt(long chunkId, Optional<ChunkExcerpt> excerpt) {
      if (excerpt.isPresent() && missingChunkIds.remove(chunkId)) {
        excerpts.put(chunkId, excerpt.get());
        resumeIfComplete();
      } else if (missingChunkIds.contains(chunkId)) {
        requestChunk(chunkId, this);
      }
    }

    /** {@code content} is null if the chunk is deleted. */
    private void addChunk(long chunkId, @Nullable ByteBuffer content) {
      if (!missingChunkIds.remove(chunkId)) {
        return;
      }
      if (content == null) {
        stopWaiting();
        releaseMemory();
        startSearch();
        return;
      }
      contents.put(chunkId, content);
      resumeIfComplete();
    }

    private void resumeIfComplete() {
      if (missingChunkIds.isEmpty()) {
        resumeSearch();
      }
    }

    private void resumeSearch() {
      RowSearch current = Objects.requireNonNull(search);
      List<RowSearch.Request> requests = roundRequests;
      SequencedMap<Long, ByteBuffer> loaded = new LinkedHashMap<>(contents);
      SequencedMap<Long, ChunkExcerpt> loadedExcerpts = new LinkedHashMap<>(excerpts);
      stopWaiting();
      runRound(() -> current.resume(requests, loaded, loadedExcerpts));
    }
  }

  /**
   * Creates a reader.
   *
   * @param searchThread indexes the chunks of which other nodes request excerpts
   * @param sender sends a message to the reader of a node, and may lose it
   * @param cacheBytes limits the chunks that stay in memory
   * @param loadBytes limits the chunks that reads are loading, and separately those that are loaded
   *     for the excerpts of other nodes
   * @param smallChunkBytes a chunk up to this length is fetched even for one key
   */
  public TableReader(
      ReplicatedLog log,
      Scheduler mainLoop,
      Executor searchThread,
      BiConsumer<Integer, ByteBuffer> sender,
      long cacheBytes,
      long loadBytes,
      int smallChunkBytes) {
    roundBudget = new MemoryBudget(loadBytes);
    this.smallChunkBytes = smallChunkBytes;
    this.log = log;
    this.mainLoop = mainLoop;
    cache = new RowCache(cacheBytes);
    excerptProtocol =
        new ExcerptProtocol(
            log, mainLoop, searchThread, sender, cache, new MemoryBudget(loadBytes));
  }

  /** Handles what another node's reader has passed to its sender. */
  public void receiveMessage(int senderId, WireReader message) {
    excerptProtocol.receiveMessage(senderId, message);
  }

  /** Attaches to the log. Call once. */
  public void start() {
    log.addListener(this);
  }

  /**
   * Returns the row of {@code key} after at least the changes that this node knows to be committed.
   * Fails with {@link UnavailableException} or {@link OverloadException} after a timeout.
   *
   * @param canDecode gets the row's length first. If it returns false, the result is empty
   */
  public CompletableFuture<Optional<String>> readRow(
      int tableId, String key, IntPredicate canDecode) {
    long minMillis =
        log.getState()
            .getWindows()
            .findTableLog(tableId)
            .map(TableLog::getInputEndMillis)
            .orElse(0L);
    CompletableFuture<Optional<String>> result = new CompletableFuture<>();
    // The reads of clients are an owner of their own, so that no window waits behind them.
    Read read =
        new Read(
                new Query(tableId, minMillis, Long.MAX_VALUE, List.of(key)),
                -tableId,
                mainLoop,
                canDecode,
                (_, row) -> result.complete(row),
                () -> {})
            .start();
    Cancellable timeout =
        mainLoop.schedule(
            TimeUnit.SECONDS.toNanos(READ_TIMEOUT_SECONDS),
            () -> {
              read.cancel();
              result.completeExceptionally(
                  read.isWaitingForMemory
                      ? new OverloadException(
                          "the row was not read within %d s, because other reads of the table are loading rows"
                              .formatted(READ_TIMEOUT_SECONDS))
                      : new UnavailableException(
                          "the row was not read within %d s, because the table is behind or has unavailable data; see the status"
                              .formatted(READ_TIMEOUT_SECONDS)));
            });
    return result.whenComplete((_, _) -> timeout.cancel());
  }

  /**
   * Passes each key of {@code query} to {@code rows} at least once, with its row if it has one.
   *
   * @param work runs the search and {@code rows}, one task at a time
   * @param onEnd runs on the main loop afterwards
   */
  public Read startRead(
      Query query, Executor work, BiConsumer<String, Optional<String>> rows, Runnable onEnd) {
    return new Read(query, query.tableId, work, _ -> true, rows, onEnd).start();
  }

  /** Loads the chunks with the latest rows of {@code keys} into the cache, after a delay. */
  public void schedulePrefetch(
      int tableId, Collection<String> keys, long delayMillis, Executor work) {
    mainLoop.schedule(
        TimeUnit.MILLISECONDS.toNanos(delayMillis),
        () -> {
          Read read =
              startRead(new Query(tableId, 0, Long.MAX_VALUE, keys), work, (_, _) -> {}, () -> {});
          mainLoop.schedule(TimeUnit.MILLISECONDS.toNanos(PREFETCH_TIMEOUT_MILLIS), read::cancel);
        });
  }

  /** Returns the table of each unfinished read that has started before {@code timeMillis}. */
  List<Integer> listTableIdsOfReads(long timeMillis) {
    return activeReads.stream()
        .takeWhile(read -> read.startMillis < timeMillis)
        .map(read -> read.query.tableId)
        .toList();
  }

  /** The merges that have started reads are discarded. A client's read gets its timeout. */
  @Override
  public void onReset() {
    // The waiting ones are the latest. They go first, or a release would start them.
    List.copyOf(activeReads).reversed().forEach(Read::cancel);
  }

  @Override
  public void onEntryApplied() {
    if (!waitingReads.isEmpty()) {
      List.copyOf(waitingReads).forEach(Read::startSearch);
    }
    long timeMillis = log.getState().getTimeMillis();
    if (timeMillis >= nextCleaningMillis) {
      nextCleaningMillis = timeMillis + CLEANING_INTERVAL_MILLIS;
      cache.removeChunks(chunkId -> !log.getState().getChunks().contains(chunkId));
    }
  }

  private void requestChunk(long chunkId, Read read) {
    boolean isRequested = readsByChunkId.containsKey(chunkId);
    readsByChunkId.computeIfAbsent(chunkId, _ -> new LinkedHashSet<>()).add(read);
    if (!isRequested) {
      var _ =
          log.readChunk(chunkId)
              .whenCompleteAsync(
                  (content, _) ->
                      Objects.requireNonNull(readsByChunkId.remove(chunkId))
                          .forEach(waiting -> waiting.addChunk(chunkId, content)),
                  mainLoop);
    }
  }
}
