package dev.spillway.simulator.checker;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.WindowTable;
import dev.spillway.log.state.window.Pane;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.ViewWindow;
import java.util.HashSet;
import java.util.Set;

/**
 * Checks that a view's complete window is published whatever other outputs lack, and that input is
 * retained only for an unpublished window or incomplete pane that contains it.
 */
final class IsolatedViews implements Checker {
  @Override
  public void onNewState(SequencerState state) {
    WindowTable windows = state.getWindows();
    Set<Slice> neededSlices = new HashSet<>();
    for (PendingWindow window : windows.getPendingWindows()) {
      if (window instanceof ViewWindow
          && window.isComplete()
          && windows.findNextWindowStart(window.outputId()).orElseThrow() == window.startMillis()) {
        throw new InvariantViolation(
            IsolatedViews.class,
            "window %d of %s is complete, but not published",
            window.startMillis(),
            window.getName());
      }
      neededSlices.addAll(window.getSlices());
      for (Pane pane : window.getPanes()) {
        if (pane.isComplete() && !pane.getSlices().isEmpty()) {
          throw new InvariantViolation(
              IsolatedViews.class,
              "pane %d of %s is complete, but retains its input",
              pane.startMillis(),
              window.getName());
        }
        neededSlices.addAll(pane.getSlices());
      }
    }
    for (Slice slice : windows.getSlices()) {
      if (!neededSlices.contains(slice)) {
        throw new InvariantViolation(
            IsolatedViews.class,
            "input of table %d at time %d is retained, but no output of that table needs it",
            slice.tableId(),
            slice.startMillis());
      }
    }
  }
}
