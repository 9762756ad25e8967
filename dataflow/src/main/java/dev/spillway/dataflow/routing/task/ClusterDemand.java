package dev.spillway.dataflow.routing.task;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/** The recent input of all nodes, by table. Every node reads the same from the log. */
public final class ClusterDemand {
  private final Map<Integer, Double> recentCountsByTableId = new HashMap<>();
  private long recordCount;

  public void addInput(int tableId, long count) {
    recentCountsByTableId.merge(tableId, (double) count, Double::sum);
    recordCount += count;
  }

  /** Returns the cumulative count of records. */
  public long getRecordCount() {
    return recordCount;
  }

  public boolean hasInput(int tableId) {
    return recentCountsByTableId.containsKey(tableId);
  }

  public void decay(double factor) {
    recentCountsByTableId.replaceAll((_, count) -> count * factor);
    recentCountsByTableId.values().removeIf(count -> count < 1);
  }

  /** Returns the mean of {@code valueByTableId} over the recent records, or 0 without any. */
  public double computeMean(IntToDoubleFunction valueByTableId) {
    double sum = 0;
    double count = 0;
    for (Map.Entry<Integer, Double> table : recentCountsByTableId.entrySet()) {
      sum += table.getValue() * valueByTableId.applyAsDouble(table.getKey());
      count += table.getValue();
    }
    return count > 0 ? sum / count : 0;
  }
}
