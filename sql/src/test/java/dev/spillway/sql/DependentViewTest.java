package dev.spillway.sql;

import static dev.spillway.sql.Fixtures.PLANNER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.AddedColumns;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.PlanComparison;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.catalog.LongWindowReaders;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a script does to the views that it does not name, and which changes keep running state. */
class DependentViewTest {
  private static final String ORDERS =
      "CREATE OR REPLACE TABLE orders (id BIGINT, quantity INT, country STRING, tags ARRAY<STRING>, t AS PROCTIME());";
  private static final String PRODUCTS =
      "CREATE OR REPLACE TABLE products (id BIGINT, price BIGINT, box ROW<width INT%s>, %s PRIMARY KEY (id) NOT ENFORCED);";
  private static final String HOP =
      "TABLE(HOP(TABLE orders, DESCRIPTOR(t), INTERVAL '1' SECOND, INTERVAL '1' DAY))";
  private static final String JOIN_BEFORE =
      """
      CREATE OR REPLACE VIEW v AS SELECT MAX(gross) AS gross, SUM(quantity * p.box.width) AS total FROM %s AS o
      JOIN products FOR SYSTEM_TIME AS OF o.t AS p ON p.id = o.id GROUP BY window_start, window_end;"""
          .formatted(HOP);
  private static final String JOIN_AFTER =
      """
      CREATE OR REPLACE VIEW v AS WITH seconds AS (
        SELECT r.window_time, gross, quantity FROM (
          SELECT window_time, id, SUM(quantity) AS quantity FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(t), INTERVAL '1' SECOND))
          GROUP BY window_start, window_end, window_time, id) AS r
        JOIN products FOR SYSTEM_TIME AS OF r.window_time AS p ON p.id = r.id)
      SELECT MAX(gross) AS gross, SUM(quantity) AS total
      FROM TABLE(HOP(TABLE seconds, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '1' DAY))
      GROUP BY window_start, window_end;""";
  private static final String REFUNDS =
      "CREATE OR REPLACE TABLE refunds (id BIGINT, amount INT, t AS PROCTIME());";
  private static final String DEDUPLICATION =
      """
      CREATE OR REPLACE MATERIALIZED VIEW v AS -- AS
      SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY t) AS n FROM refunds) WHERE n = 1;""";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void joinFollowsTheComputedColumnsOfItsKeyedTable(boolean isBeforeAggregate) {
    Catalog catalog = planJoin(isBeforeAggregate, "gross AS price * 2,");

    assertThat(applyProducts(catalog, "", "gross AS price * 3,").views())
        .isEqualTo(planJoin(isBeforeAggregate, "gross AS price * 3,").views())
        .isNotEqualTo(catalog.views());
    assertThatThrownBy(() -> applyProducts(catalog, "", ""))
        .hasMessageContaining("view v would become invalid");
    assertThatThrownBy(() -> PLANNER.apply(catalog, "ALTER TABLE products ADD quantity INT"))
        .hasMessageContaining("[quantity] would take over a name");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unreadColumnOfAKeyedTableKeepsTheState(boolean isBeforeAggregate) {
    Catalog catalog = planJoin(isBeforeAggregate, "gross AS price * 2,");
    Catalog extended = applyProducts(catalog, ", height INT", "brand STRING, gross AS price * 2,");
    Catalog filtered =
        PLANNER.apply(
            extended,
            (isBeforeAggregate ? JOIN_BEFORE : JOIN_AFTER).replace(";", " HAVING MAX(gross) > 1"));

    assertThat(extended.views()).isEqualTo(catalog.views());
    assertThat(PlanComparison.canContinueState(getView(catalog, "v"), getView(filtered, "v")))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE MATERIALIZED VIEW v AS SELECT * FROM refunds",
        "CREATE VIEW q AS SELECT * FROM refunds WHERE amount > 1; CREATE MATERIALIZED VIEW v AS SELECT * FROM q",
        "CREATE MATERIALIZED VIEW v AS SELECT r.* FROM orders AS o JOIN prices FOR SYSTEM_TIME AS OF o.t AS r ON r.id = o.id",
        """
        CREATE VIEW v AS SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, id ORDER BY t) AS n
        FROM TABLE(TUMBLE(TABLE refunds, DESCRIPTOR(t), INTERVAL '1' SECOND))) WHERE n = 1"""
      })
  void starIncludesAnAddedColumn(String views) {
    Catalog catalog =
        PLANNER.apply(
            Catalog.EMPTY,
            ORDERS
                + REFUNDS
                + "CREATE TABLE prices (id BIGINT, PRIMARY KEY (id) NOT ENFORCED);"
                + views);

    Catalog altered =
        PLANNER.apply(
            catalog, "ALTER TABLE refunds ADD coupon STRING; ALTER TABLE prices ADD coupon STRING");

    assertThat(listColumnNames(altered, "v")).contains("coupon");
    assertThat(
            PLANNER
                .apply(
                    altered,
                    "CREATE OR REPLACE TABLE refunds (coupon STRING, amount INT, id BIGINT, t AS PROCTIME())")
                .views())
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"STRING, true", "STRING, false", "ARRAY<STRING>, false"})
  void addedColumnKeepsTheStateOfADeduplicationAndItsReaders(String type, boolean isOneScript) {
    String reader = "CREATE MATERIALIZED VIEW %s AS SELECT id FROM v WHERE amount > 100;";
    Catalog catalog =
        PLANNER.apply(Catalog.EMPTY, REFUNDS + DEDUPLICATION + reader.formatted("early"));

    String alter = "ALTER TABLE refunds ADD coupon %s;".formatted(type);
    Catalog altered =
        isOneScript
            ? PLANNER.apply(catalog, alter + reader.formatted("late"))
            : PLANNER.apply(PLANNER.apply(catalog, alter), reader.formatted("late"));

    assertThat(PlanComparison.isEquivalent(getView(catalog, "v"), getView(altered, "v"))).isTrue();
    assertThat(getView(altered, "early")).isEqualTo(getView(catalog, "early"));
    assertThat(altered.listUpstreamScans(getView(altered, "late")))
        .containsExactly(getView(altered, "v"));
  }

  @Test
  @ExpectedToFail(
      value = "a deduplication with running state cannot get another column",
      withExceptions = AssertionError.class)
  void starOfADeduplicationWithRunningStateIncludesAnAddedColumn() {
    Catalog catalog = PLANNER.apply(Catalog.EMPTY, REFUNDS + DEDUPLICATION);

    assertThat(
            listColumnNames(PLANNER.apply(catalog, "ALTER TABLE refunds ADD coupon STRING"), "v"))
        .contains("coupon");
  }

  @Test
  void reorderedColumnsOfAnInnerAggregationKeepTheState() {
    String view =
        """
        CREATE OR REPLACE VIEW v AS WITH seconds AS (
          SELECT window_time, $columns FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(t), INTERVAL '1' SECOND))
          GROUP BY window_start, window_end, window_time, id)
        SELECT id, MAX(c) AS most, SUM(q) AS total
        FROM TABLE(HOP(TABLE seconds, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '1' DAY))
        GROUP BY window_start, window_end, id""";
    List<ViewDefinition> views =
        Stream.of(
                "id, COUNT(*) AS c, SUM(quantity) AS q",
                "SUM(quantity) AS q, COUNT(*) AS c, id",
                "id, COUNT(*) AS q, SUM(quantity) AS c")
            .map(
                columns ->
                    getView(
                        PLANNER.apply(Catalog.EMPTY, ORDERS + view.replace("$columns", columns)),
                        "v"))
            .toList();

    assertThat(PlanComparison.canContinueState(views.get(0), views.get(1))).isTrue();
    assertThat(PlanComparison.canContinueState(views.get(0), views.get(2))).isFalse();
  }

  @Test
  void repeatedTextOfADeduplicationKeepsItsState() {
    Catalog altered =
        PLANNER.apply(
            PLANNER.apply(Catalog.EMPTY, REFUNDS + DEDUPLICATION),
            "ALTER TABLE refunds ADD coupon STRING");

    assertThat(PLANNER.apply(altered, DEDUPLICATION)).isEqualTo(altered);
    assertThat(
            listColumnNames(
                PLANNER.apply(
                    altered, DEDUPLICATION.replace("SELECT * FROM", "SELECT id, coupon FROM")),
                "v"))
        .containsExactly("id", "coupon");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY t) AS n FROM refunds %s) WHERE n = 1",
        "SELECT DISTINCT * FROM refunds %s"
      })
  void repairConditionKeepsTheStateOfADeduplicationWithStar(String query) {
    String view = "CREATE OR REPLACE MATERIALIZED VIEW v AS " + query;
    Catalog catalog = PLANNER.apply(Catalog.EMPTY, REFUNDS + view.formatted(""));

    String statement = view.formatted("WHERE COALESCE(repair_for, 'v') = 'v'");

    // After an earlier ALTER TABLE, the stored text already lists the columns.
    for (Catalog previous :
        List.of(catalog, PLANNER.apply(catalog, "ALTER TABLE refunds ADD coupon STRING"))) {
      Catalog next =
          PLANNER.apply(previous, "ALTER TABLE refunds ADD repair_for STRING;" + statement);

      assertThat(getView(next, "v").sql()).contains("COALESCE(repair_for");
      assertThat(
              PlanComparison.isEquivalent(
                  getView(catalog, "v"),
                  AddedColumns.removeConditions(getView(next, "v"), previous, next)))
          .isTrue();
      assertThat(PLANNER.apply(next, statement)).isEqualTo(next);
    }
  }

  @Test
  void addedColumnOfANamedQueryKeepsTheStateOfADeduplication() {
    String query = "CREATE OR REPLACE VIEW selected AS SELECT %s FROM refunds;";
    Catalog catalog =
        PLANNER.apply(
            Catalog.EMPTY,
            REFUNDS + query.formatted("id, t") + DEDUPLICATION.replace("refunds", "selected"));

    Catalog next = PLANNER.apply(catalog, query.formatted("id, t, amount"));

    assertThat(PlanComparison.isEquivalent(getView(catalog, "v"), getView(next, "v"))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT * FROM refunds",
        "-- *\r\n\tselect\r\n\tdistinct r.*, id * 2 AS doubled\nfrom refunds AS r",
        "WITH d AS (SELECT DISTINCT * FROM refunds) SELECT id FROM d"
      })
  void addedColumnKeepsTheKeysOfSelectDistinct(String query) {
    String view = "CREATE OR REPLACE MATERIALIZED VIEW v AS " + query;
    Catalog catalog = PLANNER.apply(Catalog.EMPTY, REFUNDS + view);

    for (String type : List.of("STRING", "ARRAY<STRING>")) {
      Catalog next = PLANNER.apply(catalog, "ALTER TABLE refunds ADD coupon " + type);

      assertThat(PlanComparison.isEquivalent(getView(catalog, "v"), getView(next, "v"))).isTrue();
    }
    Catalog altered = PLANNER.apply(catalog, "ALTER TABLE refunds ADD coupon STRING");
    assertThat(PLANNER.apply(altered, view)).isEqualTo(altered);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"id | *", "* | id, amount, t, coupon"})
  void otherSelectListOfADeduplicationPublishesAnAddedColumn(String before, String after) {
    String view = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT DISTINCT %s FROM refunds";
    Catalog catalog = PLANNER.apply(Catalog.EMPTY, REFUNDS + view.formatted(before));

    Catalog next =
        PLANNER.apply(catalog, "ALTER TABLE refunds ADD coupon STRING;" + view.formatted(after));

    assertThat(listColumnNames(next, "v")).contains("coupon");
  }

  @Test
  void readerOfSomeColumnsHasTheAggregatesOfAnInnerDeduplication() {
    Catalog catalog =
        PLANNER.apply(
            Catalog.EMPTY,
            ORDERS
                + """
                CREATE VIEW v AS SELECT a.id, a.quantity, a.country, b.c FROM (
                  SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, id ORDER BY t) AS n FROM %1$s) WHERE n = 1) AS a
                JOIN (SELECT window_start, window_end, id, COUNT(*) AS c FROM %1$s GROUP BY window_start, window_end, id) AS b
                ON a.window_start = b.window_start AND a.window_end = b.window_end AND a.id = b.id"""
                    .formatted(HOP));
    String script = "CREATE VIEW reader AS SELECT id, quantity, c FROM v";
    Catalog extended = PLANNER.apply(catalog, script);
    Set<Integer> usedIds = Set.of(catalog.tables().getFirst().id());

    assertThat(getView(extended, "reader").listScans())
        .allSatisfy(scan -> assertThat(extended.listUpstreamScans(scan)).hasSize(1));
    LongWindowReaders.checkChange(catalog, extended, usedIds);
    assertThatThrownBy(
            () ->
                LongWindowReaders.checkChange(
                    catalog, PLANNER.withFeatureLevel(1).apply(catalog, script), usedIds))
        .hasMessageContaining("view reader cannot begin to read v");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          "" | COALESCE(repair_for, 'v') = 'v' | true
          "" | (repair_for = 'v' OR repair_for IS NULL) | true
          CROSS JOIN UNNEST(tags) AS u(tag) | COALESCE(repair_for, 'v') = 'v' | true
          JOIN products FOR SYSTEM_TIME AS OF o.t AS p ON p.id = o.id | COALESCE(repair_for, 'v') = 'v' | true
          LEFT JOIN products FOR SYSTEM_TIME AS OF o.t AS p ON p.id = o.id + 1 | COALESCE(repair_for, 'v') = 'v' | true
          "" | COALESCE(repair_for, 'other') = 'v' | false
          "" | repair_for = 'v' | false
          "" | COALESCE(repair_for, country) = 'v' | false
          "" | COALESCE(country, 'v') = 'v' | false
          """)
  void conditionOnAnAddedColumnKeepsTheStateIfItHoldsForNull(
      String join, String condition, boolean keepsState) {
    String view =
        "CREATE OR REPLACE VIEW v AS SELECT SUM(quantity) AS total FROM %s AS o %s %s GROUP BY window_start, window_end;";
    for (List<String> clauses :
        List.of(
            List.of("", "WHERE " + condition),
            List.of("WHERE 10 / quantity > 1", "WHERE 10 / quantity > 1 AND " + condition),
            List.of("WHERE 10 / quantity > 1", "WHERE " + condition + " AND 10 / quantity > 1"))) {
      Catalog catalog =
          PLANNER.apply(
              Catalog.EMPTY,
              ORDERS + PRODUCTS.formatted("", "") + view.formatted(HOP, join, clauses.getFirst()));
      Catalog next =
          PLANNER.apply(
              catalog,
              "ALTER TABLE orders ADD repair_for STRING;"
                  + view.formatted(HOP, join, clauses.getLast()));

      assertThat(
              PlanComparison.canContinueState(
                  getView(catalog, "v"),
                  AddedColumns.removeConditions(getView(next, "v"), catalog, next)))
          .as(clauses.getLast())
          .isEqualTo(keepsState);
    }
  }

  private static Catalog planJoin(boolean isBeforeAggregate, String computedColumn) {
    return PLANNER.apply(
        Catalog.EMPTY,
        ORDERS
            + PRODUCTS.formatted("", computedColumn)
            + (isBeforeAggregate ? JOIN_BEFORE : JOIN_AFTER));
  }

  private static Catalog applyProducts(Catalog catalog, String members, String columns) {
    return PLANNER.apply(catalog, PRODUCTS.formatted(members, columns));
  }

  private static ViewDefinition getView(Catalog catalog, String name) {
    return catalog.findView(name).orElseThrow();
  }

  private static List<String> listColumnNames(Catalog catalog, String name) {
    return getView(catalog, name).outputs().stream().map(NamedExpression::name).toList();
  }
}
