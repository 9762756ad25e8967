package dev.spillway.engine.expression;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;

/**
 * Reads an aggregate that may be a {@link ValueVector#setSum sum}, and fails if it exceeds the
 * precision of its type. A dividend needs no such check, so AVG fails only if its result overflows.
 */
final class SumEvaluator implements Evaluator {
  private final ValueVector sums;
  private final ValueVector result;

  SumEvaluator(ValueVector sums) {
    this.sums = sums;
    result = new ValueVector(sums.type, sums.arena, sums.values.length);
  }

  static boolean mayBeSum(Expression expression) {
    return expression instanceof Expression.AggregateReference && expression.type().canBeWide();
  }

  static boolean isDividend(Expression parent, int argumentIndex) {
    return argumentIndex == 0
        && parent instanceof Expression.Call call
        && call.function() == ScalarFunction.DIVIDE;
  }

  @Override
  public ValueVector getResult() {
    return result;
  }

  @Override
  public ValueVector evaluate(Selection selection) {
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      result.copyRow(row, sums);
      if (sums.states[row] == ValueVector.WIDE) {
        try {
          result.checkPrecision(sums.getDecimal(row));
        } catch (DataException e) {
          result.setFailure(row, e.getReason());
        }
      }
    }
    return result;
  }
}
