package dev.spillway.dataflow;

/**
 * The size of window state, for admission control.
 *
 * @param memoryBytes of tables and buffers
 * @param reservedBytes the most that admitted input without a partial can add
 * @param keyCount of the open table with the most keys
 * @param largestTableBytes of the largest open table
 */
record TableSize(long memoryBytes, long reservedBytes, long keyCount, long largestTableBytes) {
  static final TableSize EMPTY = forBuffers(0, 0);

  static TableSize forTable(long memoryBytes, long keyCount) {
    return new TableSize(memoryBytes, 0, keyCount, memoryBytes);
  }

  static TableSize forBuffers(long memoryBytes, long reservedBytes) {
    return new TableSize(memoryBytes, reservedBytes, 0, 0);
  }

  TableSize combine(TableSize other) {
    return new TableSize(
        memoryBytes + other.memoryBytes,
        reservedBytes + other.reservedBytes,
        Math.max(keyCount, other.keyCount),
        Math.max(largestTableBytes, other.largestTableBytes));
  }

  /** Drops the limits per table. Refusing input cannot stop a closed window from growing. */
  TableSize toClosed() {
    return forBuffers(memoryBytes, reservedBytes);
  }
}
