package dev.spillway.simulator.checker;

import dev.spillway.engine.BatchRange;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.SequencerState;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.workload.Batch;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that a node repeats no work on input that is well behind the published windows of its
 * table's short views. A longer window must by then have that input in a committed pane.
 */
final class KeptProgress implements Checker {
  private static final long SHORT_WINDOW_MILLIS = 1000;

  /** The second of the input itself, and one for a pane that commits after the short windows. */
  private static final long MAX_AGE_MILLIS = 2000;

  private final Schema schema;
  private final Map<Integer, Arrival> arrivalByBatch = new HashMap<>();

  private record Arrival(int tableId, long millis) {}

  KeptProgress(Schema schema) {
    this.schema = schema;
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (answer.isAcknowledged()) {
      arrivalByBatch.put(batch.id(), new Arrival(batch.getTableId(), answer.arrivalMillis()));
    }
  }

  @Override
  public void onRangeSent(int batchId, BatchRange range, SequencerState state) {
    Arrival arrival = arrivalByBatch.get(batchId);
    if (arrival != null
        && schema.getCatalog().views().stream()
            .filter(view -> view.tableId() == arrival.tableId())
            .filter(view -> view.windowMillis() <= SHORT_WINDOW_MILLIS)
            .allMatch(view -> isPublished(state, view, arrival.millis() + MAX_AGE_MILLIS))) {
      throw new InvariantViolation(
          KeptProgress.class,
          "batch %d of time %d is computed again at %d, after the windows of the next %d ms were published",
          batchId,
          arrival.millis(),
          state.getTimeMillis(),
          MAX_AGE_MILLIS);
    }
  }

  private static boolean isPublished(SequencerState state, ViewDefinition view, long millis) {
    return state
        .getResults()
        .findStream(view.id())
        .filter(stream -> !stream.getEntriesFrom(entry -> entry.getEndMillis() > millis).isEmpty())
        .isPresent();
  }
}
