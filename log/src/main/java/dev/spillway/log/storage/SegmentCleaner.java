package dev.spillway.log.storage;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;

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

  /** A step looks at this many chunks, so a round over 700,000 takes about 6 minutes. */
  private static final int SCAN_CHUNKS_PER_STEP = 2_048;

  private final SegmentLog log;
  private final Executor mainLoop;
  private final SegmentLog.KeyScan garbageScan;
  private final SegmentLog.KeyScan sparseScan;
  private final SegmentLog.KeyScan scrubScan;
  private final Deque<ChunkKey> keys = new ArrayDeque<>();

  /** The chunks that may be garbage. A result that loses to its hedge is never committed. */
  private final LinkedHashSet<ChunkKey> uncommittedKeys = new LinkedHashSet<>();

  private final Deque<ChunkKey> releasedKeys = new ArrayDeque<>();
  private ChunkKey activeKey = new ChunkKey(0, 0);
  private int scrubStepCount;
  private boolean isScrubbing;
  private boolean isReading;

  SegmentCleaner(SegmentLog log, Executor mainLoop) {
    this.mainLoop = mainLoop;
    this.log = log;
    garbageScan = log.openScan();
    sparseScan = log.openScan();
    scrubScan = log.openScan();
  }

  /** The newest chunks come first, because a crash can have torn them. */
  void addUnverified(List<ChunkKey> unverifiedKeys) {
    unverifiedKeys.stream()
        .sorted(Comparator.comparingLong(ChunkKey::chunkId).reversed())
        .forEachOrdered(keys::add);
  }

  /** Notes a chunk that has been written, and may or may not commit. */
  void addWritten(ChunkKey key) {
    uncommittedKeys.add(key);
  }

  /** Notes a chunk that the sequencer has deleted. */
  void addReleased(ChunkKey key) {
    if (log.getStoredBytes(key) > 0) {
      releasedKeys.add(key);
    }
  }

  /** Removes at most {@code maxCount} released chunks, and returns whether more remain. */
  boolean removeReleased(int maxCount, LongPredicate isGarbage) {
    for (int count = 0; count < maxCount && !releasedKeys.isEmpty(); count++) {
      log.removeIfGarbage(releasedKeys.removeFirst(), isGarbage);
    }
    return !releasedKeys.isEmpty();
  }

  /**
   * Call once a second. It also resumes after a failed write. The scan for garbage finds what was
   * deleted without a notice, such as before the start.
   */
  void step(LongPredicate isGarbage, LongPredicate isCommitted) {
    uncommittedKeys.removeIf(
        key -> isCommitted.test(key.chunkId()) || log.removeIfGarbage(key, isGarbage));
    var _ = garbageScan.advance(SCAN_CHUNKS_PER_STEP, key -> log.removeIfGarbage(key, isGarbage));
    if (keys.isEmpty()) {
      var _ =
          sparseScan.advance(
              SCAN_CHUNKS_PER_STEP,
              key -> {
                if (log.isInSparseSegment(key)) {
                  keys.add(key);
                }
              });
      addScrubStep();
    }
    processNextChunk();
  }

  private void addScrubStep() {
    if (++scrubStepCount >= MIN_STEPS_PER_SCRUB && !isScrubbing) {
      scrubStepCount = 0;
      isScrubbing = true;
    }
    long byteCount = 0;
    while (byteCount < SCRUB_BYTES_PER_STEP && isScrubbing) {
      isScrubbing = scrubScan.advance(1, key -> keys.add(key));
      byteCount +=
          keys.isEmpty() ? 0 : Math.max(MIN_SCRUB_READ_BYTES, log.getStoredBytes(keys.getLast()));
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
      log.append(chunk.get(), 0, () -> mainLoop.execute(this::processNextChunk));
    } else {
      processNextChunk();
    }
  }
}
