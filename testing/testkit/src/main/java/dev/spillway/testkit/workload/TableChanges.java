package dev.spillway.testkit.workload;

/**
 * The changes of one keyed table, each a pure function of its index. The first {@link
 * #getInitialCount} load the table before the run, and the others follow at a constant rate.
 */
public interface TableChanges {
  /** The revision of a tombstone. */
  long DELETED = -1;

  /** The key and the revision determine all columns of a row. */
  record Change(long key, long revision) {}

  String getTableName();

  String getKeyColumn();

  int getInitialCount();

  int getChangesPerSecond();

  Change generateChange(long index);

  /** Returns the JSON row of a change that is no deletion. */
  String encodeRow(Change change);

  /** Returns when the change after the initial ones with this index is due, on the run's clock. */
  default long getScheduledMicros(long index) {
    return (index - getInitialCount()) * 1_000_000 / getChangesPerSecond();
  }
}
