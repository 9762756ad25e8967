package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/** An output column of a view, or a computed column of a table. */
public record NamedExpression(String name, Expression expression) {
  public void writeTo(WireWriter writer) {
    writer.writeString(name);
    expression.writeTo(writer);
  }

  public static NamedExpression readFrom(WireReader reader) {
    return new NamedExpression(reader.readString(), Expression.readFrom(reader));
  }
}
