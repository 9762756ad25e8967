package dev.spillway.engine.expression;

import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.Decimals;
import dev.spillway.engine.vector.ValueVector;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * Arithmetic. Exact types are computed in 64 bits, and again as BigDecimal if that would overflow.
 * The result vector checks the range. A unary function receives its operand twice.
 */
final class NumericFunctions {
  private NumericFunctions() {}

  static RowFunction bindArithmetic(
      ScalarFunction function, ValueVector left, ValueVector right, ValueVector result) {
    if (result.type.kind() == TypeKind.DOUBLE) {
      return bindDouble(function, left, right, result);
    }
    boolean hasAlignedScales =
        function == ScalarFunction.MULTIPLY
            || (left.type.scale() == result.type.scale()
                && right.type.scale() == result.type.scale());
    return row -> {
      boolean isCompact =
          hasAlignedScales && (left.states[row] | right.states[row]) == ValueVector.PRESENT;
      if (!isCompact || !tryCompactArithmetic(function, left, right, result, row)) {
        result.setDecimal(
            row, computeDecimal(function, left.getDecimal(row), right.getDecimal(row), result));
      }
    };
  }

  /** Returns false, without setting the result, if 64 bits may not suffice. */
  private static boolean tryCompactArithmetic(
      ScalarFunction function, ValueVector left, ValueVector right, ValueVector result, int row) {
    long x = left.values[row];
    long y = right.values[row];
    if (x == Long.MIN_VALUE || y == Long.MIN_VALUE) {
      return false;
    }
    switch (function) {
      case ADD, SUBTRACT -> {
        long addend = function == ScalarFunction.ADD ? y : -y;
        if (Decimals.isSumOverflow(x, addend)) {
          return false;
        }
        result.setLong(row, x + addend);
      }
      case MULTIPLY -> {
        if (Decimals.isProductOverflow(x, y)) {
          return false;
        }
        result.setDecimal(row, x * y, left.type.scale() + right.type.scale());
      }
      case DIVIDE -> {
        if (result.type.kind() == TypeKind.DECIMAL) {
          return false;
        }
        checkDivisor(y != 0);
        result.setLong(row, x / y);
      }
      case MODULO -> {
        checkDivisor(y != 0);
        result.setLong(row, x % y);
      }
      case NEGATE -> result.setLong(row, -x);
      default -> result.setLong(row, Math.abs(x));
    }
    return true;
  }

  private static BigDecimal computeDecimal(
      ScalarFunction function, BigDecimal x, BigDecimal y, ValueVector result) {
    checkDivisor(y.signum() != 0 || !isDivision(function));
    boolean isDecimal = result.type.kind() == TypeKind.DECIMAL;
    return switch (function) {
      case ADD -> x.add(y);
      case SUBTRACT -> x.subtract(y);
      case MULTIPLY -> x.multiply(y);
      case DIVIDE ->
          x.divide(y, result.type.scale(), isDecimal ? RoundingMode.HALF_UP : RoundingMode.DOWN);
      case MODULO -> x.remainder(y);
      case NEGATE -> x.negate();
      default -> x.abs();
    };
  }

  static RowFunction bindDouble(
      ScalarFunction function, ValueVector left, ValueVector right, ValueVector result) {
    return row ->
        result.setDouble(row, computeDouble(function, left.getDouble(row), right.getDouble(row)));
  }

  /** Uses StrictMath, so that every machine computes the same bits. */
  private static double computeDouble(ScalarFunction function, double x, double y) {
    checkDivisor(y != 0 || !isDivision(function));
    return switch (function) {
      case ADD -> x + y;
      case SUBTRACT -> x - y;
      case MULTIPLY -> x * y;
      case DIVIDE -> x / y;
      case MODULO -> x % y;
      case NEGATE -> -x;
      case ABS -> Math.abs(x);
      case FLOOR -> Math.floor(x);
      case CEIL -> Math.ceil(x);
      case POWER -> StrictMath.pow(x, y);
      case SQRT -> StrictMath.sqrt(x);
      case EXP -> StrictMath.exp(x);
      case LN -> StrictMath.log(x);
      case LOG10 -> StrictMath.log10(x);
      case LOG -> computeLogarithm(x, y);
      default -> throw new IllegalArgumentException(function + " is not a DOUBLE function");
    };
  }

  /** A quotient of two logarithms can miss an integer, which FLOOR or CEIL would then change. */
  private static double computeLogarithm(double base, double value) {
    checkDivisor(base != 1);
    if (base <= 0) {
      throw new DataException("the base of a logarithm is " + base + ", but must be positive");
    }
    double quotient =
        base == 10 ? StrictMath.log10(value) : StrictMath.log(value) / StrictMath.log(base);
    double exponent = Math.rint(quotient);
    // A base such as 0.1 is inexact, and so are its powers.
    double tolerance = base == Math.rint(base) ? 0 : Math.abs(exponent) * Math.ulp(value);
    return Math.abs(StrictMath.pow(base, exponent) - value) <= tolerance ? exponent : quotient;
  }

  static RowFunction bindRounding(
      ScalarFunction function, ValueVector[] arguments, ValueVector result) {
    ValueVector value = arguments[0];
    int digitCount = arguments.length > 1 ? (int) arguments[1].values[0] : 0;
    RoundingMode mode =
        switch (function) {
          case FLOOR -> RoundingMode.FLOOR;
          case CEIL -> RoundingMode.CEILING;
          case ROUND -> RoundingMode.HALF_UP;
          default -> RoundingMode.DOWN;
        };
    if (value.type.kind() != TypeKind.DOUBLE) {
      return row -> result.setDecimal(row, value.getDecimal(row).setScale(digitCount, mode));
    }
    if (arguments.length == 1) {
      return bindDouble(function, value, value, result);
    }
    // Rounds the shortest decimal that identifies the double, which is the number that users see.
    return row ->
        result.setDouble(
            row, BigDecimal.valueOf(value.getDouble(row)).setScale(digitCount, mode).doubleValue());
  }

  private static boolean isDivision(ScalarFunction function) {
    return function == ScalarFunction.DIVIDE || function == ScalarFunction.MODULO;
  }

  private static void checkDivisor(boolean isValid) {
    if (!isValid) {
      throw new DataException("division by zero");
    }
  }
}
