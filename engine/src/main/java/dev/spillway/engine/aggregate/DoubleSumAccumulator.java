package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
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
 * At least 90 bits below the largest input's leading bit are kept, and a bin holds 2^33 additions.
 */
final class DoubleSumAccumulator implements Accumulator {
  private static final int BIN_BITS = 30;
  private static final int BIN_COUNT = 4;
  private static final long BIN_MASK = (1L << BIN_BITS) - 1;
  private static final int FRACTION_BITS = 52;
  private static final int MAX_BIN = (0x7FF + FRACTION_BITS) / BIN_BITS;

  /** The exponent of bit 0 of bin 0, which is that of the smallest subnormal. */
  private static final int LOWEST_EXPONENT = -1074;

  /** Per group: the sums of its top bin and of the ones below, in that order. */
  private long[] bins = new long[0];

  /** Per group: the top bin's index, at least {@code BIN_COUNT - 1}; 0 without input. */
  private byte[] topBins = new byte[0];

  @Override
  public void grow(int capacity) {
    bins = Arrays.copyOf(bins, Math.multiplyExact(BIN_COUNT, capacity));
    topBins = Arrays.copyOf(topBins, capacity);
  }

  @Override
  public long getMemoryBytes() {
    return 8L * bins.length + topBins.length;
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
      }
      topBins[group] = (byte) topBin;
    }
  }

  @Override
  public void write(WireWriter writer, int[] groups) {
    for (int group : groups) {
      writer.writeByte(topBins[group]);
      for (int depth = 0; depth < BIN_COUNT && topBins[group] != 0; depth++) {
        writer.writeSignedVarLong(bins[group * BIN_COUNT + depth]);
      }
    }
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    for (int group : groups) {
      int topBin = reader.readByte();
      raiseTopBin(group, topBin);
      for (int depth = 0; depth < BIN_COUNT && topBin != 0; depth++) {
        addToBin(group, topBin - depth, reader.readSignedVarLong());
      }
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
    BigInteger sum = BigInteger.ZERO;
    for (int depth = 0; depth < BIN_COUNT; depth++) {
      sum = sum.shiftLeft(BIN_BITS).add(BigInteger.valueOf(bins[group * BIN_COUNT + depth]));
    }
    int exponent = LOWEST_EXPONENT + BIN_BITS * (topBins[group] - BIN_COUNT + 1);
    result.setDouble(row, Math.scalb(sum.doubleValue(), exponent));
  }
}
