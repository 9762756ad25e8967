package dev.spillway.dataflow;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The window state reserved for the records of one job that have no partial yet. It is freed in the
 * order of the chunks, which is the order in which the router cuts tasks.
 */
final class JobReservation {
  private final Deque<Chunk> chunks = new ArrayDeque<>();

  /** The covered records that belong to the first of {@link #chunks}. */
  private long coveredCount;

  private long byteCount;

  private record Chunk(long recordCount, long byteCount) {}

  void addChunk(long recordCount, long reservedBytes) {
    chunks.add(new Chunk(recordCount, reservedBytes));
    byteCount += reservedBytes;
  }

  void releaseRecords(long recordCount) {
    coveredCount += recordCount;
    while (!chunks.isEmpty() && chunks.getFirst().recordCount <= coveredCount) {
      Chunk chunk = chunks.removeFirst();
      coveredCount -= chunk.recordCount;
      byteCount -= chunk.byteCount;
    }
  }

  long getBytes() {
    return byteCount;
  }
}
