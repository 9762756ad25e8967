package dev.spillway.sql;

import static dev.spillway.sql.Fixtures.PLANNER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.catalog.LongWindowReaders;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Joins of aggregations and second aggregations. Random ones are in {@link DuckDbComparisonTest}.
 */
class DerivedViewTest {
  private static final Catalog BASE =
      applyScript(
          Fixtures.CATALOG,
          """
          CREATE TABLE orders (id BIGINT, units INT, arrival AS PROCTIME());
          CREATE TABLE products (id INT PRIMARY KEY NOT ENFORCED, title STRING);
          CREATE VIEW a AS SELECT window_start, window_end, window_time, k, COUNT(*) AS n, 6 / SUM(i) AS part
            FROM $windows $group, k;
          CREATE VIEW pairs AS SELECT window_start, window_end, k, tag, COUNT(*) AS n FROM $windows $group, k, tag;
          CREATE VIEW b AS SELECT window_start, window_end, id, SUM(addLength(units, 'x')) AS n
            FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '1' SECOND)) $group, id;
          CREATE VIEW daily AS SELECT window_start, window_end, k, COUNT(*) AS n
            FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND, INTERVAL '1' DAY)) $group, k
          """);

  private static final String JOIN =
      "CREATE OR REPLACE VIEW v AS SELECT a.k, b.n FROM a LEFT JOIN b ON $same AND a.k = b.id WHERE a.n > 1";

  private static Catalog applyScript(Catalog catalog, String script) {
    return Fixtures.applyScript(
        catalog,
        script
            .replace("$same", "a.window_start = b.window_start AND a.window_end = b.window_end")
            .replace(
                "$minutes",
                "TABLE(TUMBLE(TABLE a, DESCRIPTOR(window_time), INTERVAL '1' MINUTE))"));
  }

  private static ViewDefinition getView(Catalog catalog) {
    return catalog.findView("v").orElseThrow();
  }

  private static LocalPipeline.Result runQuery(String query, String... records) {
    Catalog catalog = applyScript(BASE, "CREATE VIEW v AS " + query);
    return LocalPipeline.runView(
        catalog,
        getView(catalog),
        Map.of(getView(catalog).tableId(), List.of(records)),
        new Random(0));
  }

  @Test
  void innerRowFailsOnlyInAColumnThatIsRead() {
    String[] records = {"{\"k\":1,\"i\":2}", "{\"k\":2,\"i\":0}"};

    assertThat(runQuery("SELECT SUM(part) AS total FROM a $group", records))
        .isEqualTo(new LocalPipeline.Result(List.of("{\"total\":3}"), 1));
    assertThat(runQuery("SELECT SUM(n) AS total FROM a $group", records))
        .isEqualTo(new LocalPipeline.Result(List.of("{\"total\":2}"), 0));
  }

  @Test
  void rowsWithoutAColumnThatIsReadAreCounted() {
    assertThat(
            runQuery("SELECT COUNT(*) AS n FROM a $group", "{\"k\":1}", "{\"k\":2}", "{\"k\":2}"))
        .isEqualTo(new LocalPipeline.Result(List.of("{\"n\":2}"), 0));
  }

