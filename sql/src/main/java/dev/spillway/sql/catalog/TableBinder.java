package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.PrimaryKey;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.sql.diagnostic.ScriptErrors;
import dev.spillway.sql.diagnostic.SizeLimit;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.ExpressionBinder;
import dev.spillway.sql.expression.Scope;
import dev.spillway.sql.function.Types;
import dev.spillway.sql.query.WatermarkBinder;
import dev.spillway.sql.udf.UserFunctions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCollectionTypeNameSpec;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlMapTypeNameSpec;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlTypeNameSpec;
import org.apache.flink.sql.parser.ddl.SqlTableColumn;
import org.apache.flink.sql.parser.ddl.SqlTableOption;
import org.apache.flink.sql.parser.ddl.SqlWatermark;
import org.apache.flink.sql.parser.ddl.position.SqlTableColumnPosition;
import org.apache.flink.sql.parser.ddl.table.SqlAlterTable;
import org.apache.flink.sql.parser.ddl.table.SqlAlterTableAdd;
import org.apache.flink.sql.parser.ddl.table.SqlAlterTableOptions;
import org.apache.flink.sql.parser.ddl.table.SqlCreateTable;
import org.apache.flink.sql.parser.type.ExtendedSqlRowTypeNameSpec;

/**
 * Turns one CREATE TABLE or ALTER TABLE into a {@link TableDefinition}. It reports a column, clause
 * or option that is refused and continues without it, so that the table's views are checked too.
 */
final class TableBinder {
  static final int MAX_COLUMN_COUNT = 4096;
  static final int MAX_ROW_DEPTH = 16;

  private static final List<String> FORMATS =
      Arrays.stream(PrimaryKey.Format.values()).map(PrimaryKey.Format::getOptionValue).toList();
  private static final Map<String, List<String>> OPTION_VALUES =
      Map.of(
          "format",
          FORMATS,
          "key.format",
          List.of("json", "raw"),
          "delivery",
          List.of("exactly-once", "at-least-once"),
          EpochUnit.OPTION_NAME,
          Arrays.stream(EpochUnit.values())
              .map(unit -> unit.name().toLowerCase(Locale.ROOT))
              .toList());

  /** Flink's options that cannot change which events count. The values are those accepted. */
  private static final Map<String, List<String>> IGNORED_OPTION_VALUES =
      Map.of(
          "debezium-json.schema-include",
          List.of("true", "false"),
          "debezium-json.ignore-parse-errors",
          List.of("true", "false"),
          "debezium-json.timestamp-format.standard",
          List.of("sql", "iso-8601"),
          "scan.watermark.emit.strategy",
          List.of("on-periodic", "on-event"),
          "json.fail-on-missing-field",
          List.of("false"),
          "json.ignore-parse-errors",
          List.of("true", "false"),
          "json.timestamp-format.standard",
          List.of("sql", "iso-8601"));

  private final Catalog catalog;
  private final ScriptErrors errors;
  private final UserFunctions userFunctions;
  private final List<Column> columns = new ArrayList<>();
  private final List<NamedExpression> computedColumns = new ArrayList<>();
  private final Set<List<String>> declaredPaths = new HashSet<>();
  private boolean isAtLeastOnce;
  private EpochUnit epochUnit = EpochUnit.AUTO;
  private Optional<PrimaryKey> primaryKey = Optional.empty();
  private Optional<WatermarkDefinition> watermark = Optional.empty();

  TableBinder(Catalog catalog, UserFunctions userFunctions, ScriptErrors errors) {
    this.errors = errors;
    this.catalog = catalog;
    this.userFunctions = userFunctions;
  }

  TableDefinition bindTable(String name, String sql, SqlCreateTable statement) {
    checkClauses(statement);
    bindColumns(name, statement, statement.getColumnList());
    errors.tryRun(() -> primaryKey = KeyedTables.bindPrimaryKey(statement, columns));
    statement.getWatermark().ifPresent(clause -> bindWatermark(name, clause));
    applyOptions(statement);
    return new TableDefinition(
        catalog.nextId(),
        name,
        sql,
        isAtLeastOnce,
        epochUnit,
        columns,
        computedColumns,
        primaryKey,
        watermark);
  }

