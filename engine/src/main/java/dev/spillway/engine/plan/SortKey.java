package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/** One ORDER BY item over a group expression. {@code nullsFirst} holds in either direction. */
public record SortKey(Expression expression, boolean descending, boolean nullsFirst) {
  public void writeTo(WireWriter writer) {
    expression.writeTo(writer);
    writer.writeBoolean(descending);
    writer.writeBoolean(nullsFirst);
  }

  public static SortKey readFrom(WireReader reader) {
    return new SortKey(Expression.readFrom(reader), reader.readBoolean(), reader.readBoolean());
  }
}
