package dev.spillway.log.state.window;

import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.membership.StatePlacement;
import java.util.Optional;

/**
 * One second of a longer window except its last, or at most a second of a {@link StepWindow}, or a
 * whole step of event time. Its result is the view's unfinalized state, which replaces its input. A
 * fault therefore repeats only the work since the last pane.
 */
public final class Pane extends PendingInterval {
  private final ViewWindow window;
  private final Optional<StatePlacement> placement;

  Pane(ViewWindow window, long startMillis, long endMillis, Optional<StatePlacement> placement) {
    super(
        new IntervalId.Pane(
            new IntervalId.Window(window.outputId(), window.startMillis()), endMillis),
        startMillis,
        endMillis,
        placement.map(StatePlacement::keyGroups).orElse(window.getKeyGroups()),
        StageGraph.forPane(window.view()));
    this.window = window;
    this.placement = placement;
    if (window.view().window().isByEventTime() || window.view().isDerived()) {
      setCloseMillis(Long.MAX_VALUE);
    }
  }

  /** Returns whether it ends with its step. The last part of any other window is no pane. */
  public boolean isClosing() {
    return placement.isPresent() && endMillis() >= window.endMillis();
  }

  @Override
  public Optional<StatePlacement> findPlacement() {
    return placement;
  }

  @Override
  public ViewWindow getWindow() {
    return window;
  }
}
