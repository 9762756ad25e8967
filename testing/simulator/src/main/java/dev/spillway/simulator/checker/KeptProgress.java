package dev.spillway.simulator.checker;

import dev.spillway.engine.BatchRange;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.PendingWindow;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.Slice;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.workload.Batch;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Checks that a fault discards little aggregation. Every output commits its input within a second,
 * as a window or a pane. And no input is computed for a long view once the table's short views have
 * published two later seconds of input. A view with a UDF may fall behind, because the others must
 * not wait for it.
 */
final class KeptProgress implements Checker {
  private static final long SECOND_MILLIS = 1000;

  /** A pane can commit after the short windows of the next second. */
  private static final long MAX_LATER_SECOND_COUNT = 1;

  private final Schema schema;
  private final Map<Integer, Arrival> arrivalByBatch = new HashMap<>();
  private final Map<Integer, NavigableSet<Long>> inputSecondsByTable = new HashMap<>();

  private record Arrival(int tableId, long millis) {}

  KeptProgress(Schema schema) {
    this.schema = schema;
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (answer.isAcknowledged()) {
      arrivalByBatch.put(batch.id(), new Arrival(batch.getTableId(), answer.arrivalMillis()));
      getInputSeconds(batch.getTableId()).add(answer.arrivalMillis() / SECOND_MILLIS);
    }
  }

  @Override
  public void onNewState(SequencerState state) {
    for (Slice slice : state.getWindows().getSlices()) {
      for (PendingWindow window : slice.listIncompleteWindows()) {
        if (window.endMillis() - slice.startMillis() > SECOND_MILLIS) {
          throw new InvariantViolation(
              KeptProgress.class,
              "%s cannot commit the input of time %d before %d",
              window.getName(),
              slice.startMillis(),
              window.endMillis());
        }
      }
    }
  }

  @Override
  public void onRangeSent(int batchId, BatchRange range, SequencerState state) {
    Arrival arrival = arrivalByBatch.get(batchId);
    if (arrival != null
        && countLaterPublishedSeconds(state, arrival) > MAX_LATER_SECOND_COUNT
        && isPendingInLongView(state, arrival)) {
      throw new InvariantViolation(
          KeptProgress.class,
          "batch %d of time %d is computed for a long view at %d, after %d later seconds of input were published",
          batchId,
          arrival.millis(),
          state.getTimeMillis(),
          countLaterPublishedSeconds(state, arrival));
    }
  }

  private NavigableSet<Long> getInputSeconds(int tableId) {
    return inputSecondsByTable.computeIfAbsent(tableId, _ -> new TreeSet<>());
  }

  private long countLaterPublishedSeconds(SequencerState state, Arrival arrival) {
    return getInputSeconds(arrival.tableId())
        .tailSet(arrival.millis() / SECOND_MILLIS, false)
        .stream()
        .takeWhile(
            second ->
                schema.getCatalog().views().stream()
                    .filter(view -> view.tableId() == arrival.tableId())
                    .filter(view -> view.windowMillis() <= SECOND_MILLIS)
                    .allMatch(view -> isPublished(state, view, (second + 1) * SECOND_MILLIS - 1)))
        .count();
  }

  private static boolean isPendingInLongView(SequencerState state, Arrival arrival) {
    return state.getWindows().getSlices().stream()
        .filter(slice -> slice.tableId() == arrival.tableId())
        .filter(
            slice ->
                slice.startMillis() <= arrival.millis() && arrival.millis() < slice.endMillis())
        .flatMap(slice -> slice.listIncompleteWindows().stream())
        .flatMap(window -> window.view().stream())
        .anyMatch(view -> view.windowMillis() > SECOND_MILLIS && !Schema.hasFunction(view.name()));
  }

  private static boolean isPublished(SequencerState state, ViewDefinition view, long millis) {
    return state
        .getResults()
        .findStream(view.id())
        .filter(stream -> !stream.getEntriesFrom(entry -> entry.getEndMillis() > millis).isEmpty())
        .isPresent();
  }
}
