package dev.spillway.dataflow;

import dev.spillway.engine.StateBound;
import dev.spillway.engine.batch.DecompressedSize;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.InputBatch;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * The window state that this node's admitted input may add, from its admission until a {@link
 * UnitJob} takes it over. Main loop only.
 */
final class Reservations {
  private final DecompressedSize sizes = new DecompressedSize();
  private final Map<TableChunkId, Long> bytesByChunk = new HashMap<>();
  private final Map<Integer, StateBound> boundByTable = new HashMap<>();
  private Catalog catalog = Catalog.EMPTY;

  /** Returns the bytes reserved for {@code batch}. */
  @SuppressWarnings("ReferenceEquality") // A catalog is immutable and replaced on change.
  long reserve(long chunkId, ProducerBatch batch, Catalog currentCatalog) {
    if (catalog != currentCatalog) {
      catalog = currentCatalog;
      boundByTable.clear();
      catalog
          .tables()
          .forEach(
              table -> boundByTable.put(table.id(), new StateBound(catalog.getTablePlan(table))));
    }
    StateBound bound = boundByTable.get(batch.tableId());
    if (bound == null) {
      return 0;
    }
    int recordCount =
        InputBatch.getPlausibleRecordCount(batch.recordCount(), batch.batch().remaining());
    long byteCount = bound.computeBytes(batch.batch(), recordCount, sizes);
    bytesByChunk.merge(new TableChunkId(batch.tableId(), chunkId), byteCount, Long::sum);
    return byteCount;
  }

  /** Removes and returns the reservation of a committed chunk; 0 for another node's chunk. */
  long take(long chunkId, int tableId) {
    Long byteCount = bytesByChunk.remove(new TableChunkId(tableId, chunkId));
    return byteCount == null ? 0 : byteCount;
  }

  /** Frees what the sequencer has dropped, such as duplicates. No job takes those. */
  void removeDecided(LongPredicate isDecided) {
    bytesByChunk.keySet().removeIf(key -> isDecided.test(key.chunkId()));
  }

  long getBytes() {
    return bytesByChunk.values().stream().mapToLong(Long::longValue).sum();
  }
}
