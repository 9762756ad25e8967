package dev.spillway.sql.query;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.RankFunction;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.AggregateBinder;
import dev.spillway.sql.expression.ExpressionBinder;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.function.Types;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWindow;

/**
 * {@code ROW_NUMBER() OVER (PARTITION BY keys ORDER BY time) = 1} or SELECT DISTINCT on events, as
 * an aggregation. Each key is a group, and each column is the FIRST_VALUE or LAST_VALUE in the
 * order of that time.
 */
final class RowDeduplication implements Grouping {
  /** The rank of the kept row. No query has this form of 1, because a literal's CAST is folded. */
  static final Expression RANK =
      Expressions.call(DataType.BIGINT, ScalarFunction.CAST, new Literal(DataType.INT, 1L));

  /** Takes the place of a NULL event time, which sorts lowest. */
  private static final Literal MIN_TIME =
      new Literal(DataType.TIMESTAMP, Instant.parse("0000-01-01T00:00:00Z").toEpochMilli());

  private final SqlCall source;
  private final List<Expression> partitionValues;
  private final List<Expression> keys;
  private final SortKey order;
  private final PlanRules rules;
  private final AggregateBinder aggregateBinder;

  /** The columns of a view that it belongs to. A reader of that view keeps their aggregates. */
  private final List<Expression> retainedValues = new ArrayList<>();

  private RowDeduplication(
      SqlCall source,
      List<Expression> partitionValues,
      SortKey order,
      ExpressionBinder recordBinder,
      boolean hasUnnest) {
    this.source = source;
    this.partitionValues = partitionValues;
    this.order = order;
    rules = PlanRules.of(recordBinder);
    keys = partitionValues.stream().filter(rules::dependsOnRecord).distinct().toList();
    Expression time = order.expression();
    aggregateBinder =
        new AggregateBinder(
            recordBinder,
            time == Variable.ARRIVAL_TIME
                ? time
                : Expressions.call(time.type(), ScalarFunction.COALESCE, time, MIN_TIME),
            hasUnnest);
  }

  static RowDeduplication bindOver(
      SqlCall over, ExpressionBinder recordBinder, TableDefinition table, boolean hasUnnest) {
    SqlWindow window = Ranking.getWindow(over);
    SortKey order = Ranking.bindSortKey(window.getOrderList().getFirst(), recordBinder);
    Expression time = order.expression();
    if (Ranking.bindFunction(over) != RankFunction.ROW_NUMBER
        || window.getOrderList().size() > 1
        || order.nullsFirst() == order.descending()
        || (time != Variable.ARRIVAL_TIME
            && !table.watermark().map(WatermarkDefinition::time).equals(Optional.of(time)))) {
      throw createFormError(over);
    }
    return new RowDeduplication(
        over,
        window.getPartitionList().stream().map(recordBinder::bindValue).toList(),
        order,
        recordBinder,
        hasUnnest);
  }

  /** SELECT DISTINCT keeps the first arrival of each combination of its {@code fields}. */
  static RowDeduplication bindDistinct(
      SqlSelect select, List<NamedExpression> fields, ExpressionBinder recordBinder) {
    for (NamedExpression field : fields) {
      if (!Types.isScalar(field.expression().type())) {
        throw new SqlException(
            select,
            "SELECT DISTINCT compares only scalars, but column %s is %s; select its members or values"
                .formatted(field.name(), field.expression().type()));
      }
    }
    return new RowDeduplication(
        select,
        fields.stream().map(NamedExpression::expression).toList(),
        new SortKey(Variable.ARRIVAL_TIME, false, true),
        recordBinder,
        false);
  }

  /** Returns the clause that has {@link #getPartitionValues}. */
  String getClause() {
    return source instanceof SqlSelect ? "SELECT DISTINCT" : "PARTITION BY";
  }

  static SqlException createFormError(SqlNode source) {
    return new SqlException(
        source,
        "OVER on events only deduplicates: write ROW_NUMBER() OVER (PARTITION BY ... ORDER BY the arrival or event time) without a NULLS order, and keep the rank 1. For a top-k, GROUP BY the window and the columns first");
  }

