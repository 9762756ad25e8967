package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.PrimaryKey;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.Scope;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.flink.sql.parser.ddl.constraint.SqlTableConstraint;
import org.apache.flink.sql.parser.ddl.table.SqlCreateTable;

/** The rules for a table's primary key, and for changing a table that has one. */
public final class KeyedTables {
  private static final Set<TypeKind> KEY_KINDS =
      EnumSet.of(
          TypeKind.BOOLEAN,
          TypeKind.INT,
          TypeKind.BIGINT,
          TypeKind.DECIMAL,
          TypeKind.STRING,
          TypeKind.DATE,
          TypeKind.TIMESTAMP);

  private KeyedTables() {}

  /**
   * Returns the key that {@code statement} declares over {@code columns}, with the default format.
   */
  static Optional<PrimaryKey> bindPrimaryKey(SqlCreateTable statement, List<Column> columns) {
    Optional<PrimaryKey> key = Optional.empty();
    for (SqlTableConstraint constraint : statement.getFullConstraints()) {
      SqlNode position = constraint.getColumns().get(0);
      if (!constraint.isPrimaryKey()) {
        throw new SqlException(
            position, "UNIQUE is not supported; remove it, or declare a PRIMARY KEY");
      }
      if (key.isPresent()) {
        throw new SqlException(
            position, "a table has one PRIMARY KEY; list all its columns in one clause");
      }
      List<String> names = new ArrayList<>();
      for (SqlNode column : constraint.getColumns()) {
        String name = resolveKeyColumn((SqlIdentifier) column, columns);
        if (names.contains(name)) {
          throw new SqlException(column, "the PRIMARY KEY names column " + name + " twice");
        }
        names.add(name);
      }
      key = Optional.of(new PrimaryKey(names, PrimaryKey.Format.JSON));
    }
    return key;
  }

  /** Returns {@code key} with the option {@code 'key.format'}. */
  static PrimaryKey applyKeyFormat(
      SqlNode statement, PrimaryKey key, List<Column> columns, boolean isRaw) {
    Set<DataType> rawTypes = Set.of(DataType.INT, DataType.BIGINT, DataType.STRING);
    if (isRaw
        && (key.columnNames().size() > 1
            || columns.stream()
                .noneMatch(
                    column ->
                        column.path().equals(key.columnNames())
                            && rawTypes.contains(column.type())))) {
      throw new SqlException(
          statement,
          "'key.format' = 'raw' needs a PRIMARY KEY of one INT, BIGINT or STRING column");
    }
    return new PrimaryKey(key.columnNames(), key.format(), isRaw);
  }

  private static String resolveKeyColumn(SqlIdentifier name, List<Column> columns) {
    NamedExpression field = Scope.of("", columns, List.of()).resolve(name);
    if (!name.isSimple() || !KEY_KINDS.contains(field.expression().type().kind())) {
      throw new SqlException(
          name,
          "column %s cannot be in a PRIMARY KEY; use top-level columns of the types %s"
              .formatted(name, KEY_KINDS));
    }
    return field.name();
  }

  /**
   * Refuses a replacement of {@code current} under which its stored rows would lose their meaning.
   */
  static void checkReplacement(TableDefinition current, TableDefinition next) {
    findConflict(current, next)
        .ifPresent(
            conflict -> {
              throw new SqlException(
                  "table %s cannot %s; to delete its data, DROP it in a separate script first"
                      .formatted(current.name(), conflict));
            });
  }

  private static Optional<String> findConflict(TableDefinition current, TableDefinition next) {
    if (!current
        .primaryKey()
        .map(PrimaryKey::columnNames)
        .equals(next.primaryKey().map(PrimaryKey::columnNames))) {
      return Optional.of("gain, lose or change a PRIMARY KEY");
    }
    if (!current.isKeyed()) {
      return Optional.empty();
    }
    if (current.epochUnit() != next.epochUnit()) {
      return Optional.of("change '" + EpochUnit.OPTION_NAME + "', because it stores rows");
    }
    Set<Column> nextColumns = Set.copyOf(next.columns());
    return current.columns().stream()
        .filter(column -> !nextColumns.contains(column))
        .findFirst()
        .map(
            column ->
                "remove column %s or change its type, because it stores rows"
                    .formatted(column.getName()));
  }

  /** Describes the columns of a keyed table and the way of its changes. */
  public static String explainTable(TableDefinition table) {
    PrimaryKey key = table.primaryKey().orElseThrow();
    StringBuilder text =
        new StringBuilder(
            "Table %s: keyed by %s, format %s\n"
                .formatted(table.name(), key.columnNames(), key.format().getOptionValue()));
    table
        .columns()
        .forEach(column -> text.append("  %s %s\n".formatted(column.getName(), column.type())));
    return text.append(PlanExplainer.explainChanges(table)).toString();
  }
}
