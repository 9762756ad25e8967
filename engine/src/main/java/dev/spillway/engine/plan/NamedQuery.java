package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * A view without an aggregate. The planner inlines its text into the views that read it, so it has
 * no plan, no state and no topic.
 *
 * @param sql the CREATE VIEW statement
 * @param columns the result columns, for descriptions of the catalog
 */
public record NamedQuery(int id, String name, String sql, List<Column> columns) {
  public NamedQuery {
    columns = List.copyOf(columns);
  }

  /** Returns a copy with another id and statement. */
  public NamedQuery withIdentity(int otherId, String otherSql) {
    return new NamedQuery(otherId, name, otherSql, columns);
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(id);
    writer.writeString(name);
    writer.writeString(sql);
    writer.writeList(columns, Column::writeTo);
  }

  public static NamedQuery readFrom(WireReader reader) {
    return new NamedQuery(
        reader.readVarInt(),
        reader.readString(),
        reader.readString(),
        reader.readList(Column::readFrom));
  }
}
