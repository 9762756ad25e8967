package dev.spillway.engine.expression;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The functions that compare values of one type. */
final class Comparisons {
  private static final int LESS = 1;
  private static final int EQUAL = 2;
  private static final int GREATER = 4;

  private Comparisons() {}

  static RowFunction bindOperator(
      ScalarFunction operator, ValueVector left, ValueVector right, ValueVector result) {
    int acceptedOutcomes =
        switch (operator) {
          case EQUAL -> EQUAL;
          case NOT_EQUAL -> LESS | GREATER;
          case LESS_THAN -> LESS;
          case LESS_THAN_OR_EQUAL -> LESS | EQUAL;
          case GREATER_THAN -> GREATER;
          default -> GREATER | EQUAL;
        };
    boolean isEquality = operator == ScalarFunction.EQUAL;
    if (left.type.kind() == TypeKind.STRING
        && (isEquality || operator == ScalarFunction.NOT_EQUAL)) {
      return row ->
          result.setBoolean(
              row, left.arena.isSameText(left.values[row], right.values[row]) == isEquality);
    }
    return row ->
        result.setRaw(
            row, (acceptedOutcomes >> (Integer.signum(compare(left, row, right, row)) + 1)) & 1);
  }

  /** Binds a binary search over the call's literals. */
  static RowFunction bindIn(Expression.Call call, ValueVector value, ValueVector result) {
    List<Expression> literals = call.arguments().subList(1, call.arguments().size());
    ValueVector candidates = new ValueVector(value.type, value.arena, literals.size());
    for (int index = 0; index < literals.size(); index++) {
      candidates.setObject(index, ((Expression.Literal) literals.get(index)).value());
    }
    int[] order =
        IntStream.range(0, literals.size())
            .boxed()
            .sorted((left, right) -> compare(candidates, left, candidates, right))
            .mapToInt(Integer::intValue)
            .toArray();
    return row -> result.setBoolean(row, containsValue(candidates, order, value, row));
  }

  private static boolean containsValue(
      ValueVector candidates, int[] order, ValueVector value, int row) {
    int low = 0;
    int high = order.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int comparison = compare(value, row, candidates, order[middle]);
      if (comparison == 0) {
        return true;
      } else if (comparison < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return false;
  }

  /** Binds GREATEST for {@code direction} 1 and LEAST for -1. */
  static RowFunction bindExtreme(int direction, ValueVector[] arguments, ValueVector result) {
    return row -> {
      ValueVector best = arguments[0];
      for (ValueVector argument : arguments) {
        if (Integer.signum(compare(argument, row, best, row)) == direction) {
          best = argument;
        }
      }
      result.copyRow(row, best);
    };
  }

  static int compare(ValueVector left, int leftRow, ValueVector right, int rightRow) {
    long leftValue = left.values[leftRow];
    long rightValue = right.values[rightRow];
    if (left.type.kind() == TypeKind.STRING) {
      byte[] bytes = left.arena.getArray();
      int leftOffset = ByteArena.getOffset(leftValue);
      int rightOffset = ByteArena.getOffset(rightValue);
      return Arrays.compareUnsigned(
          bytes,
          leftOffset,
          leftOffset + ByteArena.getLength(leftValue),
          bytes,
          rightOffset,
          rightOffset + ByteArena.getLength(rightValue));
    }
    if ((left.states[leftRow] | right.states[rightRow]) == ValueVector.WIDE) {
      return left.getUnscaled(leftRow).compareTo(right.getUnscaled(rightRow));
    }
    return Long.compare(
        KeyEncoding.toSortable(left.type, leftValue),
        KeyEncoding.toSortable(left.type, rightValue));
  }
}
