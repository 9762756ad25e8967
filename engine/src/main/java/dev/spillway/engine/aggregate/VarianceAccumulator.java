package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * VAR_POP and VAR_SAMP, from the exact sums of the values and of their squares. The result is
 * rounded once, so it depends neither on the order of merging nor on the size of the mean.
 */
final class VarianceAccumulator implements Accumulator {
  private static final int FRACTION_BITS = 52;

  /** A double is summed as a multiple of the smallest subnormal, which has this exponent. */
  private static final int LOWEST_EXPONENT = -1074;

  /** The bits of a quotient, which exceed those of a double enough for correct rounding. */
  private static final int QUOTIENT_BITS = 64;

  private final DataType argumentType;
  private final boolean isSample;

  /** Null for a group without input. */
  private @Nullable Moments[] momentsByGroup = {};

  private long momentBytes;

  private static final class Moments {
    static final int OBJECT_BYTES = 32;

    final WideSum sum = new WideSum();
    final WideSum squareSum = new WideSum();
    long count;

    /** The memory that {@link #momentBytes} includes for this object. */
    int countedBytes;

    /** Adds the unsigned {@code magnitude} times 2^{@code shift}, with {@code sign}. */
    void addValue(long magnitude, int shift, int sign) {
      sum.addMagnitude(magnitude, shift, sign);
      squareSum.addMagnitude(magnitude * magnitude, 2 * shift, 1);
      squareSum.addMagnitude(
          Math.unsignedMultiplyHigh(magnitude, magnitude), 2 * shift + Long.SIZE, 1);
    }

    void addFrom(WireReader reader, long addedCount) {
      count += addedCount;
      sum.addFrom(reader);
      squareSum.addFrom(reader);
    }
  }

  VarianceAccumulator(DataType argumentType, boolean isSample) {
    this.argumentType = argumentType;
    this.isSample = isSample;
  }

  @Override
  public void grow(int capacity) {
    momentsByGroup = Arrays.copyOf(momentsByGroup, capacity);
  }

  @Override
  public long getMemoryBytes() {
    return 4L * momentsByGroup.length + momentBytes;
  }

  @Override
  public void clear(int group) {
    Moments moments = momentsByGroup[group];
    momentBytes -= moments == null ? 0 : moments.countedBytes;
    momentsByGroup[group] = null;
  }

  @Override
  public void addRows(ValueVector input, Selection selection, int[] groupByRow) {
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      if (!input.isAbsent(row)) {
        Moments moments = getOrCreateMoments(groupByRow[row]);
        addRow(moments, input, row);
        updateMemoryBytes(moments);
      }
    }
  }

  private void addRow(Moments moments, ValueVector input, int row) {
    long value = input.values[row];
    int sign = value < 0 ? -1 : 1;
    moments.count++;
    if (input.states[row] == ValueVector.WIDE) {
      BigInteger unscaled = input.getUnscaled(row);
      moments.sum.addInteger(unscaled);
      moments.squareSum.addInteger(unscaled.pow(2));
    } else if (argumentType.kind() == TypeKind.DOUBLE) {
      int biasedExponent = (int) (value >>> FRACTION_BITS) & 0x7FF;
      long leadingBit = biasedExponent == 0 ? 0 : 1L << FRACTION_BITS;
      long fraction = value & ((1L << FRACTION_BITS) - 1);
      moments.addValue(leadingBit | fraction, Math.max(biasedExponent - 1, 0), sign);
    } else {
      moments.addValue(sign * value, 0, sign);
    }
  }

  private Moments getOrCreateMoments(int group) {
    Moments moments = momentsByGroup[group];
    if (moments == null) {
      moments = new Moments();
      momentsByGroup[group] = moments;
    }
    return moments;
  }

  private void updateMemoryBytes(Moments moments) {
    long byteCount =
        Moments.OBJECT_BYTES + moments.sum.getMemoryBytes() + moments.squareSum.getMemoryBytes();
    momentBytes += byteCount - moments.countedBytes;
    moments.countedBytes = (int) byteCount;
  }

  @Override
  public void write(WireWriter writer, int[] groups) {
    for (int group : groups) {
      Moments moments = momentsByGroup[group];
      writer.writeVarLong(moments == null ? 0 : moments.count);
      if (moments != null) {
        moments.sum.writeTo(writer);
        moments.squareSum.writeTo(writer);
      }
    }
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    for (int group : groups) {
      long count = reader.readVarLong();
      if (count != 0) {
        Moments moments = getOrCreateMoments(group);
        moments.addFrom(reader, count);
        updateMemoryBytes(moments);
      }
    }
  }

  @Override
  public void validate(WireReader reader, int groupCount, DataType type) {
    Moments discarded = new Moments();
    for (int index = 0; index < groupCount; index++) {
      long count = reader.readVarLong();
      if (count < 0) {
        throw new FormatException("a variance has the invalid count " + count);
      }
      if (count > 0) {
        discarded.addFrom(reader, count);
      }
    }
  }

  @Override
  public void load(int group, ValueVector result, int row) {
    Moments moments = momentsByGroup[group];
    if (moments == null || moments.count <= (isSample ? 1 : 0)) {
      result.setNull(row);
      return;
    }
    BigInteger count = BigInteger.valueOf(moments.count);
    int shift = Math.min(moments.squareSum.getShift(), 2 * moments.sum.getShift());
    BigInteger squareSum =
        moments.squareSum.getSignificand().shiftLeft(moments.squareSum.getShift() - shift);
    BigInteger squaredSum =
        moments.sum.getSignificand().pow(2).shiftLeft(2 * moments.sum.getShift() - shift);
    BigInteger divisor =
        count
            .multiply(isSample ? count.subtract(BigInteger.ONE) : count)
            .multiply(BigInteger.TEN.pow(2 * argumentType.scale()));
    int exponent = shift + (argumentType.kind() == TypeKind.DOUBLE ? 2 * LOWEST_EXPONENT : 0);
    result.setDouble(
        row, divideToDouble(count.multiply(squareSum).subtract(squaredSum), divisor, exponent));
  }

  /** Returns the double nearest to {@code dividend} / {@code divisor} times 2^{@code exponent}. */
  private static double divideToDouble(BigInteger dividend, BigInteger divisor, int exponent) {
    int shift = QUOTIENT_BITS + divisor.bitLength() - dividend.bitLength();
    BigInteger[] division =
        shift >= 0
            ? dividend.shiftLeft(shift).divideAndRemainder(divisor)
            : dividend.divideAndRemainder(divisor.shiftLeft(-shift));
    // A set lowest bit keeps an inexact quotient from looking like a tie.
    BigInteger quotient = division[1].signum() == 0 ? division[0] : division[0].setBit(0);
    return Math.scalb(quotient.doubleValue(), exponent - shift);
  }
}
