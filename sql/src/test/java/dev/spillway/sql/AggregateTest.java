package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.FunctionDefinition;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cases of aggregates that the comparison with DuckDB does not generate. */
class AggregateTest {
  private static final List<String> RECORDS =
      List.of(
          "{\"k\":1}",
          "{\"k\":1,\"i\":10,\"d\":0.1,\"s\":\"a\",\"tag\":\"bc\",\"wide\":1e22,\"amount\":19.99}",
          "{\"k\":1,\"i\":20,\"d\":-0.0,\"s\":\"ab\",\"tag\":\"c\",\"wide\":3e22,\"amount\":0.01}",
          "{\"k\":1,\"i\":40,\"d\":0.0,\"s\":\"ab\"}",
          "{\"k\":1}");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          COUNT(DISTINCT d)                                | 2
          COUNT(DISTINCT s, tag)                           | 2
          APPROX_COUNT_DISTINCT(s, tag)                    | 2
          APPROX_COUNT_DISTINCT(DISTINCT wide)             | 2
          APPROX_COUNT_DISTINCT(i) FILTER (WHERE k > 1)    | 0
          COUNT(DISTINCT NULL)                             | 0
          MAX(DISTINCT i)                                  | 40
          percentile(i, .75)                               | 30.0
          PERCENTILE(d, 1)                                 | 0.1
          PERCENTILE(amount, 1e0)                          | 19.99
          PERCENTILE(wide, 0.5)                            | 2.0E22
          PERCENTILE(d * 1e-300, 1) = 0.1 * 1e-300         | true
          PERCENTILE(b, 0.5)                               | null
          APPROX_PERCENTILE(i, 0.25)                       | 15.0
          APPROX_PERCENTILE(-1.7976931348623157e308, 0)    | -1.783648657246204E308
          PERCENTILE(i, 0.75) - PERCENTILE(i, 0.25)        | 15.0
          STDDEV_POP(amount)                               | 9.99
          VAR_POP(i) FILTER (WHERE i = 10)                 | 0.0
          VAR_SAMP(i) FILTER (WHERE i = 10)                | null
          FIRST_VALUE(s)                                   | "a"
          LAST_VALUE(tag) IGNORE NULLS FILTER (WHERE k = 1)| "c"
          LAST_VALUE(b)                                    | null
          """)
  void resultIsAsDocumented(String expression, String expectedJson) {
    String query = "SELECT " + expression + " AS v FROM $windows $group";

    assertThat(LocalPipeline.runQuery(query, RECORDS, 1).rows())
        .containsExactly("{\"v\":" + expectedJson + "}");
  }

  @Test
  void percentilesOfOneValueShareOneState() {
    String query =
        """
        SELECT PERCENTILE(i, 0.5) AS a, COUNT(*) AS n, PERCENTILE(i, 0.99) AS b,
          PERCENTILE(i, 0.5) FILTER (WHERE i > 50) AS c
        FROM $windows $group HAVING PERCENTILE(i, 0.1) = 10""";
    List<String> records = IntStream.rangeClosed(0, 100).mapToObj("{\"i\":%d}"::formatted).toList();

    assertThat(Fixtures.planView(query).aggregates()).hasSize(3);
    assertThat(LocalPipeline.runQuery(query, records, 1).rows())
        .containsExactly("{\"a\":50.0,\"n\":101,\"b\":99.0,\"c\":75.5}");
  }

  @Test
  void theAggregatesOfALongWindowDoNotDependOnWhereTheyAreUsed() {
    String source =
        " FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' HOUR)) $group, k ";
    String query =
        "SELECT SUM(i) AS s, PERCENTILE(i, 1) AS high, PERCENTILE(i, 0) AS low, COUNT(*) AS n"
            + source
            + "HAVING PERCENTILE(i, 0.5) = 20"
            + " QUALIFY RANK() OVER (PARTITION BY window_end ORDER BY SUM(i)) = 1";
    String replacement =
        "SELECT PERCENTILE(i, 0) + PERCENTILE(i, 0.5), SUM(i)"
            + source
            + "HAVING COUNT(*) > PERCENTILE(i, 1)";

    assertThat(Fixtures.planView(query).hasSameAggregate(Fixtures.planView(replacement))).isTrue();
    assertThat(LocalPipeline.runQuery(query, RECORDS, 1).rows())
        .containsExactly("{\"s\":70,\"high\":40.0,\"low\":10.0,\"n\":5}");
  }

  @Test
  void aFunctionThatIsOlderThanTheAggregateOfItsNameIsStillCalled() {
    Catalog current = Fixtures.CATALOG;
    FunctionDefinition function =
        new FunctionDefinition(
            "variance", SampleFunctions.class.getName(), "halveAmount", List.of());
    Catalog upgraded =
        new Catalog(current.nextId(), current.tables(), List.of(), List.of(function));
    String view = "CREATE VIEW v AS SELECT SUM(variance(amount)) AS total FROM $windows $group";

    assertThat(
            Fixtures.PLANNER
                .apply(upgraded, Fixtures.expand(view))
                .views()
                .getFirst()
                .listFunctions())
        .containsExactly(function);
  }

  @Test
  void averageFitsAlthoughItsSumDoesNot() {
    List<String> records =
        IntStream.range(0, 201).mapToObj("{\"b\":1000000000000000%03d}"::formatted).toList();
    String query =
        """
        SELECT AVG(v) AS a, AVG(DISTINCT -v) AS d, SUM(v) AS total
        FROM (SELECT *, CAST(b AS DECIMAL) AS v FROM $windows) $group, k
        QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY AVG(v)) = 1""";

    assertThat(LocalPipeline.runQuery(query, records, 0).rows())
        .singleElement()
        .asString()
        .startsWith(
            "{\"a\":1000000000000000100.%1$s,\"d\":-1000000000000000100.%1$s,\"total\":null,"
                .formatted("0".repeat(18)))
        .contains("is out of range for DECIMAL(38, 18)");
  }
}
