package dev.spillway.engine.expression;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;
import java.util.List;

/** The functions that compare values of one type, or exact numbers of any types. */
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
    ValueVector[] candidates = new ValueVector[literals.size()];
    for (int index = 0; index < candidates.length; index++) {
      candidates[index] = new ValueVector(literals.get(index).type(), value.arena, 1);
      candidates[index].setObject(0, ((Expression.Literal) literals.get(index)).value());
    }
    Arrays.sort(candidates, (left, right) -> compare(left, 0, right, 0));
    return row -> result.setBoolean(row, containsValue(candidates, value, row));
  }

  private static boolean containsValue(ValueVector[] candidates, ValueVector value, int row) {
    int low = 0;
    int high = candidates.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int comparison = compare(value, row, candidates[middle], 0);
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
    if ((left.states[leftRow] | right.states[rightRow]) == ValueVector.WIDE
        || left.type.scale() != right.type.scale()) {
      return left.getDecimal(leftRow).compareTo(right.getDecimal(rightRow));
    }
    return Long.compare(
        KeyEncoding.toSortable(left.type, leftValue),
        KeyEncoding.toSortable(left.type, rightValue));
  }
}
