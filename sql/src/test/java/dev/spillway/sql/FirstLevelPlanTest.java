package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.Release;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Level 2 compiles these queries differently. Each number is the hash of release 0.7.0's plan. */
class FirstLevelPlanTest {
  private static final Catalog TABLES =
      Fixtures.PLANNER.apply(
          Catalog.EMPTY,
          "CREATE TABLE events (k INT, i INT, s STRING, sizes ARRAY<INT>, arrival AS PROCTIME()); CREATE TABLE products (id BIGINT PRIMARY KEY, title STRING)");

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
      1618679606 --> SELECT title, COUNT(*) FROM $windows JOIN products FOR SYSTEM_TIME AS OF arrival ON id = 1 $group, title
      -63818768 --> SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' DAY, INTERVAL -'5:30' HOUR TO MINUTE)) $group
      -927653407 --> SELECT k, i FROM $windows QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, k ORDER BY arrival) = 1 AND i > 0 AND 6 / i > 1
      281778119 --> SELECT COUNT(*) FROM $windows, UNNEST(sizes) WHERE 6 / i > 1 $group
      -684378448 --> SELECT COUNT(*) FROM (SELECT window_end, COUNT(i) n FROM $windows $group, k) WHERE 6 / n > 1 GROUP BY window_end
      -1062500858 --> SELECT s FROM (SELECT window_end, s FROM $windows $group, s) a JOIN (SELECT window_end, k FROM $windows $group, k) b ON a.window_end = b.window_end AND s <> '' AND k = CAST(s AS INT)
      949686194 --> SELECT title FROM (SELECT window_time, s FROM $windows $group, s QUALIFY RANK() OVER (PARTITION BY window_end ORDER BY s) <= 3) r JOIN products FOR SYSTEM_TIME AS OF r.window_time ON id = CAST(s AS BIGINT) WHERE s <> ''
      """)
  void firstLevelCompilesToTheReleasedPlan(int expectedHash, String query) {
    assertThat(computePlanHash(query, Release.FIRST_LEVEL)).isEqualTo(expectedHash);
    assertThat(computePlanHash(query, Release.CURRENT.maxLevel())).isNotEqualTo(expectedHash);
  }

  /** Another plan would begin the view's state again at its next replacement. */
  @ParameterizedTest
  @ValueSource(
      strings = {"i", "i * 2.5 + k", "ABS(i - k) / 100", "i / 2.0", "k % 7", "CHAR_LENGTH(s)"})
  void expressionThatCannotFailHasOnePlan(String value) {
    for (String template :
        List.of(
            "SELECT COUNT(*) FROM $windows, UNNEST(sizes) WHERE %s > 1 $group",
            "SELECT %s AS v FROM $windows QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY arrival) = 1 AND v > 1")) {
      String query = template.formatted(value);
      assertThat(computePlanHash(query, Release.CURRENT.maxLevel()))
          .as(query)
          .isEqualTo(computePlanHash(query, Release.FIRST_LEVEL));
    }
  }

  private static int computePlanHash(String query, int featureLevel) {
    WireWriter writer = new WireWriter();
    Fixtures.PLANNER
        .withFeatureLevel(featureLevel)
        .apply(TABLES, "CREATE VIEW v AS " + Fixtures.expand(query))
        .views()
        .getFirst()
        .writeTo(writer);
    return Arrays.hashCode(writer.toArray());
  }
}
