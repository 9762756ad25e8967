package dev.spillway.sql;

import static dev.spillway.sql.Fixtures.CATALOG;
import static dev.spillway.sql.Fixtures.PLANNER;
import static dev.spillway.sql.Fixtures.applyScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.diagnostic.SqlException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Materialized views without an aggregate. Random ones are in {@link DuckDbComparisonTest}. */
class MaterializedViewTest {
  private static final Catalog ALERTS =
      applyScript(CATALOG, "CREATE MATERIALIZED VIEW alerts AS SELECT arrival, k FROM events");

  private static LocalPipeline runQuery(String query, long seed, String... records) {
    Catalog catalog = applyScript(CATALOG, "create /* rows */ materialized view v as " + query);
    TablePlan plan = catalog.getTablePlan(catalog.tables().getFirst());
    return new LocalPipeline(plan, LocalPipeline.encode(List.of(records)), seed);
  }

  @Test
  void nestedColumnsHaveOnlyTheirDeclaredMembersAndTypes() throws IOException {
    LocalPipeline pipeline =
        runQuery(
            "SELECT device, items, sizes, labels, items[1] AS item FROM events",
            0,
            """
            {"device": {"os": "a\\"", "secret": 1, "screen": {"width": "7"}}, "sizes": [ 1, null, "3" ],
             "items": [{"SKU": 5, "secret": 1}, null, {"quantity": 2, "sku": "\\u00e9"}],
             "labels": {"a": 1, "b\\n": {"c": [ 1 ]}, "a": "2"}}""",
            "{\"device\":{},\"items\":[],\"labels\":{}}",
            "{\"items\":[{},{\"quantity\":\"many\"}]}",
            "{}");

    assertThat(pipeline.finishView(0).rows())
        .map(row -> row.replace('"', '\''))
        .containsExactly(
            "{'device':{'os':'a\\'','screen':{'width':7}},'items':[{'sku':'5','quantity':null},null,{'sku':'é','quantity':2}],'sizes':[1,null,3],'labels':{'b\\u000a':'{\\'c\\':[1]}','a':'2'},'item':{'sku':'5','quantity':null}}",
            "{'device':{'os':null,'screen':null},'items':[],'sizes':null,'labels':{},'item':null}",
            "{'device':null,'items':null,'sizes':null,'labels':null,'item':null}");
    assertThat(pipeline.finishDeadLetters().parseRows())
        .singleElement()
        .satisfies(
            row ->
                assertThat(row.path("reason").asText())
                    .startsWith("column items: element 2: member quantity"));
  }

  @Test
  void failingRecordIsADeadLetterWithoutAnyRow() throws IOException {
    for (long seed = 0; seed < 20; seed++) {
      LocalPipeline pipeline =
          runQuery(
              "SELECT requirePositive(k) AS k, 6 / size AS part FROM events, UNNEST(sizes) AS size",
              seed,
              "{\"k\":1,\"sizes\":[3,3,2]}",
              "{\"k\":2,\"sizes\":[1,0]}",
              "{\"k\":-1,\"sizes\":[1]}",
              "{\"k\":1,\"sizes\":[3]}");
      LocalPipeline.Result result = pipeline.finishView(0);

      assertThat(result.rows())
          .containsExactly(
              "{\"k\":1,\"part\":2}",
              "{\"k\":1,\"part\":2}",
              "{\"k\":1,\"part\":3}",
              "{\"k\":1,\"part\":2}");
      assertThat(result.deadLetterCount()).isEqualTo(2);
      assertThat(pipeline.finishDeadLetters().parseRows())
          .map(row -> row.get("reason").textValue().split(":", -1)[0])
          .containsExactly("column part", "column k");
    }
  }

