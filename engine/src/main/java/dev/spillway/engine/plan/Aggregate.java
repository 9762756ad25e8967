package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * One aggregate of a view.
 *
 * @param argument record expression, evaluated only where {@code filter} is TRUE
 * @param filter BOOLEAN record expression; {@link Expression.Literal#TRUE} without a FILTER clause
 * @param type the result type
 */
public record Aggregate(
    AggregateFunction function, Expression argument, Expression filter, DataType type) {
  public boolean storesString() {
    return type.kind() == TypeKind.STRING;
  }

  public void writeTo(WireWriter writer) {
    writer.writeEnum(function);
    argument.writeTo(writer);
    filter.writeTo(writer);
    type.writeTo(writer);
  }

  public static Aggregate readFrom(WireReader reader) {
    return new Aggregate(
        reader.readEnum(AggregateFunction.values()),
        Expression.readFrom(reader),
        Expression.readFrom(reader),
        DataType.readFrom(reader));
  }
}
