package dev.spillway.simulator.environment;

import dev.spillway.transport.Clock;

/** One machine's clocks. The monotonic clock has an arbitrary origin; the wall clock can step. */
public final class SimulatedClock implements Clock {
  /** The true wall time at virtual time 0: 2030-01-01T00:00:00Z. */
  public static final long EPOCH_MILLIS = 1_893_456_000_000L;

  private final VirtualTime time;
  private final long monotonicOriginNanos;
  private long skewMillis;

  public SimulatedClock(VirtualTime time, long monotonicOriginNanos) {
    this.time = time;
    this.monotonicOriginNanos = monotonicOriginNanos;
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicOriginNanos + time.getNowNanos();
  }

  @Override
  public long getWallMillis() {
    return EPOCH_MILLIS + time.getNowNanos() / 1_000_000 + skewMillis;
  }

  /** Steps the wall clock to {@code skewMillis} ahead of the true time (behind, if negative). */
  public void setSkewMillis(long skewMillis) {
    this.skewMillis = skewMillis;
  }
}
