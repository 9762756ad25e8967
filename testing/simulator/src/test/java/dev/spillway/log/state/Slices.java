package dev.spillway.log.state;

import dev.spillway.engine.plan.TablePlan;

/** Creates slices for tests outside this package. */
public final class Slices {
  private Slices() {}

  public static Slice createOpenSlice(TablePlan plan, long startMillis, long endMillis) {
    return new Slice(plan, startMillis, endMillis, false);
  }
}
