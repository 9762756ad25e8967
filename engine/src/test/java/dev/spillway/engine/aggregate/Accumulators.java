package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.List;

/** Runs accumulators whose result is one number on the single group 0. */
final class Accumulators {
  /** The method that sets a group's result. */
  interface Loader {
    void load(int group, ValueVector result, int row);
  }

  private Accumulators() {}

  static Aggregate createAggregate(AggregateFunction function, DataType argumentType) {
    DataType type = function.name().contains("COUNT") ? DataType.BIGINT : DataType.DOUBLE;
    Expression argument = new Expression.ColumnReference(argumentType, 0);
    return new Aggregate(function, argument, Expression.Literal.TRUE, type);
  }

  static Aggregate createPercentile(
      AggregateFunction function, DataType argumentType, double fraction) {
    Expression argument = new Expression.ColumnReference(argumentType, 0);
    DataType type = DataType.collection(TypeKind.ARRAY, DataType.DOUBLE);
    return new Aggregate(function, argument, Expression.Literal.TRUE, type, List.of(fraction));
  }

  static Accumulator accumulate(Aggregate aggregate, List<?> values) {
    ValueVector input =
        new ValueVector(aggregate.argument().type(), new ByteArena(0), values.size());
    for (int row = 0; row < values.size(); row++) {
      input.setObject(row, values.get(row));
    }
    Selection selection = new Selection(values.size());
    selection.selectAll(values.size());
    Accumulator accumulator = Accumulator.create(aggregate);
    accumulator.grow(1);
    accumulator.addRows(input, selection, new int[values.size()]);
    return accumulator;
  }

  static ByteBuffer encodeState(Accumulator accumulator) {
    WireWriter writer = new WireWriter();
    accumulator.write(writer, new int[] {0});
    return writer.toBuffer();
  }

  static Number computeResult(Aggregate aggregate, List<?> values) {
    return loadResult(aggregate, accumulate(aggregate, values)::load);
  }

  /** Returns a Long, a Double or null. */
  static Number loadResult(Aggregate aggregate, Loader loader) {
    ValueVector result = new ValueVector(aggregate.type(), new ByteArena(0), 1);
    loader.load(0, result, 0);
    if (result.isAbsent(0)) {
      return null;
    }
    if (aggregate.function().isPercentile()) {
      return Double.valueOf(result.getString(0).replaceAll("[\\[\\]]", ""));
    }
    return aggregate.type().equals(DataType.DOUBLE)
        ? (Number) result.getDouble(0)
        : (Number) result.values[0];
  }
}
