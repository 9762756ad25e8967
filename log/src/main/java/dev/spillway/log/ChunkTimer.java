package dev.spillway.log;

import dev.spillway.transport.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Chooses when a node seals its next chunk: at the next multiple of the interval in the sequencer's
 * time. All nodes thus seal together, whatever their wall clocks say, and their chunks share one
 * sequencer entry.
 */
final class ChunkTimer {
  /** The estimate loses one part in this many, so that it follows a slower clock. */
  private static final int DECAY_DIVISOR = 2_000;

  private final Clock clock;
  private final long intervalNanos;

  /** The sequencer's time less the monotonic time, from the fastest recent entry. */
  private long offsetNanos;

  private long lastEntryNanos;
  private boolean hasEntry;

  ChunkTimer(Clock clock, long intervalMillis) {
    this.clock = clock;
    intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
  }

  /** Notes that an entry with the timestamp {@code timeMillis} has just arrived. */
  void recordEntry(long timeMillis) {
    long nowNanos = clock.getMonotonicNanos();
    long sampleNanos = TimeUnit.MILLISECONDS.toNanos(timeMillis) - nowNanos;
    long decayedNanos = offsetNanos - (nowNanos - lastEntryNanos) / DECAY_DIVISOR;
    offsetNanos = hasEntry && decayedNanos - sampleNanos > 0 ? decayedNanos : sampleNanos;
    lastEntryNanos = nowNanos;
    hasEntry = true;
  }

  /**
   * Returns a monotonic time that is at most one and a quarter intervals from now. It is not sooner
   * than a quarter, so that a small correction of the estimate causes no extra chunk.
   */
  long computeNextSealNanos() {
    long earliestNanos = clock.getMonotonicNanos() + intervalNanos / 4;
    return earliestNanos + Math.floorMod(-(earliestNanos + offsetNanos), intervalNanos);
  }
}
