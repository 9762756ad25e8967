package dev.spillway.simulator.checker;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.ViewWindow;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.workload.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that a fault discards little aggregation. Every output commits its input within a second,
 * as a window or a pane. A long view may fall two seconds of input behind the table's short views
 * only during a fault and its recovery, or if it has a UDF, because the others must not wait for
 * it.
 */
final class KeptProgress implements Checker {
  private static final long SECOND_MILLIS = 1000;

  /** A pane can commit after the short windows of the next second. */
  private static final long MAX_LATER_SECOND_COUNT = 1;

  /** The longest backoff of a request, and the commit that follows it. */
  private static final long RECOVERY_MILLIS = 2000;

  private final Schema schema;
  private final LongSupplier clock;
  private final LongPredicate isChunkOnline;
  private final Map<Map.Entry<Integer, Long>, Long> lagStartBySlice = new HashMap<>();
  private final Map<Integer, NavigableSet<Long>> inputSecondsByTable = new HashMap<>();

  private long faultEndMillis;

  KeptProgress(Schema schema, LongSupplier clock, LongPredicate isChunkOnline) {
    this.isChunkOnline = isChunkOnline;
    this.clock = clock;
    this.schema = schema;
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (answer.isAcknowledged()) {
      getInputSeconds(batch.getTableId()).add(answer.arrivalMillis() / SECOND_MILLIS);
    }
  }

  @Override
  public void onNewState(SequencerState state) {
    for (Slice slice : state.getWindows().getSlices()) {
      checkLag(state, slice);
      for (PendingInterval window : slice.listIncompleteIntervals()) {
        if (window.endMillis() - slice.startMillis() > SECOND_MILLIS) {
          throw new InvariantViolation(
              KeptProgress.class,
              "%s cannot commit the input of time %d before %d",
              window.getWindow().getName(),
              slice.startMillis(),
              window.endMillis());
        }
      }
    }
  }

  private void checkLag(SequencerState state, Slice slice) {
    if (isPendingInLongView(slice)
        && countLaterPublishedSeconds(state, slice) > MAX_LATER_SECOND_COUNT) {
      if (needsOfflinePane(slice)) {
        onFault(0);
      }
      long nowMillis = clock.getAsLong();
      long lagStartMillis =
          lagStartBySlice.computeIfAbsent(
              Map.entry(slice.tableId(), slice.startMillis()), _ -> nowMillis);
      if (nowMillis - Math.max(lagStartMillis, faultEndMillis) > RECOVERY_MILLIS) {
        throw new InvariantViolation(
            KeptProgress.class,
            "a long view has not committed the input of time %d at %d, after %d later seconds of input were published",
            slice.startMillis(),
            state.getTimeMillis(),
            countLaterPublishedSeconds(state, slice));
      }
    }
  }

  /** A fault lasts while a pane's only copies are on nodes that have not restarted yet. */
  private boolean needsOfflinePane(Slice slice) {
    return slice.listIncompleteIntervals().stream()
        .flatMap(window -> window.getPanes().stream())
        .filter(PendingInterval::isComplete)
        .flatMap(pane -> IntStream.range(0, pane.getRowGroupCount()).mapToObj(pane::getResult))
        .flatMap(List::stream)
        .flatMap(result -> result.chunk().stream())
        .anyMatch(chunk -> !isChunkOnline.test(chunk.chunkId()));
  }

  @Override
  public void onFault(long durationMillis) {
    faultEndMillis = Math.max(faultEndMillis, clock.getAsLong() + durationMillis);
  }

  @Override
  public void onProcessStarted(int nodeId) {
    onFault(0);
  }

  private NavigableSet<Long> getInputSeconds(int tableId) {
    return inputSecondsByTable.computeIfAbsent(tableId, _ -> new TreeSet<>());
  }

  private long countLaterPublishedSeconds(SequencerState state, Slice slice) {
    return getInputSeconds(slice.tableId())
        .tailSet(slice.startMillis() / SECOND_MILLIS, false)
        .stream()
        .takeWhile(
            second ->
                schema.listArrivalViews().stream()
                    .filter(view -> view.tableId() == slice.tableId())
                    .filter(view -> view.windowMillis() <= SECOND_MILLIS)
                    .allMatch(view -> isPublished(state, view, (second + 1) * SECOND_MILLIS - 1)))
        .count();
  }

  private static boolean isPendingInLongView(Slice slice) {
    return slice.listIncompleteIntervals().stream()
        .flatMap(
            interval ->
                interval.getWindow() instanceof ViewWindow window
                    ? Stream.of(window.view())
                    : Stream.empty())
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
