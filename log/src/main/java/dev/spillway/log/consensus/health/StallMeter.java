package dev.spillway.log.consensus.health;

import dev.spillway.transport.Clock;
import dev.spillway.transport.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Measures the share of time by which a timer fires late. The timer's thread does nothing else, so
 * the result shows whether the machine gives this process a CPU, and hardly depends on the node's
 * own load. A steal time of 25% gives about 3, and one of 55% about 18.
 */
public final class StallMeter {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A timer on an idle machine can be this late. */
  private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A longer stall counts as this, so that a few pauses of a healthy node do not dominate. */
  private static final long MAX_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** The time constant of the moving average. */
  private static final double MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Clock clock;
  private final Scheduler timerLoop;
  private volatile double stallShare;

  public StallMeter(Clock clock, Scheduler timerLoop) {
    this.clock = clock;
    this.timerLoop = timerLoop;
  }

  /** Starts the next timer, and so measures for the life of the scheduler. */
  public void startTimer() {
    long startNanos = clock.getMonotonicNanos();
    timerLoop.schedule(
        INTERVAL_NANOS,
        () -> {
          recordTimer(Math.max(INTERVAL_NANOS, clock.getMonotonicNanos() - startNanos));
          startTimer();
        });
  }

  /** May be called from any thread. */
  public int getStallPercent() {
    return (int) Math.round(100 * stallShare);
  }

  private void recordTimer(long elapsedNanos) {
    double lateNanos =
        Math.clamp(elapsedNanos - INTERVAL_NANOS - TOLERANCE_NANOS, 0, MAX_STALL_NANOS);
    double weight = -Math.expm1(-elapsedNanos / MEMORY_NANOS);
    double previousShare = stallShare;
    stallShare = previousShare + weight * (lateNanos / elapsedNanos - previousShare);
  }
}
