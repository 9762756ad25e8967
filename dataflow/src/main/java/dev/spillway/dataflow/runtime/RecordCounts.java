package dev.spillway.dataflow.runtime;

/** Compares what a table covers with the sequencer's manifest. */
public final class RecordCounts {
  private RecordCounts() {}

  /** Stops the node rather than let it publish a result with a gap or an overlap. */
  public static void check(Object subject, long actualCount, long expectedCount) {
    if (actualCount != expectedCount) {
      throw new IllegalStateException(
          subject + " covers " + actualCount + " records, but its manifest has " + expectedCount);
    }
  }
}
