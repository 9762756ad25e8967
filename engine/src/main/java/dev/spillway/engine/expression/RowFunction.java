package dev.spillway.engine.expression;

/** A scalar function that is bound to its argument and result vectors. */
interface RowFunction {
  /** Sets the result of {@code row}, or throws a {@code DataException}. */
  void apply(int row);
}