  /** Existing columns keep their indexes, so the views of {@code table} stay valid. */
  TableDefinition alterTable(
      TableDefinition table, String sql, SqlAlterTable statement, boolean isIdempotent) {
    columns.addAll(table.columns());
    computedColumns.addAll(table.computedColumns());
    columns.forEach(column -> declaredPaths.add(column.path()));
    computedColumns.forEach(column -> declaredPaths.add(List.of(column.name())));
    isAtLeastOnce = table.atLeastOnce();
    epochUnit = table.epochUnit();
    primaryKey = table.primaryKey();
    watermark = table.watermark();
    switch (statement) {
      case SqlAlterTableAdd add -> {
        List<SqlTableColumn> declarations = listAddedColumns(add);
        declarations.removeIf(declaration -> isIdempotent && hasColumn(table, declaration));
        bindColumns(table.name(), add, declarations);
        add.getWatermark().ifPresent(clause -> addWatermark(table, clause, isIdempotent));
      }
      case SqlAlterTableOptions set when set.getPartitionSpec() == null -> applyOptions(set);
      default ->
          throw new SqlException(
              statement,
              "ALTER TABLE can ADD columns and SET options; for other changes use CREATE OR REPLACE"
                  + " TABLE");
    }
    return new TableDefinition(
        table.id(),
        table.name(),
        table.sql() + ";\n" + sql,
        isAtLeastOnce,
        epochUnit,
        columns,
        computedColumns,
        primaryKey,
        watermark);
  }

  private void bindWatermark(String tableName, SqlWatermark clause) {
    errors.tryDefine(
        WatermarkBinder.DEFINITION_NAME,
        () -> {
          if (primaryKey.isPresent()) {
            throw new SqlException(
                clause,
                "a table with a PRIMARY KEY has no windows, and a join is AS OF the arrival time; remove the WATERMARK");
          }
          Scope scope = Scope.of(tableName, columns, computedColumns);
          watermark =
              Optional.of(
                  WatermarkBinder.bindWatermark(
                      clause, new ExpressionBinder(catalog, userFunctions, scope)));
        });
  }

  private void addWatermark(TableDefinition table, SqlWatermark clause, boolean isIdempotent) {
    bindWatermark(table.name(), clause);
    table
        .watermark()
        .ifPresent(
            existing -> {
              watermark =
                  watermark.map(added -> added.withIdleTimeout(existing.idleTimeoutMillis()));
              if (!isIdempotent || !watermark.equals(table.watermark())) {
                throw new SqlException(
                    clause,
                    "table "
                        + table.name()
                        + " has a WATERMARK; change it with CREATE OR REPLACE TABLE");
              }
            });
  }

  private boolean hasColumn(TableDefinition table, SqlTableColumn declaration) {
    if (declaration instanceof SqlTableColumn.SqlRegularColumn column) {
      TableBinder binder = new TableBinder(catalog, userFunctions, errors);
      binder.addColumn(List.of(), column.getName(), column.getType());
      return table.columns().containsAll(binder.columns);
    }
    return declaration instanceof SqlTableColumn.SqlComputedColumn column
        && declaredPaths.contains(List.of(column.getName().getSimple()))
        && table.computedColumns().contains(bindComputedColumn(table.name(), column));
  }

  private NamedExpression bindComputedColumn(
      String tableName, SqlTableColumn.SqlComputedColumn column) {
    ExpressionBinder binder =
        new ExpressionBinder(catalog, userFunctions, Scope.of(tableName, columns, List.of()));
    return new NamedExpression(column.getName().getSimple(), binder.bindValue(column.getExpr()));
  }

  private static List<SqlTableColumn> listAddedColumns(SqlAlterTableAdd statement) {
    if (!statement.getConstraints().isEmpty()) {
      throw new SqlException(statement, "ALTER TABLE cannot add PRIMARY KEY or UNIQUE");
    }
    List<SqlTableColumn> declarations = new ArrayList<>();
    for (SqlNode node : statement.getColumnPositions()) {
      SqlTableColumnPosition position = (SqlTableColumnPosition) node;
      if (position.getPositionSpec() != null || !position.getColumn().getName().isSimple()) {
        throw new SqlException(
            position.getColumn().getName(),
            "ADD appends a top-level column; for FIRST, AFTER or a member of a ROW use CREATE OR"
                + " REPLACE TABLE");
      }
      declarations.add(position.getColumn());
    }
    return declarations;
  }

  private void bindColumns(String name, SqlNode statement, List<? extends SqlNode> declarations) {
    List<SqlTableColumn.SqlComputedColumn> computedDeclarations = new ArrayList<>();
    for (SqlNode node : declarations) {
      SqlTableColumn column = (SqlTableColumn) node;
      errors.tryDefine(
          column.getName().toString(), () -> declareColumn(column, computedDeclarations));
    }
    for (SqlTableColumn.SqlComputedColumn column : computedDeclarations) {
      errors.tryDefine(
          column.getName().toString(), () -> computedColumns.add(bindComputedColumn(name, column)));
    }
    SizeLimit.checkDefinition(
        statement, computedColumns.stream().map(NamedExpression::expression).toList());
  }

