package dev.spillway.dataflow.running;

import dev.spillway.engine.plan.Window;
import dev.spillway.engine.stage.StageGraph;

/**
 * The first quarter of a pane, in which the windows that ended with the previous pane are merged,
 * committed and served. Work that no window waits for starts after it, so that it takes no core or
 * link from them. See journal/sellers-delay.md.
 */
public final class ClosingPeriod {
  private static final int PANE_DIVISOR = 4;

  private ClosingPeriod() {}

  /** Steps of event time close at any moment, so such a {@code window} has no closing period. */
  public static boolean contains(Window window, long timeMillis) {
    return !window.isByEventTime()
        && timeMillis - getPaneStart(window, timeMillis)
            < StageGraph.getPaneMillis(window) / PANE_DIVISOR;
  }

  /** Returns the start of the pane before the one that contains {@code timeMillis}. */
  static long getPreviousPaneStart(Window window, long timeMillis) {
    return getPaneStart(window, getPaneStart(window, timeMillis) - 1);
  }

  private static long getPaneStart(Window window, long timeMillis) {
    return Math.max(
        window.getStepStart(timeMillis),
        timeMillis - Math.floorMod(timeMillis, StageGraph.PANE_MILLIS));
  }
}
