package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The state of one aggregate for all groups. Adding and merging are commutative and associative,
 * bit for bit, so a result does not depend on how its input was split.
 */
public interface Accumulator {
  static Accumulator create(Aggregate aggregate) {
    boolean isMaximum = aggregate.function() == AggregateFunction.MAX;
    return switch (aggregate.function()) {
      case COUNT -> new CountAccumulator();
      case SUM ->
          aggregate.type().kind() == TypeKind.DOUBLE
              ? new DoubleSumAccumulator()
              : new ExactSumAccumulator(ValueVector.canBeWide(aggregate.argument().type()));
      case MIN, MAX ->
          KeyEncoding.isFixedWidth(aggregate.type())
              ? new LongExtremeAccumulator(isMaximum)
              : new BytesExtremeAccumulator(isMaximum, List.of());
      case COUNT_DISTINCT, SUM_DISTINCT -> new DistinctAccumulator(aggregate);
      case APPROX_COUNT_DISTINCT -> new SketchAccumulator();
      case PERCENTILE, APPROX_PERCENTILE -> new PercentileAccumulator(aggregate);
      case VAR_POP -> new VarianceAccumulator(aggregate.argument().type(), false);
      case VAR_SAMP -> new VarianceAccumulator(aggregate.argument().type(), true);
      case FIRST_VALUE, LAST_VALUE ->
          new BytesExtremeAccumulator(
              aggregate.function() == AggregateFunction.LAST_VALUE,
              aggregate.argument().arguments().stream().map(Expression::type).toList());
      case FINISHED -> new FinishedAccumulator();
    };
  }

  /** Extends the state to {@code capacity} groups; new ones have had no input. */
  void grow(int capacity);

  long getMemoryBytes();

  /** Lets {@code threads} share the merge of a large group, if they are idle. */
  default void setHelperThreads(List<? extends Executor> threads) {}

  /** Adds the selected rows, none of which has failed. */
  void addRows(ValueVector input, Selection selection, int[] groupByRow);

  /** Returns the total length of the values of {@code groups}, if they have no fixed width. */
  default int countValueBytes(int[] groups) {
    return 0;
  }

  /** Returns at least the length of the longest value, if they have no fixed width. */
  default int getMaxValueBytes() {
    return 0;
  }

  void write(WireWriter writer, int[] groups);

  /** Reads one state for each of {@code groups} and merges it into that group. */
  void merge(WireReader reader, int[] groups);

  /**
   * As {@link #merge}, for the validated states of one task, most of which are tiny. It may leave
   * work to the next read, so only one thread may read the accumulator afterwards.
   */
  default void mergePartial(WireReader reader, int[] groups) {
    merge(reader, groups);
  }

  /**
   * Resets {@code group} to no input. A HOP needs that from each accumulator that is neither a
   * {@link RetractableAccumulator} nor a {@link LargeAccumulator}.
   */
  default void clear(int group) {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot clear a group");
  }

  /** Reads {@code groupCount} states of {@code type}, and throws unless they can be merged. */
  void validate(WireReader reader, int groupCount, DataType type);

  /** Sets the group's result; throws {@code DataException} if it is outside the type's range. */
  void load(int group, ValueVector result, int row);

  /**
   * Sets the results or failures of {@code count} groups from index {@code start}, in rows from 0.
   * Sorted groups are scattered in memory, and their cache misses overlap only in a short loop.
   */
  default void loadAll(int[] groups, int start, int count, ValueVector result) {
    for (int row = 0; row < count; row++) {
      loadOrFail(groups[start + row], result, row);
    }
  }

  /** As {@link #load}, but an invalid result becomes a failure of the row. */
  default void loadOrFail(int group, ValueVector result, int row) {
    try {
      load(group, result, row);
    } catch (DataException e) {
      result.setFailure(row, e.getReason());
    }
  }
}
