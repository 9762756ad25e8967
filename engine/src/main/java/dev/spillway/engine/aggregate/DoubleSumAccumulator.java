package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.Decimals;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * SUM of doubles, with the same bits for any order of additions.
 *
 * <p>The exponent range is cut into bins of 30 bits at fixed positions. A group keeps an integer
 * sum for the highest bin that any input has reached and for the three below it. No carry passes
 * between bins, so each bin's sum, and which bins are dropped, depends only on the set of inputs.
 * At least 90 bits below the largest input's leading bit are kept. A bin's long holds 2^33
 * additions, which no task reaches. A merge that overflows it continues in a second long.
 */
final class DoubleSumAccumulator implements Accumulator {
  private static final int BIN_BITS = 30;
  private static final int BIN_COUNT = 4;
  private static final long BIN_MASK = (1L << BIN_BITS) - 1;

  /** A bin up to this magnitude cannot overflow when the one below it carries into it. */
  private static final long MAX_SMALL_BIN = 1L << 62;

  private static final int FRACTION_BITS = 52;
  private static final int MAX_BIN = (0x7FF + FRACTION_BITS) / BIN_BITS;

  /** Joins the encoded top bin of a group whose bins are each followed by a carry. */
  private static final int HAS_CARRIES = 0x80;

  /** The exponent of bit 0 of bin 0, which is that of the smallest subnormal. */
  private static final int LOWEST_EXPONENT = -1074;

  /** Per group: the sums of its top bin and of the ones below, in that order. */
  private long[] bins = new long[0];

  /** For each element of {@link #bins}: a multiple of 2^64. It is empty until one is not 0. */
  private long[] carries = new long[0];

  /** Per group: the top bin's index, at least {@code BIN_COUNT - 1}; 0 without input. */
  private byte[] topBins = new byte[0];

  @Override
  public void grow(int capacity) {
    bins = Arrays.copyOf(bins, Math.multiplyExact(BIN_COUNT, capacity));
    carries = carries.length == 0 ? carries : Arrays.copyOf(carries, bins.length);
    topBins = Arrays.copyOf(topBins, capacity);
  }

  @Override
  public long getMemoryBytes() {
    return 8L * (bins.length + (long) carries.length) + topBins.length;
  }

