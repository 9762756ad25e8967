package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * Turns a record into one row per element of an ARRAY or a MAP, before the view's filter. If an
 * expression fails for one element, the view counts none of the record's elements.
 *
 * @param recordFilter BOOLEAN record expression that selects the records to expand
 * @param collection record expression of the kind ARRAY or MAP
 * @param isOuter whether a NULL or empty collection yields one row with a NULL element
 */
public record Unnest(Expression recordFilter, Expression collection, boolean isOuter) {
  public void writeTo(WireWriter writer) {
    recordFilter.writeTo(writer);
    collection.writeTo(writer);
    writer.writeBoolean(isOuter);
  }

  public static Unnest readFrom(WireReader reader) {
    return new Unnest(
        Expression.readFrom(reader), Expression.readFrom(reader), reader.readBoolean());
  }
}
