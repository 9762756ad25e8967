package dev.spillway.dataflow.admission;

import dev.spillway.engine.StateSize;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The window state reserved for the records of one job that have no partial yet. It is freed in the
 * order of the chunks, which is the order in which the router cuts tasks.
 */
public final class JobReservation {
  private final Deque<Chunk> chunks = new ArrayDeque<>();

  /** The covered records that belong to the first of {@link #chunks}. */
  private long coveredCount;

  private record Chunk(long recordCount, StateSize size) {}

  public void addChunk(long recordCount, StateSize size) {
    chunks.add(new Chunk(recordCount, size));
  }

  public void releaseRecords(long recordCount) {
    coveredCount += recordCount;
    while (!chunks.isEmpty() && chunks.getFirst().recordCount <= coveredCount) {
      coveredCount -= chunks.removeFirst().recordCount;
    }
  }

  public TableSize getSize() {
    return TableSize.forReservation(
        chunks.stream().map(Chunk::size).reduce(StateSize.ZERO, StateSize::addInput));
  }
}
