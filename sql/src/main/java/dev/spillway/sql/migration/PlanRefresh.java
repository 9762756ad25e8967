package dev.spillway.sql.migration;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.Unnest;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.function.TimeFunctions;
import dev.spillway.sql.function.Types;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Replaces stored plans with what their statements compile to today. A statement can mean something
 * else than it did, so the new plan must equal the stored one except in how it computes logarithms,
 * converts epochs, and chooses the types of exact numbers.
 */
public final class PlanRefresh {
  /**
   * A DECIMAL without a scale, in groups 1 and 2, or a literal, quoted name or comment to skip.
   * Release 0.1.0 read that type with a scale of 0, which its definitions keep.
   */
  private static final Pattern DECIMAL_WITHOUT_SCALE =
      Pattern.compile(
          "(?is)'[^']*'|`[^`]*`|\"[^\"]*\"|(?:--|//)[^\\r\\n]*|/\\*.*?\\*/"
              + "|\\b(DECIMAL|DEC|NUMERIC)\\b(?:\\s*\\(\\s*(\\d+)\\s*\\)|(?!\\s*\\())");

  private static final DataType ANY_EXACT_TYPE = DataType.decimal(0, 0);

  private final boolean ignoresExactTypes;

  /** For each aggregate of the view in {@link #listParts}, its index among the distinct ones. */
  private List<Integer> aggregateIndexes = List.of();

  private PlanRefresh(String sql) {
    ignoresExactTypes = streamReadings(sql).count() == 1;
  }

  public static Catalog refreshCatalog(SqlPlanner planner, Catalog stored) {
    List<TableDefinition> tables =
        stored.tables().stream().map(table -> refreshTable(table, stored, planner)).toList();
    Catalog context = new Catalog(stored.nextId(), tables, List.of(), stored.functions());
    return new Catalog(
        stored.nextId(),
        tables,
        stored.views().stream().map(view -> refreshView(view, context, planner)).toList(),
        stored.functions(),
        stored.queries());
  }

  /** Returns {@code sql}, and then the text for what release 0.1.0 read in it, if that differs. */
  private static Stream<String> streamReadings(String sql) {
    return Stream.of(sql, DECIMAL_WITHOUT_SCALE.matcher(sql).replaceAll(PlanRefresh::addScale))
        .distinct();
  }

  private static String addScale(MatchResult match) {
    return match.group(1) == null
        ? "$0"
        : "$1(" + Objects.requireNonNullElse(match.group(2), "10") + ", 0)";
  }

  private static TableDefinition refreshTable(
      TableDefinition stored, Catalog catalog, SqlPlanner planner) {
    if (stored.computedColumns().stream()
        .allMatch(column -> column.expression().arguments().isEmpty())) {
      return stored;
    }
    PlanRefresh refresh = new PlanRefresh(stored.sql());
    return streamReadings(stored.sql())
        .flatMap(sql -> tryCompileTable(stored, sql, catalog, planner).stream())
        .filter(
            table ->
                table.columns().equals(stored.columns())
                    && refresh
                        .normalizeColumns(table.computedColumns())
                        .equals(refresh.normalizeColumns(stored.computedColumns())))
        .findFirst()
        .map(table -> stored.withComputedColumns(table.computedColumns()))
        .orElse(stored);
  }

  private static Optional<TableDefinition> tryCompileTable(
      TableDefinition stored, String sql, Catalog catalog, SqlPlanner planner) {
    Catalog empty = new Catalog(stored.id(), List.of(), List.of(), catalog.functions());
    try {
      return planner.applyIdempotently(empty, sql).findTable(stored.name());
    } catch (SqlException e) {
      // A later release can refuse a statement whose plan keeps running.
      return Optional.empty();
    }
  }

  private static ViewDefinition refreshView(
      ViewDefinition stored, Catalog catalog, SqlPlanner planner) {
    PlanRefresh refresh = new PlanRefresh(stored.sql());
    TableDefinition table = catalog.findTable(stored.tableId()).orElseThrow();
    return streamReadings(stored.sql())
        .flatMap(
            sql ->
                planner
                    .tryCompileView(stored.withIdentity(stored.id(), sql), table, catalog)
                    .stream())
        .map(view -> view.withIdentity(stored.id(), stored.sql()))
        .filter(
            view ->
                view.equals(stored) || refresh.listParts(view).equals(refresh.listParts(stored)))
        .findFirst()
        .orElse(stored);
  }

