package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.NamedQuery;
import dev.spillway.engine.plan.PlanComparison;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.diagnostic.PlanningBudget;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.parser.ScriptParser;
import dev.spillway.sql.query.QueryBinder;
import dev.spillway.sql.query.SelectItem;
import dev.spillway.sql.udf.UserFunctions;
import java.util.ArrayList;
import java.util.Comparator;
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
  private static final String HIDDEN_PREFIX = "\n";

  /** Returns whether the queries differ at most in white space, comments and keyword case. */
  static boolean hasSameQuery(String leftSql, String rightSql) {
    try {
      return leftSql.equals(rightSql)
          || ScriptParser.parseView(leftSql)
              .getQuery()
              .equalsDeep(ScriptParser.parseView(rightSql).getQuery(), Litmus.IGNORE);
    } catch (StackOverflowError | SqlException e) {
      // Calcite compares a long chain of operators recursively, and an earlier release may have
      // stored a text that no longer parses. The new text is always correct.
      return false;
    }
  }

  ViewDefinition recompileView(ViewDefinition view, Catalog catalog) {
    return compileText(view.name(), view.sql(), catalog).withIdentity(view.id(), view.sql());
  }

  private ViewDefinition compileText(String name, String sql, Catalog catalog) {
    QueryBinder.BoundQuery query = bindText(name, sql, catalog);
    if (!query.isPublished()) {
      throw new SqlException("it would have no aggregate, and so no rows to publish");
    }
    return createView(query, name, sql, catalog);
  }

  ViewDefinition createView(
      QueryBinder.BoundQuery query, String name, String sql, Catalog catalog) {
    ViewDefinition view = query.toView(name, sql);
    return view.isDerived() && userFunctions.getFeatureLevel() > 1
        ? view.mapScans(scan -> addUpstreamAggregates(scan, catalog))
        : view;
  }

  /**
   * An inner deduplication has only the columns that its view reads. A reader of some of them needs
   * all, so that it can copy the running state, and begins again whenever its upstream view does.
   */
  private ViewDefinition addUpstreamAggregates(ViewDefinition scan, Catalog catalog) {
    List<ViewDefinition> sources =
        scan
            .findUpstreamName()
            .filter(_ -> scan.window().hasRunningState())
            .flatMap(catalog::findView)
            .stream()
            .flatMap(upstream -> tryCompile(upstream, catalog).stream())
            .flatMap(upstream -> upstream.listScans().stream())
            .sorted(Comparator.comparingInt(source -> source.aggregates().size()))
            .toList();
    for (ViewDefinition source : sources) {
      List<Integer> indexes = PlanComparison.findAggregateIndexes(scan, source).orElse(null);
      if (indexes != null) {
        return scan.withAggregates(source.aggregates(), root -> renumberAggregates(root, indexes))
            .withAggregateOf(source)
            .withShape(scan.shape());
      }
    }
    return scan;
  }

  private static Expression renumberAggregates(Expression root, List<Integer> indexes) {
    return root instanceof Expression.AggregateReference(var type, int index)
        ? new Expression.AggregateReference(type, indexes.get(index))
        : root.mapArguments(argument -> renumberAggregates(argument, indexes));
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

  /** Returns the items of the SELECT lists of {@code sql}, up to its first error. */
  List<SelectItem> listSelectItems(String name, String sql, Catalog catalog) {
    PlanningBudget.checkTime();
    QueryBinder binder = new QueryBinder(catalog, userFunctions);
    try {
      return PlanningBudget.run(
          () -> {
            binder.bindView(name, ScriptParser.parse(sql).getFirst());
            return binder.listSelectItems();
          });
    } catch (SqlException e) {
      // The error can be that of an added column, such as an array in SELECT DISTINCT *.
      return binder.listSelectItems();
    }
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
    if (expected.isPresent()
        && tryCompile(view, table, catalog)
            .filter(
                actual ->
                    PlanComparison.hasSameValues(revealColumns(expected.get(), addedNames), actual))
            .isEmpty()) {
      throw new SqlException(
          "one of the new columns %s would take over a name that it uses".formatted(addedNames));
    }
  }

  /** Undoes {@link #hideColumns} where a {@code *} reads the columns of a joined table by name. */
  private static ViewDefinition revealColumns(ViewDefinition view, Set<String> names) {
    UnaryOperator<Expression> reveal = root -> revealNames(root, names);
    ViewDefinition revealed = view.mapRecordExpressions(reveal);
    return revealed
        .withAggregates(revealed.aggregates(), reveal)
        .withInputs(view.listInputs().stream().map(input -> revealColumns(input, names)).toList());
  }

  private static Expression revealNames(Expression root, Set<String> names) {
    return root instanceof Expression.Literal(var type, String text)
            && text.startsWith(HIDDEN_PREFIX)
            && names.contains(text.substring(HIDDEN_PREFIX.length()))
        ? new Expression.Literal(type, text.substring(HIDDEN_PREFIX.length()))
        : root.mapArguments(argument -> revealNames(argument, names));
  }

  /** Returns what the text of {@code view} compiles to. The result has a budget of its own. */
  Optional<ViewDefinition> tryCompile(ViewDefinition view, Catalog catalog) {
    return tryCompileText(view.name(), view.sql(), catalog)
        .map(compiled -> compiled.withIdentity(view.id(), view.sql()));
  }

  Optional<ViewDefinition> tryCompileText(String name, String sql, Catalog catalog) {
    PlanningBudget.checkTime();
    try {
      return Optional.of(PlanningBudget.run(() -> compileText(name, sql, catalog)));
    } catch (SqlException e) {
      return Optional.empty();
    }
  }

  /** As the other overload, with {@code table} instead of its definition in {@code catalog}. */
  public Optional<ViewDefinition> tryCompile(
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
    return tryCompile(view, context);
  }

  private static Set<String> listTopLevelNames(TableDefinition table) {
    Set<String> names = new TreeSet<>();
    table.columns().forEach(column -> names.add(column.path().getFirst()));
    table.computedColumns().forEach(column -> names.add(column.name()));
    return names;
  }

  /** Renames the columns, so that all others keep their indexes. */
  private static TableDefinition hideColumns(TableDefinition table, Set<String> names) {
    UnaryOperator<String> rename = name -> names.contains(name) ? HIDDEN_PREFIX + name : name;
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
