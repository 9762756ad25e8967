package dev.spillway.engine.expression;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.util.List;
import java.util.function.Function;

/** Passes a string on, and fails one that is longer than its {@link LengthBound}. */
final class LengthCheck implements RowFunction {
  private final ValueVector value;
  private final ValueVector result;
  private final double constantBytes;
  private final ValueVector[] inputs;
  private final double[] factors;

  LengthCheck(
      LengthBound bound,
      Function<Expression, ValueVector> inputVectors,
      ValueVector value,
      ValueVector result) {
    this.value = value;
    this.result = result;
    constantBytes = bound.constantBytes();
    List<Expression> references = List.copyOf(bound.factorByInput().keySet());
    inputs = references.stream().map(inputVectors).toArray(ValueVector[]::new);
    factors =
        references.stream()
            .mapToDouble(input -> bound.factorByInput().getOrDefault(input, 0.0))
            .toArray();
  }

  @Override
  public void apply(int row) {
    long maxBytes = (int) constantBytes;
    for (int index = 0; index < inputs.length; index++) {
      if (!inputs[index].isAbsent(row)) {
        maxBytes += (int) (factors[index] * ByteArena.getLength(inputs[index].values[row]));
      }
    }
    int byteCount = ByteArena.getLength(value.values[row]);
    if (byteCount > maxBytes) {
      throw new DataException(
          "the computed string has "
              + byteCount
              + " bytes, above its limit of "
              + maxBytes
              + "; declare a higher limit with LEFT(expression, length)");
    }
    result.copyRow(row, value);
  }
}
