package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.migration.PlanRefresh;
import dev.spillway.sql.migration.PlanUpgrade;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The resource is the encoded catalog that release 0.2.0 planned for the statements in it. */
class PlanUpgradeTest {
  private static final List<byte[]> RECORDS =
      LocalPipeline.encode(
          Collections.nCopies(
              20,
              "{\"price\": 35.5, \"quantity\": 1, \"id\": 5000000000000, \"ids\": [7], \"s\": \"x\"}"));

  @Test
  void storedViewsGiveTheResultsOfNewOnes() throws IOException {
    Catalog stored;
    try (InputStream input = getClass().getResourceAsStream("/catalog-0.2.0.bin")) {
      stored = Catalog.readFrom(new WireReader(input.readAllBytes()));
    }
    Catalog expected = Fixtures.PLANNER.apply(Catalog.EMPTY, stored.tables().getFirst().sql());
    Catalog upgraded = PlanUpgrade.upgradeCatalog(stored);
    assertThat(stored.views()).hasSizeGreaterThan(10);
    for (int index = 0; index < stored.views().size(); index++) {
      String sql = stored.views().get(index).sql();
      expected = Fixtures.PLANNER.apply(expected, sql);
      assertThat(runView(upgraded, index))
          .as(sql)
          .isEqualTo(runView(expected, index))
          .isEqualTo(runView(PlanUpgrade.upgradeCatalog(upgraded), index))
          .isNotEqualTo(runView(stored, index));
    }
    assertThat(PlanRefresh.refreshCatalog(Fixtures.PLANNER, upgraded).views())
        .isEqualTo(expected.views());
  }

  @Test
  void unaffectedViewKeepsItsPlan() {
    Catalog catalog =
        Fixtures.PLANNER.apply(
            Fixtures.CATALOG,
            Fixtures.expand(
                """
                CREATE VIEW v AS SELECT window_time, AVG(amount), SUM(amount / b) * 2, SUM(amount) - 1.50,
                  MAX(FLOOR(ts TO HOUR) + INTERVAL '1' DAY), MIN(halveAmount(amount))
                FROM $windows WHERE amount IN (1, 2.5) $group HAVING SUM(amount) > 100"""));
    assertThat(PlanUpgrade.upgradeCatalog(catalog)).isEqualTo(catalog);
  }