  SqlCall getSource() {
    return source;
  }

  List<Expression> getPartitionValues() {
    return partitionValues;
  }

  /** Returns whether a key's row is final with its first event, which no later one can precede. */
  boolean keepsFirstArrival() {
    return order.expression() == Variable.ARRIVAL_TIME && !order.descending();
  }

  @Override
  public List<Expression> getKeys() {
    return keys;
  }

  @Override
  public List<Aggregate> getAggregates() {
    return aggregateBinder.getAggregates();
  }

  /** Returns the arrival time of the last record that can have changed a group's row. */
  Expression addChangeTime() {
    return aggregateBinder.addAggregate(
        keepsFirstArrival() ? AggregateFunction.MIN : AggregateFunction.MAX,
        Variable.ARRIVAL_TIME,
        Literal.TRUE);
  }

  /** Returns the group expression of a record expression's {@code value} in the kept row. */
  Expression toGroupExpression(Expression value) {
    if (keys.contains(value)) {
      return new Expression.GroupKeyReference(value.type(), keys.indexOf(value));
    }
    if (!rules.dependsOnRecord(value)) {
      return value;
    }
    // The aggregates skip NULL, so one more tells whether the value is that of the kept row.
    AggregateFunction function =
        order.descending() ? AggregateFunction.LAST_VALUE : AggregateFunction.FIRST_VALUE;
    return Expressions.selectIf(
        aggregateBinder.addOrderedValue(function, Expressions.isPresent(value), Literal.TRUE),
        aggregateBinder.addOrderedValue(function, value, Literal.TRUE));
  }

  /**
   * As {@link #toGroupExpression}, for a {@code value} that the query computes after the rank and
   * the {@code conditions} of its QUALIFY. The calls that can fail run on the kept row. A UDF and
   * the members of a nested value cannot, so those run on each record that passes the conditions.
   */
  Expression toQualifiedExpression(Expression value, List<Expression> conditions) {
    if (!rules.needsGuard(value)
        || !rules.dependsOnRecord(value)
        || keys.contains(value)
        || value.equals(order.expression())) {
      return toGroupExpression(value);
    }
    if (!value.containsMatch(RowDeduplication::canFailOnRecord)) {
      return value.mapArguments(argument -> toQualifiedExpression(argument, conditions));
    }
    List<Expression> guards =
        conditions.stream().filter(rules::dependsOnRecord).map(Guards::ignoreFailure).toList();
    return toGroupExpression(Guards.guardValue(guards, value));
  }

  private static boolean canFailOnRecord(Expression node) {
    return node instanceof Expression.UdfCall
        || (node.arguments().stream().anyMatch(argument -> !Types.isScalar(argument.type()))
            && Failures.canFail(node));
  }

  void retainValues(List<NamedExpression> fields) {
    fields.forEach(field -> retainedValues.add(field.expression()));
  }

  /**
   * Checks {@code view}, and returns it without the aggregates of the columns that nobody reads.
   */
  ViewDefinition finishView(ViewDefinition view) {
    if (!(source instanceof SqlSelect) && Ranking.findLimit(replaceRank(view.having())) != 1) {
      throw createFormError(source);
    }
    ViewDefinition narrowed = UnusedAggregates.removeFrom(view, retainedValues);
    for (Aggregate aggregate : narrowed.aggregates()) {
      if (!Types.isScalar(aggregate.type())) {
        throw new SqlException(
            source,
            "a deduplicated row cannot keep a column of type %s; select its members or values beside ROW_NUMBER"
                .formatted(aggregate.type()));
      }
    }
    return narrowed;
  }

  /** Makes {@link #RANK} the only rank in {@code expression}. */
  private static Expression replaceRank(Expression expression) {
    return expression.equals(RANK)
        ? Variable.ROW_NUMBER
        : expression.mapArguments(RowDeduplication::replaceRank);
  }
}
