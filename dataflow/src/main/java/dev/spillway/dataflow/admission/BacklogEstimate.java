package dev.spillway.dataflow.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Each table's backlog in the router, plus its admitted records that have not reached it. When a
 * refusal ends, producers send all that they have buffered at once, which can be many times the
 * limit.
 */
final class BacklogEstimate {
  private final Map<TableChunkId, Long> recordCountByChunk = new HashMap<>();
  private final Map<Integer, Long> unroutedCountByTableId = new HashMap<>();
  private Map<Integer, Long> routerMillisByTableId = Map.of();
  private Map<Integer, Double> millisPerRecordByTableId = Map.of();

  /** Takes the router's figures, which include every chunk that meets {@code isDecided}. */
  void update(
      Map<Integer, Long> backlogMillis,
      Map<Integer, Double> millisPerRecord,
      LongPredicate isDecided) {
    routerMillisByTableId = backlogMillis;
    millisPerRecordByTableId = millisPerRecord;
    recordCountByChunk.keySet().removeIf(key -> isDecided.test(key.chunkId()));
    unroutedCountByTableId.clear();
    recordCountByChunk.forEach(
        (key, count) -> unroutedCountByTableId.merge(key.tableId(), count, Long::sum));
  }

  void addBatch(long chunkId, int tableId, long recordCount) {
    recordCountByChunk.merge(new TableChunkId(tableId, chunkId), recordCount, Long::sum);
    unroutedCountByTableId.merge(tableId, recordCount, Long::sum);
  }

  long computeMillis(int tableId) {
    double unroutedMillis =
        unroutedCountByTableId.getOrDefault(tableId, 0L)
            * millisPerRecordByTableId.getOrDefault(tableId, 0.0);
    return routerMillisByTableId.getOrDefault(tableId, 0L) + (long) unroutedMillis;
  }
}
