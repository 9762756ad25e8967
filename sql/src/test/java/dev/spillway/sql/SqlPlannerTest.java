package dev.spillway.sql;

import static dev.spillway.sql.Fixtures.CATALOG;
import static dev.spillway.sql.Fixtures.PLANNER;
import static dev.spillway.sql.Fixtures.expand;
import static dev.spillway.sql.Fixtures.planView;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlPlannerTest {
  private static final String COUNT_QUERY =
      "SELECT window_end, k, COUNT(*) AS n FROM $windows WHERE s = 'a;b' $group, k";
  private static final String TOP_K_QUERY =
      """
      SELECT k, n, r FROM (
        SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY n DESC) AS r
        FROM (SELECT window_start, window_end, k, COUNT(*) AS n FROM $windows $group, k))
      WHERE r <= 3""";
  private static final String SCRIPT =
      Fixtures.TABLE + ";\nCREATE VIEW v AS\n" + expand(COUNT_QUERY) + ";\n";

  @Test
  void ordinarySpellingsOfScriptGiveSameCatalog() {
    Catalog expected = PLANNER.apply(Catalog.EMPTY, SCRIPT);
    List<String> variants =
        List.of(
            "\uFEFF" + SCRIPT.replace("\n", "\r\n"),
            SCRIPT.replace("\n", "\r"),
            SCRIPT.toLowerCase(Locale.ROOT),
            SCRIPT.replace(' ', '\u00A0'),
            SCRIPT.replace("\n", " -- it's; a comment\n\n\t/* and; another */ ") + "-- end",
            SCRIPT.replace("events", "`events`").replace("window_end", "WINDOW_END"),
            SCRIPT.replace(";\n", ";;\n"),
            SCRIPT.substring(0, SCRIPT.lastIndexOf(';')));
    for (String variant : variants) {
      assertThat(PLANNER.apply(Catalog.EMPTY, variant))
          .usingRecursiveComparison()
          .ignoringFields("tables.sql", "views.sql")
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " \n", "-- nothing\n/* here */", ";"})
  void scriptWithoutStatementsChangesNothing(String script) {
    assertThat(PLANNER.apply(CATALOG, script)).isEqualTo(CATALOG);
  }

  @Test
  void definitionsKeepTheirOwnStatementText() {
    Catalog catalog = PLANNER.apply(Catalog.EMPTY, "-- \uD83D\uDE00\n\t" + SCRIPT + "-- end");
    assertThat(catalog.tables().getFirst().sql()).isEqualTo(Fixtures.TABLE.strip());
    assertThat(catalog.views().getFirst().sql())
        .isEqualTo("CREATE VIEW v AS\n" + expand(COUNT_QUERY));
  }

  @Test
  void quotedNamesMayBeReservedWordsOrTopicNames() {
    Catalog catalog =
        PLANNER.apply(
            Catalog.EMPTY,
            "CREATE TABLE `shop.page-views` (`value` INT, `user agent` ROW(`from` STRING))"
                + " WITH ('delivery' = 'at-least-once')");
    TableDefinition table = catalog.findTable("shop.page-views").orElseThrow();
    assertThat(table.columns())
        .extracting(Column::getName)
        .containsExactly("value", "user agent", "user agent.from");
    assertThat(table.atLeastOnce()).isTrue();
    assertThat(CATALOG.tables().getFirst().atLeastOnce()).isFalse();
  }

  @Test
  void droppedIdsAreNotReused() {
    Catalog dropped =
        PLANNER.apply(PLANNER.apply(Catalog.EMPTY, SCRIPT), "DROP VIEW v; DROP TABLE events");
    Catalog catalog = PLANNER.apply(dropped, SCRIPT);
    assertThat(catalog.tables()).extracting(TableDefinition::id).containsExactly(3);
    assertThat(catalog.views()).extracting(ViewDefinition::id).containsExactly(4);
    assertThat(PLANNER.apply(CATALOG, "DROP FUNCTION ADDDAY").findFunction("addDay")).isEmpty();
  }

  @Test
  void existenceClausesSkipStatement() {
    Catalog catalog = PLANNER.apply(CATALOG, "CREATE VIEW v AS " + expand(COUNT_QUERY));
    String script =
        """
        CREATE TABLE IF NOT EXISTS events (other INT);
        CREATE VIEW IF NOT EXISTS v AS SELECT 1;
        CREATE FUNCTION IF NOT EXISTS addDay AS 'other.Class.method';
        DROP TABLE IF EXISTS a; DROP VIEW IF EXISTS b; DROP FUNCTION IF EXISTS c""";
    assertThat(PLANNER.apply(catalog, script)).isEqualTo(catalog);
  }

  @Test
  void repeatedStartupScriptKeepsIds() {
    String script = SCRIPT + "CREATE FUNCTION f AS 'dev.spillway.sql.SampleFunctions.addDay';";
    Catalog catalog = PLANNER.applyIdempotently(Catalog.EMPTY, script);
    assertThat(PLANNER.applyIdempotently(catalog, script.replace("CREATE", "create ")))
        .isEqualTo(catalog);
    assertThat(PLANNER.applyIdempotently(catalog, "DROP VIEW v; DROP TABLE events;" + script))
        .isEqualTo(catalog);
    assertThat(PLANNER.applyIdempotently(catalog, script.replace("a;b", "c")).views())
        .singleElement()
        .returns(catalog.views().getFirst().id(), ViewDefinition::id)
        .isNotEqualTo(catalog.views().getFirst());
  }

  @Test
  void catalogSurvivesBinaryEncoding() {
    String constants =
        "SELECT MAX(halveAmount(amount)) > 1.50, SUM(d * 1e-3) FILTER (WHERE ts > '2020-01-01'),"
            + " CAST(NULL AS INT), -5 FROM $windows $group";
    Catalog catalog =
        PLANNER.apply(
            CATALOG, expand("CREATE VIEW a AS " + TOP_K_QUERY + "; CREATE VIEW b AS " + constants));
    WireWriter writer = new WireWriter();
    catalog.writeTo(writer);
    assertThat(Catalog.readFrom(new WireReader(writer.toBuffer()))).isEqualTo(catalog);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, COUNT(*) n, ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY COUNT(*) DESC) r FROM $windows $group, k QUALIFY 4 > r",
        "WITH w AS (SELECT * FROM $windows), c (e, k, n) AS (SELECT w.window_end, k, COUNT(*) FROM w $group, k) SELECT k, n, ROW_NUMBER() OVER (PARTITION BY e ORDER BY n DESC, k) r FROM c QUALIFY r < 4",
        "SELECT k, n, ROW_NUMBER() OVER (PARTITION BY e ORDER BY n DESC) r FROM (SELECT TUMBLE_END(arrival, INTERVAL '1' SECOND) e, k, COUNT(*) n FROM events GROUP BY TUMBLE(arrival, INTERVAL '1' SECOND), k) QUALIFY r <= 3",
        "SELECT k, COUNT(*) n, ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY COUNT(*) DESC) r FROM TUMBLE(DATA => TABLE events, TIMECOL => DESCRIPTOR(arrival), SIZE => INTERVAL 1 SECOND) $group, window_time, k QUALIFY r <= 3"
      })
  void equivalentQueriesGiveSamePlan(String query) {
    assertThat(planView(query))
        .usingRecursiveComparison()
        .ignoringFields("sql")
        .isEqualTo(planView(TOP_K_QUERY));
  }

  @Test
  void distributionFollowsKeysAndRanking() {
    assertThat(planView("SELECT COUNT(*) FROM $windows $group").getDistribution())
        .isEqualTo(Distribution.SINGLE);
    assertThat(planView(COUNT_QUERY).getDistribution()).isEqualTo(Distribution.KEYED);
    assertThat(planView(TOP_K_QUERY).getDistribution()).isEqualTo(Distribution.TOP_K);
    ViewDefinition perTag =
        planView(
            "SELECT k FROM $windows $group, k, tag"
                + " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, tag ORDER BY COUNT(*)) = 1");
    assertThat(perTag.getDistribution()).isEqualTo(Distribution.PARTITIONED_TOP_K);
    assertThat(perTag.getDistributionKeys()).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SUM(i) | BIGINT
      SUM(b) | DECIMAL(38, 0)
      SUM(amount) | DECIMAL(38, 2)
      AVG(i) | DECIMAL(38, 6)
      AVG(d) | DOUBLE
      MAX(i * i) | BIGINT
      MAX(amount * i) | DECIMAL(22, 2)
      MAX(amount + 1) | DECIMAL(13, 2)
      MAX(amount / 2) | DECIMAL(23, 13)
      SUM(amount) / COUNT(*) | DECIMAL(38, 6)
      MAX(ROUND(amount, 1)) | DECIMAL(12, 1)
      MAX(COALESCE(amount, d)) | DOUBLE
      MAX(arrival) | TIMESTAMP
      """)
  void derivesResultType(String expression, String expectedType) {
    ViewDefinition view = planView("SELECT " + expression + " FROM $windows $group");
    assertThat(view.outputs().getFirst().expression().type()).hasToString(expectedType);
  }

  @ParameterizedTest
  @CsvSource({
    "(, + 1)",
    "ABS(, )",
    "CAST(, AS BIGINT)",
    "(CASE WHEN flag THEN, END)",
    "'COALESCE(1,', )"
  })
  void acceptsParenthesesUpToLimit(String prefix, String suffix) {
    String condition = (prefix + " ").repeat(190) + "k " + suffix.repeat(190) + " > 0";
    assertThat(
            planView("SELECT COUNT(*) FROM $windows WHERE " + condition + " $group")
                .filter()
                .type())
        .isEqualTo(DataType.BOOLEAN);
  }

  @Test
  void acceptsLongGeneratedConditions() {
    String terms =
        IntStream.range(0, 2000)
            .mapToObj(value -> "k = " + value)
            .collect(Collectors.joining(" OR "));
    assertThat(
            planView("SELECT COUNT(*) FROM $windows WHERE " + terms + " $group")
                .filter()
                .arguments())
        .hasSize(2000);
  }

  @Test
  void explainShowsTheStagesOfWindowsAndPanes() {
    String query = expand(TOP_K_QUERY);
    assertThat(PLANNER.explain(CATALOG, query))
        .endsWith(
            """
            Stages
              of each window
                candidates        a merge per key group, of contributions; forwards to ranking
                ranking           one merge, of candidates; commits
                dead letters      a merge per ingesting node, of contributions; commits unless empty
            """);
    assertThat(PLANNER.explain(CATALOG, query.replace("'1' SECOND", "'10' SECOND")))
        .contains(
            """
              of each second before a window's last
                pane              a merge per key group, of contributions; commits
            """,
            "candidates        a merge per key group, of contributions and panes;");
  }

  @Test
  void explainShowsSteadyAndBurstShape() {
    Catalog catalog = PLANNER.apply(CATALOG, "CREATE VIEW query AS " + expand(TOP_K_QUERY));
    assertThat(PLANNER.explain(catalog, "query"))
        .isEqualTo(PLANNER.explain(CATALOG, expand(TOP_K_QUERY)))
        .isEqualTo(PLANNER.explain(CATALOG, "CREATE VIEW query AS " + expand(TOP_K_QUERY)))
        .containsSubsequence(
            "Steady plan",
            "local executor",
            "events [k]",
            "keys [k], aggregates [COUNT(*)]",
            "by hash of [k]",
            "TopKCandidates",
            "first 3 by COUNT(*) DESC, k",
            "Burst plan",
            "router",
            "short-lived workers",
            "PartialAggregate",
            "FinalAggregate");
    assertThatThrownBy(() -> PLANNER.explain(catalog, "missing"))
        .hasMessageContaining("unknown view missing; the views are [query]");
  }
}
