package dev.spillway.dataflow.routing;

/** Duration units for constants in nanoseconds. */
final class Nanos {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1_000 * MILLISECOND;

  private Nanos() {}

  /** Returns the factor by which a sum with time constant {@code memorySeconds} has decayed. */
  static double getDecay(long elapsedNanos, double memorySeconds) {
    return StrictMath.exp(-toSeconds((double) elapsedNanos) / memorySeconds);
  }

  static double toSeconds(double nanos) {
    return nanos / SECOND;
  }
}
