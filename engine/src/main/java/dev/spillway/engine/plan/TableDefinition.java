package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * An input stream.
 *
 * @param sql the CREATE TABLE statement, and the ALTER TABLE statements since
 * @param atLeastOnce whether producers without idempotence are accepted
 * @param columns the JSON members, flattened; {@link Expression.ColumnReference} indexes this list
 * @param computedColumns used by the planner only, which inlines them into views
 */
public record TableDefinition(
    int id,
    String name,
    String sql,
    boolean atLeastOnce,
    List<Column> columns,
    List<NamedExpression> computedColumns) {
  public TableDefinition {
    columns = List.copyOf(columns);
    computedColumns = List.copyOf(computedColumns);
  }

  /** Returns whether each column of {@code earlier} has the same index here. */
  public boolean extendsColumnsOf(TableDefinition earlier) {
    int columnCount = earlier.columns.size();
    return columns.size() >= columnCount && columns.subList(0, columnCount).equals(earlier.columns);
  }

  /** Returns a copy with another id and statement. */
  public TableDefinition withIdentity(int otherId, String otherSql) {
    return new TableDefinition(otherId, name, otherSql, atLeastOnce, columns, computedColumns);
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(id);
    writer.writeString(name);
    writer.writeString(sql);
    writer.writeBoolean(atLeastOnce);
    writer.writeList(columns, Column::writeTo);
    writer.writeList(computedColumns, NamedExpression::writeTo);
  }

  public static TableDefinition readFrom(WireReader reader) {
    return new TableDefinition(
        reader.readVarInt(),
        reader.readString(),
        reader.readString(),
        reader.readBoolean(),
        reader.readList(Column::readFrom),
        reader.readList(NamedExpression::readFrom));
  }
}