  private static LocalPipeline.Result runView(Catalog catalog, int viewIndex) {
    return new LocalPipeline(catalog.getTablePlan(catalog.tables().getFirst()), RECORDS, 0)
        .finishView(viewIndex);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AVG(COALESCE(CAST(b AS DECIMAL(38, 20)), 0))",
        "SUM(CASE WHEN b > 0 THEN CAST(b AS DECIMAL(38, 20)) END) / 3",
        "AVG(IF(b > 5, CAST(1 AS DECIMAL(38, 20)), 0))",
        "AVG(CAST(b AS DECIMAL(38, 20)) % 7)",
        "COALESCE(CAST(SUM(amount) AS DECIMAL(38, 10)), 0) / 3"
      })
  void explicitScaleIsKept(String output) {
    Catalog catalog =
        Fixtures.PLANNER.apply(
            Fixtures.CATALOG,
            Fixtures.expand("CREATE VIEW v AS SELECT " + output + " FROM $windows $group"));
    assertThat(PlanUpgrade.upgradeCatalog(catalog)).isEqualTo(catalog);
  }

  /** The first column compiles to the plan that an earlier release stored for the second. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SUM(LN(d) / LN(10)) | SUM(LOG(10, d)) | true
          LN(COUNT(*)) / LN(2) | LOG2(COUNT(*)) | true
          MAX(TO_TIMESTAMP_LTZ(b * 1000, 3)) | MAX(TO_TIMESTAMP_LTZ(b, 0)) | true
          COUNT(*) FILTER (WHERE amount > 1) | COUNT(*) FILTER (WHERE CAST(amount AS DECIMAL(4, 2)) > 1) | true
          MIN(LEAST(amount, 1.5)) | MIN(LEAST(CAST(amount AS DECIMAL(38, 25)), 1.5)) | true
          SUM(CAST(amount AS DECIMAL(10, 0))) | SUM(CAST(amount AS DECIMAL)) | false
          SUM(CAST(amount AS DECIMAL(10, 0))) | SUM(CAST(amount AS /* cents */ DECIMAL)) | false
          SUM(LN(d) / LN(10)) + SUM(LN(d) / LN(10)) | SUM(LOG(10, d)) + SUM(LN(d) / LN(10)) | true
          SUM(i) | SUM(b) | false
          SUM(i) | SUM(unknown_column) | false
          """)
  void storedPlanIsReplacedIfItsTextMeansTheSame(String plan, String text, boolean isReplaced) {
    String statement = Fixtures.expand("CREATE VIEW v AS SELECT %s AS x FROM $windows $group");
    Catalog catalog = Fixtures.PLANNER.apply(Fixtures.CATALOG, statement.formatted(plan));
    ViewDefinition view = catalog.views().getFirst();
    Catalog stored =
        new Catalog(
            catalog.nextId(),
            catalog.tables(),
            List.of(view.withIdentity(view.id(), statement.formatted(text))),
            catalog.functions());

    assertThat(PlanRefresh.refreshCatalog(Fixtures.PLANNER, stored))
        .isEqualTo(
            isReplaced
                ? Fixtures.PLANNER.apply(Fixtures.CATALOG, statement.formatted(text))
                : stored);
  }

  @ParameterizedTest
  @CsvSource({
    "'DECIMAL(10, 0)', DECIMAL",
    "'NUMERIC(12, 0)', NUMERIC ( 12 )",
    "'DECIMAL(38, 18)', DECIMAL"
  })
  void decimalWithoutAScaleKeepsItsMeaningInACorrectedPlan(String meaning, String storedType) {
    String script =
        Fixtures.expand(
            """
            CREATE TABLE events (d DOUBLE, p %1$s, digits AS %2$s, arrival AS PROCTIME());
            CREATE VIEW v AS SELECT SUM(digits + %2$s) AS a, // the day's sum
              SUM(CAST(d AS %1$s) + p) AS b,
              COUNT(*) FILTER (WHERE CAST(d AS STRING) = 'Dec') AS `numeric(3)` -- December's
            FROM $windows $group""");
    Catalog expected =
        Fixtures.PLANNER.apply(Catalog.EMPTY, script.formatted(meaning, "LOG(10, d)"));
    Catalog old =
        Fixtures.PLANNER.apply(Catalog.EMPTY, script.formatted(meaning, "LN(d) / LN(10)"));
    TableDefinition table = expected.tables().getFirst();
    ViewDefinition view = expected.views().getFirst();
    String viewSql = view.sql().replace(meaning, storedType);
    TableDefinition storedTable =
        new TableDefinition(
            table.id(),
            table.name(),
            table.sql().replace(meaning, storedType),
            false,
            table.columns(),
            old.tables().getFirst().computedColumns());
    ViewDefinition storedView = old.views().getFirst().withIdentity(view.id(), viewSql);

    Catalog refreshed =
        PlanRefresh.refreshCatalog(
            Fixtures.PLANNER,
            new Catalog(old.nextId(), List.of(storedTable), List.of(storedView), List.of()));

    assertThat(refreshed.tables())
        .containsExactly(storedTable.withComputedColumns(table.computedColumns()));
    assertThat(refreshed.views()).containsExactly(view.withIdentity(view.id(), viewSql));
  }

  @Test
  void computedColumnIsReplacedWithItsViews() {
    String script =
        Fixtures.expand(
            """
            CREATE TABLE events (d DOUBLE, arrival AS PROCTIME());
            ALTER TABLE events ADD digits AS %s;
            CREATE VIEW v AS SELECT SUM(digits) FROM $windows $group""");
    Catalog expected = Fixtures.PLANNER.apply(Catalog.EMPTY, script.formatted("LOG(10, d)"));
    Catalog old = Fixtures.PLANNER.apply(Catalog.EMPTY, script.formatted("LN(d) / LN(10)"));
    TableDefinition table =
        expected.tables().getFirst().withComputedColumns(old.tables().getFirst().computedColumns());

    assertThat(
            PlanRefresh.refreshCatalog(
                Fixtures.PLANNER,
                new Catalog(old.nextId(), List.of(table), old.views(), List.of())))
        .isEqualTo(expected);
  }
}
