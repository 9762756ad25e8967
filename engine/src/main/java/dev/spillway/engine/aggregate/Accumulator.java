package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;

/**
 * The state of one aggregate for all groups. Adding and merging are commutative and associative,
 * bit for bit, so a result does not depend on how its input was split.
 */
interface Accumulator {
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
              : new BytesExtremeAccumulator(isMaximum);
    };
  }

  /** Extends the state to {@code capacity} groups; new ones have had no input. */
  void grow(int capacity);

  long getMemoryBytes();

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

  /** Reads {@code groupCount} states of {@code type}, and throws unless they can be merged. */
  void validate(WireReader reader, int groupCount, DataType type);

  /** Sets the group's result; throws {@code DataException} if it is outside the type's range. */
  void load(int group, ValueVector result, int row);
}
