package dev.spillway.log.storage;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the next segment of a {@link SegmentLog} with zeros in the background, and then adds it to
 * the spares. A sync that allocates blocks waits for the file system's journal, and so takes
 * several times as long as one that overwrites them. Runs on the main loop.
 */
final class SegmentPreallocator {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentPreallocator.class);

  /** Other syncs of the disk wait for about a millisecond behind one step. */
  private static final int STEP_BYTES = 512 << 10;

  /** It starts once this part of the current segment is used, so an idle node writes nothing. */
  private static final int MIN_USE_DIVISOR = 64;

  private final LogEnvironment environment;
  private final SegmentLog log;
  private final int segmentBytes;
  private @Nullable Segment segment;
  private boolean isWriting;

  SegmentPreallocator(LogEnvironment environment, SegmentLog log, int segmentBytes) {
    this.environment = environment;
    this.log = log;
    this.segmentBytes = segmentBytes;
  }

  /** Writes the next {@link #STEP_BYTES}, unless the log has a spare segment or little data. */
  void writeNextStep() {
    if (isWriting
        || log.getSpareBytes() > 0
        || log.getWritePosition() <= segmentBytes / MIN_USE_DIVISOR) {
      return;
    }
    Segment target = segment == null ? log.createSegment() : segment;
    segment = target;
    isWriting = true;
    long position = target.fileBytes;
    int byteCount = (int) Math.min(STEP_BYTES, segmentBytes - position);
    environment
        .chunkReader()
        .execute(
            () -> {
              boolean isSynced = writeZeros(target, position, byteCount);
              environment.mainLoop().execute(() -> finishStep(target, isSynced, byteCount));
            });
  }

  /** Returns the space of an unfinished segment to the file system. */
  void cancel() {
    if (segment != null && !isWriting) {
      log.recycle(segment);
      segment = null;
    }
  }

  private static boolean writeZeros(Segment target, long position, int byteCount) {
    try (DiskFile file = target.openFile()) {
      file.write(position, ByteBuffer.allocate(byteCount));
      file.sync();
      return true;
    } catch (IOException e) {
      LOGGER.debug("cannot preallocate segment {}", target.getName(), e);
      return false;
    }
  }

  private void finishStep(Segment target, boolean isSynced, int byteCount) {
    isWriting = false;
    target.hasFailed = !isSynced;
    target.fileBytes += byteCount;
    if (target.hasFailed || target.fileBytes == segmentBytes) {
      segment = null;
      log.recycle(target);
      log.leaveGrowingSegment();
    }
  }
}
