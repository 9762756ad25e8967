package dev.spillway.engine.expression;

import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;

/** Evaluates every argument and applies a function to the rows where none failed. */
final class CallEvaluator implements Evaluator {
  private final Evaluator[] arguments;
  private final ValueVector[] argumentVectors;
  private final ValueVector result;
  private final RowFunction function;
  private final int skippedStates;

  /** If {@code propagatesNull}, a NULL argument yields NULL without a call of the function. */
  CallEvaluator(
      Evaluator[] arguments, ValueVector result, RowFunction function, boolean propagatesNull) {
    this.arguments = arguments;
    this.result = result;
    this.function = function;
    argumentVectors = getResults(arguments);
    skippedStates = propagatesNull ? ValueVector.ABSENT : ValueVector.FAILED;
  }

  static ValueVector[] getResults(Evaluator[] evaluators) {
    ValueVector[] vectors = new ValueVector[evaluators.length];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = evaluators[index].getResult();
    }
    return vectors;
  }

  @Override
  public ValueVector getResult() {
    return result;
  }

  @Override
  public ValueVector evaluate(Selection selection) {
    for (Evaluator argument : arguments) {
      argument.evaluate(selection);
    }
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      int states = 0;
      for (ValueVector vector : argumentVectors) {
        states |= vector.states[row];
      }
      if ((states & skippedStates) != 0) {
        propagateAbsence(row);
        continue;
      }
      try {
        function.apply(row);
      } catch (DataException e) {
        result.setFailure(row, e.getReason());
      }
    }
    return result;
  }

  private void propagateAbsence(int row) {
    for (ValueVector vector : argumentVectors) {
      if (vector.states[row] == ValueVector.FAILED) {
        result.setFailure(row, vector.getFailure(row));
        return;
      }
    }
    result.setNull(row);
  }
}
