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

  private record Location(Segment segment, long position, int size) {}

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

  /** Indexes the intact records of the existing files, on the calling thread. */
  void load() throws IOException {
    for (String name : environment.chunkDisk().listFiles()) {
      if (name.startsWith(prefix)) {
        nextSegmentNumber = Long.parseLong(name.substring(prefix.length())) + 1;
        load(new Segment(environment.chunkDisk(), name));
      }
    }
  }

  private void load(Segment segment) throws IOException {
    // What a crashed process wrote may not be durable yet.
    segment.getFile().sync();
    segment.fileBytes = segment.getFile().getSize();
    // Chunks are independent, so one that is damaged does not invalidate those behind it.
    for (DiskRecord record : DiskRecord.readWithDamaged(segment.getFile())) {
      Location location = new Location(segment, segment.writePosition, record.getSize());
      if (record.hasIntactContent() && index.putIfAbsent(record.getKey(), location) == null) {
        segment.recordCount++;
      }
      segment.writePosition += record.getSize();
    }
    if (segment.recordCount == 0) {
      segment.delete();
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
    Write pending = writes.get(record.getKey());
    if (contains(record.getKey())) {
      onDurable.run();
    } else if (pending != null) {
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
    batch.forEach(write -> locations.add(allocate(write.record().getSize())));
    writer.execute(
        () -> {
          boolean isDurable = writeAndSync(batch, locations);
          environment.mainLoop().execute(() -> finishWriting(batch, locations, isDurable));
        });
  }

  private Location allocate(int size) {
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
    Location location = new Location(segment, segment.writePosition, size);
    segment.writePosition += size;
    segment.recordCount++;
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
      return true;
    } catch (IOException e) {
      LOGGER.debug("cannot write {} chunks", batch.size(), e);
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
        index.put(record.getKey(), location);
        location.segment().fileBytes =
            Math.max(location.segment().fileBytes, location.position() + location.size());
      } else {
        release(location.segment());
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
                          release(location.segment());
                        }
                        callback.accept(record);
                      });
            });
  }

  private static Optional<DiskRecord> readAt(Location location) {
    try {
      return DiskRecord.parse(
          location.segment().getFile().read(location.position(), location.size()), 0);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  void removeIf(LongPredicate isGarbage) {
    Iterator<Map.Entry<Long, Location>> entries = index.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<Long, Location> entry = entries.next();
      if (isGarbage.test(entry.getKey())) {
        entries.remove();
        release(entry.getValue().segment());
      }
    }
  }

  private void closeCurrent() {
    Segment closed = current;
    current = null;
    if (closed != null && closed.recordCount == 0) {
      recycle(closed);
    }
  }

  private void release(Segment segment) {
    if (--segment.recordCount == 0 && !segment.equals(current)) {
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
