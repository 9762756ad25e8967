package dev.spillway.dataflow.admission;

import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.state.ReaderBackpressure;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.window.EventSteps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds the unpublished steps of views by event time. A load of history brings days of steps in a
 * second, so the delay limit would react only after hours of work had been accepted.
 */
final class StepLimits {
  /** A view publishes this many steps well within the default delay limit. */
  static final int MAX_CLOSED_STEP_COUNT = 50_000;

  /** The counts of all steps may take the heap divided by this. */
  private static final int HEAP_DIVISOR = 6;

  /** A step's counts in the three copies of the sequencer's state, and in its snapshots. */
  private static final int STEP_HEAP_BYTES = 40;

  private final long maxStepCount;
  private final Map<Integer, Long> stepCountsByTableId = new HashMap<>();
  private final Set<Integer> lateTableIds = new HashSet<>();
  private Map<OutputId, ReaderBackpressure.Cause> pausedViews = Map.of();
  private long totalStepCount;

  StepLimits(long heapBytes) {
    maxStepCount = heapBytes / HEAP_DIVISOR / STEP_HEAP_BYTES;
  }

  void update(SequencerState state) {
    pausedViews = ReaderBackpressure.findPausedViews(state.getWindows());
    stepCountsByTableId.clear();
    lateTableIds.clear();
    totalStepCount = 0;
    for (EventSteps steps : state.getWindows().getEventSteps()) {
      OutputId outputId = new OutputId.Rows(steps.getViewId());
      totalStepCount += steps.getStepCount();
      stepCountsByTableId.merge(steps.getTableId(), (long) steps.getStepCount(), Long::sum);
      if (steps.countClosedSteps(MAX_CLOSED_STEP_COUNT) == MAX_CLOSED_STEP_COUNT
          && !isWaitingForJoinedView(outputId)
          && !state.getWaitingViews().contains(outputId)) {
        lateTableIds.add(steps.getTableId());
      }
    }
  }

  /** The delay of such a view is no overload of its table. */
  boolean isWaitingForJoinedView(OutputId outputId) {
    return pausedViews.get(outputId) == ReaderBackpressure.Cause.JOINED_VIEW;
  }

  Optional<Refusal> findRefusal(TableDefinition table) {
    if (lateTableIds.contains(table.id())) {
      return refuse(
          table,
          Refusal.Cause.BACKLOG,
          "a view has a backlog of at least %d closed steps of event time"
              .formatted(MAX_CLOSED_STEP_COUNT));
    }
    long stepCount = stepCountsByTableId.getOrDefault(table.id(), 0L);
    return totalStepCount > maxStepCount
            && MemoryUsage.isAboveShare(stepCount, maxStepCount, stepCountsByTableId.size())
        ? refuse(
            table,
            Refusal.Cause.MEMORY,
            "its views have %d unpublished steps of event time, and the heap holds %d for all tables; let the watermark and the joined tables advance, or add memory"
                .formatted(stepCount, maxStepCount))
        : Optional.empty();
  }

  private static Optional<Refusal> refuse(
      TableDefinition table, Refusal.Cause cause, String reason) {
    return Optional.of(
        Refusal.forOneNode(table.id(), cause, "table " + table.name() + ": " + reason));
  }
}
