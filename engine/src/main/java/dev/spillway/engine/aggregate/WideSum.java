package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.math.BigInteger;

/**
 * An exact integer sum of any size, in digits of 32 bits. It stores only the range of digits that
 * its terms have reached, each in a long, so an addition needs no carry and no allocation. Writing
 * it propagates the carries, and 2^31 terms may be added between two writes.
 */
final class WideSum {
  private static final int DIGIT_BITS = 32;
  private static final long DIGIT_MASK = 0xFFFF_FFFFL;

  /** The square of a double has at most 4,196 bits, and the sum of 2^64 of them 64 more. */
  private static final int MAX_DIGIT_COUNT = 140;

  private static final int OBJECT_BYTES = 40;
  private static final long[] NO_DIGITS = {};

  private long[] digits = NO_DIGITS;

  /** The position of {@code digits[0]} in the whole number. */
  private int lowestDigit;

  long getMemoryBytes() {
    return OBJECT_BYTES + 8L * digits.length;
  }

  /** Adds the unsigned {@code magnitude} times 2^{@code shift}, with a {@code sign} of 1 or -1. */
  void addMagnitude(long magnitude, int shift, int sign) {
    int position = shift / DIGIT_BITS;
    int bitShift = shift % DIGIT_BITS;
    long rest = magnitude >>> (DIGIT_BITS - bitShift);
    addDigit(position, sign * ((magnitude << bitShift) & DIGIT_MASK));
    addDigit(position + 1, sign * (rest & DIGIT_MASK));
    addDigit(position + 2, sign * (rest >>> DIGIT_BITS));
  }

  void addInteger(BigInteger value) {
    BigInteger magnitude = value.abs();
    for (int shift = 0; shift < magnitude.bitLength(); shift += Long.SIZE) {
      addMagnitude(magnitude.shiftRight(shift).longValue(), shift, value.signum());
    }
  }

  private void addDigit(int position, long value) {
    if (value == 0) {
      return;
    }
    if (position < lowestDigit || position >= lowestDigit + digits.length) {
      extendTo(position);
    }
    digits[position - lowestDigit] += value;
  }

  private void extendTo(int position) {
    int oldLowest = digits.length == 0 ? position : lowestDigit;
    lowestDigit = Math.min(oldLowest, position);
    long[] extended = new long[Math.max(oldLowest + digits.length, position + 1) - lowestDigit];
    System.arraycopy(digits, 0, extended, oldLowest - lowestDigit, digits.length);
    digits = extended;
  }

  /** Writes the position of the lowest digit, and the digits from there, each a signed int. */
  void writeTo(WireWriter writer) {
    for (int index = 0; index < digits.length; index++) {
      long carry = (digits[index] - (int) digits[index]) >> DIGIT_BITS;
      digits[index] = (int) digits[index];
      addDigit(lowestDigit + index + 1, carry);
    }
    writer.writeVarInt(lowestDigit).writeVarInt(digits.length);
    for (long digit : digits) {
      writer.writeSignedVarLong(digit);
    }
  }

  /** Adds a sum that {@link #writeTo} has written. */
  void addFrom(WireReader reader) {
    int position = reader.readVarInt();
    int count = reader.readCount();
    if (position < 0 || position > MAX_DIGIT_COUNT - count) {
      throw new FormatException("a sum has " + count + " digits from position " + position);
    }
    for (int index = 0; index < count; index++) {
      addDigit(position + index, reader.readSignedVarLong());
    }
  }

  /** Returns the number of low bits that are known to be 0. */
  int getShift() {
    return DIGIT_BITS * lowestDigit;
  }

  /** Returns the sum divided by 2^{@link #getShift}. */
  BigInteger getSignificand() {
    BigInteger sum = BigInteger.ZERO;
    for (int index = digits.length - 1; index >= 0; index--) {
      sum = sum.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(digits[index]));
    }
    return sum;
  }
}
