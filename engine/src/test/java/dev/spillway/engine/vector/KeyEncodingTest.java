package dev.spillway.engine.vector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyEncodingTest {
  @Test
  void numbersKeepTheirOrderAndValue() {
    List<BigInteger> boundaries = new ArrayList<>();
    for (int bit = 0; bit < 126; bit++) {
      for (int delta = -1; delta <= 1; delta++) {
        BigInteger value = BigInteger.ONE.shiftLeft(bit).add(BigInteger.valueOf(delta));
        boundaries.addAll(List.of(value, value.negate()));
      }
    }
    List<BigInteger> sorted = boundaries.stream().distinct().sorted().toList();
    checkAscending(DataType.decimal(38, 0), sorted.stream().map(BigDecimal::new).toList());
    checkAscending(
        DataType.BIGINT, sorted.stream().filter(value -> value.bitLength() < 64).toList());
    checkAscending(
        DataType.DOUBLE,
        List.of(
            -Double.MAX_VALUE,
            -1.5,
            -Double.MIN_VALUE,
            0.0,
            Double.MIN_VALUE,
            2.0,
            Double.MAX_VALUE));
  }

  @Test
  void stringsAreInCodePointOrder() {
    checkAscending(
        DataType.STRING,
        List.of("", "\0", "\0\0", "a", "a\0", "abcdefgh", "abcdefghi", "b", "é", "\uFFFD", "😀"));
  }

  @Test
  void negativeZeroEqualsZero() {
    assertThat(KeyEncoding.toSortable(DataType.DOUBLE, Double.doubleToLongBits(-0.0))).isZero();
  }

  private static void checkAscending(DataType type, List<?> values) {
    ValueVector vector = new ValueVector(type, new ByteArena(0), 2);
    byte[] previous = {0};
    byte[] previousDescending = {(byte) 0xFF};
    for (Object value : values) {
      vector.setObject(0, value);
      ByteArena key = new ByteArena(0);
      KeyEncoding.append(key, vector, 0);
      ByteArena descendingKey = new ByteArena(0);
      KeyEncoding.appendSortKey(descendingKey, vector, 0, true, false);

      assertThat(Arrays.compareUnsigned(previous, key.toArray())).as("%s", value).isNegative();
      assertThat(Arrays.compareUnsigned(previousDescending, descendingKey.toArray())).isPositive();
      assertThat(KeyEncoding.decode(key.getArray(), 0, vector, 1)).isEqualTo(key.getSize());
      if (type.kind() == TypeKind.STRING) {
        assertThat(vector.getString(1)).isEqualTo(value);
      } else {
        assertThat(vector.getUnscaled(1)).isEqualTo(vector.getUnscaled(0));
      }
      previous = key.toArray();
      previousDescending = descendingKey.toArray();
    }
  }
}
