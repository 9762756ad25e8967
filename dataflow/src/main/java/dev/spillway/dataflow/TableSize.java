package dev.spillway.dataflow;

/** The size of aggregate tables, published by the compute thread for admission control. */
record TableSize(long memoryBytes, long keyCount) {
  static final TableSize EMPTY = new TableSize(0, 0);

  /** Returns the total memory, and the key count of the larger table. */
  TableSize combine(TableSize other) {
    return new TableSize(memoryBytes + other.memoryBytes, Math.max(keyCount, other.keyCount));
  }

  /** Drops the key count. Refusing input cannot stop a closed window from growing. */
  TableSize withoutKeys() {
    return new TableSize(memoryBytes, 0);
  }
}
