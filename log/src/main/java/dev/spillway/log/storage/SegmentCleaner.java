package dev.spillway.log.storage;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * The background work on the result segments, one chunk at a time. Streams expire independently, so
 * the last chunks of a segment are moved to free it. Chunks that the start did not read are
 * verified. Main loop only.
 */
final class SegmentCleaner {
  private final SegmentLog log;
  private final Deque<Long> chunkIds = new ArrayDeque<>();
  private long activeChunkId;
  private boolean isReading;

  SegmentCleaner(SegmentLog log) {
    this.log = log;
  }

  /** The newest chunks come first, because a crash can have torn them. */
  void addUnverified(List<Long> unverifiedIds) {
    unverifiedIds.stream().sorted(Comparator.reverseOrder()).forEachOrdered(chunkIds::add);
  }

  /** Call after garbage was removed. It also resumes the work after a failed write. */
  void resume() {
    if (chunkIds.isEmpty()) {
      chunkIds.addAll(log.listSparseChunkIds());
    }
    processNextChunk();
  }

  private void processNextChunk() {
    while (!isReading && !log.isBeingWritten(activeChunkId) && !chunkIds.isEmpty()) {
      activeChunkId = chunkIds.removeFirst();
      if (log.contains(activeChunkId)) {
        isReading = true;
        log.verify(activeChunkId, this::moveIfSparse);
      }
    }
  }

  private void moveIfSparse(Optional<DiskRecord> chunk) {
    isReading = false;
    if (chunk.isPresent() && log.isInSparseSegment(activeChunkId)) {
      log.append(chunk.get(), this::processNextChunk);
    } else {
      processNextChunk();
    }
  }
}
