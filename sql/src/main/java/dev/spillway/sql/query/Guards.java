package dev.spillway.sql.query;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.sql.function.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The rule by which the planner moves and splits conditions: <em>an expression that {@link
 * Failures#canFail can fail} runs only on the rows that the query's earlier conditions have
 * passed</em>.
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

  /** Returns a condition that never fails, and is TRUE if {@code condition} is TRUE or fails. */
  static Expression ignoreFailure(Expression condition) {
    return Failures.isIgnored(condition)
        ? condition
        : Expressions.callBoolean(ScalarFunction.IS_TRUE_OR_FAILED, condition);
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
