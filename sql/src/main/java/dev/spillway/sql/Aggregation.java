package dev.spillway.sql;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.AggregateReference;
import dev.spillway.engine.plan.Expression.GroupKeyReference;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** The GROUP BY of a view. It collects the aggregates as the clauses above it are bound. */
public final class Aggregation {
  private static final Set<String> FUNCTION_NAMES = Set.of("COUNT", "SUM", "MIN", "MAX", "AVG");

  private final ExpressionBinder recordBinder;
  private final long windowMillis;
  private final List<Expression> keys = new ArrayList<>();
  private final List<Aggregate> aggregates = new ArrayList<>();

  /** {@code groupExpressions} may include the window bounds, which are not keys. */
  Aggregation(ExpressionBinder recordBinder, long windowMillis, List<Expression> groupExpressions) {
    this.recordBinder = recordBinder;
    this.windowMillis = windowMillis;
    groupExpressions.stream().filter(Expressions::dependsOnRecord).distinct().forEach(keys::add);
  }

  static boolean isAggregateName(String name) {
    return FUNCTION_NAMES.contains(name);
  }

  static boolean isAggregate(SqlNode node) {
    return node instanceof SqlCall call
        && (call.getKind() == SqlKind.FILTER || isAggregateName(ExpressionBinder.getName(call)));
  }

  /** Returns whether {@code root} has a call that can only be evaluated on a group, or an alias. */
  private static boolean hasGroupNode(SqlNode root, Predicate<SqlNode> isAlias) {
    Deque<SqlNode> pending = new ArrayDeque<>(List.of(root));
    while (!pending.isEmpty()) {
      SqlNode node = pending.pop();
      if (isAggregate(node)
          || node.getKind() == SqlKind.OVER
          || findWindowBound(node) != null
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

  List<Expression> getKeys() {
    return keys;
  }

  List<Aggregate> getAggregates() {
    return aggregates;
  }

  /** The {@link ExpressionBinder.ClauseRule} of the clauses that are evaluated on groups. */
  @Nullable Expression bindGroupNode(SqlNode node) {
    return bindGroupNode(node, _ -> false);
  }

  /** The caller binds the names that satisfy {@code isAlias}. */
  @Nullable Expression bindGroupNode(SqlNode node, Predicate<SqlNode> isAlias) {
    if (isAggregate(node)) {
      return bindAggregate((SqlCall) node);
    }
    Variable bound = findWindowBound(node);
    if (bound != null) {
      if (WindowBinder.bindGroupWindow((SqlCall) node, recordBinder) != windowMillis) {
        throw new SqlException(node, "the interval differs from the window size in GROUP BY");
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
    return keys.contains(value) || !Expressions.dependsOnRecord(value);
  }

  /** Returns a record expression's value in a group: it must be a key or constant in the window. */
  Expression toGroupExpression(SqlNode source, String name, Expression value) {
    int index = keys.indexOf(value);
    if (index >= 0) {
      return new GroupKeyReference(value.type(), index);
    }
    if (Expressions.dependsOnRecord(value)) {
      throw new SqlException(
              source, "column " + name + " must be in GROUP BY or inside an aggregate")
          .withUnknownName(QueryBinder.GROUP_KEY_NAME);
    }
    return value;
  }

  private static @Nullable Variable findWindowBound(SqlNode node) {
    return switch (node instanceof SqlCall call ? ExpressionBinder.getName(call) : "") {
      case "TUMBLE_START" -> Variable.WINDOW_START;
      case "TUMBLE_END" -> Variable.WINDOW_END;
      default -> null;
    };
  }

  private Expression bindAggregate(SqlCall node) {
    boolean hasFilter = node.getKind() == SqlKind.FILTER;
    Expression filter =
        hasFilter ? recordBinder.bindCondition("FILTER", node.operand(1)) : Literal.TRUE;
    SqlCall call = hasFilter ? node.operand(0) : node;
    String name = ExpressionBinder.getName(call);
    if (!isAggregateName(name)) {
      throw new SqlException(call, "FILTER needs COUNT, SUM, MIN, MAX or AVG, but follows " + name);
    }
    SqlLiteral quantifier = call.getFunctionQuantifier();
    if (quantifier != null && quantifier.toString().equals("DISTINCT")) {
      throw new SqlException(call, name + "(DISTINCT ...) is not supported");
    }
    BuiltinFunctions.checkArity(call, 1, 1);
    if (name.equals("COUNT")
        && call.operand(0) instanceof SqlIdentifier star
        && star.names.equals(List.of(""))) {
      return addAggregate(AggregateFunction.COUNT, Literal.TRUE, filter);
    }
    Arguments arguments = recordBinder.bindArguments(name, call.getOperandList());
    return switch (name) {
      case "AVG" -> bindAverage(arguments.getNumber(0), filter);
      case "SUM" -> addAggregate(AggregateFunction.SUM, arguments.getNumber(0), filter);
      default -> addAggregate(AggregateFunction.valueOf(name), arguments.getValue(0), filter);
    };
  }

  /** The scale that a division or multiplication derives can leave a sum no integer digits. */
  private static Expression limitSummandScale(Expression summand) {
    return hasDerivedScale(summand)
        ? Expressions.cast(summand, Types.getSummandType(summand.type()))
        : summand;
  }

  private static boolean hasDerivedScale(Expression value) {
    return value instanceof Expression.Call call
        && call.type().kind() == TypeKind.DECIMAL
        && call.function() != ScalarFunction.CAST
        && call.function() != ScalarFunction.TRY_CAST
        && call.function() != ScalarFunction.ITEM;
  }

  /** The sum is NULL exactly when the count is 0, so the division cannot fail. */
  private Expression bindAverage(Expression argument, Expression filter) {
    Expression sum = addAggregate(AggregateFunction.SUM, argument, filter);
    Expression count = addAggregate(AggregateFunction.COUNT, argument, filter);
    DataType type = Types.getAverageType(sum.type());
    DataType countType = type.kind() == TypeKind.DOUBLE ? type : Types.toDecimal(count.type());
    return Expressions.call(
        type,
        ScalarFunction.DIVIDE,
        Expressions.cast(sum, Types.toDecimal(sum.type())),
        Expressions.cast(count, countType));
  }

  private Expression addAggregate(
      AggregateFunction function, Expression argument, Expression filter) {
    Aggregate aggregate = createAggregate(function, argument, filter);
    if (!aggregates.contains(aggregate)) {
      aggregates.add(aggregate);
    }
    return new AggregateReference(aggregate.type(), aggregates.indexOf(aggregate));
  }

  public static Aggregate createAggregate(
      AggregateFunction function, Expression argument, Expression filter) {
    Expression input = function == AggregateFunction.SUM ? limitSummandScale(argument) : argument;
    DataType type =
        switch (function) {
          case COUNT -> DataType.BIGINT;
          case SUM -> Types.getSumType(input.type());
          case MIN, MAX -> input.type();
        };
    return new Aggregate(function, input, filter, type);
  }
}
