package dev.spillway.engine;

import dev.spillway.codec.FormatException;
import dev.spillway.engine.aggregate.GroupTables;
import dev.spillway.engine.aggregate.OutputState;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Folds the partials of one cover unit as they arrive. An output id is a view's id, or the negated
 * table id for the dead letters. Not thread-safe.
 */
public final class Combiner {
  private final List<Integer> outputIds = new ArrayList<>();
  private final List<OutputState> states = new ArrayList<>();
  private final List<ResultBound> resultBounds = new ArrayList<>();
  private final GroupTables tables;
  private final long[] deadLetterCounts;
  private long recordCount;

  public Combiner(TablePlan plan) {
    tables = new GroupTables(plan.views());
    for (ViewDefinition view : plan.views()) {
      outputIds.add(view.id());
      states.add(tables.getTable(states.size()));
      resultBounds.add(ResultBound.of(view));
    }
    outputIds.add(-plan.table().id());
    states.add(new DeadLetterBlocks());
    resultBounds.add(ResultBound.NONE);
    deadLetterCounts = new long[states.size()];
  }

  /**
   * Adds a result of {@link TaskExecutor#execute}, and keeps no reference to it.
   *
   * @throws FormatException before any change, if it is truncated or belongs to another plan
   */
  public void add(ByteBuffer partial) {
    List<Contribution> contributions = Partials.readContributions(partial);
    List<Integer> actualIds = contributions.stream().map(Contribution::outputId).toList();
    if (!actualIds.equals(outputIds)) {
      throw new FormatException("partial has outputs " + actualIds + ", expected " + outputIds);
    }
    tables.mergeSections(contributions.stream().map(Contribution::state).toList());
    states.getLast().merge(contributions.getLast().state());
    for (int index = 0; index < states.size(); index++) {
      deadLetterCounts[index] += contributions.get(index).deadLetterCount();
    }
    recordCount += Partials.readRecordCount(partial);
  }

  public long getRecordCount() {
    return recordCount;
  }

  /** Returns the size of the state so far, with its {@link ResultBound}. */
  public StateSize computeSize(int keyGroupCount) {
    StateSize size = StateSize.ZERO;
    for (int index = 0; index < states.size(); index++) {
      size = size.addOutput(resultBounds.get(index).computeSize(states.get(index), keyGroupCount));
    }
    return size;
  }

  /** Returns the number of groups, over all views. */
  public long getKeyCount() {
    return states.stream().mapToLong(OutputState::getKeyCount).sum();
  }

  /**
   * Returns one contribution per key group, for {@link WindowMerger#add}. Each carries the unit's
   * whole record count and the output's whole dead-letter count. Dead letters, and the row of a
   * view without keys, go to key group 0. The combiner does not change.
   */
  public ByteBuffer[] split(int outputId, int keyGroupCount) {
    int index = outputIds.indexOf(outputId);
    if (index < 0) {
      throw new IllegalArgumentException("outputId " + outputId + " is not among " + outputIds);
    }
    ByteBuffer[] parts = states.get(index).split(keyGroupCount);
    for (int keyGroup = 0; keyGroup < parts.length; keyGroup++) {
      parts[keyGroup] =
          new Contribution(outputId, recordCount, deadLetterCounts[index], 0, parts[keyGroup])
              .encode();
    }
    return parts;
  }
}
