package dev.spillway.log.consensus.raft;

/** Knows the indexes at which MicroRaft takes its snapshots: the multiples of an interval. */
final class SnapshotSchedule {
  /** More than the entries that can be uncommitted, with a new term's and a membership change. */
  private static final int MARGIN = RaftReplica.MAX_IN_FLIGHT_COUNT + 3;

  /** About two seconds under load, and far less than the {@link EntryHistory}. */
  private static final int MAX_PREPARATION_ENTRY_COUNT = 256;

  private final int interval;
  private long preparedPeriod = -1;

  SnapshotSchedule(int interval) {
    this.interval = interval;
  }

  /** Returns true once before each snapshot, early enough to encode and write the state. */
  boolean startPreparation(long commitIndex) {
    long period = commitIndex / interval;
    long remainingCount = interval - commitIndex % interval;
    if (period == preparedPeriod
        || remainingCount > Math.min(MAX_PREPARATION_ENTRY_COUNT, interval / 4)) {
      return false;
    }
    preparedPeriod = period;
    return true;
  }

  /**
   * Returns whether an extra snapshot at {@code index} would be far from any other. MicroRaft keeps
   * a tenth of the interval before each snapshot, and fails on those entries if the previous one
   * dropped them.
   */
  boolean isExtraSnapshotSafe(long index, long lastSnapshotIndex) {
    long minDistance = interval / 10L + MARGIN;
    return index - lastSnapshotIndex > minDistance
        && index % interval > MARGIN
        && interval - index % interval > minDistance;
  }
}
