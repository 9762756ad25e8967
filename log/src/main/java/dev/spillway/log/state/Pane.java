package dev.spillway.log.state;

import dev.spillway.engine.stage.StageGraph;

/**
 * One second of a longer window, except its last. Its result is the view's unfinalized state, which
 * replaces its input. A fault therefore repeats only the work since the last pane.
 */
public final class Pane extends PendingInterval {
  private final ViewWindow window;

  Pane(ViewWindow window, long startMillis, long endMillis) {
    super(
        new IntervalId.Pane(window.getId().window(), endMillis),
        startMillis,
        endMillis,
        window.getKeyGroups(),
        StageGraph.forPane(window.view()));
    this.window = window;
  }

  @Override
  public ViewWindow getWindow() {
    return window;
  }
}