  /** Returns the parts of {@code view} that must not change. */
  private List<Object> listParts(ViewDefinition view) {
    Optional<List<Object>> ranking =
        view.topK()
            .map(
                topK ->
                    List.of(
                        topK.partitionKeys(),
                        topK.limit(),
                        topK.sortKeys().stream()
                            .map(key -> List.of(key.descending(), key.nullsFirst()))
                            .toList()));
    // Two aggregates that differ today may have been one.
    List<Aggregate> aggregates =
        view.aggregates().stream()
            .map(
                entry ->
                    new Aggregate(
                        entry.function(),
                        normalize(entry.argument()),
                        normalize(entry.filter()),
                        ANY_EXACT_TYPE,
                        entry.fractions()))
            .toList();
    aggregateIndexes =
        aggregates.stream().map(aggregates.stream().distinct().toList()::indexOf).toList();
    return List.of(
        view.window(),
        view.unnest().map(Unnest::isOuter),
        aggregates.stream().distinct().toList(),
        view.outputs().stream().map(NamedExpression::name).toList(),
        ranking,
        view.unnest()
            .map(unnest -> normalizeAll(List.of(unnest.recordFilter(), unnest.collection()))),
        normalize(view.filter()),
        normalizeAll(view.groupKeys()),
        normalizeAll(view.listGroupExpressions()));
  }

  private List<NamedExpression> normalizeColumns(List<NamedExpression> columns) {
    return columns.stream()
        .map(column -> new NamedExpression(column.name(), normalize(column.expression())))
        .toList();
  }

  private List<Expression> normalizeAll(List<Expression> expressions) {
    return expressions.stream().map(this::normalize).toList();
  }

  /** The result serves only for comparisons. */
  private Expression normalize(Expression source) {
    Expression expression = TimeFunctions.removeClamp(source);
    boolean ignoresType = ignoresExactTypes && Types.isExact(expression.type());
    DataType type = ignoresType ? ANY_EXACT_TYPE : expression.type();
    List<Expression> operands = normalizeAll(expression.arguments());
    return switch (expression) {
      case Literal(var _, Number value) when ignoresType ->
          new Literal(type, new BigDecimal(value.toString()).stripTrailingZeros());
      case Literal literal -> new Literal(type, literal.value());
      case Expression.GroupKeyReference key -> new Expression.GroupKeyReference(type, key.index());
      case Expression.AggregateReference aggregate ->
          new Expression.AggregateReference(type, aggregateIndexes.get(aggregate.index()));
      case Expression.UdfCall call -> new Expression.UdfCall(type, call.function(), operands);
      case Call call -> normalizeCall(new Call(type, call.function(), operands), ignoresType);
      default -> expression;
    };
  }

  private static Expression normalizeCall(Call call, boolean ignoresType) {
    Expression first = call.arguments().getFirst();
    if (call.function() == ScalarFunction.LOG) {
      return Expressions.call(
          DataType.DOUBLE,
          ScalarFunction.DIVIDE,
          Expressions.call(DataType.DOUBLE, ScalarFunction.LN, call.arguments().getLast()),
          Expressions.call(DataType.DOUBLE, ScalarFunction.LN, first));
    }
    if (call.function() == ScalarFunction.IN || call.function() == ScalarFunction.OR) {
      // An earlier release split the list of an IN by the types of its literals.
      List<Expression> terms =
          streamDisjuncts(call).sorted(Comparator.comparingInt(Expression::hashCode)).toList();
      return terms.size() == 1 ? terms.getFirst() : new Call(call.type(), ScalarFunction.OR, terms);
    }
    return ignoresType && call.function() == ScalarFunction.CAST && Types.isExact(first.type())
        ? first
        : call;
  }

  private static Stream<Expression> streamDisjuncts(Expression condition) {
    return switch (condition) {
      case Call(var _, var function, var operands) when function == ScalarFunction.OR ->
          operands.stream().flatMap(PlanRefresh::streamDisjuncts);
      case Call(var _, var function, var operands) when function == ScalarFunction.IN ->
          operands.stream()
              .skip(1)
              .map(
                  literal ->
                      Expressions.callBoolean(ScalarFunction.EQUAL, operands.getFirst(), literal));
      default -> Stream.of(condition);
    };
  }
}
