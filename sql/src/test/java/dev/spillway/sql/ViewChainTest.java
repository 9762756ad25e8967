package dev.spillway.sql;

import static dev.spillway.sql.Fixtures.CATALOG;
import static dev.spillway.sql.Fixtures.PLANNER;
import static dev.spillway.sql.Fixtures.applyScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.NamedQuery;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.catalog.LongWindowReaders;
import dev.spillway.sql.catalog.PlannedScript;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The catalog's rules for views that read views. Their rows are compared with DuckDB's. */
class ViewChainTest {
  private static final String SCRIPT =
      """
      CREATE VIEW flagged AS SELECT * FROM events WHERE flag;
      CREATE VIEW sold (sold_at, product, units, size, spare) AS
        SELECT f.arrival, item.sku, item.quantity, addLength(f.i, f.s), addDay(ts)
        FROM flagged AS f CROSS JOIN UNNEST(f.items) AS item;
      CREATE VIEW totals AS
        SELECT window_start, window_end, product, SUM(units) AS total, MAX(size) AS largest
        FROM TABLE(TUMBLE(TABLE sold, DESCRIPTOR(sold_at), INTERVAL '1' SECOND)) $group, product;
      CREATE VIEW alerts AS SELECT window_end, product FROM totals WHERE total > 5;
      """;

  private static final Catalog CHAIN = applyScript(CATALOG, SCRIPT);

  @Test
  void onlyViewsWithAnAggregateHaveAPlan() {
    assertThat(CHAIN.queries()).map(NamedQuery::name).containsExactly("flagged", "sold");
    assertThat(CHAIN.views()).map(ViewDefinition::name).containsExactly("totals", "alerts");
    assertThat(PLANNER.explain(CHAIN, "sold")).contains("named query", "units INT", "[totals]");
    assertThat(PLANNER.explain(CHAIN, "SELECT product FROM sold")).contains("product STRING");

    WireWriter writer = new WireWriter();
    CHAIN.writeTo(writer);
    assertThat(Catalog.readFrom(new WireReader(writer.toBuffer()))).isEqualTo(CHAIN);
  }

