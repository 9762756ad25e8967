package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Partitioning;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PartitioningTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"k | k | 1", "k, tag | tag, k | 2"})
  void topKWithReversedKeysFillsThePartitionsOfTheKeyedView(
      String keys, String reversedKeys, int keyCount) {
    String keyed = "SELECT k, k AS n FROM $windows $group, %s HAVING k <= 50".formatted(keys);
    String ranked =
        """
        SELECT k, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY k) AS n
        FROM $windows $group, %s QUALIFY n <= 50"""
            .formatted(reversedKeys);
    List<String> records =
        IntStream.rangeClosed(1, 200)
            .mapToObj("{\"k\": %1$d, \"tag\": \"t%1$d\"}"::formatted)
            .toList();
    LocalPipeline pipeline =
        new LocalPipeline(Fixtures.planViews(keyed, ranked), LocalPipeline.encode(records), 1);
    List<Integer> keyIndexes = IntStream.range(0, keyCount).boxed().toList().reversed();

    assertThat(pipeline.finishPartitions(1, 1, new Partitioning(keyIndexes, 3)))
        .hasSize(3)
        .isEqualTo(pipeline.finishPartitions(0, 3, Partitioning.NONE));
  }

  @Test
  @ExpectedToFail(
      value = "D5: a decimal key past 18 digits has another hash",
      withExceptions = AssertionError.class)
  void widenedDecimalKeyKeepsItsPartition() {
    String query = "SELECT CAST(k AS DECIMAL(%d, 2)) AS price FROM $windows $group, price";
    List<String> records = IntStream.rangeClosed(1, 50).mapToObj("{\"k\": %d}"::formatted).toList();
    LocalPipeline pipeline =
        new LocalPipeline(
            Fixtures.planViews(query.formatted(10), query.formatted(20)),
            LocalPipeline.encode(records),
            1);

    assertThat(pipeline.finishPartitions(1, 3, Partitioning.NONE))
        .isEqualTo(pipeline.finishPartitions(0, 3, Partitioning.NONE));
  }
}
