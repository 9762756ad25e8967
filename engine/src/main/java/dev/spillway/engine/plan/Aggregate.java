package dev.spillway.engine.plan;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One aggregate of a view.
 *
 * @param argument record expression, evaluated only where {@code filter} is TRUE
 * @param filter BOOLEAN record expression; {@link Expression.Literal#TRUE} without a FILTER clause
 * @param type the result type
 * @param fractions of the percentiles, each from 0 to 1; empty for another function
 */
public record Aggregate(
    AggregateFunction function,
    Expression argument,
    Expression filter,
    DataType type,
    List<Double> fractions) {
  public Aggregate {
    fractions = List.copyOf(fractions);
    if (function.isPercentile() == fractions.isEmpty()) {
      throw new IllegalArgumentException("fractions " + fractions + " are invalid for " + function);
    }
  }

  /** Creates an aggregate that is no percentile. */
  public Aggregate(
      AggregateFunction function, Expression argument, Expression filter, DataType type) {
    this(function, argument, filter, type, List.of());
  }

  /** Returns whether its state keeps strings of any length from its argument. */
  public boolean storesString() {
    return returnsString()
        || (function == AggregateFunction.COUNT_DISTINCT
            && argument.type().kind() == TypeKind.STRING);
  }

  public boolean returnsString() {
    return type.kind() == TypeKind.STRING;
  }

  /** Returns a copy with {@code mapper} applied to the argument and the filter. */
  public Aggregate mapExpressions(UnaryOperator<Expression> mapper) {
    return new Aggregate(function, mapper.apply(argument), mapper.apply(filter), type, fractions);
  }

  public void writeTo(WireWriter writer) {
    writer.writeEnum(function);
    argument.writeTo(writer);
    filter.writeTo(writer);
    type.writeTo(writer);
    if (function.isPercentile()) {
      writer.writeList(fractions, (fraction, output) -> output.writeDouble(fraction));
    }
  }

  public static Aggregate readFrom(WireReader reader) {
    AggregateFunction function = reader.readEnum(AggregateFunction.values());
    return new Aggregate(
        function,
        Expression.readFrom(reader),
        Expression.readFrom(reader),
        DataType.readFrom(reader),
        function.isPercentile() ? readFractions(reader) : List.of());
  }

  private static List<Double> readFractions(WireReader reader) {
    List<Double> fractions = reader.readList(WireReader::readDouble);
    if (fractions.isEmpty()) {
      throw new FormatException("a percentile has no fractions");
    }
    return fractions;
  }
}
