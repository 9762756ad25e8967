package dev.spillway.sql.query;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.GroupKeyReference;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.AggregateBinder;
import dev.spillway.sql.expression.ExpressionBinder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** The GROUP BY of a view. It collects the aggregates as the clauses above it are bound. */
final class Aggregation implements Grouping {
  private final ExpressionBinder recordBinder;
  private final TableDefinition table;
  private final Window window;
  private final PlanRules rules;
  private final List<Expression> keys = new ArrayList<>();
  private final AggregateBinder aggregateBinder;

  /** {@code groupExpressions} may include the window bounds, which are not keys. */
  Aggregation(
      ExpressionBinder recordBinder,
      TableDefinition table,
      Window window,
      List<Expression> groupExpressions,
      boolean hasUnnest) {
    this.recordBinder = recordBinder;
    this.table = table;
    this.window = window;
    rules = PlanRules.of(recordBinder);
    aggregateBinder = new AggregateBinder(recordBinder, WindowBinder.getTime(window), hasUnnest);
    groupExpressions.stream().filter(rules::dependsOnRecord).distinct().forEach(keys::add);
  }

  /** Returns whether {@code root} has a call that can only be evaluated on a group, or an alias. */
  private boolean hasGroupNode(SqlNode root, Predicate<SqlNode> isAlias) {
    Deque<SqlNode> pending = new ArrayDeque<>(List.of(root));
    while (!pending.isEmpty()) {
      SqlNode node = pending.pop();
      if (recordBinder.isAggregate(node)
          || node.getKind() == SqlKind.OVER
          || WindowBinder.findWindowProperty(node) != null
          || isAlias.test(node)) {
        return true;
      }
      List<SqlNode> children =
          switch (node) {
            case SqlCall call when call.getKind() == SqlKind.DOT ->
                List.of(call.<SqlNode>operand(0));
            case SqlCall call -> call.getOperandList();
            case SqlNodeList list -> list;
            default -> List.of();
          };
      children.stream().filter(Objects::nonNull).forEach(pending::push);
    }
    return false;
  }

  @Override
  public List<Expression> getKeys() {
    return keys;
  }

  @Override
  public List<Aggregate> getAggregates() {
    return aggregateBinder.getAggregates();
  }

  /** Returns the arrival time of a group's latest record. */
  Expression addLastArrivalTime() {
    return aggregateBinder.addAggregate(
        AggregateFunction.MAX, Expression.Variable.ARRIVAL_TIME, Expression.Literal.TRUE);
  }

  /** The {@link ExpressionBinder.ClauseRule} of the clauses that are evaluated on groups. */
  @Nullable Expression bindGroupNode(SqlNode node) {
    return bindGroupNode(node, _ -> false);
  }

  /** The caller binds the names that satisfy {@code isAlias}. */
  @Nullable Expression bindGroupNode(SqlNode node, Predicate<SqlNode> isAlias) {
    if (recordBinder.isAggregate(node)) {
      return aggregateBinder.bindAggregate((SqlCall) node);
    }
    Expression bound = WindowBinder.findWindowProperty(node);
    if (bound != null) {
      if (!WindowBinder.bindGroupWindow((SqlCall) node, table, recordBinder).equals(window)) {
        throw new SqlException(node, "the arguments differ from those of the window in GROUP BY");
      }
      return bound;
    }
    if (node instanceof SqlLiteral || hasGroupNode(node, isAlias)) {
      return null;
    }
    Expression value = recordBinder.bindValueOrRow(node);
    boolean isLeaf = !(node instanceof SqlCall call) || call.operandCount() == 0;
    return isLeaf || keys.contains(value) ? toGroupExpression(node, node.toString(), value) : null;
  }

  /** Returns whether a record expression has one value in a group. */
  boolean isGrouped(Expression value) {
    return keys.contains(value) || !rules.dependsOnRecord(value);
  }

  /** Returns a record expression's value in a group: it must be a key or constant in the window. */
  Expression toGroupExpression(SqlNode source, String name, Expression value) {
    int index = keys.indexOf(value);
    if (index >= 0) {
      return new GroupKeyReference(value.type(), index);
    }
    if (rules.dependsOnRecord(value)) {
      throw new SqlException(
              source, "column " + name + " must be in GROUP BY or inside an aggregate")
          .withUnknownName(QueryBinder.GROUP_KEY_NAME);
    }
    return value;
  }
}
