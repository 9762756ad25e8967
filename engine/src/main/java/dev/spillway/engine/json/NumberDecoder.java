package dev.spillway.engine.json;

import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.Decimals;
import dev.spillway.engine.vector.ValueVector;
import java.math.BigDecimal;

/** Converts JSON numbers to column values. No exact type passes through a double. */
final class NumberDecoder {
  private static final int SIGNIFICAND_BITS = 53;

  private NumberDecoder() {}

  /** Stores the number at {@code start} in a numeric vector and returns the position after it. */
  static int decode(byte[] bytes, int start, ValueVector vector, int row) {
    TypeKind kind = vector.type.kind();
    boolean isInteger = kind == TypeKind.BIGINT || kind == TypeKind.INT;
    int end = isInteger ? tryDecodeShortInteger(bytes, start, vector, row) : start;
    return end != start ? end : decodeAnyNumber(bytes, start, vector, row);
  }

  /**
   * As {@link #decode} for the most common case: an integer from 1 to 99,999,999, which is in range
   * for an INT or BIGINT {@code vector}. Returns {@code start} for any other text.
   */
  static int tryDecodeShortInteger(byte[] bytes, int start, ValueVector vector, int row) {
    long word = Bytes.getWord(bytes, start);
    int count = JsonScanner.countDigits(word);
    if ((byte) word == '0' || count == 0 || !JsonScanner.isMemberEnd(bytes[start + count])) {
      return start;
    }
    vector.setRaw(row, parseDigits(word, count));
    return start + count;
  }

  /** Stores the number in the valid string content from {@code start} to {@code end}. */
  static void decodeQuoted(byte[] bytes, int start, int end, ValueVector vector, int row) {
    // Digits with an optional fraction, as amounts and ids are sent, need no allocation.
    int integerEnd = start + JsonScanner.countDigits(Bytes.getWord(bytes, start));
    boolean hasLeadingZero = bytes[start] == '0' && integerEnd > start + 1;
    if (integerEnd > start && !hasLeadingZero && isPlainNumber(bytes, start, end)) {
      decodeAnyNumber(bytes, start, vector, row);
      return;
    }
    String text = vector.arena.getString(JsonScanner.unescape(vector.arena, start, end)).trim();
    BigDecimal value = Decimals.parse(text);
    if (vector.type.kind() == TypeKind.DOUBLE) {
      vector.setDouble(row, value.doubleValue());
    } else {
      setExactValue(value, text, vector, row);
    }
  }

  private static boolean isPlainNumber(byte[] bytes, int start, int end) {
    int position = JsonScanner.skipDigits(bytes, start);
    boolean hasFraction =
        bytes[position] == '.' && JsonScanner.countDigits(Bytes.getWord(bytes, position + 1)) > 0;
    return (hasFraction ? JsonScanner.skipDigits(bytes, position + 1) : position) == end;
  }

  private static int decodeAnyNumber(byte[] bytes, int start, ValueVector vector, int row) {
    boolean isNegative = bytes[start] == '-';
    int integerStart = isNegative ? start + 1 : start;
    int integerEnd = JsonScanner.skipInteger(bytes, integerStart);
    int fractionEnd = JsonScanner.skipFraction(bytes, integerEnd);
    int end = JsonScanner.skipExponent(bytes, fractionEnd);
    int scale = Math.max(fractionEnd - integerEnd - 1, 0);
    int digitCount = integerEnd - integerStart + scale;
    TypeKind kind = vector.type.kind();

    if (end != fractionEnd || digitCount > Decimals.MAX_LONG_DIGITS + 1) {
      decodeText(start, end, vector, row);
      return end;
    }
    long magnitude = appendDigits(0, bytes, integerStart, integerEnd);
    if (scale > 0) {
      magnitude = appendDigits(magnitude, bytes, integerEnd + 1, fractionEnd);
    }
    if (magnitude < 0) {
      // 19 digits fit in 64 unsigned bits, so a negative magnitude is the only sign of overflow.
      decodeText(start, end, vector, row);
    } else if (kind == TypeKind.DOUBLE) {
      double value = convertToDouble(magnitude, scale);
      vector.setDouble(row, isNegative ? -value : value);
    } else if (scale > 0 && kind != TypeKind.DECIMAL) {
      decodeText(start, end, vector, row);
    } else if (kind == TypeKind.DECIMAL) {
      vector.setDecimal(row, isNegative ? -magnitude : magnitude, scale);
    } else {
      vector.setLong(row, isNegative ? -magnitude : magnitude);
    }
    return end;
  }

  /**
   * Returns the double nearest to {@code magnitude} divided by 10 to the power of {@code scale}.
   */
  private static double convertToDouble(long magnitude, int scale) {
    if (magnitude < 1L << SIGNIFICAND_BITS) {
      // Both operands are exact doubles, so the quotient is correctly rounded.
      return (double) magnitude / (double) Decimals.getPowerOfTen(scale);
    }
    // Long division by the power of 5, to two bits more than a double has. The lowest bit then
    // records any remainder, so that the conversion rounds as the exact quotient would.
    long divisor = Decimals.getPowerOfTen(scale) >> scale;
    long quotient = magnitude / divisor;
    long remainder = magnitude % divisor;
    int exponent = -scale;
    while (quotient < 1L << (SIGNIFICAND_BITS + 1)) {
      int shift = Long.numberOfLeadingZeros(quotient | divisor) - 1;
      quotient = (quotient << shift) + (remainder << shift) / divisor;
      remainder = (remainder << shift) % divisor;
      exponent -= shift;
    }
    return Math.scalb((double) (quotient | Long.signum(remainder)), exponent);
  }

  private static long appendDigits(long prefix, byte[] bytes, int start, int end) {
    long value = prefix;
    int position = start;
    for (; end - position > Long.BYTES; position += Long.BYTES) {
      value = value * 100_000_000 + parseDigits(Bytes.getWord(bytes, position), Long.BYTES);
    }
    int count = end - position;
    return value * Decimals.getPowerOfTen(count)
        + parseDigits(Bytes.getWord(bytes, position), count);
  }

  /** Converts the first 1 to 8 digits of {@code word}, by combining pairs of 1, 2 and 4 digits. */
  private static long parseDigits(long word, int count) {
    long digits = (word & 0x0F0F0F0F0F0F0F0FL) << (Long.SIZE - Byte.SIZE * count);
    long pairs = ((digits * (1 + (10 << 8))) >>> 8) & 0x00FF00FF00FF00FFL;
    long quadruples = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000FFFF0000FFFFL;
    return (quadruples * (1 + (10_000L << 32))) >>> 32;
  }

  private static void decodeText(int start, int end, ValueVector vector, int row) {
    String text = vector.arena.getString(ByteArena.createSlice(start, end - start));
    if (vector.type.kind() == TypeKind.DOUBLE) {
      vector.setDouble(row, Double.parseDouble(text));
    } else {
      setExactValue(Decimals.parse(text), text, vector, row);
    }
  }

  private static void setExactValue(BigDecimal value, String text, ValueVector vector, int row) {
    vector.setDecimal(row, value);
    if (vector.type.kind() != TypeKind.DECIMAL && vector.getDecimal(row).compareTo(value) != 0) {
      throw new DataException("expected " + vector.type + ", found the fraction " + text);
    }
  }
}
