package dev.spillway.log.storage;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The chunks on this node's disk, with its own latest input and the latest results also in memory.
 * Input and results have separate files and writers, because they live for seconds and for hours.
 * Runs on the main loop, except for {@link #writeReplica}. The monitor guards the free space.
 */
public final class ChunkStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkStore.class);
  private static final long FREE_SPACE_INTERVAL_MILLIS = 200;
  private static final long FAILURE_MEMORY_MILLIS = 1_000;
  private static final long MAX_QUEUED_INPUT_BYTES = 128 << 20;
  private static final long MAX_QUEUED_RESULT_BYTES = 32 << 20;

  /** Smaller chunks may use more of the reserve, so that ordinary views outlast a large result. */
  private static final int MIN_LARGE_CHUNK_BYTES = 64 << 10;

  /** Larger chunks hold nearly all retained bytes, and reading them would delay a restart. */
  private static final int MAX_RESULT_BYTES_VERIFIED_AT_START = 128 << 10;

  /** Nodes seal input at the same moment. This lets the chunks of one round share a sync. */
  private static final long INPUT_LINGER_NANOS = 600_000;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final SegmentLog input;
  private final SegmentLog results;
  private final SegmentCleaner resultCleaner;

  /** Input reuses its segments after seconds, but results only after their retention. */
  private final SegmentPreallocator resultPreallocator;

  private final ChunkCache inputCache = new ChunkCache(64 << 20);
  private final ChunkCache resultCache = new ChunkCache(24 << 20);
  private long freeBytes;

  /** The size of all writes, and of those that {@link #freeBytes} reflects. */
  private long acceptedBytes;

  private long measuredAcceptedBytes;
  private long lastRefusalMillis = Long.MIN_VALUE;
  private boolean isFull;
  private boolean isMeasuring;

  public ChunkStore(LogConfig config, LogEnvironment environment) {
    this.config = config;
    this.environment = environment;
    input =
        new SegmentLog(
            environment,
            environment.inputWriter(),
            ProposalKind.INPUT,
            config.segmentBytes(),
            Math.min(config.seeds().size(), ChunkDescriptor.REPLICA_COUNT),
            MAX_QUEUED_INPUT_BYTES);
    results =
        new SegmentLog(
            environment,
            environment.resultWriter(),
            ProposalKind.RESULT,
            config.segmentBytes(),
            Integer.MAX_VALUE,
            MAX_QUEUED_RESULT_BYTES);
    resultCleaner = new SegmentCleaner(results, environment.mainLoop());
    resultPreallocator = new SegmentPreallocator(environment, results, config.segmentBytes());
  }

  /** Returns the name of a file that {@link #start} reads chunks of {@code kind} from. */
  public static String formatSegmentName(ProposalKind kind, long number) {
    return SegmentLog.formatSegmentName(kind, number);
  }

  /** Reads the disk on the calling thread. */
  public void start() throws IOException {
    var _ = input.load(Integer.MAX_VALUE);
    resultCleaner.addUnverified(results.load(MAX_RESULT_BYTES_VERIFIED_AT_START));
    freeBytes = readFreeBytes();
    environment
        .mainLoop()
        .repeat(
            FREE_SPACE_INTERVAL_MILLIS,
            () -> {
              measureFreeSpace();
              input.rescanSegments();
              results.rescanSegments();
            });
  }

  /** Returns whether only the reserved space is left, or a write has just failed. */
  public boolean isFull() {
    return isFull;
  }

  /** Returns the latest measurement. */
  public long getFreeBytes() {
    return freeBytes;
  }

  /** Returns whether the chunk is durable here with {@code checksum}, and no read has failed. */
  public boolean contains(long chunkId, int checksum) {
    return getLog(chunkId).contains(new ChunkKey(chunkId, checksum));
  }

  /** Returns false only if no file has the chunk, not even one that is damaged or unreadable. */
  public boolean mayContain(long chunkId, int checksum) {
    return getLog(chunkId).mayContain(new ChunkKey(chunkId, checksum));
  }

  /**
   * Returns whether repair may write {@code byteCount}. It may use a quarter of the reserve. Half
   * is for the results of accepted input, and the rest for Raft.
   */
  public boolean hasSpaceForRepair(long byteCount) {
    return estimateFreeBytes() - byteCount >= config.reservedDiskBytes() / 4 * 3;
  }

  private synchronized long estimateFreeBytes() {
    return freeBytes - (acceptedBytes - measuredAcceptedBytes);
  }

  /**
   * Calls {@code onDurable} once the chunk is synced, or never if the write fails. A write also
   * fails if it would take the space that Raft needs: the last quarter of the reserve, or the last
   * eighth for a small chunk. Senders know this disk's free space too late to ensure that.
   */
  public void write(DiskRecord chunk, Runnable onDurable) {
    write(chunk, 0, onDurable);
  }

  /**
   * As {@link #write(DiskRecord, Runnable)}, for a chunk whose sync need not start for {@code
   * slackNanos}. Input uses that time to wait for the other chunks of its round.
   */
  public void write(DiskRecord chunk, long slackNanos, Runnable onDurable) {
    append(chunk, slackNanos, () -> environment.mainLoop().execute(onDurable));
  }

  /**
   * As {@link #write(DiskRecord, Runnable)}, for a peer's chunk. The call and {@code onDurable} run
   * on the chunk's writer, so that the peer does not wait for this node's main loop.
   */
  public void writeReplica(DiskRecord chunk, Runnable onDurable) {
    if (!isInput(chunk.getKey())) {
      cacheResult(chunk);
    }
    append(chunk, 0, onDurable);
  }

  private void append(DiskRecord chunk, long slackNanos, Runnable onDurable) {
    if (!tryReserveSpace(chunk)) {
      return;
    }
    if (isInput(chunk.getKey())) {
      input.write(chunk, computeInputLingerNanos(slackNanos), onDurable);
    } else {
      results.write(
          chunk,
          0,
          () -> {
            onDurable.run();
            environment.mainLoop().execute(() -> resultCleaner.addWritten(ChunkKey.of(chunk)));
          });
    }
  }

  private synchronized boolean tryReserveSpace(DiskRecord chunk) {
    SegmentLog log = getLog(chunk.getKey());
    ChunkKey key = ChunkKey.of(chunk);
    if (log.isBeingWritten(key) || log.contains(key)) {
      return true;
    }
    int size = chunk.getSize();
    long minFreeBytes = config.reservedDiskBytes() / (size < MIN_LARGE_CHUNK_BYTES ? 8 : 4);
    if (estimateFreeBytes() + log.getSpareBytes() - size < minFreeBytes) {
      lastRefusalMillis = environment.clock().getMonotonicMillis();
      return false;
    }
    acceptedBytes += size;
    return true;
  }

  /** A chunk that arrives more than half an interval later belongs to the next round. */
  private long computeInputLingerNanos(long slackNanos) {
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(config.timing().chunkIntervalMillis());
    return Math.max(INPUT_LINGER_NANOS, Math.min(slackNanos, intervalNanos / 2));
  }

  /** The router reads an input chunk once for each table that has batches in it. */
  public void cacheInput(DiskRecord chunk, int tableCount) {
    inputCache.put(chunk, tableCount);
  }

  public void cacheResult(DiskRecord chunk) {
    resultCache.put(chunk, Integer.MAX_VALUE);
  }

  public Optional<DiskRecord> findCachedResult(long chunkId, int checksum) {
    return readCache(resultCache, chunkId, checksum);
  }

  private static Optional<DiskRecord> readCache(ChunkCache cache, long chunkId, int checksum) {
    return Optional.ofNullable(cache.read(chunkId))
        .filter(chunk -> chunk.getChecksum() == checksum);
  }

  /** Gives {@code callback} the chunk, or nothing if this node has no intact copy. */
  public void read(long chunkId, int checksum, Consumer<Optional<DiskRecord>> callback) {
    Optional<DiskRecord> cached =
        readCache(isInput(chunkId) ? inputCache : resultCache, chunkId, checksum);
    if (cached.isPresent()) {
      callback.accept(cached);
    } else {
      getLog(chunkId).read(new ChunkKey(chunkId, checksum), callback);
    }
  }

  public void removeInputIf(LongPredicate isGarbage) {
    input.removeIf(isGarbage);
    inputCache.removeIf(isGarbage);
  }

  /** Notes that the sequencer has deleted a chunk, for {@link #removeReleasedResults}. */
  public void releaseResult(long chunkId, int checksum) {
    if (!isInput(chunkId)) {
      resultCleaner.addReleased(new ChunkKey(chunkId, checksum));
    }
  }

  /** Removes at most {@code maxCount} released results, and returns whether more remain. */
  public boolean removeReleasedResults(int maxCount, LongPredicate isGarbage) {
    return resultCleaner.removeReleased(maxCount, isGarbage);
  }

  /** Call once a second. Its time does not depend on the number of stored results. */
  public void cleanResults(LongPredicate isGarbage, LongPredicate isCommitted) {
    resultCleaner.step(isGarbage, isCommitted);
  }

  /** {@code listener} receives the id of each chunk when a read of a copy first fails. */
  public void setDamageListener(LongConsumer listener) {
    input.setDamageListener(listener);
    results.setDamageListener(listener);
  }

  private SegmentLog getLog(long chunkId) {
    return isInput(chunkId) ? input : results;
  }

  private static boolean isInput(long chunkId) {
    return ProposalId.getKind(chunkId) == ProposalKind.INPUT;
  }

  private synchronized void measureFreeSpace() {
    if (!isMeasuring) {
      isMeasuring = true;
      long finishedBytes = acceptedBytes - input.getQueuedBytes() - results.getQueuedBytes();
      environment
          .chunkReader()
          .execute(
              () -> {
                long freeBytes = readFreeBytes();
                environment.mainLoop().execute(() -> updateFullness(freeBytes, finishedBytes));
              });
    }
  }

  private long readFreeBytes() {
    try {
      return environment.chunkDisk().getFreeBytes();
    } catch (IOException e) {
      return 0;
    }
  }

  private synchronized void updateFullness(long freeBytes, long finishedBytes) {
    measuredAcceptedBytes = finishedBytes;
    isMeasuring = false;
    this.freeBytes = freeBytes;
    long sinceMillis = environment.clock().getMonotonicMillis() - FAILURE_MEMORY_MILLIS;
    boolean wasFull = isFull;
    long reservedBytes = config.reservedDiskBytes();
    isFull =
        freeBytes + input.getSpareBytes() + results.getSpareBytes() < reservedBytes
            || lastRefusalMillis >= sinceMillis
            || input.hasFailedSince(sinceMillis)
            || results.hasFailedSince(sinceMillis);
    if (freeBytes / 2 < reservedBytes) {
      // A spare segment is free only for its own log. Large results and temporary files wait for
      // one and a half reserves of free space plus their next write, so spares must not hold that.
      input.deleteEmptySegments();
      results.deleteEmptySegments();
      resultPreallocator.cancel();
    } else if (!isFull && (freeBytes - config.segmentBytes()) / 4 >= reservedBytes) {
      resultPreallocator.writeNextStep();
    }
    if (isFull && !wasFull) {
      LOGGER.warn(
          "the disk takes no more input: {} bytes are free and {} reserved, or a write failed",
          freeBytes,
          reservedBytes);
    }
  }
}
