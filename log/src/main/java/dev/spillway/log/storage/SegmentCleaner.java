package dev.spillway.log.storage;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * The background work on the result segments, one chunk at a time. Streams expire independently, so
 * the last chunks of a segment are moved to free it. Chunks that the start did not read are
 * verified, and a slow scrub verifies all of them repeatedly. Main loop only.
 */
final class SegmentCleaner {
  private static final long SCRUB_BYTES_PER_STEP = 4 << 20;

  /** A shorter chunk counts with this size, which limits a step to 256 reads. */
  private static final long MIN_SCRUB_READ_BYTES = SCRUB_BYTES_PER_STEP / 256;

  private static final int MIN_STEPS_PER_SCRUB = 30;

  private final SegmentLog log;
  private final Deque<ChunkKey> keys = new ArrayDeque<>();
  private final Deque<ChunkKey> unscrubbedKeys = new ArrayDeque<>();
  private ChunkKey activeKey = new ChunkKey(0, 0);
  private int scrubStepCount;
  private boolean isReading;

  SegmentCleaner(SegmentLog log) {
    this.log = log;
  }

  /** The newest chunks come first, because a crash can have torn them. */
  void addUnverified(List<ChunkKey> unverifiedKeys) {
    unverifiedKeys.stream()
        .sorted(Comparator.comparingLong(ChunkKey::chunkId).reversed())
        .forEachOrdered(keys::add);
  }

  /** Call once a second, after garbage was removed. It also resumes after a failed write. */
  void resume() {
    if (keys.isEmpty()) {
      keys.addAll(log.listSparseKeys());
      addScrubStep();
    }
    processNextChunk();
  }

  private void addScrubStep() {
    if (++scrubStepCount >= MIN_STEPS_PER_SCRUB && unscrubbedKeys.isEmpty()) {
      scrubStepCount = 0;
      unscrubbedKeys.addAll(log.listKeys());
    }
    long byteCount = 0;
    while (byteCount < SCRUB_BYTES_PER_STEP && !unscrubbedKeys.isEmpty()) {
      keys.add(unscrubbedKeys.removeFirst());
      byteCount += Math.max(MIN_SCRUB_READ_BYTES, log.getStoredBytes(keys.getLast()));
    }
  }

  private void processNextChunk() {
    while (!isReading && !log.isBeingWritten(activeKey) && !keys.isEmpty()) {
      activeKey = keys.removeFirst();
      if (log.contains(activeKey)) {
        isReading = true;
        log.read(activeKey, this::moveIfSparse);
      }
    }
  }

  private void moveIfSparse(Optional<DiskRecord> chunk) {
    isReading = false;
    if (chunk.isPresent() && log.isInSparseSegment(activeKey)) {
      log.append(chunk.get(), this::processNextChunk);
    } else {
      processNextChunk();
    }
  }
}
