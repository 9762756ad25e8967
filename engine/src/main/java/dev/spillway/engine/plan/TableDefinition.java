package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * An input stream, or with a {@code primaryKey} a keyed table.
 *
 * @param sql the CREATE TABLE statement, and the ALTER TABLE statements since
 * @param atLeastOnce whether producers without idempotence are accepted
 * @param epochUnit the unit of a number in a column that holds a time
 * @param columns the JSON members, flattened; {@link Expression.ColumnReference} indexes this list
 * @param computedColumns used by the planner only, which inlines them into views
 */
public record TableDefinition(
    int id,
    String name,
    String sql,
    boolean atLeastOnce,
    EpochUnit epochUnit,
    List<Column> columns,
    List<NamedExpression> computedColumns,
    Optional<PrimaryKey> primaryKey,
    Optional<WatermarkDefinition> watermark) {

  /** A table that declares one of these reads the envelope itself, not the event in it. */
  private static final List<String> ENVELOPE_MEMBERS =
      List.of("schema", "payload", "before", "after", "op");

  /** An event may be this far ahead of its arrival, or as far as its watermark is behind. */
  private static final long MIN_LEAD_LIMIT_MILLIS = 60_000;

  public TableDefinition {
    columns = List.copyOf(columns);
    computedColumns = List.copyOf(computedColumns);
  }

  /** Creates a table without a {@code watermark}. */
  public TableDefinition(
      int id,
      String name,
      String sql,
      boolean atLeastOnce,
      EpochUnit epochUnit,
      List<Column> columns,
      List<NamedExpression> computedColumns,
      Optional<PrimaryKey> primaryKey) {
    this(
        id,
        name,
        sql,
        atLeastOnce,
        epochUnit,
        columns,
        computedColumns,
        primaryKey,
        Optional.empty());
  }

  /** Creates an input stream. */
  public TableDefinition(
      int id,
      String name,
      String sql,
      boolean atLeastOnce,
      EpochUnit epochUnit,
      List<Column> columns,
      List<NamedExpression> computedColumns) {
    this(id, name, sql, atLeastOnce, epochUnit, columns, computedColumns, Optional.empty());
  }

  /** Creates an input stream that declares no {@code epochUnit}. */
  public TableDefinition(
      int id,
      String name,
      String sql,
      boolean atLeastOnce,
      List<Column> columns,
      List<NamedExpression> computedColumns) {
    this(id, name, sql, atLeastOnce, EpochUnit.AUTO, columns, computedColumns);
  }

  public boolean isKeyed() {
    return primaryKey.isPresent();
  }

  /** Returns how far an event's time may be ahead of its arrival time. */
  public long getMaxLeadMillis() {
    return Math.max(
        MIN_LEAD_LIMIT_MILLIS, watermark.isPresent() ? watermark.get().delayMillis() : 0);
  }

  /** Returns the columns of the primary key, in its order. */
  public List<Column> listKeyColumns() {
    return primaryKey.orElseThrow().columnNames().stream()
        .flatMap(key -> columns.stream().filter(column -> column.path().equals(List.of(key))))
        .toList();
  }

  /** Returns whether this table reads the same values into the columns of {@code earlier}. */
  public boolean extendsColumnsOf(TableDefinition earlier) {
    return epochUnit == earlier.epochUnit && keepsMembersOf(earlier);
  }

  /**
   * Returns whether each column of {@code earlier} has the same index here, and reads the same
   * member. The plans of its views then stay valid.
   */
  public boolean keepsMembersOf(TableDefinition earlier) {
    int columnCount = earlier.columns.size();
    if (columns.size() < columnCount || !columns.subList(0, columnCount).equals(earlier.columns)) {
      return false;
    }
    Set<String> conflictingNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    conflictingNames.addAll(ENVELOPE_MEMBERS);
    earlier.columns.forEach(column -> conflictingNames.add(column.getName()));
    return columns.stream()
        .skip(columnCount)
        .map(Column::getName)
        .noneMatch(conflictingNames::contains);
  }

  public TableDefinition withComputedColumns(List<NamedExpression> otherColumns) {
    return new TableDefinition(
        id, name, sql, atLeastOnce, epochUnit, columns, otherColumns, primaryKey, watermark);
  }

  /** Returns a copy with another id and statement. */
  public TableDefinition withIdentity(int otherId, String otherSql) {
    return new TableDefinition(
        otherId,
        name,
        otherSql,
        atLeastOnce,
        epochUnit,
        columns,
        computedColumns,
        primaryKey,
        watermark);
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(id);
    writer.writeString(name);
    writer.writeString(sql);
    writer.writeBoolean(atLeastOnce);
    writer.writeEnum(epochUnit);
    writer.writeList(columns, Column::writeTo);
    writer.writeList(computedColumns, NamedExpression::writeTo);
    writer.writeOptional(primaryKey, PrimaryKey::writeTo);
    writer.writeOptional(watermark, WatermarkDefinition::writeTo);
  }

  public static TableDefinition readFrom(WireReader reader) {
    return new TableDefinition(
        reader.readVarInt(),
        reader.readString(),
        reader.readString(),
        reader.readBoolean(),
        reader.getVersion() > 3 ? reader.readEnum(EpochUnit.values()) : EpochUnit.AUTO,
        reader.readList(Column::readFrom),
        reader.readList(NamedExpression::readFrom),
        reader.getVersion() > 3 ? reader.readOptional(PrimaryKey::readFrom) : Optional.empty(),
        reader.getVersion() > 3
            ? reader.readOptional(WatermarkDefinition::readFrom)
            : Optional.empty());
  }
}
