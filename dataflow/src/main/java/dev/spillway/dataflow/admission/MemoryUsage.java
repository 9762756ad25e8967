package dev.spillway.dataflow.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The sum of one node's window state, by input table. */
public final class MemoryUsage {
  private final Map<Integer, TableSize> sizeByTableId = new HashMap<>();
  private TableSize total = TableSize.EMPTY;

  public void add(int tableId, TableSize size) {
    sizeByTableId.merge(tableId, size, TableSize::combine);
    total = total.combine(size);
  }

  /** Adds the memory of queues that all tables share, and that flow control bounds. */
  public void addSharedBytes(long byteCount) {
    total = total.combine(TableSize.forBuffers(byteCount));
  }

  public TableSize getTotal() {
    return total;
  }

  TableSize getSize(int tableId) {
    return sizeByTableId.getOrDefault(tableId, TableSize.EMPTY);
  }

  /** Returns the highest {@code measure} of any table. */
  long computeMaximum(ToLongFunction<TableSize> measure) {
    return sizeByTableId.values().stream().mapToLong(measure).max().orElse(0);
  }
}
