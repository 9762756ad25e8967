package dev.spillway.sql;

import dev.spillway.codec.Release;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.NamedQuery;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.catalog.CatalogEditor;
import dev.spillway.sql.catalog.KeyedTables;
import dev.spillway.sql.catalog.PlanExplainer;
import dev.spillway.sql.catalog.PlannedScript;
import dev.spillway.sql.catalog.ViewCompiler;
import dev.spillway.sql.catalog.ViewGraph;
import dev.spillway.sql.diagnostic.PlanningBudget;
import dev.spillway.sql.diagnostic.ScriptErrors;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.parser.ScriptParser;
import dev.spillway.sql.query.QueryBinder;
import dev.spillway.sql.udf.FunctionReplacement;
import dev.spillway.sql.udf.UserFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.flink.sql.parser.ddl.view.SqlCreateView;

/**
 * Compiles SQL scripts into catalog changes. Thread-safe. Every method throws {@link SqlException}
 * for a script that it refuses.
 */
public final class SqlPlanner {
  private final UserFunctions userFunctions;

  /** {@code udfs} loads the classes that CREATE FUNCTION names. Functions are not pinned. */
  public SqlPlanner(ClassLoader udfs) {
    this(_ -> udfs, List::of);
  }

  /** CREATE FUNCTION pins its function to {@code jarHashes}. */
  public SqlPlanner(UdfLoader udfs, Supplier<List<String>> jarHashes) {
    this(new UserFunctions(udfs, jarHashes, Release.CURRENT.maxLevel()));
  }

  private SqlPlanner(UserFunctions userFunctions) {
    this.userFunctions = userFunctions;
  }

  /** Returns a planner that compiles to the plans of {@code level}, instead of the highest one. */
  public SqlPlanner withFeatureLevel(int level) {
    return new SqlPlanner(userFunctions.withFeatureLevel(level));
  }

  public int getFeatureLevel() {
    return userFunctions.getFeatureLevel();
  }

  /** Returns {@code catalog} with {@code function} pinned, and with no other change. */
  public Catalog pinFunction(Catalog catalog, FunctionDefinition function) {
    SqlNode source = SqlNodeList.EMPTY;
    FunctionDefinition pinned =
        userFunctions.pinToJars(
            source, function.name(), function.className(), function.methodName());
    return new FunctionReplacement(pinned).applyTo(catalog);
  }

  /** Returns what the text of {@code view} compiles to against {@code table}, if it is valid. */
  public Optional<ViewDefinition> tryCompileView(
      ViewDefinition view, TableDefinition table, Catalog catalog) {
    return new ViewCompiler(userFunctions).tryCompile(view, table, catalog);
  }

  /** Returns {@code catalog} with every statement of {@code script} applied. */
  public Catalog apply(Catalog catalog, String script) {
    return planScript(catalog, script).catalog();
  }

  /** As {@link #apply}, with the definitions that the script names. */
  public PlannedScript planScript(Catalog catalog, String script) {
    return applyScript(new CatalogEditor(userFunctions, catalog, false), script);
  }

  /**
   * As {@link #apply}, for a script that runs again after each edit. CREATE replaces an existing
   * definition, and dropping a missing one or adding an existing column is no error.
   */
  public Catalog applyIdempotently(Catalog catalog, String script) {
    return applyScript(createIdempotentEditor(catalog), script).catalog();
  }

  CatalogEditor createIdempotentEditor(Catalog catalog) {
    return new CatalogEditor(userFunctions, catalog, true);
  }

  /**
   * Describes the steady and the burst plan of an existing view, of a query, or of the views that a
   * script would create.
   */
  public String explain(Catalog catalog, String viewNameOrSql) {
    return PlanningBudget.run(() -> describePlans(catalog, viewNameOrSql));
  }

  private String describePlans(Catalog catalog, String viewNameOrSql) {
    String name = viewNameOrSql.strip();
    if (catalog.findViewSql(name).isPresent()) {
      return describeView(catalog, name);
    }
    Optional<TableDefinition> keyedTable = catalog.findTable(name).filter(TableDefinition::isKeyed);
    if (keyedTable.isPresent()) {
      return KeyedTables.explainTable(keyedTable.get());
    }
    if (name.chars().noneMatch(Character::isWhitespace)) {
      throw new SqlException(
          1,
          1,
          "unknown view %s; the views are %s"
              .formatted(name, catalog.views().stream().map(ViewDefinition::name).toList()));
    }
    CatalogEditor editor = createIdempotentEditor(catalog);
    List<String> plans = new ArrayList<>();
    ScriptErrors errors = editor.getErrors();
    for (ScriptParser.Statement statement : ScriptParser.parse(viewNameOrSql, errors)) {
      if (statement.node().isA(SqlKind.QUERY)) {
        errors.tryRun(() -> plans.add(describeStatement(editor.getCatalog(), statement)));
        continue;
      }
      editor.apply(statement);
      if (statement.node() instanceof SqlCreateView create && errors.isEmpty()) {
        plans.add(describeView(editor.getCatalog(), create.getName().getSimple()));
      }
    }
    errors.throwIfAny();
    if (plans.isEmpty()) {
      throw new SqlException(1, 1, "the script has no query or CREATE VIEW to explain");
    }
    return String.join("\n", plans);
  }

  private String describeStatement(Catalog catalog, ScriptParser.Statement statement) {
    QueryBinder.BoundQuery query = new QueryBinder(catalog, userFunctions).bindView("", statement);
    return query.isPublished()
        ? PlanExplainer.explain(catalog, query.toView("query", statement.text()))
        : describeQuery(catalog, query.toNamedQuery("query", statement.text()));
  }

  private static String describeView(Catalog catalog, String name) {
    return catalog
        .findView(name)
        .map(view -> PlanExplainer.explain(catalog, view))
        .orElseGet(() -> describeQuery(catalog, catalog.findQuery(name).orElseThrow()));
  }

  private static String describeQuery(Catalog catalog, NamedQuery query) {
    StringBuilder text =
        new StringBuilder(
            "View %s: a named query, which publishes nothing\n".formatted(query.name()));
    for (Column column : query.columns()) {
      text.append("  %s %s\n".formatted(column.getName(), column.type()));
    }
    List<String> readerNames = new ViewGraph().listReaders(catalog, query.name());
    return text.append("\nIt runs as part of the views that read it: %s\n".formatted(readerNames))
        .toString();
  }

  private static PlannedScript applyScript(CatalogEditor editor, String script) {
    return PlanningBudget.run(
        () -> {
          ScriptParser.parse(script, editor.getErrors()).forEach(editor::apply);
          return editor.finish();
        });
  }
}
