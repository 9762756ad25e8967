package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.TablePlan;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DECIMAL(10, 2) | DECIMAL(20, 2) | price",
        "DECIMAL(20, 2) | DECIMAL(10, 2) | price",
        "DECIMAL(10, 2) | DECIMAL(12, 4) | price",
        "BIGINT | DECIMAL(38, 0) | price",
        "DECIMAL(38, 20) | INT | price",
        "DECIMAL(10, 2) | DECIMAL(38, 30) | price, tag"
      })
  void widenedDecimalKeyKeepsItsPartition(String oldType, String newType, String keys) {
    String query =
        "SELECT CAST(price AS INT) AS n FROM (SELECT *, CAST(k AS %s) AS price FROM $windows) $group, %s";
    List<String> records =
        Stream.concat(
                Stream.of("{}"),
                IntStream.rangeClosed(-50, 50)
                    .mapToObj("{\"k\": %1$d, \"tag\": \"t%1$d\"}"::formatted))
            .toList();
    TablePlan plan =
        Fixtures.planViews(query.formatted(oldType, keys), query.formatted(newType, keys));
    LocalPipeline pipeline = new LocalPipeline(plan, LocalPipeline.encode(records), 1);
    List<DataType> oldTypes =
        plan.views().getFirst().groupKeys().stream().map(Expression::type).toList();
    List<Integer> keyIndexes = IntStream.range(0, oldTypes.size()).boxed().toList();

    assertThat(pipeline.finishPartitions(1, 3, new Partitioning(keyIndexes, oldTypes, 3)))
        .isEqualTo(pipeline.finishPartitions(0, 3, Partitioning.NONE))
        .isNotEqualTo(pipeline.finishPartitions(1, 3, Partitioning.NONE));
  }
}
