package dev.spillway.dataflow.table;

import dev.spillway.codec.WireReader;
import dev.spillway.log.LogListener;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows of keyed tables on any node. It needs only the sequencer's state and the committed
 * chunks, so no node owns a row, and nothing moves when the members change. Main loop only.
 *
 * <p>A read waits until its {@link TableLog} has the version, and then alternates between searching
 * the chunks that it has and loading those that it lacks, or excerpts of them. If a compaction has
 * deleted one, it starts again with the new segments, which hold the same rows.
 */
public final class TableReader implements LogListener {
  private static final long CLEANING_INTERVAL_MILLIS = 1_000;
  private static final long READ_TIMEOUT_SECONDS = 5;
  private static final long PREFETCH_TIMEOUT_MILLIS = 500;

  private final ReplicatedLog log;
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
    private final Executor work;
    private final BiConsumer<String, Optional<String>> rows;
    private final Runnable onEnd;
    private final SequencedMap<Long, ByteBuffer> contents = new LinkedHashMap<>();
    private final SequencedMap<Long, ChunkExcerpt> excerpts = new LinkedHashMap<>();
    private final Set<Long> missingChunkIds = new LinkedHashSet<>();
    private final long startMillis = log.getState().getTimeMillis();
    private @Nullable RowSearch search;
    private boolean isCancelled;

    private Read(
        Query query, Executor work, BiConsumer<String, Optional<String>> rows, Runnable onEnd) {
      this.query = query;
      this.work = work;
      this.rows = rows;
      this.onEnd = onEnd;
    }

    /** Stops it. A round that is running may still pass on rows. Idempotent. */
    public void cancel() {
      isCancelled = true;
      activeReads.remove(this);
      stopWaiting();
    }

    private void stopWaiting() {
      waitingReads.remove(this);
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
              rows);
      search = started;
      runRound(() -> started.start(query.keys));
    }

    private void runRound(Supplier<List<RowSearch.Request>> round) {
      work.execute(
          () -> {
            List<RowSearch.Request> requests = round.get();
            mainLoop.execute(() -> loadChunks(requests));
          });
    }

    private void loadChunks(List<RowSearch.Request> requests) {
      if (isCancelled) {
        return;
      }
      if (requests.isEmpty()) {
        activeReads.remove(this);
        onEnd.run();
      }
      for (RowSearch.Request request : requests) {
        long chunkId = request.chunkId();
        missingChunkIds.add(chunkId);
        if (request.keys().isEmpty()) {
          requestChunk(chunkId, this);
        } else {
          excerptProtocol.requestExcerpt(
              chunkId, request.keys(), excerpt -> addExcerpt(chunkId, excerpt));
        }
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
        startSearch();
        return;
      }
      contents.put(chunkId, content);
      resumeIfComplete();
    }

    private void resumeIfComplete() {
      if (missingChunkIds.isEmpty()) {
        RowSearch current = Objects.requireNonNull(search);
        SequencedMap<Long, ByteBuffer> loaded = new LinkedHashMap<>(contents);
        SequencedMap<Long, ChunkExcerpt> loadedExcerpts = new LinkedHashMap<>(excerpts);
        contents.clear();
        excerpts.clear();
        runRound(() -> current.resume(loaded, loadedExcerpts));
      }
    }
  }

  /**
   * Creates a reader.
   *
   * @param searchThread indexes the chunks of which other nodes request excerpts
   * @param sender sends a message to the reader of a node, and may lose it
   * @param cacheBytes limits the chunks that stay in memory
   * @param smallChunkBytes a chunk up to this length is fetched even for one key
   */
  public TableReader(
      ReplicatedLog log,
      Scheduler mainLoop,
      Executor searchThread,
      BiConsumer<Integer, ByteBuffer> sender,
      long cacheBytes,
      int smallChunkBytes) {
    this.smallChunkBytes = smallChunkBytes;
    this.log = log;
    this.mainLoop = mainLoop;
    cache = new RowCache(cacheBytes);
    excerptProtocol = new ExcerptProtocol(log, mainLoop, searchThread, sender, cache);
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
   * Fails with {@link UnavailableException} after a timeout.
   */
  public CompletableFuture<Optional<String>> readRow(int tableId, String key) {
    long minMillis =
        log.getState()
            .getWindows()
            .findTableLog(tableId)
            .map(TableLog::getInputEndMillis)
            .orElse(0L);
    CompletableFuture<Optional<String>> result = new CompletableFuture<>();
    Read read =
        startRead(
            new Query(tableId, minMillis, Long.MAX_VALUE, List.of(key)),
            mainLoop,
            (_, row) -> result.complete(row),
            () -> {});
    Cancellable timeout =
        mainLoop.schedule(
            TimeUnit.SECONDS.toNanos(READ_TIMEOUT_SECONDS),
            () -> {
              read.cancel();
              result.completeExceptionally(
                  new UnavailableException(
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
    Read read = new Read(query, work, rows, onEnd);
    activeReads.add(read);
    read.startSearch();
    return read;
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
    List.copyOf(activeReads).forEach(Read::cancel);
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