  @Test
  void readerHasTheAggregateOfItsUpstreamView() {
    ViewDefinition totals = CHAIN.findView("totals").orElseThrow();
    ViewDefinition alerts = CHAIN.findView("alerts").orElseThrow();
    // An aggregate that only the upstream view publishes can still make a record a dead letter.
    assertThat(alerts.listRecordExpressions()).isEqualTo(totals.listRecordExpressions());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WHERE flag|WHERE NOT flag
          SUM(units)|MAX(units)
          INTERVAL '1' SECOND|INTERVAL '2' SECOND
          """,
      quoteCharacter = '~')
  void replacementRecompilesAllReaders(String oldText, String newText) {
    String script = SCRIPT.replace(oldText, newText);
    String statement =
        List.of(script.split(";")).stream().filter(text -> text.contains(newText)).findAny().get();
    PlannedScript planned =
        PLANNER.planScript(
            CHAIN, Fixtures.expand(statement.replace("CREATE", "CREATE OR REPLACE")));

    ViewDefinition expected = applyScript(CATALOG, script).findView("alerts").orElseThrow();
    assertThat(planned.catalog().findView("alerts")).contains(expected);
    assertThat(CHAIN.views()).doesNotContain(expected);
    assertThat(planned.targetIds()).contains(expected.id());
  }

  @Test
  void repeatedScriptChangesNothing() {
    assertThat(PLANNER.applyIdempotently(CHAIN, Fixtures.expand(SCRIPT.replace("  ", " "))))
        .isEqualTo(CHAIN);
  }

  @Test
  void readersFollowTheColumnsOfTheTable() {
    Catalog extended = applyScript(CHAIN, "ALTER TABLE events ADD coupon STRING");
    assertThat(extended.views()).isEqualTo(CHAIN.views());
    assertThat(extended.findQuery("flagged").orElseThrow().columns())
        .map(Column::getName)
        .contains("coupon");

    String table = Fixtures.TABLE.replace("k INT, ", "");
    Catalog replaced = PLANNER.applyIdempotently(CHAIN, table);
    assertThat(replaced.findView("alerts").orElseThrow().streamColumnIndexes())
        .containsExactlyElementsOf(
            CHAIN.views().getLast().streamColumnIndexes().map(index -> index - 1).toList());
  }

  @Test
  void readersMoveToAnotherTableInOneScript() {
    Catalog moved =
        applyScript(
            CHAIN,
            Fixtures.TABLE.replace("events", "other")
                + "; CREATE OR REPLACE VIEW flagged AS SELECT * FROM other; DROP TABLE events");
    assertThat(moved.views())
        .map(ViewDefinition::tableId)
        .containsOnly(moved.findTable("other").orElseThrow().id());
  }

  @Test
  void withItemHidesAViewOnlyInItsOwnQuery() {
    String query = "WITH events AS (SELECT 1 AS x FROM events), flagged AS (SELECT * FROM events) ";
    Catalog catalog =
        applyScript(CHAIN, "CREATE VIEW v AS " + query + "SELECT window_end, product FROM alerts");
    assertThat(catalog.findView("v").orElseThrow().listRecordExpressions())
        .isEqualTo(CHAIN.views().getLast().listRecordExpressions());

    String script =
        "CREATE VIEW v AS WITH alerts AS (SELECT k FROM events) SELECT * FROM alerts; DROP VIEW alerts";
    assertThat(applyScript(CHAIN, script).findView("alerts")).isEmpty();
  }

  @Test
  void viewChangesItsKindOnlyByItsOwnStatement() {
    String publishing = "CREATE OR REPLACE VIEW v AS SELECT * FROM alerts";
    Catalog catalog = applyScript(CHAIN, "CREATE VIEW v AS SELECT * FROM sold; " + publishing);
    assertThat(catalog.findQuery("v")).isEmpty();
    assertThat(catalog.findView("v")).isPresent();

    catalog = applyScript(catalog, "DROP VIEW v; CREATE VIEW v AS SELECT * FROM sold");
    assertThat(catalog.findQuery("v")).isPresent();
    assertThat(catalog.findView("v")).isEmpty();
  }

  @Test
  void onlyANewViewCanBeginToReadARunningLongWindow() {
    String day =
        """
        CREATE OR REPLACE VIEW daily AS SELECT window_end, k, SUM(i) AS total
        FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND, INTERVAL '1' DAY)) $group, k;
        """;
    String reader = "CREATE OR REPLACE VIEW busy AS SELECT * FROM daily WHERE total > 5;";
    Catalog running = applyScript(CATALOG, day);
    Set<Integer> usedIds = Set.of(CATALOG.tables().getFirst().id());
    Catalog both = applyScript(running, reader);

    Catalog unrelated =
        applyScript(running, "CREATE VIEW busy AS SELECT k FROM $windows $group, k");
    assertThat(both.findView("busy").orElseThrow().findUpstreamName()).contains("daily");
    LongWindowReaders.checkChange(running, both, usedIds);
    assertThatThrownBy(
            () -> LongWindowReaders.checkChange(unrelated, applyScript(unrelated, reader), usedIds))
        .hasMessageContaining("view busy cannot begin to read daily");
    LongWindowReaders.checkChange(running, both, Set.of());
    LongWindowReaders.checkChange(CATALOG, both, usedIds);
    LongWindowReaders.checkChange(both, applyScript(both, reader.replace('5', '6')), usedIds);
    LongWindowReaders.checkChange(
        running, applyScript(running, day.replace("SUM", "MAX") + reader), usedIds);
  }

  @Test
  void filesMayDropAndCreateAViewThatHasReaders() {
    String text = "DROP VIEW flagged; CREATE VIEW flagged AS SELECT * FROM events";
    SqlFiles files = new SqlFiles(PLANNER, List.of(new SqlFile("edit.sql", text)));
    assertThat(files.listDifferences(CHAIN))
        .containsExactlyInAnyOrder("view flagged", "view totals", "view alerts");
    assertThat(files.listDifferences(files.applyTo(CHAIN, _ -> true).catalog())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
      DROP VIEW flagged --> flagged is used by sold; drop those first
      DROP VIEW sold --> sold is used by totals;
      DROP VIEW totals --> totals is used by alerts;
      DROP VIEW alerts; DROP VIEW totals; DROP TABLE events --> events is used by flagged;
      DROP FUNCTION addDay --> addDay is used by sold;
      CREATE TABLE sold (a INT) --> view sold already exists
      CREATE VIEW sold AS SELECT k FROM events --> view sold already exists
      CREATE OR REPLACE VIEW sold AS SELECT * FROM sold --> cannot read itself: sold reads sold
      CREATE OR REPLACE VIEW flagged AS SELECT * FROM totals --> flagged reads totals reads sold reads flagged
      CREATE OR REPLACE VIEW flagged AS SELECT k FROM events --> view sold would become invalid (unknown column
      CREATE OR REPLACE VIEW alerts AS SELECT k FROM events --> would lose its topic and history
      CREATE OR REPLACE TABLE events (k INT, arrival AS PROCTIME()) --> view flagged would become invalid
      CREATE OR REPLACE FUNCTION addDay AS 'dev.spillway.sql.SampleFunctions.halveAmount' --> view sold would become invalid
      CREATE VIEW v AS SELECT *, 1 AS x FROM events; ALTER TABLE events ADD x INT --> two columns named x
      CREATE VIEW v AS SELECT k FROM events; CREATE VIEW w AS SELECT k FROM v; CREATE OR REPLACE VIEW v AS SELECT k FROM $windows $group, k --> view w would become invalid (it would have an aggregate
      CREATE VIEW v AS SELECT * FROM nothing --> the views are [flagged, sold, totals, alerts]
      CREATE VIEW v AS SELECT total FROM alerts --> unknown column total
      CREATE VIEW v AS SELECT SUM(total) FROM totals GROUP BY product --> GROUP BY must include window_start
      CREATE VIEW v AS SELECT * FROM TABLE(TUMBLE(TABLE totals, DESCRIPTOR(window_end), INTERVAL '1' MINUTE)) --> a window over an aggregation needs its window_time
      CREATE VIEW v AS SELECT addLength(1, product) FROM totals --> cannot run after the aggregate
      CREATE VIEW v AS SELECT PROCTIME() FROM totals --> a group has no arrival time
      CREATE VIEW v AS SELECT 1 FROM totals a JOIN totals b ON a.product = b.product --> ON must include window_start
      """)
  void refusesScript(String script, String reason) {
    assertThatThrownBy(() -> applyScript(CHAIN, script))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(reason);
  }
}
