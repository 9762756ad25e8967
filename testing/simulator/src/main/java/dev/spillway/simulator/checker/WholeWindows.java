package dev.spillway.simulator.checker;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.StateSegment;
import dev.spillway.simulator.cluster.LongView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that each window of a view with running state has its usual bounds. Only a view that is
 * created or replaced during the run may start one later, at the step with which its state began.
 * Also checks that no segment of that state has a deleted chunk.
 */
final class WholeWindows implements Checker {
  private final Map<Integer, Set<Long>> restartsByView = new HashMap<>();

  @Override
  public void onPublished(PublishedWindows windows) {
    LongView view = LongView.find(windows.outputName()).orElse(null);
    for (long index = 0; view != null && index < windows.windowCount(); index++) {
      long stepStart = windows.startMillis() + index * windows.windowMillis();
      long start = windows.getWindowStart(stepStart);
      Set<Long> restarts = restartsByView.computeIfAbsent(windows.outputId(), _ -> new HashSet<>());
      Long usualStart = view.findWindowStart(stepStart + windows.windowMillis()).orElse(null);
      if (usualStart != null && view.canRestart() && start == stepStart && start > usualStart) {
        restarts.add(start);
      }
      boolean isValid =
          usualStart != null
              && (start == usualStart || (start > usualStart && restarts.contains(start)));
      if (!isValid || restarts.size() > 1) {
        throw new InvariantViolation(
            WholeWindows.class, "window %d of %s starts at %d", index, windows, start);
      }
    }
  }

  @Override
  public void onNewState(SequencerState state) {
    for (StateLog log : state.getWindows().getStateLogs()) {
      for (StateSegment segment : log.getSegmentsAfter(0)) {
        if (!segment.streamChunkIds().allMatch(state.getChunks()::contains)) {
          throw new InvariantViolation(
              WholeWindows.class, "%s of %s has a deleted chunk", segment, log.getName());
        }
      }
    }
  }
}
