package dev.spillway.dataflow;

/**
 * The limits of one node's dataflow. Past any of the first three, producers are refused.
 *
 * @param maxDelayMillis how long after its end a window may still be waiting for its result
 * @param maxMemoryBytes the memory of this node's aggregate tables and queued contributions.
 *     Encoding and replicating a result takes several times as much
 * @param maxKeysPerWindow the keys that one table of this node may hold for an open window
 * @param maxMessageBytes the size up to which contributions share an exchange message
 * @param warmUpRoundCount synthetic windows to aggregate for each new table plan
 */
public record DataflowConfig(
    long maxDelayMillis,
    long maxMemoryBytes,
    long maxKeysPerWindow,
    int maxMessageBytes,
    int warmUpRoundCount) {
  public static final DataflowConfig DEFAULT =
      new DataflowConfig(30_000, Runtime.getRuntime().maxMemory() / 5, 5_000_000, 8 << 20, 40);

  public DataflowConfig {
    checkAtLeast("maxDelayMillis", maxDelayMillis, 1000);
    checkAtLeast("maxMemoryBytes", maxMemoryBytes, 1);
    checkAtLeast("maxKeysPerWindow", maxKeysPerWindow, 1);
    checkAtLeast("maxMessageBytes", maxMessageBytes, 64);
    checkAtLeast("warmUpRoundCount", warmUpRoundCount, 0);
  }

  public DataflowConfig withMaxDelayMillis(long value) {
    return new DataflowConfig(
        value, maxMemoryBytes, maxKeysPerWindow, maxMessageBytes, warmUpRoundCount);
  }

  public DataflowConfig withMaxMemoryBytes(long value) {
    return new DataflowConfig(
        maxDelayMillis, value, maxKeysPerWindow, maxMessageBytes, warmUpRoundCount);
  }

  public DataflowConfig withMaxKeysPerWindow(long value) {
    return new DataflowConfig(
        maxDelayMillis, maxMemoryBytes, value, maxMessageBytes, warmUpRoundCount);
  }

  private static void checkAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(name + " is " + value + ", expected at least " + minimum);
    }
  }
}
