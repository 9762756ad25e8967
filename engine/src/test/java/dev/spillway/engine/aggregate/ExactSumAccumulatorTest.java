package dev.spillway.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExactSumAccumulatorTest {
  private static final int GROUP_COUNT = 200;
  private static final int OVERFLOWED_STATE = 3;

  private Accumulator accumulator = createAccumulator(DataType.decimal(38, 18));

  @Test
  void wideSumsNeedNoMoreMemoryThanEmptyGroups() {
    accumulator.grow(GROUP_COUNT);
    long emptyBytes = accumulator.getMemoryBytes();

    for (int group = 0; group < GROUP_COUNT; group++) {
      addSum(group, BigInteger.TEN.pow(19 + group % 19));
    }

    assertThat(accumulator.getMemoryBytes()).isEqualTo(emptyBytes);
  }

  @Test
  void anOverflowedSumOfIntegersCountsItsMapEntry() {
    accumulator = createAccumulator(DataType.BIGINT);
    accumulator.grow(1);
    long emptyBytes = accumulator.getMemoryBytes();

    addSum(0, BigInteger.valueOf(Long.MAX_VALUE).multiply(BigInteger.TWO));

    assertThat(accumulator.getMemoryBytes()).isGreaterThan(emptyBytes + 100);
  }

  @Test
  void sumsOfAnySignAndLengthAreExact() {
    Random random = new Random(1);
    BigInteger[] expectedSums = new BigInteger[GROUP_COUNT];
    Arrays.fill(expectedSums, BigInteger.ZERO);
    for (int round = 0; round < 30; round++) {
      for (int group = 0; group < GROUP_COUNT; group++) {
        if (round == 0) {
          accumulator.grow(group + 1);
        }
        // The sums of the last groups exceed their slots.
        BigInteger magnitude = new BigInteger(Math.min(191, group + 1), random);
        BigInteger value = random.nextBoolean() ? magnitude : magnitude.negate();
        addSum(group, value);
        expectedSums[group] = expectedSums[group].add(value);
        assertThat(readSum(group)).isEqualTo(expectedSums[group]);
      }
    }
  }

  private static Accumulator createAccumulator(DataType type) {
    return Accumulator.create(
        new Aggregate(
            AggregateFunction.SUM,
            new Expression.ColumnReference(type, 0),
            Expression.Literal.TRUE,
            DataType.decimal(38, type.scale())));
  }

  private void addSum(int group, BigInteger value) {
    WireWriter writer = new WireWriter().writeByte(OVERFLOWED_STATE);
    writer.writeBytes(value.toByteArray());
    accumulator.merge(new WireReader(writer.toBuffer()), new int[] {group});
  }

  private BigInteger readSum(int group) {
    WireWriter writer = new WireWriter();
    accumulator.write(writer, new int[] {group});
    WireReader reader = new WireReader(writer.toBuffer());
    assertThat(reader.readByte()).isEqualTo(OVERFLOWED_STATE);
    return new BigInteger(reader.readBytes());
  }
}
