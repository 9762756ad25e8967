package dev.spillway.sql;

import com.google.re2j.Pattern;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.UdfCall;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.flink.sql.parser.ddl.SqlCreateFunction;
import org.apache.flink.sql.parser.ddl.SqlCreateObject;
import org.apache.flink.sql.parser.ddl.SqlDropFunction;
import org.apache.flink.sql.parser.ddl.SqlDropObject;
import org.apache.flink.sql.parser.ddl.table.SqlCreateTable;
import org.apache.flink.sql.parser.ddl.table.SqlDropTable;
import org.apache.flink.sql.parser.ddl.view.SqlCreateView;
import org.apache.flink.sql.parser.ddl.view.SqlDropView;

/** Applies the DDL statements of one script to a private copy of a catalog. */
final class CatalogEditor {
  static final int MAX_DEFINITION_COUNT = 1000;

  private static final Set<String> SYSTEM_STREAMS = Set.of("dead_letters", "window_receipts");
  private static final Pattern TOPIC_NAME = Pattern.compile("[a-zA-Z0-9._-]{1,249}");

  private final UserFunctions userFunctions;
  private final Catalog initial;
  private final boolean isIdempotent;
  private final List<TableDefinition> tables;
  private final List<ViewDefinition> views;
  private final List<FunctionDefinition> functions;
  private int nextId;

  /**
   * @param isIdempotent whether creating a definition that equals one in {@code initial} keeps that
   *     one, with its id, and dropping a missing one is no error
   */
  CatalogEditor(UserFunctions userFunctions, Catalog initial, boolean isIdempotent) {
    this.userFunctions = userFunctions;
    this.initial = initial;
    this.isIdempotent = isIdempotent;
    tables = new ArrayList<>(initial.tables());
    views = new ArrayList<>(initial.views());
    functions = new ArrayList<>(initial.functions());
    nextId = initial.nextId();
  }

  Catalog getCatalog() {
    tables.sort(Comparator.comparingInt(TableDefinition::id));
    views.sort(Comparator.comparingInt(ViewDefinition::id));
    boolean hasSameFunctions = Set.copyOf(functions).equals(Set.copyOf(initial.functions()));
    return new Catalog(nextId, tables, views, hasSameFunctions ? initial.functions() : functions);
  }

  void apply(ScriptParser.Statement statement) {
    SqlNode node = statement.node();
    if (node instanceof SqlCreateObject create && (create.isTemporary() || create.getReplace())) {
      throw new SqlException(
          node, "TEMPORARY and OR REPLACE are not supported; use DROP and CREATE");
    }
    switch (node) {
      case SqlCreateTable create -> createTable(create, statement.text());
      case SqlCreateView create -> createView(create, statement.text());
      case SqlCreateFunction create -> createFunction(create);
      case SqlDropTable drop -> dropTable(drop);
      case SqlDropView drop ->
          findDropped(drop, "view", getCatalog()::findView).ifPresent(views::remove);
      case SqlDropFunction drop -> dropFunction(drop);
      default ->
          throw new SqlException(
              node, "only CREATE and DROP of a TABLE, VIEW or FUNCTION are supported");
    }
    if (tables.size() + views.size() + functions.size() > MAX_DEFINITION_COUNT) {
      throw new SqlException(
          node, "a catalog holds at most " + MAX_DEFINITION_COUNT + " tables, views and functions");
    }
  }

  private void createTable(SqlCreateTable statement, String sql) {
    String name = getStreamName(statement);
    Catalog catalog = getCatalog();
    if (statement.isIfNotExists() && catalog.findTable(name).isPresent()) {
      return;
    }
    TableDefinition table = new TableBinder(catalog, userFunctions).bindTable(name, sql, statement);
    Optional<TableDefinition> retained =
        initial.findTable(name).filter(old -> isIdempotent && isEquivalent(old, table));
    addStream(statement, tables, table, retained);
  }

  private void createView(SqlCreateView statement, String sql) {
    String name = getStreamName(statement);
    Catalog catalog = getCatalog();
    if (statement.isIfNotExists() && catalog.findView(name).isPresent()) {
      return;
    }
    ViewDefinition view =
        new QueryBinder(catalog, userFunctions)
            .bindView(name, sql, statement.getFieldList(), statement.getQuery());
    Optional<ViewDefinition> retained =
        initial.findView(name).filter(old -> isIdempotent && isEquivalent(old, view));
    addStream(statement, views, view, retained);
  }

  private <T> void addStream(
      SqlCreateObject statement, List<T> streams, T created, Optional<T> retained) {
    if (retained.isPresent() && streams.contains(retained.get())) {
      return;
    }
    String name = statement.getName().getSimple();
    Catalog catalog = getCatalog();
    if (catalog.findTable(name).isPresent()) {
      throw createConflict(statement, "table");
    }
    if (catalog.findView(name).isPresent()) {
      throw createConflict(statement, "view");
    }
    streams.add(retained.orElse(created));
    if (retained.isEmpty()) {
      nextId++;
    }
  }

