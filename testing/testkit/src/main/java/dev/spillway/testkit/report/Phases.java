package dev.spillway.testkit.report;

import dev.spillway.testkit.report.LoadReport.Phase;
import dev.spillway.testkit.workload.RateProfile;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the seconds of a run to its phases.
 *
 * @param faultSecond the earliest time of the first fault, or null for a run without one
 */
public record Phases(RateProfile rates, @Nullable Double faultSecond) {
  private static final double ONSET_SECONDS = 10;

  /** Classifies the second from {@code start}. One that overlaps a burst belongs to the burst. */
  public boolean contains(Phase phase, double start) {
    boolean isBurst = Figures.overlapsBurst(rates, start, Double.POSITIVE_INFINITY);
    // A fault also delays the earlier events of its window.
    boolean isAfterFault = faultSecond != null && start + 2 > faultSecond;
    return start + 1 > rates.warmUpSeconds()
        && switch (phase) {
          case ALL -> true;
          case NORMAL -> !isBurst;
          case BURST -> isBurst;
          case BURST_FIRST_10_S -> Figures.overlapsBurst(rates, start, ONSET_SECONDS);
          case BURST_UNTIL_FAULT -> isBurst && faultSecond != null && !isAfterFault;
          case AFTER_FAULT -> isAfterFault;
        };
  }
}
