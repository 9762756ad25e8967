package dev.spillway.dataflow.admission;

import dev.spillway.engine.StateSize;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * The window state that this node's admitted input may add, from its admission until a {@link
 * JobReservation} takes it over. Main loop only.
 */
public final class Reservations {
  private final Map<TableChunkId, StateSize> sizeByChunk = new HashMap<>();

  void reserve(long chunkId, int tableId, StateSize size) {
    sizeByChunk.merge(new TableChunkId(tableId, chunkId), size, StateSize::addInput);
  }

  /** Removes and returns the reservation of a committed chunk; 0 for another node's chunk. */
  public StateSize take(long chunkId, int tableId) {
    return Objects.requireNonNullElse(
        sizeByChunk.remove(new TableChunkId(tableId, chunkId)), StateSize.ZERO);
  }

  /** Frees what the sequencer has dropped, such as duplicates. No job takes those. */
  void removeDecided(LongPredicate isDecided) {
    sizeByChunk.keySet().removeIf(key -> isDecided.test(key.chunkId()));
  }

  void addMemoryUsage(MemoryUsage usage) {
    sizeByChunk.forEach((key, size) -> usage.add(key.tableId(), TableSize.forReservation(size)));
  }
}
