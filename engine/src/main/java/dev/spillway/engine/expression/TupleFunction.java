package dev.spillway.engine.expression;

import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.ValueVector;

/** Implements {@link dev.spillway.engine.plan.ScalarFunction#TUPLE}. */
final class TupleFunction implements RowFunction {
  private final ValueVector[] arguments;
  private final ValueVector result;
  private final ByteArena encoded = new ByteArena(64);

  TupleFunction(ValueVector[] arguments, ValueVector result) {
    this.arguments = arguments;
    this.result = result;
  }

  @Override
  public void apply(int row) {
    encoded.setSize(0);
    for (ValueVector argument : arguments) {
      KeyEncoding.append(encoded, argument, row);
    }
    result.setRaw(row, result.arena.append(encoded, encoded.getSliceFrom(0)));
    encoded.clearAndTrim();
  }
}
