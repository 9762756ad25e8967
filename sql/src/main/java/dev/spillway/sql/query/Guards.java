package dev.spillway.sql.query;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.function.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The rule by which the planner moves and splits conditions: <em>an expression that {@link #canFail
 * can fail} runs only on the rows that the query's earlier conditions have passed</em>.
 *
 * <ul>
 *   <li>To exclude rows earlier, a condition stays where it is, and a copy that never fails runs
 *       first: {@link #copyConditions}. For example, {@code JOIN p ON p.id = CAST(s AS INT) WHERE
 *       10 / n > 1} fails neither for s = 'x' with n = 20, nor for n = 0 without a match.
 *   <li>A value that an operator needs before its conditions have run takes them along: {@link
 *       #guardValue}.
 * </ul>
 */
final class Guards {
  private Guards() {}

  /**
   * Returns whether a call in {@code expression} can fail for some valid arguments. A column of the
   * wrong type and the limits on the size of a row do not count.
   */
  static boolean canFail(Expression expression) {
    return !isFailureIgnored(expression)
        && (expression instanceof Expression.UdfCall
            || (expression instanceof Expression.Call call && !isTotal(call))
            || expression.arguments().stream().anyMatch(Guards::canFail));
  }

  private static boolean isTotal(Expression.Call call) {
    return switch (call.function()) {
      case AND, OR, NOT, IS_NULL, CASE, COALESCE, GREATEST, LEAST, IN -> true;
      case EQUAL, NOT_EQUAL, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
          true;
      case CONCAT, CONCAT_WS, UPPER, LOWER, CHAR_LENGTH, SUBSTRING, LTRIM, RTRIM, REVERSE -> true;
      case POSITION, SPLIT_INDEX, STARTS_WITH, ENDS_WITH, REGEXP, REGEXP_EXTRACT -> true;
      case TRY_CAST, MD5, SHA256, EXTRACT, CARDINALITY, JSON_VALUE, LOOKUP -> true;
      case CAST -> isTotalCast(call.arguments().getFirst().type(), call.type());
      case ITEM ->
          Lookup.isColumn(call)
              || call.arguments().getFirst() instanceof Expression.AggregateReference;
      default -> false;
    };
  }

  private static boolean isTotalCast(DataType source, DataType target) {
    if (Types.isExact(source) && Types.isExact(target)) {
      DataType from = Types.toDecimal(source);
      return target.kind() == TypeKind.DECIMAL
          ? target.scale() >= from.scale()
              && target.precision() - target.scale() >= from.precision() - from.scale()
          : source.kind() == TypeKind.INT;
    }
    return target.kind() == TypeKind.STRING
        || (source.kind() != TypeKind.STRING && source.kind() != TypeKind.DOUBLE);
  }

  /** Returns a condition that never fails, and is TRUE if {@code condition} is TRUE or fails. */
  static Expression ignoreFailure(Expression condition) {
    return isFailureIgnored(condition)
        ? condition
        : Expressions.callBoolean(ScalarFunction.IS_TRUE_OR_FAILED, condition);
  }

  private static boolean isFailureIgnored(Expression condition) {
    return condition instanceof Expression.Call call
        && call.function() == ScalarFunction.IS_TRUE_OR_FAILED;
  }

  /**
   * Returns copies of those {@code terms} that satisfy {@code isAvailable}, for an earlier position
   * in the plan. A UDF can hang or end its process, so it is never copied.
   */
  static List<Expression> copyConditions(
      List<Expression> terms, Predicate<Expression> isAvailable) {
    return terms.stream()
        .filter(isAvailable)
        .filter(term -> !term.containsMatch(Expression.UdfCall.class::isInstance))
        .map(Guards::ignoreFailure)
        .toList();
  }

  /** Returns {@code value} if all {@code conditions} are TRUE, and otherwise NULL. */
  static Expression guardValue(List<Expression> conditions, Expression value) {
    return conditions.isEmpty()
        ? value
        : Expressions.selectIf(Expressions.conjoin(conditions), value);
  }

  /**
   * Returns the conjunction of {@code conditions}, which are in the order of the query. Those after
   * a lookup join also exclude a row before it is looked up, so it cannot fail in the join's key.
   */
  static Expression conjoin(List<Expression> conditions) {
    List<Expression> terms =
        new ArrayList<>(Expressions.getConjuncts(Expressions.conjoin(conditions)));
    int joinIndex = (int) terms.stream().takeWhile(term -> !Lookup.occursIn(term)).count();
    terms.addAll(
        joinIndex,
        copyConditions(terms.subList(joinIndex, terms.size()), term -> !Lookup.occursIn(term)));
    return Expressions.conjoin(terms);
  }
}
