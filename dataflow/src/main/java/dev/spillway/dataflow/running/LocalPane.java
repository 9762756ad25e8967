package dev.spillway.dataflow.running;

import dev.spillway.dataflow.runtime.DelayTrace;
import dev.spillway.engine.WindowMerger;
import dev.spillway.log.state.window.Pane;

/**
 * One key group of a closing pane, which this node has merged and which has not committed yet.
 *
 * @param generation that of the pane when it was merged
 * @param table it is not spilled, and its merge no longer uses it
 */
public record LocalPane(Pane pane, int generation, WindowMerger table, DelayTrace trace) {
  boolean isValid() {
    return !pane.isComplete() && pane.getGeneration() == generation;
  }
}
