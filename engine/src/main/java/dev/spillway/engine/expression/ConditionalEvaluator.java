package dev.spillway.engine.expression;

import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;

/**
 * AND, OR, CASE and COALESCE. Each argument is evaluated only for the rows that earlier ones left
 * undecided, so a skipped branch neither fails nor calls a UDF. IS_TRUE_OR_FAILED is here because
 * it alone yields a value for a failed argument.
 */
final class ConditionalEvaluator implements Evaluator {
  private final ScalarFunction function;
  private final Demand demand;
  private final Evaluator[] arguments;
  private final ValueVector result;
  private final Selection undecided;
  private final Selection branchRows;

  ConditionalEvaluator(
      ScalarFunction function, Demand demand, Evaluator[] arguments, ValueVector result) {
    this.demand = demand;
    this.function = function;
    this.arguments = arguments;
    this.result = result;
    undecided = new Selection(result.values.length);
    branchRows = new Selection(result.values.length);
  }

  @Override
  public ValueVector getResult() {
    return result;
  }

  @Override
  public ValueVector evaluate(Selection selection) {
    undecided.copyFrom(selection);
    switch (function) {
      case AND -> evaluateLogic(0, demand == Demand.IS_TRUE);
      case OR -> evaluateLogic(1, demand == Demand.IS_FALSE);
      case CASE -> evaluateCase();
      case IS_TRUE_OR_FAILED -> evaluateTrueOrFailed();
      default -> evaluateCoalesce();
    }
    return result;
  }

  private void evaluateLogic(long decidingValue, boolean isNullDeciding) {
    for (int index = 0; index < undecided.count; index++) {
      result.setRaw(undecided.rows[index], 1 - decidingValue);
    }
    for (Evaluator argument : arguments) {
      ValueVector operand = argument.evaluate(undecided);
      int keptCount = 0;
      for (int index = 0; index < undecided.count; index++) {
        int row = undecided.rows[index];
        boolean isNull = operand.states[row] == ValueVector.NULL;
        if (isNull) {
          result.setNull(row);
        }
        if ((isNull && !isNullDeciding)
            || (!operand.isAbsent(row) && operand.values[row] != decidingValue)) {
          undecided.rows[keptCount++] = row;
        } else {
          result.copyRow(row, operand);
        }
      }
      undecided.count = keptCount;
    }
  }

  private void evaluateTrueOrFailed() {
    ValueVector operand = arguments[0].evaluate(undecided);
    for (int index = 0; index < undecided.count; index++) {
      int row = undecided.rows[index];
      result.setBoolean(row, operand.states[row] == ValueVector.FAILED || operand.isTrue(row));
    }
  }

  private void evaluateCase() {
    for (int branch = 0; branch + 1 < arguments.length; branch += 2) {
      ValueVector condition = arguments[branch].evaluate(undecided);
      branchRows.selectTrue(undecided, condition);
      int keptCount = 0;
      for (int index = 0; index < undecided.count; index++) {
        int row = undecided.rows[index];
        if (condition.states[row] == ValueVector.FAILED) {
          result.setFailure(row, condition.getFailure(row));
        } else if (!condition.isTrue(row)) {
          undecided.rows[keptCount++] = row;
        }
      }
      undecided.count = keptCount;
      copyBranch(arguments[branch + 1], branchRows);
    }
    copyBranch(arguments[arguments.length - 1], undecided);
  }

  private void evaluateCoalesce() {
    for (Evaluator argument : arguments) {
      copyBranch(argument, undecided);
      int keptCount = 0;
      for (int index = 0; index < undecided.count; index++) {
        if (result.states[undecided.rows[index]] == ValueVector.NULL) {
          undecided.rows[keptCount++] = undecided.rows[index];
        }
      }
      undecided.count = keptCount;
    }
  }

  private void copyBranch(Evaluator branch, Selection selection) {
    ValueVector value = branch.evaluate(selection);
    for (int index = 0; index < selection.count; index++) {
      result.copyRow(selection.rows[index], value);
    }
  }
}
