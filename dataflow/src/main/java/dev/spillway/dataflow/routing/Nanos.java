package dev.spillway.dataflow.routing;

/** Duration units for constants in nanoseconds. */
final class Nanos {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1_000 * MILLISECOND;

  private Nanos() {}

  static double toSeconds(double nanos) {
    return nanos / SECOND;
  }
}
