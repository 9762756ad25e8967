package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
}