  @Override
  public void addRows(ValueVector input, Selection selection, int[] groupByRow) {
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      if (!input.isAbsent(row)) {
        addDouble(groupByRow[row], input.values[row]);
      }
    }
  }

  private void addDouble(int group, long bits) {
    int biasedExponent = (int) (bits >>> FRACTION_BITS) & 0x7FF;
    long significand = bits & ((1L << FRACTION_BITS) - 1);
    significand |= biasedExponent == 0 ? 0 : 1L << FRACTION_BITS;
    int lowestBit = Math.max(biasedExponent - 1, 0);
    raiseTopBin(group, Math.max((lowestBit + FRACTION_BITS) / BIN_BITS, BIN_COUNT - 1));
    int bin = lowestBit / BIN_BITS;
    int shift = lowestBit % BIN_BITS;
    long sign = bits < 0 ? -1 : 1;
    long rest = significand >>> (BIN_BITS - shift);
    addToBin(group, bin, sign * ((significand << shift) & BIN_MASK));
    addToBin(group, bin + 1, sign * (rest & BIN_MASK));
    addToBin(group, bin + 2, sign * (rest >>> BIN_BITS));
  }

  private void addToBin(int group, int bin, long value) {
    int depth = topBins[group] - bin;
    if (depth >= 0 && depth < BIN_COUNT) {
      bins[group * BIN_COUNT + depth] += value;
    }
  }

  private void raiseTopBin(int group, int topBin) {
    int distance = topBin - topBins[group];
    if (distance > 0) {
      int base = group * BIN_COUNT;
      for (int depth = BIN_COUNT - 1; depth >= 0; depth--) {
        bins[base + depth] = depth >= distance ? bins[base + depth - distance] : 0;
        if (carries.length > 0) {
          carries[base + depth] = depth >= distance ? carries[base + depth - distance] : 0;
        }
      }
      topBins[group] = (byte) topBin;
    }
  }

  @Override
  public void write(WireWriter writer, int[] groups) {
    for (int group : groups) {
      boolean hasCarries = hasCarries(group);
      writer.writeByte(topBins[group] | (hasCarries ? HAS_CARRIES : 0));
      for (int depth = 0; depth < BIN_COUNT && topBins[group] != 0; depth++) {
        writer.writeSignedVarLong(bins[group * BIN_COUNT + depth]);
        if (hasCarries) {
          writer.writeSignedVarLong(carries[group * BIN_COUNT + depth]);
        }
      }
    }
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    for (int group : groups) {
      int header = reader.readByte();
      int topBin = header & ~HAS_CARRIES;
      raiseTopBin(group, topBin);
      for (int depth = 0; depth < BIN_COUNT && topBin != 0; depth++) {
        long value = reader.readSignedVarLong();
        long carry = header == topBin ? 0 : reader.readSignedVarLong();
        int ownDepth = topBins[group] - topBin + depth;
        if (ownDepth < BIN_COUNT) {
          mergeBin(group * BIN_COUNT + ownDepth, value, carry);
        }
      }
    }
  }

  private void mergeBin(int index, long value, long carry) {
    long addedCarry = carry + (Decimals.isSumOverflow(bins[index], value) ? Long.signum(value) : 0);
    bins[index] += value;
    if (addedCarry != 0) {
      carries = carries.length == 0 ? new long[bins.length] : carries;
      carries[index] += addedCarry;
    }
  }

  private boolean hasCarries(int group) {
    return carries.length > 0
        && Arrays.stream(carries, group * BIN_COUNT, (group + 1) * BIN_COUNT)
            .anyMatch(carry -> carry != 0);
  }

  @Override
  public void clear(int group) {
    topBins[group] = 0;
    Arrays.fill(bins, group * BIN_COUNT, (group + 1) * BIN_COUNT, 0);
    if (carries.length > 0) {
      Arrays.fill(carries, group * BIN_COUNT, (group + 1) * BIN_COUNT, 0);
    }
  }

  @Override
  public void validate(WireReader reader, int groupCount, DataType type) {
    for (int index = 0; index < groupCount; index++) {
      int topBin = reader.readByte();
      if (topBin != 0 && (topBin < BIN_COUNT - 1 || topBin > MAX_BIN)) {
        throw new FormatException("a sum has the invalid top bin " + topBin);
      }
      for (int depth = 0; depth < BIN_COUNT && topBin != 0; depth++) {
        reader.readVarLong();
      }
    }
  }

  @Override
  public void load(int group, ValueVector result, int row) {
    if (topBins[group] == 0) {
      result.setNull(row);
      return;
    }
    int base = group * BIN_COUNT;
    int exponent = LOWEST_EXPONENT + BIN_BITS * (topBins[group] - BIN_COUNT + 1);
    result.setDouble(
        row, Math.scalb(hasLargeBins(group) ? roundLargeBins(base) : roundBins(base, 1), exponent));
  }

  private boolean hasLargeBins(int group) {
    for (int index = group * BIN_COUNT; index < (group + 1) * BIN_COUNT; index++) {
      if (bins[index] > MAX_SMALL_BIN || bins[index] < -MAX_SMALL_BIN) {
        return true;
      }
    }
    return hasCarries(group);
  }

  /** Returns the integer that the bins from index {@code base} form, as the nearest double. */
  private double roundLargeBins(int base) {
    BigInteger sum = BigInteger.ZERO;
    for (int index = base; index < base + BIN_COUNT; index++) {
      sum = sum.shiftLeft(BIN_BITS).add(BigInteger.valueOf(bins[index]));
      if (carries.length > 0) {
        sum = sum.add(BigInteger.valueOf(carries[index]).shiftLeft(Long.SIZE));
      }
    }
    return sum.doubleValue();
  }

  /** As {@link #roundLargeBins}, times {@code sign}, without allocating. */
  private double roundBins(int base, int sign) {
    long sum3 = sign * bins[base + 3];
    long sum2 = sign * bins[base + 2] + (sum3 >> BIN_BITS);
    long sum1 = sign * bins[base + 1] + (sum2 >> BIN_BITS);
    long significand = sign * bins[base] + (sum1 >> BIN_BITS);
    if (significand < 0) {
      return -roundBins(base, -sign);
    }
    int droppedBits = 0;
    for (int depth = 1; depth < BIN_COUNT; depth++) {
      long digit = (depth == 1 ? sum1 : depth == 2 ? sum2 : sum3) & BIN_MASK;
      int keptBits = Math.min(BIN_BITS, Long.numberOfLeadingZeros(significand) - 1);
      significand = significand << keptBits | digit >>> (BIN_BITS - keptBits);
      // The lowest of 63 bits only breaks ties, so it can stand for all the dropped ones.
      significand |= (digit & BIN_MASK >>> keptBits) == 0 ? 0 : 1;
      droppedBits += BIN_BITS - keptBits;
    }
    return Math.scalb((double) significand, droppedBits);
  }
}
