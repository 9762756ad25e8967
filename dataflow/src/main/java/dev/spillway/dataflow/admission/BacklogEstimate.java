package dev.spillway.dataflow.admission;

import dev.spillway.dataflow.routing.RouterStatus;
import java.util.Map;

/**
 * The router's backlog, plus the admitted records that have not reached it. When a refusal ends,
 * producers send all that they have buffered at once, which can be many times the limit.
 */
final class BacklogEstimate {
  private long routerMillis;
  private long routedRecordCount;
  private Map<Integer, Double> millisPerRecordByTableId = Map.of();

  /**
   * The recently admitted batches, which give the cost of a record in the current mix of tables.
   */
  private double admittedMillis;

  private double admittedRecordCount;

  /**
   * Takes the router's status when the node's first {@code recordCount} records have reached it.
   */
  void update(RouterStatus router, long recordCount) {
    routerMillis = router.backlogMillis();
    millisPerRecordByTableId = router.millisPerRecordByTableId();
    if (recordCount != routedRecordCount) {
      admittedMillis /= 2;
      admittedRecordCount /= 2;
    }
    routedRecordCount = recordCount;
  }

  void addBatch(int tableId, int recordCount) {
    admittedMillis += recordCount * millisPerRecordByTableId.getOrDefault(tableId, 0.0);
    admittedRecordCount += recordCount;
  }

  /** {@code queuedRecordCount} counts all records that the node has admitted. */
  long computeMillis(long queuedRecordCount) {
    double millisPerRecord = admittedRecordCount > 0 ? admittedMillis / admittedRecordCount : 0;
    return routerMillis + (long) ((queuedRecordCount - routedRecordCount) * millisPerRecord);
  }
}
