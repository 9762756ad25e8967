package dev.spillway.log;

import dev.spillway.transport.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Chooses when a node seals its next chunk: at the next multiple of the interval on the wall clock.
 * Nodes with synchronized clocks thus seal together, and their chunks share one sync per replica
 * and one sequencer entry. A wrong clock only loses that saving.
 */
final class ChunkTimer {
  private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);

  private final Clock clock;
  private final long intervalNanos;
  private long wallOffsetNanos;

  ChunkTimer(Clock clock, long intervalMillis) {
    this.clock = clock;
    intervalNanos = intervalMillis * MILLISECOND;
    wallOffsetNanos = clock.getWallMillis() * MILLISECOND - clock.getMonotonicNanos();
  }

  /** Returns a monotonic time that is at most one interval from now. */
  long computeNextSealNanos() {
    long wallNanos = clock.getWallMillis() * MILLISECOND;
    long nowNanos = clock.getMonotonicNanos();
    // The wall clock is truncated to milliseconds, so each reading only bounds the offset.
    long minOffsetNanos = wallNanos - nowNanos;
    wallOffsetNanos = Math.clamp(wallOffsetNanos, minOffsetNanos, minOffsetNanos + MILLISECOND);
    return nowNanos + intervalNanos - Math.floorMod(nowNanos + wallOffsetNanos, intervalNanos);
  }
}
