package dev.spillway.dataflow.admission;

import dev.spillway.engine.StateSize;

/**
 * The size of window state, for admission control.
 *
 * @param memoryBytes of tables and buffers
 * @param reservedBytes the most that admitted input without a partial can add
 * @param keyCount of the open table with the most keys
 * @param largestTableBytes of the largest open table
 * @param resultBytes the disk space by which the results of all of this can exceed its memory
 */
public record TableSize(
    long memoryBytes, long reservedBytes, long keyCount, long largestTableBytes, long resultBytes) {
  public static final TableSize EMPTY = forBuffers(0);

  public static TableSize forTable(StateSize size, long keyCount) {
    return new TableSize(
        size.totalBytes(), 0, keyCount, size.largestOutputBytes(), size.resultBytes());
  }

  public static TableSize forReservation(StateSize size) {
    return new TableSize(0, size.totalBytes(), 0, 0, size.resultBytes());
  }

  public static TableSize forBuffers(long memoryBytes) {
    return new TableSize(memoryBytes, 0, 0, 0, 0);
  }

  public TableSize combine(TableSize other) {
    return new TableSize(
        memoryBytes + other.memoryBytes,
        reservedBytes + other.reservedBytes,
        Math.max(keyCount, other.keyCount),
        Math.max(largestTableBytes, other.largestTableBytes),
        resultBytes + other.resultBytes);
  }

  /** Returns the disk space of one copy of the results. */
  public long getDiskBytes() {
    // A row is in memory at least twice: in its sender's outbox, and in its owner's table.
    return memoryBytes / 2 + reservedBytes + resultBytes;
  }

  /** Drops the limits per table. Refusing input cannot stop a closed window from growing. */
  public TableSize toClosed() {
    return new TableSize(memoryBytes, reservedBytes, 0, 0, resultBytes);
  }
}
