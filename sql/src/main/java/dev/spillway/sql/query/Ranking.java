package dev.spillway.sql.query;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.AggregateReference;
import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.Expression.GroupKeyReference;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.RankFunction;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.Window;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.ExpressionBinder;
import dev.spillway.sql.function.BuiltinFunctions;
import dev.spillway.sql.function.Expressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/** A {@code ROW_NUMBER() OVER (...)} or a rank on the groups of a window. See {@link TopK}. */
record Ranking(
    SqlNode source,
    RankFunction function,
    List<Integer> partitionKeys,
    List<SortKey> sortKeys,
    int orderKeyCount) {
  static final int MAX_LIMIT = 100_000;

  static Ranking bind(
      SqlCall over, ExpressionBinder groupBinder, Window viewWindow, List<Expression> groupKeys) {
    RankFunction function = bindFunction(over);
    SqlWindow window = getWindow(over);
    List<SortKey> sortKeys = new ArrayList<>();
    for (SqlNode item : window.getOrderList()) {
      sortKeys.add(bindSortKey(item, groupBinder));
    }
    for (int index = 0; index < groupKeys.size(); index++) {
      Expression key = new GroupKeyReference(groupKeys.get(index).type(), index);
      if (sortKeys.stream().noneMatch(sortKey -> sortKey.expression().equals(key))) {
        sortKeys.add(new SortKey(key, false, true));
      }
    }
    int orderKeyCount =
        function == RankFunction.ROW_NUMBER ? sortKeys.size() : window.getOrderList().size();
    return new Ranking(
        over,
        function,
        bindPartitionKeys(window, groupBinder, viewWindow),
        sortKeys,
        orderKeyCount);
  }

  static SqlWindow getWindow(SqlCall over) {
    if (!(over.operand(1) instanceof SqlWindow window)
        || window.getRefName() != null
        || window.getLowerBound() != null
        || window.getOrderList().isEmpty()) {
      throw new SqlException(over, "expected OVER (PARTITION BY ... ORDER BY ...) without a frame");
    }
    return window;
  }

  static RankFunction bindFunction(SqlCall over) {
    for (RankFunction function : RankFunction.values()) {
      if (over.operand(0) instanceof SqlCall call
          && BuiltinFunctions.getName(call).equals(function.name())) {
        BuiltinFunctions.checkArity(call, 0, 0);
        return function;
      }
    }
    throw new SqlException(
        over,
        "OVER supports only ROW_NUMBER(), RANK() and DENSE_RANK(); for a moving or running aggregate, GROUP BY the windows of HOP or CUMULATE");
  }

  boolean hasSameOrder(Ranking other) {
    return function == other.function
        && orderKeyCount == other.orderKeyCount
        && partitionKeys.equals(other.partitionKeys)
        && sortKeys.equals(other.sortKeys);
  }

  /** Returns whether at most one row of each partition satisfies {@code condition}. */
  boolean selectsOneRow(Expression condition) {
    return function == RankFunction.ROW_NUMBER && toTopK(condition).limit() == 1;
  }

  /** Takes the limit from the conditions that apply after ranking, and keeps the others. */
  TopK toTopK(Expression condition) {
    long limit = findLimit(condition);
    List<Expression> residual = new ArrayList<>();
    for (Expression term : Expressions.getConjuncts(condition)) {
      Bound bound = findUpperBound(term);

      if (bound == null || !bound.isEquivalent()) {
        residual.add(term);
      }
    }
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new SqlException(
          source,
          function
              + " needs a condition such as row_num <= 10, with a limit from 1 to "
              + MAX_LIMIT);
    }
    return new TopK(
        partitionKeys,
        sortKeys,
        (int) limit,
        Expressions.conjoin(residual),
        function,
        orderKeyCount);
  }

  /** Returns the highest rank that can satisfy {@code condition}, or the highest long. */
  static long findLimit(Expression condition) {
    return Expressions.getConjuncts(condition).stream()
        .map(Ranking::findUpperBound)
        .filter(Objects::nonNull)
        .mapToLong(Bound::limit)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** {@code isEquivalent} if the condition says no more than {@code row number <= limit}. */
  private record Bound(long limit, boolean isEquivalent) {}

  private static @Nullable Bound findUpperBound(Expression condition) {
    if (!(condition instanceof Call call) || !call.arguments().contains(Variable.ROW_NUMBER)) {
      return null;
    }
    List<Long> constants = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      if (argument instanceof Literal literal && literal.value() instanceof Long constant) {
        constants.add(constant);
      }
    }
    if (constants.isEmpty() || constants.size() != call.arguments().size() - 1) {
      return null;
    }
    long constant = Math.max(0, Collections.max(constants));
    boolean isRankFirst = call.arguments().getFirst() == Variable.ROW_NUMBER;
    return switch (call.function()) {
      case EQUAL, IN -> new Bound(constant, false);
      case LESS_THAN -> isRankFirst ? new Bound(constant - 1, true) : null;
      case LESS_THAN_OR_EQUAL -> isRankFirst ? new Bound(constant, true) : null;
      case GREATER_THAN -> isRankFirst ? null : new Bound(constant - 1, true);
      case GREATER_THAN_OR_EQUAL -> isRankFirst ? null : new Bound(constant, true);
      default -> null;
    };
  }

  private static List<Integer> bindPartitionKeys(
      SqlWindow window, ExpressionBinder groupBinder, Window viewWindow) {
    List<Expression> bounds = new ArrayList<>();
    List<Integer> keys = new ArrayList<>();
    for (SqlNode item : window.getPartitionList()) {
      Expression value = groupBinder.bindValue(item);
      if (value == Variable.WINDOW_START || value == Variable.WINDOW_END) {
        bounds.add(value);
      } else if (value instanceof GroupKeyReference key) {
        keys.add(key.index());
      } else if (Expressions.contains(
          value, leaf -> leaf instanceof GroupKeyReference || leaf instanceof AggregateReference)) {
        throw new SqlException(item, "PARTITION BY accepts only the window bounds and group keys");
      }
    }
    WindowBinder.checkBounds(window, "PARTITION BY", viewWindow, bounds);
    return keys.stream().distinct().toList();
  }

  /** NULL sorts lowest unless NULLS FIRST or NULLS LAST says otherwise. */
  static SortKey bindSortKey(SqlNode item, ExpressionBinder groupBinder) {
    SqlKind nullOrder = item.getKind();
    boolean hasNullOrder = nullOrder == SqlKind.NULLS_FIRST || nullOrder == SqlKind.NULLS_LAST;
    SqlNode directed = hasNullOrder ? ((SqlCall) item).operand(0) : item;
    boolean isDescending = directed.getKind() == SqlKind.DESCENDING;
    SqlNode value = isDescending ? ((SqlCall) directed).operand(0) : directed;
    if (value instanceof SqlNumericLiteral) {
      throw new SqlException(
          value, "ORDER BY in OVER does not take a column number; repeat the expression");
    }
    if (value instanceof SqlCharStringLiteral) {
      throw new SqlException(
          value, "ORDER BY " + value + " is a string; quote a name with backticks");
    }
    return new SortKey(
        groupBinder.bindValue(value),
        isDescending,
        hasNullOrder ? nullOrder == SqlKind.NULLS_FIRST : !isDescending);
  }
}
