package dev.spillway.simulator.checker;

import dev.spillway.log.state.SequencerState;
import dev.spillway.simulator.cluster.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands each event to all checkers. It keeps the first violation instead of throwing it, because
 * events come from callbacks of production code, which may swallow an exception.
 */
public final class History {
  private final List<Checker> checkers = new ArrayList<>();
  private @Nullable InvariantViolation violation;
  private long maxEntryCount;
  private LongPredicate isChunkOnline = _ -> true;

  public History(Schema schema, int nodeCount, LongSupplier millisClock) {
    CurrentRows rows = new CurrentRows(schema);
    checkers.addAll(
        List.of(
            new DurableAcknowledgement(nodeCount),
            new SingleCommit(schema),
            new ExactResults(schema, rows),
            new OrderedWindows(schema),
            new WholeWindows(),
            new EventTimeResults(),
            rows,
            new RetainedInput(schema),
            new ValidRefusal(),
            new NoStaleState(),
            new KeptProgress(schema, millisClock, chunkId -> isChunkOnline.test(chunkId)),
            new IsolatedViews(),
            new IsolatedRefusal(schema)));
  }

  /** {@code predicate} returns whether a running node stores the chunk with an id. */
  public void setChunkLookup(LongPredicate predicate) {
    isChunkOnline = predicate;
  }

  /** Removes the checks of each node's state after each entry, which dominate a large run. */
  public void removeEntryCheckers() {
    checkers.removeIf(
        checker -> checker instanceof RetainedInput || checker instanceof NoStaleState);
  }

  /** For a run with other tables and views than those of its schema, which the checkers assume. */
  public void replaceCheckers(Checker checker) {
    checkers.clear();
    checkers.add(checker);
  }

  public void addChecker(Checker checker) {
    checkers.add(checker);
  }

  public void record(Consumer<Checker> event) {
    try {
      checkers.forEach(event);
    } catch (InvariantViolation e) {
      recordViolation(e);
    }
  }

  public void recordEntry(int nodeId, SequencerState state, boolean isServing) {
    record(checker -> checker.onEntryApplied(nodeId, state, isServing));
    if (state.getEntryCount() > maxEntryCount) {
      maxEntryCount = state.getEntryCount();
      record(checker -> checker.onNewState(state));
    }
  }

  public void recordViolation(InvariantViolation found) {
    if (violation == null) {
      violation = found;
    }
  }

  public boolean hasViolation() {
    return violation != null;
  }

  public void throwIfViolated() {
    if (violation != null) {
      throw violation;
    }
  }
}
