package dev.spillway.log.state;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.InnerRole;
import dev.spillway.log.state.window.OutputProgress;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the inner views by event time that are far ahead of their reader. Nodes start no merge of
 * such a view, because a finished window takes a thousand times the heap of an unpublished step.
 *
 * <p>For example, a month of orders is loaded before the clicks that a view joins them with. The
 * orders' inner view stops after 256 windows, and then keeps pace with that of the clicks.
 */
public final class ReaderBackpressure {
  private static final int MAX_WINDOW_COUNT = 256;

  /** Why an inner view is paused. */
  public enum Cause {
    /** The reader has not finished the windows that it has read. */
    SLOW_READER,
    /** The other side of a join has not reached its windows, which less input would not change. */
    JOINED_VIEW
  }

  private ReaderBackpressure() {}

  /** Returns the paused views. */
  public static Map<OutputId, Cause> findPausedViews(WindowTable windows) {
    Map<OutputId, Cause> causes = new HashMap<>();
    for (EventSteps steps : windows.getEventSteps()) {
      OutputProgress inner = steps.getOutput();
      OutputProgress reader;
      while ((reader = findReader(windows, inner)) != null) {
        int viewId = inner.getId().definitionId();
        if (reader.findDerivedInput().orElseThrow().countQueuedWindows(viewId)
            >= MAX_WINDOW_COUNT) {
          causes.put(steps.getOutput().getId(), Cause.JOINED_VIEW);
        } else if (reader.getPendingWindows().size() >= MAX_WINDOW_COUNT
            || reader.listIncompleteIntervals(Long.MAX_VALUE).size() >= MAX_WINDOW_COUNT) {
          causes.putIfAbsent(steps.getOutput().getId(), Cause.SLOW_READER);
        }
        inner = reader;
      }
    }
    return causes;
  }

  private static @Nullable OutputProgress findReader(WindowTable windows, OutputProgress inner) {
    return inner
        .findInnerRole()
        .map(InnerRole::readerId)
        .map(windows.outputs.views::get)
        .orElse(null);
  }
}
