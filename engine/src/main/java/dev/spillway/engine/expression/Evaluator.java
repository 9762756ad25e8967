package dev.spillway.engine.expression;

import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;

/** A compiled expression. A failure is a state of the row's result, never an exception. */
public interface Evaluator {
  /** Returns the vector that {@link #evaluate} fills. It is always the same one. */
  ValueVector getResult();

  /**
   * Computes the selected rows, leaves the others and the selection alone, and returns the result.
   */
  ValueVector evaluate(Selection selection);
}
