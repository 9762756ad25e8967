package dev.spillway.log.state.window;

import dev.spillway.codec.Release;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.ClusterSettings;

/** Creates slices for tests outside this package. */
public final class Slices {
  private Slices() {}

  public static Slice createOpenSlice(TablePlan plan, long startMillis, long endMillis) {
    return new Slice(plan, startMillis, endMillis, false, Release.FIRST_LEVEL);
  }

  /** Makes a window of {@code view} wait for {@code slice}. */
  public static void addPendingWindow(Slice slice, ViewDefinition view) {
    OutputVersion version = OutputVersion.forView(view, ClusterSettings.forNodeCount(1));
    new OutputProgress(view.getOutputId(), view.name(), version, 0)
        .getOrCreateWindow(slice.startMillis(), KeyGroups.SINGLE)
        .addSlice(slice);
  }
}
