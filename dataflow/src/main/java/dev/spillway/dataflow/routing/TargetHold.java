package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.Nanos.MILLISECOND;
import static dev.spillway.dataflow.routing.Nanos.SECOND;

import java.util.ArrayList;
import java.util.List;

/**
 * Delays each decrease of the worker count. The start of a burst that follows another closely is
 * held longer, so short repeated bursts keep their workers while a long one still ends quickly.
 */
final class TargetHold {
  private static final long HOLD_NANOS = 2_500 * MILLISECOND;
  private static final long EXTENDED_HOLD_NANOS = 9 * SECOND;

  /** The part of a repeated burst that gets the extended hold. */
  private static final long EXTENDED_ONSET_NANOS = SECOND;

  /** A shorter gap is a stall within one burst. */
  private static final long MIN_GAP_NANOS = 500 * MILLISECOND;

  /** No target is both lower and shorter-lived than another. */
  private final List<Target> targets = new ArrayList<>();

  private long lastBurstNanos;
  private long extensionEndNanos;

  private record Target(int workerCount, long expiryNanos) {}

  TargetHold(long nowNanos) {
    lastBurstNanos = nowNanos - EXTENDED_HOLD_NANOS;
    extensionEndNanos = nowNanos;
  }

  /** Notes that the measured demand exceeds the local capacity. */
  void recordBurst(long nowNanos) {
    long gapNanos = nowNanos - lastBurstNanos;
    if (gapNanos > MIN_GAP_NANOS && gapNanos < EXTENDED_HOLD_NANOS) {
      extensionEndNanos = nowNanos + EXTENDED_ONSET_NANOS;
    }
    lastBurstNanos = nowNanos;
  }

  void recordTarget(int workerCount, long nowNanos) {
    long expiryNanos =
        nowNanos + (nowNanos - extensionEndNanos < 0 ? EXTENDED_HOLD_NANOS : HOLD_NANOS);
    targets.removeIf(
        target ->
            target.expiryNanos() - nowNanos < 0
                || (target.workerCount() <= workerCount
                    && target.expiryNanos() - expiryNanos <= 0));
    targets.add(new Target(workerCount, expiryNanos));
  }

  /** Returns the highest target that had not expired at the last {@link #recordTarget}. */
  int getHeldCount() {
    int count = 0;
    for (Target target : targets) {
      count = Math.max(count, target.workerCount());
    }
    return count;
  }
}
