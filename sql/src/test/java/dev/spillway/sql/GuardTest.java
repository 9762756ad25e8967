package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A condition evaluates no operand whose value cannot change whether it is TRUE. */
class GuardTest {
  private static final List<String> RECORDS =
      List.of(
          "{\"tag\":\"a\",\"s\":\"150\",\"sizes\":[1]}",
          "{\"tag\":\"b\",\"s\":\"x\",\"sizes\":[1]}",
          "{\"s\":\"x\",\"sizes\":[1]}");

  private static final LocalPipeline.Result ONE_MATCH =
      new LocalPipeline.Result(List.of("{\"x\":1}"), 0);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tag = 'a' AND CAST(s AS INT) > 100",
        "tag = 'z' OR (tag = 'a' AND CAST(s AS INT) > 100)",
        "NOT (tag <> 'a' OR CAST(s AS INT) <= 100)",
        "(tag = 'a' AND CAST(s AS INT) > 100) IS TRUE",
        "(tag <> 'a' OR CAST(s AS INT) <= 100) IS FALSE",
        "(tag = 'a' AND CAST(s AS INT) > 100) = TRUE",
        "TRUE <> (tag <> 'a' OR CAST(s AS INT) <= 100)",
        "IF(s IS NULL, FALSE, tag = 'a' AND CAST(s AS INT) > 100)"
      })
  void nullGuardProtectsLaterOperandsInEveryClause(String condition) {
    for (String template :
        List.of(
            "SELECT COUNT(*) AS x FROM $windows WHERE %s $group",
            "SELECT COUNT(*) FILTER (WHERE %s) AS x FROM $windows $group",
            "SELECT SUM(CASE WHEN %s THEN 1 ELSE 0 END) AS x FROM $windows $group",
            "SELECT SUM(size) AS x FROM $windows, UNNEST(sizes) AS size WHERE %s $group",
            "SELECT COUNT(*) AS x FROM $windows $group, tag, s HAVING %s",
            """
            SELECT x FROM (
              SELECT COUNT(*) AS x, tag, s, ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY s) AS n
              FROM $windows $group, tag, s)
            WHERE n <= 3 AND (%s)""")) {
      String query = template.formatted(condition);
      assertThat(LocalPipeline.runQuery(query, RECORDS, 0)).as(query).isEqualTo(ONE_MATCH);
    }
  }

  @Test
  void recordThatASubqueryExcludesCannotFailTheOuterQuery() {
    String query =
        """
        SELECT COUNT(*) AS x FROM (SELECT *, CAST(s AS INT) AS n FROM $windows WHERE tag = 'a')
        WHERE n > 100 $group""";
    assertThat(LocalPipeline.runQuery(query, RECORDS, 0)).isEqualTo(ONE_MATCH);
  }

  @Test
  void conjunctionThatIsAlsoAValueStaysThreeValued() {
    String query =
        """
        SELECT COUNT(*) FILTER (WHERE tag = 'a' AND s = '150') AS x, COUNT(tag = 'a' AND s = '150') AS n
        FROM $windows $group""";
    assertThat(LocalPipeline.runQuery(query, RECORDS, 0).rows())
        .containsExactly("{\"x\":1,\"n\":3}");
  }

  /** The first event of key 1 does not pass, and the duplicates would fail or pass. */
  @ParameterizedTest
  @ValueSource(strings = {"6 / i", "requirePositive(i)", "sizes[6 / i]"})
  void qualifyGuardsLaterTermsAndColumns(String value) {
    String query =
        """
        SELECT k FROM (SELECT k, i, sizes, %1$s AS v FROM $windows
        QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, k ORDER BY arrival) = 1 AND i > 0 AND %1$s > 0)
        WHERE v > 0"""
            .formatted(value);
    List<String> records =
        Stream.of("1,\"i\":0", "1,\"i\":6", "2,\"i\":6", "2,\"i\":0")
            .map("{\"sizes\":[1],\"k\":%s}"::formatted)
            .toList();

    assertThat(LocalPipeline.runQuery(query, records, 0))
        .isEqualTo(new LocalPipeline.Result(List.of("{\"k\":2}"), 0));
  }

  @Test
  void conditionAfterUnnestFailsOnlyRecordsWithRows() {
    List<String> records =
        List.of("{\"i\":0,\"sizes\":[]}", "{\"i\":0}", "{\"i\":0,\"sizes\":[1]}");
    String query = "SELECT COUNT(*) FROM $windows %s WHERE requirePositive(i) > 0 $group";

    assertThat(LocalPipeline.runQuery(query.formatted(", UNNEST(sizes)"), records, 0))
        .isEqualTo(new LocalPipeline.Result(List.of(), 1));
    assertThat(
            LocalPipeline.runQuery(query.formatted("LEFT JOIN UNNEST(sizes) ON TRUE"), records, 0))
        .isEqualTo(new LocalPipeline.Result(List.of(), 3));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(%s) WHERE 6 / n > 1",
        "(%s HAVING 6 / n > 1)",
        "(%s QUALIFY RANK() OVER (PARTITION BY window_end ORDER BY k) <= 99) WHERE 6 / n > 1",
        "(%1$s) a JOIN (SELECT * FROM (%1$s) WHERE 6 / n > 1) b USING (window_end, k)"
      })
  void eachInnerRowWhoseConditionFailsIsADeadLetter(String source) {
    Catalog catalog =
        Fixtures.applyScript(
            Fixtures.CATALOG,
            "CREATE VIEW v AS SELECT COUNT(*) AS x FROM %s GROUP BY window_end"
                .formatted(
                    source.formatted(
                        "SELECT window_end, k, COUNT(i) AS n FROM $windows $group, k")));
    List<String> records =
        IntStream.range(0, 51)
            .mapToObj(key -> "{\"k\":%d,\"i\":%s}".formatted(key, key == 0 ? "1" : "null"))
            .toList();

    assertThat(
            LocalPipeline.runView(
                catalog,
                catalog.views().getFirst(),
                Map.of(catalog.tables().getFirst().id(), records),
                new Random(0)))
        .isEqualTo(new LocalPipeline.Result(ONE_MATCH.rows(), 50));
  }

  @Test
  @ExpectedToFail(
      value = "a column of the wrong type fails an event that UNNEST excludes",
      withExceptions = AssertionError.class)
  void wrongTypeCannotFailARecordWithoutElements() {
    String query = "SELECT COUNT(*) FROM $windows, UNNEST(sizes) WHERE i > 0 $group";

    assertThat(
            LocalPipeline.runQuery(query, List.of("{\"i\":\"x\",\"sizes\":[]}"), 0)
                .deadLetterCount())
        .isZero();
  }
}
