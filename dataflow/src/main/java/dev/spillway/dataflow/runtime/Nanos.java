package dev.spillway.dataflow.runtime;

/** Duration units for constants in nanoseconds. */
public final class Nanos {
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000 * MILLISECOND;

  private Nanos() {}

  /** Returns the factor by which a sum with time constant {@code memorySeconds} has decayed. */
  public static double getDecay(long elapsedNanos, double memorySeconds) {
    return StrictMath.exp(-toSeconds((double) elapsedNanos) / memorySeconds);
  }

  public static double toSeconds(double nanos) {
    return nanos / SECOND;
  }
}
