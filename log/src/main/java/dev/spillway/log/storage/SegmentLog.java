package dev.spillway.log.storage;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.ProposalId;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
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
 */
final class SegmentLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLog.class);
  private static final int MAX_SPARE_SEGMENTS = 24;

  /**
   * An idle log waits for {@code chunkCount} chunks before it writes, but at most {@code nanos}.
   */
  record Linger(int chunkCount, long nanos) {}

  private record Location(Segment segment, long position, int size, int checksum) {}

  private record Write(DiskRecord record, List<Runnable> onDurable) {}

  private final LogEnvironment environment;
  private final Executor writer;
  private final String prefix;
  private final int segmentBytes;
  private final Linger linger;
  private final long maxQueuedBytes;
  private final Map<Long, Location> index = new LinkedHashMap<>();
  private final Map<Long, Write> writes = new LinkedHashMap<>();
  private final ArrayDeque<Segment> spareSegments = new ArrayDeque<>();
  private @Nullable Segment current;
  private long nextSegmentNumber;
  private long queuedBytes;
  private boolean isWriting;
  private @Nullable Cancellable lingerTimer;
  private OptionalLong lastFailureMillis = OptionalLong.empty();

  /** Writer only. Failures are logged once until a write succeeds. */
  private boolean isFailureLogged;

  SegmentLog(
      LogEnvironment environment,
      Executor writer,
      String prefix,
      int segmentBytes,
      Linger linger,
      long maxQueuedBytes) {
    this.environment = environment;
    this.writer = writer;
    this.prefix = prefix;
    this.segmentBytes = segmentBytes;
    this.linger = linger;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /**
   * Indexes the records of the existing files, on the calling thread. Returns the ids of those
   * above {@code maxVerifiedBytes}, whose content has not been read and may be damaged.
   */
  List<Long> load(int maxVerifiedBytes) throws IOException {
    List<Segment> segments = new ArrayList<>();
    List<Long> unverifiedIds = new ArrayList<>();
    for (String name : environment.chunkDisk().listFiles()) {
      if (name.startsWith(prefix)) {
        nextSegmentNumber = Long.parseLong(name.substring(prefix.length())) + 1;
        segments.add(new Segment(environment.chunkDisk(), name));
        load(segments.getLast(), maxVerifiedBytes, unverifiedIds);
      }
    }
    index.values().forEach(location -> location.segment().liveBytes += location.size());
    for (Segment segment : segments) {
      if (segment.liveBytes == 0) {
        segment.delete();
      }
    }
    return unverifiedIds;
  }

  private void load(Segment segment, int maxVerifiedBytes, List<Long> unverifiedIds)
      throws IOException {
    // What a crashed process wrote may not be durable yet.
    segment.getFile().sync();
    segment.fileBytes = segment.getFile().getSize();
    // Chunks are independent, so one that is damaged does not invalidate those behind it.
    for (DiskRecord.Header header : DiskRecord.readHeaders(segment.getFile())) {
      Location location =
          new Location(segment, segment.writePosition, header.size(), header.checksum());
      // Of two copies, one may be torn, and the one that is not indexed is lost.
      if (header.size() > maxVerifiedBytes && !contains(header.key())) {
        index.put(header.key(), location);
        unverifiedIds.add(header.key());
      } else if (parseRecord(location).isPresent()) {
        index.put(header.key(), location);
      }
      segment.writePosition += header.size();
    }
  }

  boolean contains(long chunkId) {
    return index.containsKey(chunkId);
  }

  /** Returns the size of the empty segments, which is free for this log. */
  long getSpareBytes() {
    return spareSegments.stream().mapToLong(segment -> segment.fileBytes).sum();
  }

  boolean hasFailedSince(long monotonicMillis) {
    return lastFailureMillis.isPresent() && lastFailureMillis.getAsLong() >= monotonicMillis;
  }

  /**
   * Calls {@code onDurable} once the record is synced, or never if the disk fails or is too slow.
   */
  void write(DiskRecord record, Runnable onDurable) {
    if (contains(record.getKey())) {
      onDurable.run();
    } else {
      append(record, onDurable);
    }
  }

  /** As {@link #write}, but a record that is stored already moves to the current segment. */
  void append(DiskRecord record, Runnable onDurable) {
    Write pending = writes.get(record.getKey());
    if (pending != null) {
      pending.onDurable().add(onDurable);
    } else if (queuedBytes < maxQueuedBytes) {
      writes.put(record.getKey(), new Write(record, new ArrayList<>(List.of(onDurable))));
      queuedBytes += record.getSize();
      if (!isWriting) {
        isWriting = true;
        lingerTimer = environment.mainLoop().schedule(linger.nanos(), this::startWriting);
      } else if (lingerTimer != null && writes.size() >= linger.chunkCount()) {
        lingerTimer.cancel();
        startWriting();
      }
    }
  }

  private void startWriting() {
    lingerTimer = null;
    isWriting = !writes.isEmpty();
    if (!isWriting) {
      return;
    }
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
      segment =
          spareSegments.isEmpty()
              ? new Segment(
                  environment.chunkDisk(), prefix + "%012d".formatted(nextSegmentNumber++))
              : spareSegments.removeLast();
      segment.writePosition = 0;
      current = segment;
    }
    Location location = new Location(segment, segment.writePosition, size, record.getChecksum());
    segment.writePosition += size;
    segment.liveBytes += size;
    return location;
  }

  /** Runs on the writer. */
  private boolean writeAndSync(List<Write> batch, List<Location> locations) {
    try {
      for (int position = 0; position < batch.size(); position++) {
        Location location = locations.get(position);
        DiskFile file = location.segment().getFile();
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

  private void finishWriting(List<Write> batch, List<Location> locations, boolean isDurable) {
    for (int position = 0; position < batch.size(); position++) {
      DiskRecord record = batch.get(position).record();
      Location location = locations.get(position);
      writes.remove(record.getKey());
      queuedBytes -= record.getSize();
      if (isDurable) {
        Location previous = index.put(record.getKey(), location);
        if (previous != null) {
          release(previous);
        }
        location.segment().fileBytes =
            Math.max(location.segment().fileBytes, location.position() + location.size());
      } else {
        release(location);
      }
    }
    if (!isDurable) {
      // A scan would stop at the gap, so nothing may be written behind it.
      closeCurrent();
      lastFailureMillis = OptionalLong.of(environment.clock().getMonotonicMillis());
    }
    startWriting();
    if (isDurable) {
      batch.forEach(write -> write.onDurable().forEach(Runnable::run));
    }
  }

  /** Reads a chunk. A damaged copy is forgotten, so that repair replaces it. */
  void read(long chunkId, int checksum, Consumer<Optional<DiskRecord>> callback) {
    Location location = index.get(chunkId);
    if (location == null) {
      // A chunk that waits for a slow disk is served from memory.
      callback.accept(Optional.ofNullable(writes.get(chunkId)).map(Write::record));
      return;
    }
    environment
        .chunkReader()
        .execute(
            () -> {
              Optional<DiskRecord> record =
                  readAt(location)
                      .filter(
                          found -> found.getKey() == chunkId && found.getChecksum() == checksum);
              environment
                  .mainLoop()
                  .execute(
                      () -> {
                        if (record.isEmpty() && index.remove(chunkId, location)) {
                          LOGGER.warn(
                              "the local copy of chunk {} is damaged", ProposalId.format(chunkId));
                          if (location.segment().equals(current)) {
                            closeCurrent();
                          }
                          release(location);
                        }
                        callback.accept(record);
                      });
            });
  }

  private static Optional<DiskRecord> readAt(Location location) {
    try {
      return parseRecord(location);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static Optional<DiskRecord> parseRecord(Location location) throws IOException {
    return DiskRecord.parse(
        location.segment().getFile().read(location.position(), location.size()), 0);
  }

  /** As {@link #read}, for an indexed chunk, with the checksum that its header had. */
  void verify(long chunkId, Consumer<Optional<DiskRecord>> callback) {
    read(chunkId, Objects.requireNonNull(index.get(chunkId)).checksum(), callback);
  }

  boolean isBeingWritten(long chunkId) {
    return writes.containsKey(chunkId);
  }

  /** Returns whether over a third of the closed segment that holds a chunk is garbage. */
  boolean isInSparseSegment(long chunkId) {
    Location location = index.get(chunkId);
    return location != null && isSparse(location.segment());
  }

  /** Returns the chunks for which {@link #isInSparseSegment} holds. */
  List<Long> listSparseChunkIds() {
    return index.entrySet().stream()
        .filter(entry -> isSparse(entry.getValue().segment()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isSparse(Segment segment) {
    return !segment.equals(current) && 3 * segment.liveBytes < 2 * segment.writePosition;
  }

  void removeIf(LongPredicate isGarbage) {
    Iterator<Map.Entry<Long, Location>> entries = index.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<Long, Location> entry = entries.next();
      if (isGarbage.test(entry.getKey())) {
        entries.remove();
        release(entry.getValue());
      }
    }
  }

  private void closeCurrent() {
    Segment closed = current;
    current = null;
    if (closed != null && closed.liveBytes == 0) {
      recycle(closed);
    }
  }

  private void release(Location location) {
    Segment segment = location.segment();
    segment.liveBytes -= location.size();
    if (segment.liveBytes == 0 && !segment.equals(current)) {
      recycle(segment);
    }
  }

  private void recycle(Segment segment) {
    if (spareSegments.size() < MAX_SPARE_SEGMENTS && segment.fileBytes >= segmentBytes) {
      spareSegments.add(segment);
      return;
    }
    environment
        .chunkReader()
        .execute(
            () -> {
              try {
                segment.delete();
              } catch (IOException e) {
                LOGGER.warn("cannot delete a segment: {}", e.toString());
              }
            });
  }
}