  private void createFunction(SqlCreateFunction statement) {
    String name = getSimpleName(statement).toLowerCase(Locale.ROOT);
    String upperName = name.toUpperCase(Locale.ROOT);
    if (BuiltinFunctions.find(upperName) != null || Aggregation.isAggregateName(upperName)) {
      throw new SqlException(statement.getName(), upperName + " is a built-in function");
    }
    Optional<FunctionDefinition> existing = getCatalog().findFunction(name);
    if (existing.isPresent() && statement.isIfNotExists()) {
      return;
    }
    FunctionDefinition function = userFunctions.define(name, statement);
    if (existing.isEmpty()) {
      functions.add(function);
    } else if (!isIdempotent || !existing.get().equals(function)) {
      throw createConflict(statement, "function");
    }
  }

  private void dropTable(SqlDropTable statement) {
    Optional<TableDefinition> table = findDropped(statement, "table", getCatalog()::findTable);
    if (table.isPresent()) {
      checkUnused(
          statement,
          getCatalog().getTablePlan(table.get()).views().stream().map(ViewDefinition::name));
      tables.remove(table.get());
    }
  }

  private void dropFunction(SqlDropFunction statement) {
    Optional<FunctionDefinition> function =
        findDropped(statement, "function", getCatalog()::findFunction);
    if (function.isEmpty()) {
      return;
    }
    Predicate<Expression> callsFunction =
        root ->
            Expressions.contains(
                root,
                node -> node instanceof UdfCall call && call.function().equals(function.get()));
    Stream<String> tableNames =
        tables.stream()
            .filter(
                table ->
                    table.computedColumns().stream()
                        .map(NamedExpression::expression)
                        .anyMatch(callsFunction))
            .map(TableDefinition::name);
    Stream<String> viewNames =
        views.stream()
            .filter(view -> Expressions.listRoots(view).stream().anyMatch(callsFunction))
            .map(ViewDefinition::name);
    checkUnused(statement, Stream.concat(tableNames, viewNames));
    functions.remove(function.get());
  }

  private <T> Optional<T> findDropped(
      SqlDropObject statement, String kind, Function<String, Optional<T>> lookup) {
    String name = String.join(".", statement.getFullName());
    Optional<T> definition = lookup.apply(name);
    if (definition.isEmpty() && !statement.getIfExists() && !isIdempotent) {
      throw new SqlException(statement, kind + " " + name + " does not exist");
    }
    return definition;
  }

  private static void checkUnused(SqlDropObject statement, Stream<String> dependents) {
    String names = dependents.collect(Collectors.joining(", "));
    if (!names.isEmpty()) {
      throw new SqlException(
          statement,
          "%s is used by %s; drop those first".formatted(statement.getFullName()[0], names));
    }
  }

  private SqlException createConflict(SqlCreateObject statement, String kind) {
    return new SqlException(
        statement.getName(),
        "%s %s already exists%s"
            .formatted(
                kind, statement.getName(), isIdempotent ? " with a different definition" : ""));
  }

  private static String getSimpleName(SqlCreateObject statement) {
    SqlIdentifier name = statement.getName();
    if (!name.isSimple()) {
      throw new SqlException(
          name,
          "catalogs and databases are not supported; if the dot is part of the name, write `"
              + name
              + "`");
    }
    return name.getSimple();
  }

  private static String getStreamName(SqlCreateObject statement) {
    String name = getSimpleName(statement);
    if (SYSTEM_STREAMS.contains(name) || name.startsWith("__")) {
      throw new SqlException(
          statement.getName(), "the name " + name + " is reserved for a system stream");
    }
    if (!TOPIC_NAME.matches(name) || name.equals(".") || name.equals("..")) {
      throw new SqlException(
          statement.getName(),
          "`%s` is not a valid topic name: use 1 to 249 ASCII letters, digits, '.', '_' or '-'"
              .formatted(name));
    }
    return name;
  }

  /** Ignores the id and the spelling of the statement. */
  private static boolean isEquivalent(TableDefinition old, TableDefinition table) {
    return old.atLeastOnce() == table.atLeastOnce()
        && old.columns().equals(table.columns())
        && old.computedColumns().equals(table.computedColumns());
  }

  private static boolean isEquivalent(ViewDefinition old, ViewDefinition view) {
    return old.equals(
        new ViewDefinition(
            old.id(),
            view.name(),
            old.sql(),
            view.tableId(),
            view.windowMillis(),
            view.unnest(),
            view.filter(),
            view.groupKeys(),
            view.aggregates(),
            view.having(),
            view.topK(),
            view.outputs()));
  }
}
