package dev.spillway.testkit.generator;

/**
 * When a window ended and when its last row, of any view, was received. Both are on the run's
 * clock, corrected for the offset of the server's clock.
 */
public record WindowTiming(long windowStart, long endMicros, long lastRowMicros) {
  /** Returns the part of an event's delay that lies before the window's end. */
  long computeIngestMicros(long scheduledMicros, long ackMicros) {
    return Math.min(ackMicros, endMicros) - scheduledMicros;
  }

  public long computeResultDelayMicros() {
    return lastRowMicros - endMicros;
  }
}
