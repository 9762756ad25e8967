package dev.spillway.dataflow;

import dev.spillway.engine.StateSize;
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

  private record Chunk(long recordCount, StateSize size) {}

  void addChunk(long recordCount, StateSize size) {
    chunks.add(new Chunk(recordCount, size));
  }

  void releaseRecords(long recordCount) {
    coveredCount += recordCount;
    while (!chunks.isEmpty() && chunks.getFirst().recordCount <= coveredCount) {
      coveredCount -= chunks.removeFirst().recordCount;
    }
  }

  TableSize getSize() {
    return TableSize.forReservation(
        chunks.stream().map(Chunk::size).reduce(StateSize.ZERO, StateSize::addInput));
  }
}
