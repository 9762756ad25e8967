package dev.spillway.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DoubleSumAccumulatorTest {
  private static final int[] GROUP = {0};

  /** The bins keep every bit of values that are within a factor of 2^30 of each other. */
  @Test
  void sumIsTheNearestDouble() {
    SplittableRandom random = new SplittableRandom(1);
    for (int runCount = 0; runCount < 20_000; runCount++) {
      int exponent = random.nextInt(-100, 100);
      // Short significands make exact ties and cancellations frequent.
      long limit = 1L << random.nextInt(1, 54);
      double[] values =
          random
              .longs(random.nextInt(1, 5), -limit, limit)
              .mapToDouble(
                  significand -> Math.scalb((double) significand, exponent + random.nextInt(30)))
              .toArray();
      BigDecimal expected =
          Arrays.stream(values).mapToObj(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);

      assertThat(loadSum(createSum(values)))
          .as(Arrays.toString(values))
          .isEqualTo(expected.doubleValue());
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, -0.1, 1e100 / 3, -1e-100 / 3})
  void sumOfMoreAdditionsThanOneLongHoldsIsExact(double value) {
    DoubleSumAccumulator sum = createSum(value);
    DoubleSumAccumulator negatedSum = createSum(-value);
    for (int exponent = 1; exponent <= 50; exponent++) {
      mergeSum(sum, sum);
      mergeSum(negatedSum, negatedSum);
      assertThat(loadSum(sum)).isEqualTo(Math.scalb(value, exponent));
    }

    DoubleSumAccumulator raisedSum = createSum(value * 0x1p30);
    mergeSum(sum, raisedSum);
    mergeSum(createSum(value * 0x1p30), sum);
    assertThat(loadSum(sum)).isEqualTo(loadSum(raisedSum));

    mergeSum(negatedSum, sum);
    assertThat(loadSum(sum)).isEqualTo(value * 0x1p30);
  }

  private static DoubleSumAccumulator createSum(double... values) {
    ValueVector input = new ValueVector(DataType.DOUBLE, new ByteArena(0), values.length);
    for (int row = 0; row < values.length; row++) {
      input.setDouble(row, values[row]);
    }
    Selection rows = new Selection(values.length);
    rows.selectAll(values.length);
    DoubleSumAccumulator sum = new DoubleSumAccumulator();
    sum.grow(1);
    sum.addRows(input, rows, new int[values.length]);
    return sum;
  }

  private static void mergeSum(DoubleSumAccumulator source, DoubleSumAccumulator target) {
    WireWriter writer = new WireWriter();
    source.write(writer, GROUP);
    target.merge(new WireReader(writer.toBuffer()), GROUP);
  }

  private static double loadSum(DoubleSumAccumulator sum) {
    ValueVector result = new ValueVector(DataType.DOUBLE, new ByteArena(0), 1);
    sum.load(0, result, 0);
    return result.getDouble(0);
  }
}