  @Test
  void firstValueOrdersTheRowsOfOneWindowByValue() {
    String query =
        "SELECT FIRST_VALUE(-k) AS x, LAST_VALUE(-k) AS y, MIN(window_end) = window_end AS z FROM a $group";

    assertThat(runQuery(query, "{\"k\":2}", "{\"k\":1}", "{\"k\":3}").rows())
        .containsExactly("{\"x\":-3,\"y\":-1,\"z\":true}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      textBlock =
          """
          SELECT a.k, b.n FROM a LEFT JOIN a b ON $same AND a.k = b.k --> k
          SELECT b.k, b.n FROM a JOIN a b ON $same AND a.k = b.k --> k
          SELECT a.k, b.id FROM a JOIN b ON $same AND a.k = b.id --> k
          SELECT b.tag, b.k, a.n FROM a JOIN pairs b ON $same AND a.k = b.k --> tag k
          SELECT a.k FROM a JOIN a b ON $same AND b.k = a.n -->
          """)
  void kafkaKeyIsThatOfTheMainSide(String query, String expectedNames) {
    ViewDefinition view = getView(applyScript(BASE, "CREATE VIEW v AS " + query));

    assertThat(String.join(" ", view.listKeyOutputs().stream().map(NamedExpression::name).toList()))
        .isEqualTo(expectedNames == null ? "" : expectedNames);
  }

  @Test
  void innerViewsKeepTheirIdsAndFollowTheirTables() {
    Catalog catalog = applyScript(BASE, JOIN);
    List<Integer> ids = getView(catalog).listMembers().stream().map(ViewDefinition::id).toList();
    Catalog changed =
        applyScript(
            applyScript(catalog, JOIN.replace("> 1", "> 2")),
            "CREATE OR REPLACE TABLE orders (units INT, id BIGINT, arrival AS PROCTIME())");

    assertThat(ids)
        .doesNotHaveDuplicates()
        .allMatch(id -> id >= BASE.nextId() && id < catalog.nextId());
    assertThat(applyScript(catalog, JOIN)).isEqualTo(catalog);
    assertThat(getView(changed).listMembers()).map(ViewDefinition::id).isEqualTo(ids);
    assertThat(getView(changed).listScans().getLast().streamColumnIndexes()).containsExactly(1, 0);
    WireWriter writer = new WireWriter();
    changed.writeTo(writer);
    assertThat(Catalog.readFrom(new WireReader(writer.toBuffer()))).isEqualTo(changed);
  }

  @Test
  void explainPrintsEachAggregation() {
    assertThat(PLANNER.explain(applyScript(BASE, JOIN), "v"))
        .containsSubsequence(
            "View v: tumbling windows of 1000 ms over the committed rows of inner views 2 and 1",
            "Join ",
            "Inner view 1: tumbling windows of 1000 ms over orders",
            "Inner view 2: tumbling windows of 1000 ms over events");
  }

  @Test
  void runningLongWindowOverAnAggregationGetsNoNewReader() {
    Catalog running =
        applyScript(
            BASE,
            "CREATE VIEW hourly AS SELECT window_end, MAX(n) AS n FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(window_time), INTERVAL '1' HOUR)) $group");
    Catalog catalog = applyScript(running, "CREATE VIEW v AS SELECT * FROM hourly WHERE n > 1");

    assertThatThrownBy(
            () ->
                LongWindowReaders.checkChange(running, catalog, Set.of(getView(catalog).tableId())))
        .hasMessageContaining("view v cannot begin to read hourly");
  }

  @Test
  void aggregationsOfOneViewAreLimited() {
    StringBuilder script = new StringBuilder("CREATE VIEW v0 AS SELECT * FROM a;");
    for (int level = 0; level < 4; level++) {
      script.append(
          "CREATE VIEW v%d AS SELECT a.* FROM v%2$d a JOIN v%2$d b ON $same AND a.k = b.k;"
              .formatted(level + 1, level));
    }

    assertThatThrownBy(() -> applyScript(BASE, script.toString()))
        .hasMessageContaining("at most 16 aggregations");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT 1 FROM a JOIN events b ON a.k = b.k --> a JOIN of streams is not supported; aggregate each side
          SELECT 1 FROM a JOIN daily b ON $same AND a.k = b.k --> need the same windows
          SELECT 1 FROM daily a JOIN daily b ON a.window_start = b.window_start AND a.k = b.k --> ON must include window_start and window_end
          SELECT 1 FROM a JOIN b ON a.window_end = a.window_end AND a.k = b.id --> ON must include
          SELECT 1 FROM a JOIN b ON $same --> an equality for each GROUP BY key of one side
          SELECT 1 FROM a LEFT JOIN pairs b ON $same AND a.k = b.k --> of the right side
          SELECT 1 FROM a FULL JOIN b ON $same AND a.k = b.id --> a FULL JOIN needs the same GROUP BY keys
          SELECT 1 FROM a, b WHERE $same AND a.k = b.id --> expected [LEFT] JOIN
          SELECT SUM(addLength(1, tag)) FROM pairs $group --> cannot run after the aggregate
          SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(window_time), INTERVAL '1.5' SECOND)) $group --> must end with those
          SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE pairs, DESCRIPTOR(window_end), INTERVAL '5' SECOND)) $group --> needs its window_time
          """)
  void refusesQuery(String query, String reason) {
    assertThatThrownBy(() -> applyScript(BASE, "CREATE VIEW v AS " + query))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
          CREATE MATERIALIZED VIEW w AS SELECT k FROM $minutes --> needs a GROUP BY
          DROP VIEW b --> b is used by v
          CREATE OR REPLACE VIEW b AS SELECT window_end, k AS other FROM $windows $group, k --> view v would become invalid
          """)
  void refusesScript(String script, String reason) {
    assertThatThrownBy(() -> applyScript(applyScript(BASE, JOIN), script))
        .hasMessageContaining(reason);
  }
}
