package dev.spillway.sql;

import static dev.spillway.sql.Fixtures.applyScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Aggregations without a window, and deduplication. DuckDbComparisonTest has their results. */
class UpdatingViewTest {
  private static final Catalog CATALOG =
      applyScript(
          Fixtures.CATALOG,
          """
          ALTER TABLE events ADD WATERMARK FOR ts AS ts;
          CREATE TABLE products (k INT PRIMARY KEY NOT ENFORCED);
          CREATE MATERIALIZED VIEW totals AS SELECT k, COUNT(*) AS n FROM events GROUP BY k;
          CREATE MATERIALIZED VIEW latest AS SELECT k, s, i, ts FROM (
            SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) AS row_num FROM events)
          WHERE row_num = 1""");

  private static List<String> runView(String query, String... records) {
    Catalog catalog = applyScript(CATALOG, "CREATE VIEW v AS " + query);
    List<String> json = List.of(records).stream().map(text -> text.replace('\'', '"')).toList();
    return LocalPipeline.runView(
            catalog,
            catalog.views().getLast(),
            Map.of(catalog.tables().getFirst().id(), json),
            new Random(0))
        .rows()
        .stream()
        .map(row -> row.replace('"', '\''))
        .toList();
  }

  @Test
  void rowWithTheLatestEventTimeKeepsItsNulls() {
    assertThat(
            runView(
                "SELECT k, s, i FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_end, k ORDER BY ts DESC) AS n FROM $windows) WHERE n = 1",
                "{'k':1,'s':'new','ts':'2027-01-02T00:00:00Z'}",
                "{'k':1,'s':'old','i':1,'ts':'2027-01-01T00:00:00Z'}",
                "{'k':1,'s':'undated','i':2}",
                "{'k':2,'i':3}"))
        .containsExactlyInAnyOrder("{'k':1,'s':'new','i':null}", "{'k':2,'s':null,'i':3}");
  }

  @Test
  void deduplicatedEventsCanBeAggregated() {
    assertThat(
            runView(
                "SELECT tag, SUM(i) AS total FROM (SELECT * FROM $windows QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, k ORDER BY arrival) = 1) $group, tag",
                "{'k':1,'tag':'a','i':1}",
                "{'k':1,'tag':'b','i':10}",
                "{'k':2,'tag':'a','i':100}"))
        .containsExactly("{'tag':'a','total':101}");
  }

  @Test
  void readerHasTheAggregatesOfItsUpstreamView() {
    List<ViewDefinition> views =
        applyScript(CATALOG, "CREATE VIEW v AS SELECT k, s FROM latest WHERE k > 1").views();

    assertThat(views.getLast().hasSameAggregate(views.get(1))).isTrue();
    assertThat(views.getLast().aggregates()).hasSize(7);
  }

  @Test
  void planSaysWhichGroupsAStepPublishes() {
    assertThat(Fixtures.PLANNER.explain(CATALOG, "totals"))
        .contains("MAX(arrival_time) is in the last step");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
      SELECT k FROM events GROUP BY k HAVING COUNT(*) < 3 --> a condition on other columns than its keys cannot follow it
      SELECT * FROM latest WHERE i > 0 --> a condition on other columns than its keys cannot follow it
      SELECT n FROM totals --> select each key
      SELECT k + 1, COUNT(*) FROM events GROUP BY k --> select each key
      SELECT SUM(n) FROM totals --> a second aggregation cannot follow it
      SELECT * FROM totals QUALIFY RANK() OVER (ORDER BY n) = 1 --> a top-k cannot follow it
      SELECT * FROM totals JOIN latest USING (k) --> a JOIN cannot follow it
      SELECT * FROM latest JOIN products FOR SYSTEM_TIME AS OF ts USING (k) --> a JOIN cannot follow it
      SELECT 1 FROM TABLE(TUMBLE(TABLE latest, DESCRIPTOR(ts), INTERVAL '1' SECOND)) --> a window cannot follow it
      SELECT k FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts) <= 2 --> keep the rank 1
      SELECT k, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts) AS n FROM events --> keep the rank 1
      SELECT k FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY i) = 1 --> For a top-k, GROUP BY
      SELECT k FROM events QUALIFY RANK() OVER (PARTITION BY k ORDER BY ts) = 1 --> For a top-k, GROUP BY
      SELECT k FROM $windows QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts) = 1 --> PARTITION BY must include window_start
      SELECT * FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts) = 1 --> cannot keep a column of type ROW
      SELECT k, device.os FROM (SELECT * FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts) = 1) --> select the members of device before
      """)
  void refusesQuery(String query, String reason) {
    assertThatThrownBy(() -> applyScript(CATALOG, "CREATE MATERIALIZED VIEW v AS " + query))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(reason);
  }
}
