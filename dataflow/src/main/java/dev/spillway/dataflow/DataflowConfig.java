package dev.spillway.dataflow;

import dev.spillway.dataflow.admission.AdmissionLimits;

/**
 * The limits of one node's dataflow. Past any of the first three, producers are refused.
 *
 * @param maxDelayMillis how long after its end a window may still be waiting for its result
 * @param maxMemoryBytes the most memory of this node's window state that cannot be spilled
 * @param maxKeysPerWindow the keys that one table of this node may hold for an open window
 * @param flowControlBytes the memory within which accepted input is computed, in several passes if
 *     necessary. At least {@code maxMemoryBytes} outside tests
 * @param spillBytes the limit of the memory pool, above which state moves to temporary files. It
 *     equals {@code maxMemoryBytes} outside tests
 * @param maxMessageBytes the size up to which contributions share an exchange message
 * @param resultChunkBytes the compressed size at which a chunk of a result ends
 * @param warmUpRoundCount synthetic windows to aggregate for each new table plan
 * @param maxStateBytes the memory of running state, above which it moves to temporary files
 */
public record DataflowConfig(
    long maxDelayMillis,
    long maxMemoryBytes,
    long maxKeysPerWindow,
    long flowControlBytes,
    long spillBytes,
    int maxMessageBytes,
    int resultChunkBytes,
    int warmUpRoundCount,
    long maxStateBytes) {
  private static final long DEFAULT_MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 5;

  private static final int MAX_EAGER_MERGE_COUNT = 4096;
  private static final long MERGE_OVERHEAD_BYTES = 1024;

  public static final DataflowConfig DEFAULT =
      new DataflowConfig(
          30_000,
          DEFAULT_MEMORY_BYTES,
          5_000_000,
          DEFAULT_MEMORY_BYTES,
          DEFAULT_MEMORY_BYTES,
          8 << 20,
          2 << 20,
          40);

  public DataflowConfig {
    checkAtLeast("maxDelayMillis", maxDelayMillis, 1000);
    checkAtLeast("maxMemoryBytes", maxMemoryBytes, 1);
    checkAtLeast("maxStateBytes", maxStateBytes, 1);
    checkAtLeast("maxKeysPerWindow", maxKeysPerWindow, 1);
    checkAtLeast("maxMessageBytes", maxMessageBytes, 64);
    checkAtLeast("resultChunkBytes", resultChunkBytes, 1);
    checkAtLeast("warmUpRoundCount", warmUpRoundCount, 0);
  }

  /** Gives running state one and a half times {@code spillBytes}. */
  public DataflowConfig(
      long maxDelayMillis,
      long maxMemoryBytes,
      long maxKeysPerWindow,
      long flowControlBytes,
      long spillBytes,
      int maxMessageBytes,
      int resultChunkBytes,
      int warmUpRoundCount) {
    this(
        maxDelayMillis,
        maxMemoryBytes,
        maxKeysPerWindow,
        flowControlBytes,
        spillBytes,
        maxMessageBytes,
        resultChunkBytes,
        warmUpRoundCount,
        spillBytes + spillBytes / 2);
  }

  public DataflowConfig withMaxStateBytes(long value) {
    return new DataflowConfig(
        maxDelayMillis,
        maxMemoryBytes,
        maxKeysPerWindow,
        flowControlBytes,
        spillBytes,
        maxMessageBytes,
        resultChunkBytes,
        warmUpRoundCount,
        value);
  }

  public DataflowConfig withMaxDelayMillis(long value) {
    return new DataflowConfig(
        value,
        maxMemoryBytes,
        maxKeysPerWindow,
        flowControlBytes,
        spillBytes,
        maxMessageBytes,
        resultChunkBytes,
        warmUpRoundCount,
        maxStateBytes);
  }

  public DataflowConfig withMaxMemoryBytes(long value) {
    return new DataflowConfig(
        maxDelayMillis,
        value,
        maxKeysPerWindow,
        Math.max(value, flowControlBytes),
        value,
        maxMessageBytes,
        resultChunkBytes,
        warmUpRoundCount,
        maxStateBytes);
  }

  public DataflowConfig withMaxKeysPerWindow(long value) {
    return new DataflowConfig(
        maxDelayMillis,
        maxMemoryBytes,
        value,
        flowControlBytes,
        spillBytes,
        maxMessageBytes,
        resultChunkBytes,
        warmUpRoundCount,
        maxStateBytes);
  }

  public DataflowConfig withSpillBytes(long value) {
    return new DataflowConfig(
        maxDelayMillis,
        maxMemoryBytes,
        maxKeysPerWindow,
        flowControlBytes,
        value,
        maxMessageBytes,
        resultChunkBytes,
        warmUpRoundCount,
        maxStateBytes);
  }

  public AdmissionLimits getAdmissionLimits() {
    return new AdmissionLimits(maxDelayMillis, maxMemoryBytes, maxKeysPerWindow);
  }

  /** Returns the limit of the partials and contributions that wait for a compute thread. */
  long getMaxQueuedBytes() {
    return flowControlBytes / 2;
  }

  /**
   * Returns for how many merges a node works ahead of their turn. It bounds the main loop's work in
   * a backlog, and the memory of merges that have almost no rows.
   */
  int getMaxEagerMergeCount() {
    return (int) Math.min(MAX_EAGER_MERGE_COUNT, flowControlBytes / MERGE_OVERHEAD_BYTES);
  }

  private static void checkAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(name + " is " + value + ", expected at least " + minimum);
    }
  }
}