  @Test
  void rowAboveTheLimitIsADeadLetter() throws IOException {
    String record = "{\"s\":\"" + "x".repeat(6 << 20) + "\"}";
    LocalPipeline pipeline =
        runQuery("SELECT s, s AS second_copy, s AS third_copy FROM events", 0, record, "{}");

    assertThat(pipeline.finishView(0).rows())
        .containsExactly("{\"s\":null,\"second_copy\":null,\"third_copy\":null}");
    assertThat(pipeline.finishDeadLetters().parseRows().getFirst().get("reason").textValue())
        .contains("the limit is 16777216");
  }

  @Test
  void longTumbleOnlySuppliesItsBounds() {
    String query =
        "SELECT window_start, window_end FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' DAY))";

    assertThat(runQuery(query, 0, "{}").finishView(0).rows())
        .containsExactly(
            "{\"window_start\":\"2027-01-08T00:00:00Z\",\"window_end\":\"2027-01-09T00:00:00Z\"}");
  }

  @ParameterizedTest
  @CsvSource({"0.1, 100", "0.25, 250", "0.3, 1000", "60, 1000"})
  void rowsWaitForAtMostASecond(String seconds, long expectedMillis) {
    String source = Fixtures.WINDOWS.replace("'1'", "'" + seconds + "'");
    Catalog catalog = applyScript(CATALOG, "CREATE MATERIALIZED VIEW v AS SELECT k FROM " + source);

    assertThat(catalog.views().getFirst().windowMillis()).isEqualTo(expectedMillis);
  }

  @Test
  void otherViewsReadItAsANamedQuery() {
    String reader =
        "CREATE VIEW v AS SELECT k FROM TABLE(TUMBLE(TABLE alerts, DESCRIPTOR(arrival), INTERVAL '1' SECOND)) $group, k;"
            + "CREATE VIEW w AS SELECT k FROM alerts";
    Catalog catalog = applyScript(ALERTS, reader);

    assertThat(catalog.views()).map(ViewDefinition::isRowStream).containsExactly(true, false);
    assertThat(catalog.findQuery("w")).isPresent();
  }

  @Test
  void staysMaterializedWhenItIsCompiledAgain() {
    Catalog catalog =
        PLANNER.applyIdempotently(
            ALERTS, "CREATE TABLE events (x INT, k BIGINT, arrival AS PROCTIME())");

    assertThat(catalog.findView("alerts").orElseThrow().streamColumnIndexes()).containsExactly(1);
    assertThat(PLANNER.explain(catalog, "alerts"))
        .contains("Materialized view alerts", "k BIGINT", "Encode", "rows ")
        .doesNotContain("Aggregate");
    assertThat(applyScript(catalog, "DROP MATERIALIZED VIEW IF EXISTS alerts").views()).isEmpty();
  }

  @Test
  void keywordChangesNothingForAnAggregate() {
    String view = "VIEW v AS SELECT k FROM $windows $group, k";

    assertThat(
            applyScript(CATALOG, "CREATE MATERIALIZED " + view)
                .views()
                .getFirst()
                .withIdentity(0, ""))
        .isEqualTo(applyScript(CATALOG, "CREATE " + view).views().getFirst().withIdentity(0, ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
      CREATE OR REPLACE VIEW alerts AS SELECT k FROM events --> write MATERIALIZED VIEW, or DROP VIEW
      CREATE MATERIALIZED VIEW v AS SELECT k AS _error FROM events --> _error is reserved
      CREATE MATERIALIZED VIEW v AS SELECT k FROM TABLE(HOP(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND, INTERVAL '2' SECOND)) --> needs a GROUP BY
      CREATE VIEW v AS SELECT COUNT(*) FROM events --> or write CREATE MATERIALIZED VIEW
      INSERT INTO events VALUES (1) --> spillway produce events
      SELECT k FROM events --> CREATE MATERIALIZED VIEW name AS SELECT ..., and follow it with spillway tail
      """)
  void refusesScript(String script, String reason) {
    assertThatThrownBy(() -> applyScript(ALERTS, script))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(reason);
  }
}
