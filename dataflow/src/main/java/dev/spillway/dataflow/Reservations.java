package dev.spillway.dataflow;

import dev.spillway.engine.StateSize;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * The window state that this node's admitted input may add, from its admission until a {@link
 * UnitJob} takes it over. Main loop only.
 */
final class Reservations {
  private final Map<TableChunkId, StateSize> sizeByChunk = new HashMap<>();

  void reserve(long chunkId, int tableId, StateSize size) {
    sizeByChunk.merge(new TableChunkId(tableId, chunkId), size, StateSize::addInput);
  }

  /** Removes and returns the reservation of a committed chunk; 0 for another node's chunk. */
  StateSize take(long chunkId, int tableId) {
    return Objects.requireNonNullElse(
        sizeByChunk.remove(new TableChunkId(tableId, chunkId)), StateSize.ZERO);
  }

  /** Frees what the sequencer has dropped, such as duplicates. No job takes those. */
  void removeDecided(LongPredicate isDecided) {
    sizeByChunk.keySet().removeIf(key -> isDecided.test(key.chunkId()));
  }

  TableSize getSize() {
    return TableSize.forReservation(
        sizeByChunk.values().stream().reduce(StateSize.ZERO, StateSize::addInput));
  }
}
