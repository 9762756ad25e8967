package dev.spillway.engine.vector;

import dev.spillway.engine.plan.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Arithmetic on unscaled decimal values. */
public final class Decimals {
  /** Every decimal of this precision fits in a long. */
  public static final int MAX_LONG_DIGITS = DataType.MAX_LONG_PRECISION;

  /** Parsing is quadratic in the length, so longer numbers are refused. */
  public static final int MAX_TEXT_LENGTH = 1000;

  private static final long[] POWERS_OF_TEN = new long[MAX_LONG_DIGITS + 1];

  static {
    POWERS_OF_TEN[0] = 1;
    for (int exponent = 1; exponent <= MAX_LONG_DIGITS; exponent++) {
      POWERS_OF_TEN[exponent] = POWERS_OF_TEN[exponent - 1] * 10;
    }
  }

  private Decimals() {}

  /** Requires an {@code exponent} from 0 to {@link #MAX_LONG_DIGITS}. */
  public static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  public static boolean isProductOverflow(long left, long right) {
    return Math.multiplyHigh(left, right) != (left * right) >> 63;
  }

  public static boolean isSumOverflow(long left, long right) {
    long sum = left + right;
    return ((left ^ sum) & (right ^ sum)) < 0;
  }

  /** Divides by 10 to the power of {@code digitCount} (1 to 18), rounding half away from zero. */
  public static long roundOffDigits(long value, int digitCount) {
    long divisor = POWERS_OF_TEN[digitCount];
    return value / divisor + (Math.abs(value % divisor) >= divisor / 2 ? Long.signum(value) : 0);
  }

  public static BigDecimal parse(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new DataException("number is longer than " + MAX_TEXT_LENGTH + " characters");
    }
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException e) {
      throw new DataException("'" + text + "' is not a number");
    }
  }

  /** As {@link BigDecimal#setScale}, but quick for exponents such as 1e999999999. */
  public static BigDecimal rescale(BigDecimal value, int scale, RoundingMode mode) {
    long integerDigitCount = (long) value.precision() - value.scale();
    if (value.signum() == 0) {
      return BigDecimal.valueOf(0, scale);
    }
    if (integerDigitCount > DataType.MAX_PRECISION) {
      throw new DataException("number has more than " + DataType.MAX_PRECISION + " digits");
    }
    int tinyScale = DataType.MAX_PRECISION + 2;
    boolean isTiny = integerDigitCount < -tinyScale;
    return (isTiny ? BigDecimal.valueOf(value.signum(), tinyScale) : value).setScale(scale, mode);
  }
}
