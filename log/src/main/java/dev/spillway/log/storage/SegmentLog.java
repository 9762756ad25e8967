package dev.spillway.log.storage;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.collection.CursorMap;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.DiskFile;
import dev.spillway.transport.Scheduler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores chunks of one lifetime in append-only segment files, with one sync for all that arrive
 * during the previous one. The writer thread stores the peers' chunks without the main loop, so
 * this object's monitor guards all state, including the counters of its segments. No disk access
 * holds it. Callbacks of writes run on the writer, and all others on the main loop.
 *
 * <p>Empty segments are overwritten rather than deleted, because a sync that allocates no blocks is
 * much cheaper. A restart may therefore find old chunks again, which is harmless: a chunk id is
 * never reused, and only the sequencer's state says which chunks count.
 *
 * <p>A copy is released only when its chunk is garbage, or another copy here is known to be intact.
 * One that cannot be read does not count as stored, so that repair replaces it, but it is kept and
 * every read tries it again.
 */
final class SegmentLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLog.class);
  private static final int MAX_SPARE_SEGMENTS = 24;
  private static final long MIN_RESCAN_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_RESCAN_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A position among the stored chunks, which stays valid while they change. */
  interface KeyScan {
    /** See {@link CursorMap.Cursor#advance}. */
    boolean advance(int maxCount, Consumer<ChunkKey> visitor);
  }

  private record Location(Segment segment, long position, int size) {}

  private record Rescan(Segment segment, long delayNanos, long failureNanos) {}

  /** {@code failure} says why {@code record} is empty. */
  private record ReadOutcome(Optional<DiskRecord> record, String failure) {}

  private record Write(DiskRecord record, List<Runnable> onDurable) {}

  private final LogEnvironment environment;
  private final Scheduler writer;
  private final ProposalKind kind;
  private final String prefix;
  private final int segmentBytes;

  /** This many waiting chunks end the linger. */
  private final int fullBatchSize;

  private final long maxQueuedBytes;

  /** A chunk has several copies only from a restart until its next read. */
  private final CursorMap<ChunkKey, List<Location>> index = new CursorMap<>();

  /** The indexed copies whose latest read failed, and whether that has been logged. */
  private final Map<Location, Boolean> isLoggedByUnusableCopy = new HashMap<>();

  /** The records that are not synced yet, and those of them that wait for the next sync. */
  private final Map<ChunkKey, Write> writes = new HashMap<>();

  private final List<Write> nextBatch = new ArrayList<>();
  private final ArrayDeque<Segment> spareSegments = new ArrayDeque<>();
  private final List<Rescan> rescans = new ArrayList<>();
  private @Nullable Segment current;
  private LongConsumer damageListener = _ -> {};
  private long nextSegmentNumber;
  private long queuedBytes;

  /** The segments whose latest scan failed, including those that are being scanned again. */
  private int unindexedSegmentCount;

  private Cancellable batchTimer = () -> {};

  /** The earliest end of a linger in {@link #nextBatch}. */
  private long dueNanos;

  private OptionalLong lastFailureMillis = OptionalLong.empty();

  /** Writer only. Failures are logged once until a write succeeds. */
  private boolean isFailureLogged;

  /** Writer only. */
  private @Nullable Segment openSegment;

  SegmentLog(
      LogEnvironment environment,
      Scheduler writer,
      ProposalKind kind,
      int segmentBytes,
      int fullBatchSize,
      long maxQueuedBytes) {
    this.environment = environment;
    this.writer = writer;
    this.kind = kind;
    prefix = getSegmentPrefix(kind);
    this.segmentBytes = segmentBytes;
    this.fullBatchSize = fullBatchSize;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  private static String getSegmentPrefix(ProposalKind kind) {
    return kind == ProposalKind.INPUT ? "input-" : "result-";
  }

  static String formatSegmentName(ProposalKind kind, long number) {
    return getSegmentPrefix(kind) + "%012d".formatted(number);
  }

  /**
   * Indexes the records of the existing files, on the calling thread. Returns the chunks that
   * should be read soon: those above {@code maxVerifiedBytes}, which may be damaged, and those with
   * surplus copies.
   */
  List<ChunkKey> load(int maxVerifiedBytes) throws IOException {
    List<ChunkKey> unverifiedKeys = new ArrayList<>();
    for (String name : environment.chunkDisk().listFiles()) {
      if (name.startsWith(prefix)) {
        nextSegmentNumber = Long.parseLong(name.substring(prefix.length())) + 1;
        Segment segment = new Segment(environment.chunkDisk(), name);
        RecordScan scan = RecordScan.scanSegment(segment, segmentBytes, maxVerifiedBytes);
        scan.findFailure()
            .ifPresent(
                failure ->
                    LOGGER.warn(
                        "cannot read all of segment {}, which is kept and read again: {}",
                        name,
                        failure.toString()));
        unverifiedKeys.addAll(indexSegment(segment, scan, MIN_RESCAN_NANOS));
      }
    }
    return unverifiedKeys;
  }

  private synchronized List<ChunkKey> indexSegment(
      Segment segment, RecordScan scan, long rescanNanos) {
    List<ChunkKey> unverifiedKeys = new ArrayList<>();
    for (RecordScan.Entry entry : scan.getEntries()) {
      Location location = new Location(segment, entry.position(), entry.size());
      List<Location> copies = new ArrayList<>(getCopies(entry.key()));
      if (!ProposalId.hasKind(entry.key().chunkId(), kind) || copies.contains(location)) {
        continue;
      }
      copies.addFirst(location);
      index.put(entry.key(), List.copyOf(copies));
      segment.liveBytes += entry.size();
      segment.writePosition = Math.max(segment.writePosition, entry.position() + entry.size());
      if (entry.content() == RecordScan.Content.UNUSABLE) {
        isLoggedByUnusableCopy.put(location, false);
      }
      if (entry.content() == RecordScan.Content.UNVERIFIED || copies.size() > 1) {
        unverifiedKeys.add(entry.key());
      }
    }
    segment.fileBytes = scan.getFileBytes();
    segment.isScanIncomplete = scan.findFailure().isPresent();
    if (segment.isScanIncomplete) {
      segment.hasFailed = true;
      unindexedSegmentCount++;
      rescans.add(new Rescan(segment, rescanNanos, environment.clock().getMonotonicNanos()));
    } else if (segment.liveBytes == 0) {
      deleteSegment(segment);
    }
    return unverifiedKeys;
  }

  /** Scans the segments again whose latest scan failed, with exponential backoff. */
  synchronized void rescanSegments() {
    long nowNanos = environment.clock().getMonotonicNanos();
    for (Rescan rescan : List.copyOf(rescans)) {
      if (nowNanos - rescan.failureNanos() >= rescan.delayNanos()) {
        rescans.remove(rescan);
        long nextDelayNanos = Math.min(MAX_RESCAN_NANOS, 2 * rescan.delayNanos());
        runOnReader(
            () -> RecordScan.scanSegment(rescan.segment(), segmentBytes, Integer.MAX_VALUE),
            scan -> finishRescan(rescan.segment(), scan, nextDelayNanos));
      }
    }
  }

  private synchronized void finishRescan(Segment segment, RecordScan scan, long nextDelayNanos) {
    unindexedSegmentCount--;
    var _ = indexSegment(segment, scan, nextDelayNanos);
  }

  /** Returns whether the chunk has a synced copy that no read has found unusable. */
  synchronized boolean contains(ChunkKey key) {
    for (Location copy : getCopies(key)) {
      if (!isLoggedByUnusableCopy.containsKey(copy)) {
        return true;
      }
    }
    return false;
  }

  /** As {@link #contains}, but also counts an unusable copy, and any file that is not indexed. */
  synchronized boolean mayContain(ChunkKey key) {
    return !getCopies(key).isEmpty() || unindexedSegmentCount > 0;
  }

  private List<Location> getCopies(ChunkKey key) {
    return Objects.requireNonNullElse(index.get(key), List.of());
  }

  /** Returns the size of the empty segments. */
  synchronized long getSpareBytes() {
    return spareSegments.stream().mapToLong(segment -> segment.fileBytes).sum();
  }

  /** Returns the bytes that are used of the current segment. */
  synchronized long getWritePosition() {
    return current == null ? 0 : current.writePosition;
  }

  /** Continues in a spare segment, if there is one and each write grows the current one's file. */
  synchronized void leaveGrowingSegment() {
    if (current != null && current.fileBytes < segmentBytes && !spareSegments.isEmpty()) {
      closeCurrent();
    }
  }

  synchronized long getQueuedBytes() {
    return queuedBytes;
  }

  synchronized boolean hasFailedSince(long monotonicMillis) {
    return lastFailureMillis.isPresent() && lastFailureMillis.getAsLong() >= monotonicMillis;
  }

  /**
   * Calls {@code onDurable} once the record is synced, or never if the disk fails or is too slow.
   * It waits up to {@code lingerNanos} for other records that can share its sync.
   */
  synchronized void write(DiskRecord record, long lingerNanos, Runnable onDurable) {
    if (contains(ChunkKey.of(record))) {
      writer.execute(onDurable);
    } else {
      append(record, lingerNanos, onDurable);
    }
  }

  /** As {@link #write}, but a record that is stored already moves to the current segment. */
  synchronized void append(DiskRecord record, long lingerNanos, Runnable onDurable) {
    Write pending = writes.get(ChunkKey.of(record));
    if (pending != null) {
      pending.onDurable().add(onDurable);
    } else if (queuedBytes < maxQueuedBytes) {
      Write write = new Write(record, new ArrayList<>(List.of(onDurable)));
      writes.put(ChunkKey.of(record), write);
      nextBatch.add(write);
      queuedBytes += record.getSize();
      scheduleBatch(nextBatch.size() >= fullBatchSize ? 0 : lingerNanos);
    }
  }

  /** Has {@link #nextBatch} written after {@code delayNanos}, unless it is due earlier. */
  private void scheduleBatch(long delayNanos) {
    long endNanos = environment.clock().getMonotonicNanos() + delayNanos;
    if (nextBatch.size() == 1 || endNanos - dueNanos < 0) {
      dueNanos = endNanos;
      batchTimer.cancel();
      batchTimer = writer.scheduleBlocking(delayNanos, this::writeBatch);
    }
  }

  /** Runs on the writer. */
  private void writeBatch() {
    List<Write> batch;
    List<Location> locations = new ArrayList<>();
    synchronized (this) {
      batchTimer.cancel();
      batch = List.copyOf(nextBatch);
      nextBatch.clear();
      batch.forEach(write -> locations.add(allocate(write.record())));
    }
    boolean isDurable = writeAndSync(batch, locations);
    finishWriting(batch, locations, isDurable);
    if (isDurable) {
      batch.forEach(write -> write.onDurable().forEach(Runnable::run));
    }
  }

  private Location allocate(DiskRecord record) {
    int size = record.getSize();
    Segment segment = current;
    if (segment == null || segment.writePosition >= segmentBytes) {
      closeCurrent();
      segment = spareSegments.isEmpty() ? createSegment() : spareSegments.removeLast();
      segment.writePosition = 0;
      current = segment;
    }
    Location location = new Location(segment, segment.writePosition, size);
    segment.writePosition += size;
    segment.liveBytes += size;
    return location;
  }

  /** Returns a segment whose file does not exist yet. */
  synchronized Segment createSegment() {
    return new Segment(environment.chunkDisk(), formatSegmentName(kind, nextSegmentNumber++));
  }

  /** Runs on the writer. */
  private boolean writeAndSync(List<Write> batch, List<Location> locations) {
    try {
      for (int position = 0; position < batch.size(); position++) {
        Location location = locations.get(position);
        DiskFile file = openForWriting(location.segment());
        file.write(location.position(), batch.get(position).record().bytes());
        if (position == batch.size() - 1
            || !locations.get(position + 1).segment().equals(location.segment())) {
          file.sync();
        }
      }
      isFailureLogged = false;
      return true;
    } catch (IOException e) {
      if (!isFailureLogged) {
        LOGGER.warn("cannot write or sync {} chunks: {}", batch.size(), e.toString());
        isFailureLogged = true;
      }
      return false;
    }
  }

  private DiskFile openForWriting(Segment segment) throws IOException {
    Segment previous = openSegment;
    openSegment = segment;
    if (previous != null && !previous.equals(segment)) {
      previous.closeWriterFile();
    }
    return segment.getWriterFile();
  }

  private synchronized void finishWriting(
      List<Write> batch, List<Location> locations, boolean isDurable) {
    for (int position = 0; position < batch.size(); position++) {
      DiskRecord record = batch.get(position).record();
      Location location = locations.get(position);
      writes.remove(ChunkKey.of(record));
      queuedBytes -= record.getSize();
      if (isDurable) {
        retainOnly(ChunkKey.of(record), location);
        location.segment().fileBytes =
            Math.max(location.segment().fileBytes, location.position() + location.size());
      } else {
        release(location);
      }
    }
    if (!isDurable) {
      closeCurrent();
      lastFailureMillis = OptionalLong.of(environment.clock().getMonotonicMillis());
    }
  }

  /** Gives {@code callback} the chunk, or nothing if no copy here can be read now. */
  void read(ChunkKey key, Consumer<Optional<DiskRecord>> callback) {
    readNextCopy(key, new ArrayList<>(), callback);
  }

  private void readNextCopy(
      ChunkKey key, List<Location> triedCopies, Consumer<Optional<DiskRecord>> callback) {
    Optional<DiskRecord> unsynced;
    Location location;
    synchronized (this) {
      unsynced = Optional.ofNullable(writes.get(key)).map(Write::record);
      location =
          getCopies(key).stream()
              .filter(copy -> !triedCopies.contains(copy))
              .findFirst()
              .orElse(null);
    }
    if (location == null) {
      // A chunk that waits for a slow disk is served from memory.
      callback.accept(unsynced);
      return;
    }
    triedCopies.add(location);
    runOnReader(
        () -> readCopy(key, location),
        outcome -> {
          recordOutcome(key, location, outcome);
          if (outcome.record().isPresent()) {
            callback.accept(outcome.record());
          } else {
            readNextCopy(key, triedCopies, callback);
          }
        });
  }

  /** Runs on the reader. */
  private static ReadOutcome readCopy(ChunkKey key, Location location) {
    try (DiskFile file = location.segment().openFile()) {
      return new ReadOutcome(
          DiskRecord.parse(file.read(location.position(), location.size()), 0)
              .filter(record -> ChunkKey.of(record).equals(key)),
          "is damaged");
    } catch (IOException e) {
      return new ReadOutcome(Optional.empty(), "cannot be read: " + e);
    }
  }

  private synchronized void recordOutcome(ChunkKey key, Location location, ReadOutcome outcome) {
    if (!getCopies(key).contains(location)) {
      // The copy was released during the read, and its segment may have been overwritten.
      return;
    }
    if (outcome.record().isPresent()) {
      retainOnly(key, location);
    } else if (!Objects.equals(isLoggedByUnusableCopy.put(location, true), true)) {
      Segment segment = location.segment();
      LOGGER.warn(
          "the local copy of chunk {}, at byte {} of {}, {}",
          ProposalId.format(key.chunkId()),
          location.position(),
          segment.getName(),
          outcome.failure());
      damageListener.accept(key.chunkId());
      segment.hasFailed = true;
      if (segment.equals(current)) {
        closeCurrent();
      }
    }
  }

  /** Releases the chunk's other copies. Requires that the one at {@code location} is intact. */
  private void retainOnly(ChunkKey key, Location location) {
    List<Location> copies = getCopies(key);
    index.put(key, List.of(location));
    isLoggedByUnusableCopy.remove(location);
    copies.stream().filter(copy -> !copy.equals(location)).forEach(this::release);
  }

  private <T> void runOnReader(Supplier<T> task, Consumer<T> callback) {
    environment
        .chunkReader()
        .execute(
            () -> {
              T result = task.get();
              environment.mainLoop().execute(() -> callback.accept(result));
            });
  }

  synchronized boolean isBeingWritten(ChunkKey key) {
    return writes.containsKey(key);
  }

  /** {@code listener} receives the id of each chunk when a read of a copy first fails. */
  synchronized void setDamageListener(LongConsumer listener) {
    damageListener = listener;
  }

  synchronized KeyScan openScan() {
    var cursor = index.openCursor();
    return (maxCount, visitor) -> {
      synchronized (this) {
        return cursor.advance(maxCount, (key, _) -> visitor.accept(key));
      }
    };
  }

  /** Returns the size of all the chunk's copies. */
  synchronized long getStoredBytes(ChunkKey key) {
    return getCopies(key).stream().mapToLong(Location::size).sum();
  }

  /** Returns whether over a third of the closed segment that holds a chunk is garbage. */
  synchronized boolean isInSparseSegment(ChunkKey key) {
    return getCopies(key).stream().anyMatch(copy -> isSparse(copy.segment()));
  }

  private boolean isSparse(Segment segment) {
    return !segment.equals(current) && 3 * segment.liveBytes < 2 * segment.writePosition;
  }

  void removeIf(LongPredicate isGarbage) {
    var _ = openScan().advance(Integer.MAX_VALUE, key -> removeIfGarbage(key, isGarbage));
  }

  /** Returns whether the chunk is garbage, whose copies are then released. */
  synchronized boolean removeIfGarbage(ChunkKey key, LongPredicate isGarbage) {
    if (!isGarbage.test(key.chunkId())) {
      return false;
    }
    List<Location> copies = index.remove(key);
    if (copies != null) {
      copies.forEach(this::release);
    }
    return true;
  }

  private void closeCurrent() {
    Segment closed = current;
    current = null;
    if (closed != null && closed.liveBytes == 0) {
      recycle(closed);
    }
  }

  private void release(Location location) {
    isLoggedByUnusableCopy.remove(location);
    Segment segment = location.segment();
    segment.liveBytes -= location.size();
    if (segment.liveBytes == 0 && !segment.equals(current) && !segment.isScanIncomplete) {
      recycle(segment);
    }
  }

  /** Keeps an empty segment as a spare if it has its full size, and otherwise deletes it. */
  synchronized void recycle(Segment segment) {
    if (spareSegments.size() < MAX_SPARE_SEGMENTS
        && segment.fileBytes >= segmentBytes
        && !segment.hasFailed) {
      spareSegments.add(segment);
    } else {
      deleteSegment(segment);
    }
  }

  /** Returns the space of all empty segments to the file system. */
  synchronized void deleteEmptySegments() {
    if (current != null && current.liveBytes == 0) {
      closeCurrent();
    }
    spareSegments.forEach(this::deleteSegment);
    spareSegments.clear();
  }

  private void deleteSegment(Segment segment) {
    environment
        .chunkReader()
        .execute(
            () -> {
              try {
                segment.delete();
              } catch (IOException e) {
                LOGGER.warn("cannot delete segment {}: {}", segment.getName(), e.toString());
              }
            });
  }
}
