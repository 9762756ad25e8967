package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.NamedQuery;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.diagnostic.PlanningBudget;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.parser.ScriptParser;
import dev.spillway.sql.query.QueryBinder;
import dev.spillway.sql.udf.UserFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.util.Litmus;

/** Compiles the stored text of a view again, and checks that the text keeps its meaning. */
public record ViewCompiler(UserFunctions userFunctions) {
  /** Returns whether the queries differ at most in white space, comments and keyword case. */
  static boolean hasSameQuery(String leftSql, String rightSql) {
    try {
      return leftSql.equals(rightSql)
          || ScriptParser.parseView(leftSql)
              .getQuery()
              .equalsDeep(ScriptParser.parseView(rightSql).getQuery(), Litmus.IGNORE);
    } catch (StackOverflowError e) {
      // Calcite compares a long chain of operators recursively. The new text is always correct.
      return false;
    }
  }

  ViewDefinition recompileView(ViewDefinition view, Catalog catalog) {
    QueryBinder.BoundQuery query = bindText(view.name(), view.sql(), catalog);
    if (!query.isPublished()) {
      throw new SqlException("it would have no aggregate, and so no rows to publish");
    }
    return query.toView(view.name(), view.sql()).withIdentity(view.id(), view.sql());
  }

  NamedQuery recompileQuery(NamedQuery stored, Catalog catalog) {
    QueryBinder.BoundQuery query = bindText(stored.name(), stored.sql(), catalog);
    if (query.isPublished()) {
      throw new SqlException("it would have an aggregate, and so begin to publish rows");
    }
    return query.toNamedQuery(stored.name(), stored.sql()).withIdentity(stored.id(), stored.sql());
  }

  private QueryBinder.BoundQuery bindText(String name, String sql, Catalog catalog) {
    return new QueryBinder(catalog, userFunctions)
        .bindView(name, ScriptParser.parse(sql).getFirst());
  }

  /**
   * Refuses columns that were added to {@code bound} and would take over a name that means
   * something else in the view, such as an alias in GROUP BY. Unless {@code readsView}, only the
   * view's own text can have such a name.
   */
  void checkAddedColumns(
      ViewDefinition view, TableDefinition bound, Catalog catalog, boolean readsView) {
    TableDefinition table = catalog.findTable(bound.id()).orElseThrow();
    Set<String> addedNames = listTopLevelNames(table);
    addedNames.removeAll(listTopLevelNames(bound));
    String text = view.sql().toLowerCase(Locale.ROOT);
    addedNames.removeIf(name -> !readsView && !text.contains(name.toLowerCase(Locale.ROOT)));
    if (addedNames.isEmpty()) {
      return;
    }
    Optional<ViewDefinition> expected = tryCompile(view, hideColumns(table, addedNames), catalog);
    if (expected.isPresent() && !expected.equals(tryCompile(view, table, catalog))) {
      throw new SqlException(
          "one of the new columns %s would take over a name that it uses".formatted(addedNames));
    }
  }

  /** Refuses a text that release 0.2.0 kept although the view was replaced by another query. */
  void checkTextMatchesPlan(ViewDefinition view, TableDefinition bound, Catalog catalog) {
    // A text may fail only because a function has changed its types together with the table.
    boolean hasSameFunctions = view.listFunctions().allMatch(catalog.functions()::contains);
    PlanningBudget.checkTime();
    ViewDefinition compiled;
    try {
      compiled = compileAgainst(view, bound, catalog);
    } catch (SqlException e) {
      if (hasSameFunctions) {
        throw new SqlException("its stored text no longer compiles: " + e.getReason());
      }
      return;
    }
    if (!compiled.streamColumnIndexes().toList().equals(view.streamColumnIndexes().toList())) {
      throw new SqlException("its stored text reads other columns than its running plan");
    }
  }

  public Optional<ViewDefinition> tryCompile(
      ViewDefinition view, TableDefinition table, Catalog catalog) {
    PlanningBudget.checkTime();
    try {
      return Optional.of(compileAgainst(view, table, catalog));
    } catch (SqlException e) {
      return Optional.empty();
    }
  }

  /** The result is not retained, so it has a budget of its own. */
  private ViewDefinition compileAgainst(
      ViewDefinition view, TableDefinition table, Catalog catalog) {
    Catalog context =
        new Catalog(
            catalog.nextId(),
            Stream.concat(
                    Stream.of(table),
                    catalog.tables().stream().filter(other -> other.id() != table.id()))
                .toList(),
            catalog.views(),
            catalog.functions(),
            catalog.queries());
    return PlanningBudget.run(() -> recompileView(view, context));
  }

  private static Set<String> listTopLevelNames(TableDefinition table) {
    Set<String> names = new TreeSet<>();
    table.columns().forEach(column -> names.add(column.path().getFirst()));
    table.computedColumns().forEach(column -> names.add(column.name()));
    return names;
  }

  /** Renames the columns, so that all others keep their indexes. */
  private static TableDefinition hideColumns(TableDefinition table, Set<String> names) {
    UnaryOperator<String> rename = name -> names.contains(name) ? "\n" + name : name;
    List<Column> columns = new ArrayList<>();
    for (Column column : table.columns()) {
      List<String> path = new ArrayList<>(column.path());
      path.set(0, rename.apply(path.getFirst()));
      columns.add(new Column(path, column.type()));
    }
    List<NamedExpression> computedColumns =
        table.computedColumns().stream()
            .map(column -> new NamedExpression(rename.apply(column.name()), column.expression()))
            .toList();
    return new TableDefinition(
        table.id(),
        table.name(),
        table.sql(),
        table.atLeastOnce(),
        table.epochUnit(),
        columns,
        computedColumns,
        table.primaryKey(),
        table.watermark());
  }
}
