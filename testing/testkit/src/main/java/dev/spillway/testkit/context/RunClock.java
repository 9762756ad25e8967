package dev.spillway.testkit.context;

import java.util.concurrent.locks.LockSupport;

/**
 * The time axis that all processes of a run share: microseconds from the start, on a monotonic
 * clock.
 *
 * @param startNanos the start, as a value of this process's {@link System#nanoTime}
 * @param startEpochMicros the start, on the coordinator's wall clock
 */
public record RunClock(long startNanos, long startEpochMicros) {
  public long getMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  /** Converts a wall-clock time, with no correction for the offset of the clock it came from. */
  public long toRunMicros(long epochMillis) {
    return epochMillis * 1000 - startEpochMicros;
  }

  public void sleepUntil(long micros) throws InterruptedException {
    for (long remaining; (remaining = micros - getMicros()) > 0; ) {
      LockSupport.parkNanos(remaining * 1000);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
