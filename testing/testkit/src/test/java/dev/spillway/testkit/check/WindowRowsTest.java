package dev.spillway.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.testkit.oracle.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WindowRowsTest {
  @Test
  void returnsValuesOfEveryLengthAndSignAcrossBlocks() {
    List<Row> expected =
        LongStream.range(0, 20_000)
            .mapToObj(
                key ->
                    new Row(key, Long.MAX_VALUE >> key, -1L << key, key % 2 == 0 ? Row.NULL : -key))
            .toList();
    WindowRows rows = new WindowRows();
    expected.forEach(row -> rows.addRow(row, 0));

    List<Row> actual = new ArrayList<>();
    rows.forEachRow(actual::add);

    assertThat(actual).isEqualTo(expected);
  }
}
