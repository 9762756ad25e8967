package dev.spillway.dataflow.memory;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** One sample of the size of a node's window state, by input table. */
public final class MemoryUsage {
  private final Map<Integer, TableUsage> usageByTableId = new HashMap<>();

  private final Map<Integer, String> pausedOutputByTableId = new HashMap<>();

  /** The memory of queues that all tables share, and that flow control bounds. */
  private long sharedBytes;

  /**
   * The state of one input table.
   *
   * @param pinnedBytes the part of {@code memoryBytes} that cannot be spilled now
   * @param spilledBytes the size of its temporary files before compression
   * @param keyCount of the open window with the most keys
   * @param hasFailedSpill whether the disk has no space for some of its state
   */
  public record TableUsage(
      long memoryBytes,
      long pinnedBytes,
      long spilledBytes,
      long keyCount,
      boolean hasFailedSpill) {
    static final TableUsage EMPTY = new TableUsage(0, 0, 0, 0, false);

    /** Returns the size of one copy of the rows that have no result yet. */
    public long getRowBytes() {
      // A row is held twice: by its sender until the commit, and by its owner.
      return (memoryBytes + spilledBytes) / 2;
    }

    private TableUsage combine(TableUsage other) {
      return new TableUsage(
          memoryBytes + other.memoryBytes,
          pinnedBytes + other.pinnedBytes,
          spilledBytes + other.spilledBytes,
          Math.max(keyCount, other.keyCount),
          hasFailedSpill || other.hasFailedSpill);
    }
  }

  /**
   * Returns whether one of {@code tableCount} tables with state has more than an equal share of
   * {@code limitBytes}. If all together exceed the limit, at least one does. Only those are
   * limited, so a table can use what the others leave, and the total stays within twice the limit.
   */
  public static boolean isAboveShare(long tableBytes, long limitBytes, int tableCount) {
    return tableBytes > limitBytes / Math.max(1, tableCount);
  }

  public void addMemory(int tableId, long memoryBytes, long pinnedBytes, boolean hasFailedSpill) {
    add(tableId, new TableUsage(memoryBytes, pinnedBytes, 0, 0, hasFailedSpill));
  }

  public void addSpilledBytes(int tableId, long byteCount) {
    add(tableId, new TableUsage(0, 0, byteCount, 0, false));
  }

  /** Notes that an open window of the table has {@code keyCount} keys on this node. */
  public void addKeyCount(int tableId, long keyCount) {
    add(tableId, new TableUsage(0, 0, 0, keyCount, false));
  }

  /** Notes that the results of the table wait for disk space, which {@code outputName} has used. */
  public void addPausedOutput(int tableId, String outputName) {
    pausedOutputByTableId.put(tableId, outputName);
  }

  public Optional<String> findPausedOutput(int tableId) {
    return Optional.ofNullable(pausedOutputByTableId.get(tableId));
  }

  public void addSharedBytes(long byteCount) {
    sharedBytes += byteCount;
  }

  public TableUsage getTableUsage(int tableId) {
    return usageByTableId.getOrDefault(tableId, TableUsage.EMPTY);
  }

  public long getTotalMemoryBytes() {
    return sharedBytes + sumTables(TableUsage::memoryBytes);
  }

  /** Returns whether all tables exceed {@code limitBytes}, and this one is above its share. */
  public boolean isExceededBy(int tableId, long limitBytes, ToLongFunction<TableUsage> measure) {
    return isAboveShare(
            measure.applyAsLong(getTableUsage(tableId)), limitBytes, usageByTableId.size())
        && sumTables(measure) > limitBytes;
  }

  private long sumTables(ToLongFunction<TableUsage> measure) {
    return usageByTableId.values().stream().mapToLong(measure).sum();
  }

  private void add(int tableId, TableUsage usage) {
    usageByTableId.merge(tableId, usage, TableUsage::combine);
  }
}
