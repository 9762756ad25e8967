package dev.spillway.log.storage;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.collection.CursorMap;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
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
 * during the previous one. Methods and callbacks run on the main loop.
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

  private record Location(Segment segment, long position, int size) {}

  private record Rescan(Segment segment, long delayNanos, long failureNanos) {}

  /** {@code failure} says why {@code record} is empty. */
  private record ReadOutcome(Optional<DiskRecord> record, String failure) {}

  private record Write(DiskRecord record, List<Runnable> onDurable) {}

  private final LogEnvironment environment;
  private final Executor writer;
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

  private final Map<ChunkKey, Write> writes = new LinkedHashMap<>();
  private final ArrayDeque<Segment> spareSegments = new ArrayDeque<>();
  private final List<Rescan> rescans = new ArrayList<>();
  private @Nullable Segment current;
  private LongConsumer damageListener = _ -> {};
  private long nextSegmentNumber;
  private long queuedBytes;

  /** The segments whose latest scan failed, including those that are being scanned again. */
  private int unindexedSegmentCount;

  private boolean isWriting;
  private @Nullable Cancellable lingerTimer;

  /** The earliest end of a linger among the chunks that the writer does not have yet. */
  private OptionalLong dueNanos = OptionalLong.empty();

  private OptionalLong lastFailureMillis = OptionalLong.empty();

  /** Writer only. Failures are logged once until a write succeeds. */
  private boolean isFailureLogged;

  /** Writer only. */
  private @Nullable Segment openSegment;

  SegmentLog(
      LogEnvironment environment,
      Executor writer,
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

  private List<ChunkKey> indexSegment(Segment segment, RecordScan scan, long rescanNanos) {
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
  void rescanSegments() {
    long nowNanos = environment.clock().getMonotonicNanos();
    for (Rescan rescan : List.copyOf(rescans)) {
      if (nowNanos - rescan.failureNanos() >= rescan.delayNanos()) {
        rescans.remove(rescan);
        long nextDelayNanos = Math.min(MAX_RESCAN_NANOS, 2 * rescan.delayNanos());
        runOnReader(
            () -> RecordScan.scanSegment(rescan.segment(), segmentBytes, Integer.MAX_VALUE),
            scan -> {
              unindexedSegmentCount--;
              var _ = indexSegment(rescan.segment(), scan, nextDelayNanos);
            });
      }
    }
  }

  /** Returns whether the chunk has a synced copy that no read has found unusable. */
  boolean contains(ChunkKey key) {
    for (Location copy : getCopies(key)) {
      if (!isLoggedByUnusableCopy.containsKey(copy)) {
        return true;
      }
    }
    return false;
  }

  /** As {@link #contains}, but also counts an unusable copy, and any file that is not indexed. */
  boolean mayContain(ChunkKey key) {
    return !getCopies(key).isEmpty() || unindexedSegmentCount > 0;
  }

  private List<Location> getCopies(ChunkKey key) {
    return Objects.requireNonNullElse(index.get(key), List.of());
  }

  /** Returns the size of the empty segments. */
  long getSpareBytes() {
    return spareSegments.stream().mapToLong(segment -> segment.fileBytes).sum();
  }

  /** Returns the bytes that are used of the current segment. */
  long getWritePosition() {
    return current == null ? 0 : current.writePosition;
  }

  /** Continues in a spare segment, if there is one and each write grows the current one's file. */
  void leaveGrowingSegment() {
    if (current != null && current.fileBytes < segmentBytes && !spareSegments.isEmpty()) {
      closeCurrent();
    }
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  boolean hasFailedSince(long monotonicMillis) {
    return lastFailureMillis.isPresent() && lastFailureMillis.getAsLong() >= monotonicMillis;
  }

  /**
   * Calls {@code onDurable} once the record is synced, or never if the disk fails or is too slow.
   * It waits up to {@code lingerNanos} for other records that can share its sync.
   */
  void write(DiskRecord record, long lingerNanos, Runnable onDurable) {
    if (contains(ChunkKey.of(record))) {
      onDurable.run();
    } else {
      append(record, lingerNanos, onDurable);
    }
  }

  /** As {@link #write}, but a record that is stored already moves to the current segment. */
  void append(DiskRecord record, long lingerNanos, Runnable onDurable) {
    Write pending = writes.get(ChunkKey.of(record));
    if (pending != null) {
      pending.onDurable().add(onDurable);
    } else if (queuedBytes < maxQueuedBytes) {
      writes.put(ChunkKey.of(record), new Write(record, new ArrayList<>(List.of(onDurable))));
      queuedBytes += record.getSize();
      long endNanos = environment.clock().getMonotonicNanos() + lingerNanos;
      boolean isEarliest = dueNanos.isEmpty() || endNanos - dueNanos.getAsLong() < 0;
      if (isEarliest) {
        dueNanos = OptionalLong.of(endNanos);
      }
      if (!isWriting && writes.size() >= fullBatchSize) {
        startWriting();
      } else if (!isWriting && isEarliest) {
        startLingerTimer(lingerNanos);
      }
    }
  }

  private void startLingerTimer(long delayNanos) {
    cancelLingerTimer();
    lingerTimer = environment.mainLoop().schedule(delayNanos, this::startWriting);
  }

  private void cancelLingerTimer() {
    if (lingerTimer != null) {
      lingerTimer.cancel();
      lingerTimer = null;
    }
  }

  /** Continues with the records that have arrived during a sync. */
  private void resumeWriting() {
    isWriting = false;
    if (dueNanos.isPresent()) {
      long delayNanos = dueNanos.getAsLong() - environment.clock().getMonotonicNanos();
      if (delayNanos <= 0 || writes.size() >= fullBatchSize) {
        startWriting();
      } else {
        startLingerTimer(delayNanos);
      }
    }
  }

  private void startWriting() {
    cancelLingerTimer();
    dueNanos = OptionalLong.empty();
    isWriting = true;
    List<Write> batch = List.copyOf(writes.values());
    List<Location> locations = new ArrayList<>(batch.size());
    batch.forEach(write -> locations.add(allocate(write.record())));
    writer.execute(
        () -> {
          boolean isDurable = writeAndSync(batch, locations);
          environment.mainLoop().execute(() -> finishWriting(batch, locations, isDurable));
        });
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
  Segment createSegment() {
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

  private void finishWriting(List<Write> batch, List<Location> locations, boolean isDurable) {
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
    resumeWriting();
    if (isDurable) {
      batch.forEach(write -> write.onDurable().forEach(Runnable::run));
    }
  }

  /** Gives {@code callback} the chunk, or nothing if no copy here can be read now. */
  void read(ChunkKey key, Consumer<Optional<DiskRecord>> callback) {
    readNextCopy(key, new ArrayList<>(), callback);
  }

  private void readNextCopy(
      ChunkKey key, List<Location> triedCopies, Consumer<Optional<DiskRecord>> callback) {
    Location location =
        getCopies(key).stream()
            .filter(copy -> !triedCopies.contains(copy))
            .findFirst()
            .orElse(null);
    if (location == null) {
      // A chunk that waits for a slow disk is served from memory.
      callback.accept(Optional.ofNullable(writes.get(key)).map(Write::record));
      return;
    }
    triedCopies.add(location);
    runOnReader(
        () -> readCopy(key, location),
        outcome -> {
          // The copy may have been released, and its segment overwritten, during the read.
          if (getCopies(key).contains(location)) {
            recordOutcome(key, location, outcome);
          }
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

  private void recordOutcome(ChunkKey key, Location location, ReadOutcome outcome) {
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

  boolean isBeingWritten(ChunkKey key) {
    return writes.containsKey(key);
  }

  /** {@code listener} receives the id of each chunk when a read of a copy first fails. */
  void setDamageListener(LongConsumer listener) {
    damageListener = listener;
  }

  /** Returns a position among the stored chunks. Its visitor needs only the keys. */
  CursorMap<ChunkKey, ?>.Cursor openCursor() {
    return index.openCursor();
  }

  /** Returns the size of all the chunk's copies. */
  long getStoredBytes(ChunkKey key) {
    return getCopies(key).stream().mapToLong(Location::size).sum();
  }

  /** Returns whether over a third of the closed segment that holds a chunk is garbage. */
  boolean isInSparseSegment(ChunkKey key) {
    return getCopies(key).stream().anyMatch(copy -> isSparse(copy.segment()));
  }

  private boolean isSparse(Segment segment) {
    return !segment.equals(current) && 3 * segment.liveBytes < 2 * segment.writePosition;
  }

  void removeIf(LongPredicate isGarbage) {
    var _ = openCursor().advance(Integer.MAX_VALUE, (key, _) -> removeIfGarbage(key, isGarbage));
  }

  /** Returns whether the chunk is garbage, whose copies are then released. */
  boolean removeIfGarbage(ChunkKey key, LongPredicate isGarbage) {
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
  void recycle(Segment segment) {
    if (spareSegments.size() < MAX_SPARE_SEGMENTS
        && segment.fileBytes >= segmentBytes
        && !segment.hasFailed) {
      spareSegments.add(segment);
    } else {
      deleteSegment(segment);
    }
  }

  /** Returns the space of all empty segments to the file system. */
  void deleteEmptySegments() {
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
