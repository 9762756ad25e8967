package dev.spillway.dataflow.routing.scaling;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;
import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import java.util.ArrayList;
import java.util.List;

/**
 * Delays each decrease of the worker count. The start of a burst that follows another closely is
 * held longer, so short repeated bursts keep their workers while a long one still ends quickly.
 */
public final class TargetHold {
  private static final long HOLD_NANOS = 2_500 * MILLISECOND;
  private static final long EXTENDED_HOLD_NANOS = 9 * SECOND;

  /** The part of a repeated burst that gets the extended hold. */
  private static final long EXTENDED_ONSET_NANOS = SECOND;

  /** A shorter gap is a stall within one burst. */
  private static final long MIN_GAP_NANOS = 500 * MILLISECOND;

  /** A demand that stays above this share of the burst's is noise around the local capacity. */
  private static final double MAX_GAP_SHARE = 0.4;

  /** No target is both lower and shorter-lived than another. */
  private final List<Target> targets = new ArrayList<>();

  private double highestBurstCores;
  private double lowestGapCores;
  private long lastBurstNanos;
  private long extensionEndNanos;

  private record Target(int workerCount, long expiryNanos) {}

  public TargetHold(long nowNanos) {
    lastBurstNanos = nowNanos - EXTENDED_HOLD_NANOS;
    extensionEndNanos = nowNanos;
  }

  /** Follows the measured demand. A burst is a demand above {@code localCores}. */
  public void recordDemand(double demandCores, double localCores, long nowNanos) {
    if (demandCores <= localCores) {
      lowestGapCores = Math.min(lowestGapCores, demandCores);
      return;
    }
    long gapNanos = nowNanos - lastBurstNanos;
    if (gapNanos > MIN_GAP_NANOS) {
      if (gapNanos < EXTENDED_HOLD_NANOS && lowestGapCores < MAX_GAP_SHARE * highestBurstCores) {
        extensionEndNanos = nowNanos + EXTENDED_ONSET_NANOS;
      }
      highestBurstCores = 0;
    }
    highestBurstCores = Math.max(highestBurstCores, demandCores);
    lowestGapCores = demandCores;
    lastBurstNanos = nowNanos;
  }

  public void recordTarget(int workerCount, long nowNanos) {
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
  public int getHeldCount() {
    int count = 0;
    for (Target target : targets) {
      count = Math.max(count, target.workerCount());
    }
    return count;
  }
}
