package dev.spillway.log;

/**
 * Estimates the sequencer's time between entries, from the entry that arrived soonest in the last
 * one to two seconds. The latest entry alone would hide its own delay: a node that applies it 100
 * ms late would take the time to be 100 ms earlier.
 */
final class ClusterTimeEstimate {
  private static final long INTERVAL_MILLIS = 1000;

  private long intervalStartMillis;

  /** The sequencer's time less the monotonic time: the maximum of the current interval. */
  private long offsetMillis;

  private long previousOffsetMillis;
  private boolean hasEntry;

  /** Notes that an entry with the timestamp {@code timeMillis} has arrived. */
  void recordEntry(long timeMillis, long monotonicMillis) {
    long sampleMillis = timeMillis - monotonicMillis;
    if (hasEntry && monotonicMillis - intervalStartMillis < INTERVAL_MILLIS) {
      offsetMillis = Math.max(offsetMillis, sampleMillis);
      return;
    }
    previousOffsetMillis = hasEntry ? offsetMillis : sampleMillis;
    offsetMillis = sampleMillis;
    intervalStartMillis = monotonicMillis;
    hasEntry = true;
  }

  long getTimeMillis(long monotonicMillis) {
    return monotonicMillis + Math.max(offsetMillis, previousOffsetMillis);
  }
}