  private void declareColumn(
      SqlTableColumn declaration, List<SqlTableColumn.SqlComputedColumn> computedDeclarations) {
    switch (declaration) {
      case SqlTableColumn.SqlRegularColumn column ->
          addColumn(List.of(), column.getName(), column.getType());
      case SqlTableColumn.SqlComputedColumn column -> {
        declarePath(List.of(), column.getName());
        computedDeclarations.add(column);
      }
      default ->
          throw new SqlException(
              declaration.getName(),
              "METADATA columns are not supported; put the value into the event, or declare the"
                  + " arrival time AS PROCTIME()");
    }
  }

  private void checkClauses(SqlCreateTable statement) {
    if (statement.getClass() != SqlCreateTable.class || statement.getColumnList().isEmpty()) {
      throw new SqlException(
          statement, "CREATE TABLE needs a column list; LIKE and AS are not supported");
    }

    if (!statement.getPartitionKeyList().isEmpty() || statement.getDistribution() != null) {
      errors.add(
          new SqlException(
              statement,
              "PARTITIONED BY and DISTRIBUTED BY are not supported; remove the clause, since no result depends on partitions"));
    }
  }

  private void addColumn(List<String> parent, SqlIdentifier name, SqlDataTypeSpec type) {
    List<String> path = declarePath(parent, name);
    if (type.getTypeNameSpec() instanceof ExtendedSqlRowTypeNameSpec row) {
      checkDepth(name, path);
      columns.add(new Column(path, DataType.ROW));
      for (int index = 0; index < row.getFieldNames().size(); index++) {
        addColumn(path, row.getFieldNames().get(index), row.getFieldTypes().get(index));
      }
    } else {
      columns.add(new Column(path, resolveValueType(name, path, type.getTypeNameSpec())));
    }
  }

  /** Resolves a type whose members, if it has any, are not columns of the table. */
  private DataType resolveValueType(SqlIdentifier name, List<String> path, SqlTypeNameSpec type) {
    return switch (type) {
      case ExtendedSqlRowTypeNameSpec row -> {
        checkDepth(name, path);
        List<DataType.Field> fields = new ArrayList<>();
        for (int index = 0; index < row.getFieldNames().size(); index++) {
          SqlIdentifier fieldName = row.getFieldNames().get(index);
          SqlDataTypeSpec fieldType = row.getFieldTypes().get(index);
          fields.add(
              new DataType.Field(
                  fieldName.toString(),
                  resolveValueType(
                      fieldName, declarePath(path, fieldName), fieldType.getTypeNameSpec())));
        }
        yield DataType.elementRow(fields);
      }
      case SqlCollectionTypeNameSpec array when Types.getName(array).equals("ARRAY") ->
          resolveCollection(TypeKind.ARRAY, name, path, array.getElementTypeName());
      case SqlMapTypeNameSpec map -> {
        if (!Types.resolve(name, map.getKeyType().getTypeNameSpec()).equals(DataType.STRING)) {
          throw new SqlException(name, "the keys of a MAP must be STRING, as in JSON");
        }
        yield resolveCollection(TypeKind.MAP, name, path, map.getValType().getTypeNameSpec());
      }
      default -> Types.resolve(name, type);
    };
  }

  private DataType resolveCollection(
      TypeKind kind, SqlIdentifier name, List<String> path, SqlTypeNameSpec elementType) {
    checkDepth(name, path);
    List<String> elementPath = new ArrayList<>(path);
    elementPath.add("element");
    return DataType.collection(kind, resolveValueType(name, elementPath, elementType));
  }

  private static void checkDepth(SqlIdentifier name, List<String> path) {
    if (path.size() > MAX_ROW_DEPTH) {
      throw new SqlException(
          name, "ROW, ARRAY and MAP types are nested more than " + MAX_ROW_DEPTH + " deep");
    }
  }

  private List<String> declarePath(List<String> parent, SqlIdentifier name) {
    List<String> path = new ArrayList<>(parent);
    path.add(name.toString());
    if (!declaredPaths.add(path)) {
      throw new SqlException(name, "column " + String.join(".", path) + " is declared twice");
    }
    if (declaredPaths.size() > MAX_COLUMN_COUNT) {
      throw new SqlException(name, "the table has more than " + MAX_COLUMN_COUNT + " columns");
    }
    return path;
  }

