package dev.spillway.dataflow.admission;

import dev.spillway.dataflow.admission.StepReservations.ViewProgress;
import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.window.EventSteps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds the unpublished steps of views by event time. A load of history brings days of steps in a
 * second, so the delay limit would react only after hours of work had been accepted.
 *
 * <p>Steps are counted when their input is collected, which can take seconds. While the watermark
 * shows that the input is history, each record that is not collected counts as a step.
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
  private final StepReservations reservations;
  private long totalStepCount;
  private Refusal.Cause heapCause = Refusal.Cause.MEMORY;

  StepLimits(long heapBytes) {
    maxStepCount = heapBytes / HEAP_DIVISOR / STEP_HEAP_BYTES;
    reservations = new StepReservations(maxStepCount);
  }

  void update(SequencerState state, JoinPauses joinPauses) {
    stepCountsByTableId.clear();
    lateTableIds.clear();
    totalStepCount = 0;
    heapCause =
        state.getFeatureLevels().getCommittedLevel() > 1
            ? Refusal.Cause.OPEN_STEPS
            : Refusal.Cause.MEMORY;
    Map<Integer, Long> uncollectedCountsByTableId = new HashMap<>();
    Map<Integer, List<ViewProgress>> viewsByTableId = new HashMap<>();
    for (EventSteps steps : state.getWindows().getEventSteps()) {
      OutputId outputId = new OutputId.Rows(steps.getViewId());
      totalStepCount += steps.getStepCount();
      stepCountsByTableId.merge(steps.getTableId(), (long) steps.getStepCount(), Long::sum);
      long watermarkMillis =
          state.getWindows().findWatermark(steps.getTableId()).map(Watermark::getMillis).orElse(0L);
      if (!steps.getLogs().isEmpty() && !state.getWaitingViews().contains(outputId)) {
        long stepMillis = steps.getLogs().getLast().getAssignment().window().stepMillis();
        viewsByTableId
            .computeIfAbsent(steps.getTableId(), _ -> new ArrayList<>())
            .add(new ViewProgress(stepMillis, watermarkMillis, steps.getCollectedMillis()));
      }
      long uncollectedCount = steps.computeUncollectedSteps(watermarkMillis, MAX_CLOSED_STEP_COUNT);
      uncollectedCountsByTableId.merge(steps.getTableId(), uncollectedCount, Long::sum);
      // Until the first window is collected, a burst of live input looks like history too.
      long closedCount =
          steps.countClosedSteps(MAX_CLOSED_STEP_COUNT)
              + (steps.getSealedMillis() == 0 ? 0 : uncollectedCount);
      if (closedCount >= MAX_CLOSED_STEP_COUNT
          && !joinPauses.isWaitingForJoinedView(outputId)
          && !state.getWaitingViews().contains(outputId)) {
        lateTableIds.add(steps.getTableId());
      }
    }
    reservations.update(viewsByTableId, state.getTimeMillis());
    uncollectedCountsByTableId.forEach(
        (tableId, count) -> {
          if (count > 0 && totalStepCount + count > maxStepCount) {
            lateTableIds.add(tableId);
          }
        });
  }

  void addBatch(int tableId, int recordCount) {
    reservations.addBatch(tableId, recordCount);
  }

  /** Checks the batches that were admitted, and that no sample has shown yet. */
  Optional<Refusal> findReservationRefusal(int tableId, String tableName) {
    return reservations.isFull(tableId)
        ? Optional.of(
            Refusal.forOneNode(
                tableId,
                Refusal.Cause.BACKLOG,
                "table %s: its accepted input can have more than %d steps of event time, which are not counted yet"
                    .formatted(tableName, maxStepCount)))
        : Optional.empty();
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
            heapCause,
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
