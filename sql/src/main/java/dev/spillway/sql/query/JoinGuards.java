package dev.spillway.sql.query;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.sql.function.Expressions;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets the conditions after a lookup join exclude a row before it is looked up. That saves the
 * lookup, and the row cannot fail in the join's key.
 *
 * <p>Such a condition cannot simply move, because the join can be its guard in turn. So a copy that
 * never fails runs first. For example, {@code JOIN p ON p.id = CAST(s AS INT) WHERE 10 / n > 1}
 * fails neither for s = 'x' with n = 20, nor for n = 0 without a match.
 */
final class JoinGuards {
  private JoinGuards() {}

  /** Returns the conjunction of {@code conditions}, which are in the order of the query. */
  static Expression conjoin(List<Expression> conditions) {
    List<Expression> terms =
        new ArrayList<>(Expressions.getConjuncts(Expressions.conjoin(conditions)));
    int joinIndex = (int) terms.stream().takeWhile(term -> !Lookup.occursIn(term)).count();
    // A UDF can hang or end its process, so it gets only the rows that the join has passed.
    List<Expression> guards =
        terms.subList(joinIndex, terms.size()).stream()
            .filter(term -> !Lookup.occursIn(term))
            .filter(term -> !term.containsMatch(Expression.UdfCall.class::isInstance))
            .map(term -> Expressions.callBoolean(ScalarFunction.IS_TRUE_OR_FAILED, term))
            .toList();
    terms.addAll(joinIndex, guards);
    return Expressions.conjoin(terms);
  }
}