  private void applyOptions(SqlCall statement) {
    Map<String, String> options = bindOptions(statement);
    String delivery = options.get("delivery");
    if (delivery != null) {
      isAtLeastOnce = delivery.equals("at-least-once");
    }
    for (PrimaryKey.Format format : PrimaryKey.Format.values()) {
      if (format.getOptionValue().equals(options.get("format"))) {
        applyFormat(statement, format);
      }
    }
    String keyFormat = options.get("key.format");
    if (keyFormat != null) {
      errors.tryRun(
          () ->
              primaryKey =
                  primaryKey.map(
                      key ->
                          KeyedTables.applyKeyFormat(
                              statement, key, columns, keyFormat.equals("raw"))));
    }
    String unitName = options.get(EpochUnit.OPTION_NAME);
    if (unitName != null) {
      epochUnit = EpochUnit.valueOf(unitName.toUpperCase(Locale.ROOT));
    }
  }

  private void applyFormat(SqlCall statement, PrimaryKey.Format format) {
    primaryKey = primaryKey.map(key -> new PrimaryKey(key.columnNames(), format, key.isRaw()));
    boolean declaresKey =
        statement instanceof SqlCreateTable create && !create.getFullConstraints().isEmpty();
    if (format != PrimaryKey.Format.JSON && primaryKey.isEmpty() && !declaresKey) {
      errors.add(
          new SqlException(
              statement,
              "'format' = 'debezium-json' needs a PRIMARY KEY; with 'json', each created row counts as an event"));
    }
  }

  /** Flink's Kafka connectors have a second name for the format. */
  private static String getOptionKey(SqlTableOption option) {
    String key = option.getKeyString().toLowerCase(Locale.ROOT);
    return key.equals("value.format") ? "format" : key;
  }

  private Map<String, String> bindOptions(SqlCall statement) {
    // The statement's own accessor returns a map, without the positions that errors need.
    List<SqlTableOption> declarations =
        statement.getOperandList().stream()
            .flatMap(
                operand -> operand instanceof SqlNodeList list ? list.stream() : Stream.empty())
            .filter(SqlTableOption.class::isInstance)
            .map(SqlTableOption.class::cast)
            .toList();
    Map<String, String> options = new HashMap<>();
    List<SqlTableOption> unknownOptions = new ArrayList<>();
    for (SqlTableOption option : declarations) {
      String key = getOptionKey(option);
      List<String> allowedValues = OPTION_VALUES.getOrDefault(key, IGNORED_OPTION_VALUES.get(key));
      if (key.equals(WatermarkDefinition.IDLE_TIMEOUT_OPTION)) {
        errors.tryRun(() -> applyIdleTimeout(option));
      } else if (allowedValues == null) {
        unknownOptions.add(option);
      } else {
        errors.tryRun(() -> addOption(options, option, allowedValues));
      }
    }
    if (!unknownOptions.isEmpty()) {
      errors.add(createUnknownOptionsError(unknownOptions));
    }
    return options;
  }

  private void applyIdleTimeout(SqlTableOption option) {
    long millis = WatermarkBinder.bindIdleTimeout(option);
    if (watermark.isEmpty()) {
      throw new SqlException(
              option.getKey(), "option '" + option.getKeyString() + "' needs a WATERMARK")
          .withUnknownName(WatermarkBinder.DEFINITION_NAME);
    }
    watermark = Optional.of(watermark.get().withIdleTimeout(millis));
  }

  /** The options of a Flink connector have one cause, so they are one error. */
  private static SqlException createUnknownOptionsError(List<SqlTableOption> options) {
    List<String> keys = options.stream().map(option -> "'" + option.getKeyString() + "'").toList();
    return new SqlException(
        options.getFirst().getKey(),
        "unknown option %s; %sthe options are %s"
            .formatted(
                String.join(", ", keys),
                keys.contains("'connector'")
                    ? "remove the connector: producers write to the table's own Kafka topic, a view needs no sink table, and "
                    : "",
                Stream.concat(
                        OPTION_VALUES.keySet().stream(),
                        Stream.of(WatermarkDefinition.IDLE_TIMEOUT_OPTION))
                    .sorted()
                    .toList()));
  }

  private static void addOption(
      Map<String, String> options, SqlTableOption option, List<String> allowedValues) {
    String key = getOptionKey(option);
    String value = option.getValueString().toLowerCase(Locale.ROOT);
    if (!allowedValues.contains(value)) {
      throw new SqlException(
          option.getValue(),
          "option '%s' is '%s', expected one of %s".formatted(key, value, allowedValues));
    }
    String earlier = options.put(key, value);
    if (earlier != null && !(key.equals("format") && earlier.equals(value))) {
      throw new SqlException(option.getKey(), "option '" + key + "' is set twice");
    }
  }
}
