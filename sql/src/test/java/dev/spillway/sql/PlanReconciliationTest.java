package dev.spillway.sql;

import static dev.spillway.sql.Fixtures.PLANNER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.PlanComparison;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.regex.migration.Re2Patterns;
import dev.spillway.sql.migration.PlanReconciliation;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Views whose stored text an earlier release has compiled to another plan. */
class PlanReconciliationTest {
  private static final SqlPlanner LEVEL_1_PLANNER = PLANNER.withFeatureLevel(1);
  private static final String TABLE =
      "CREATE OR REPLACE TABLE orders (%s name STRING, t AS PROCTIME());";
  private static final String VIEW =
      """
      CREATE OR REPLACE VIEW flagged AS SELECT COUNT(*) AS c
      FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(t), INTERVAL '1' SECOND)) WHERE %s GROUP BY window_start, window_end""";
  private static final String READER = "CREATE VIEW alerts AS SELECT * FROM flagged WHERE c > 0";

  @Test
  void outdatedViewKeepsItsPlanUntilItIsReplaced() {
    Catalog stored = planOutdatedView("name = 'old'", "name = 'new'");
    ViewDefinition expected =
        PLANNER
            .apply(Catalog.EMPTY, TABLE.formatted("") + VIEW.formatted("name = 'old'"))
            .views()
            .getFirst();

    assertThat(
            PlanComparison.isEquivalent(
                PLANNER.apply(stored, TABLE.formatted("")).views().getFirst(), expected))
        .isTrue();
    assertThatThrownBy(() -> PLANNER.apply(stored, READER))
        .hasMessageContaining("view alerts cannot read flagged");
    assertThat(PLANNER.apply(stored, VIEW.formatted("name = 'new'") + ";" + READER).views())
        .hasSize(2);
    assertThat(PlanReconciliation.reconcileCatalog(PLANNER, stored))
        .isEqualTo(new PlanReconciliation.Result(stored, List.of("flagged")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"(?i)émilie", "(?U)a+b", "[[:alpha:]]+", "\\p{Greek}"})
  void textGetsTheConvertedPatternOfItsPlan(String pattern) {
    String condition = "REGEXP(name, '%s') AND name <> 'it''s'";
    Catalog stored =
        planOutdatedView(
            condition.formatted(Objects.requireNonNull(Re2Patterns.tryConvert(pattern))),
            condition.formatted(pattern));

    PlanReconciliation.Result result = PlanReconciliation.reconcileCatalog(PLANNER, stored);

    assertThat(result.outdatedNames()).isEmpty();
    assertThat(PLANNER.apply(result.catalog(), READER).views())
        .hasSize(2)
        .allMatch(view -> view.filter().equals(stored.views().getFirst().filter()));
  }

  @Test
  void starCatchesUpWithAddedColumnsUnlessStateWouldBeLost() {
    String views =
        """
        CREATE MATERIALIZED VIEW all_orders AS SELECT * FROM orders;
        CREATE MATERIALIZED VIEW first_orders AS SELECT * FROM (
          SELECT *, ROW_NUMBER() OVER (PARTITION BY name ORDER BY t) AS n FROM orders) WHERE n = 1;
        CREATE MATERIALIZED VIEW reader AS SELECT * FROM first_orders""";
    Catalog table = LEVEL_1_PLANNER.apply(Catalog.EMPTY, TABLE.formatted(""));
    Catalog created = LEVEL_1_PLANNER.apply(table, views);
    Catalog altered = LEVEL_1_PLANNER.apply(table, "ALTER TABLE orders ADD coupon STRING");
    Catalog stored = new Catalog(created.nextId(), altered.tables(), created.views(), List.of());

    PlanReconciliation.Result result = PlanReconciliation.reconcileCatalog(PLANNER, stored);

    assertThat(result.outdatedNames()).isEmpty();
    assertThat(result.catalog().views().getFirst().outputs())
        .extracting(NamedExpression::name)
        .contains("coupon");
    for (String name : List.of("first_orders", "reader")) {
      assertThat(
              PlanComparison.isEquivalent(
                  stored.findView(name).orElseThrow(),
                  result.catalog().findView(name).orElseThrow()))
          .isTrue();
    }
    assertThat(PlanReconciliation.reconcileCatalog(PLANNER, result.catalog())).isEqualTo(result);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void viewGetsTheCorrectedPlanOnlyIfItKeepsItsState(boolean hasRunningState) {
    String script =
        """
        CREATE TABLE shows (channel STRING, host STRING, PRIMARY KEY (channel) NOT ENFORCED);
        CREATE VIEW hosts AS SELECT s.host, COUNT(*) AS c FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(t), INTERVAL '1' %s)) AS o
        JOIN shows FOR SYSTEM_TIME AS OF o.t AS s ON s.channel = 'main' GROUP BY window_start, window_end, s.host"""
            .formatted(hasRunningState ? "DAY" : "SECOND");
    Catalog stored = LEVEL_1_PLANNER.apply(Catalog.EMPTY, TABLE.formatted("") + script);
    Catalog corrected = PLANNER.apply(Catalog.EMPTY, TABLE.formatted("") + script);

    assertThat(corrected).isNotEqualTo(stored);
    assertThat(PlanReconciliation.reconcileCatalog(PLANNER, stored))
        .isEqualTo(
            hasRunningState
                ? new PlanReconciliation.Result(stored, List.of("hosts"))
                : new PlanReconciliation.Result(corrected, List.of()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          "" | MAX(window_start)
          , INTERVAL -'5:30' HOUR TO MINUTE | MAX(name)
          """)
  void viewOfLevel1KeepsItsStateUntilItsAggregateChanges(String offset, String aggregate) {
    String view =
        """
        CREATE OR REPLACE VIEW flagged AS SELECT COUNT(*) AS c, %s AS m
        FROM TABLE(CUMULATE(TABLE orders, DESCRIPTOR(t), INTERVAL '1' SECOND, INTERVAL '1' DAY %s))
        GROUP BY window_start, window_end"""
            .formatted(aggregate, offset);
    String script = TABLE.formatted("") + view;
    Catalog stored = LEVEL_1_PLANNER.apply(Catalog.EMPTY, script);
    String otherAggregate = script.replace("COUNT(*)", "COUNT(name)");

    assertThat(PLANNER.apply(Catalog.EMPTY, script)).isNotEqualTo(stored);
    assertThat(PLANNER.applyIdempotently(stored, script)).isEqualTo(stored);
    for (String change :
        List.of(view + " HAVING COUNT(*) > 1", READER, TABLE.formatted("unused INT,"))) {
      assertThat(PLANNER.apply(stored, change))
          .as(change)
          .isEqualTo(LEVEL_1_PLANNER.apply(stored, change));
    }
    assertThat(PLANNER.apply(stored, otherAggregate))
        .isEqualTo(PLANNER.apply(Catalog.EMPTY, otherAggregate));
  }

  private static Catalog planOutdatedView(String plannedCondition, String storedCondition) {
    Catalog catalog =
        LEVEL_1_PLANNER.apply(
            Catalog.EMPTY, TABLE.formatted("unused INT,") + VIEW.formatted(plannedCondition));
    ViewDefinition view = catalog.views().getFirst();
    return new Catalog(
        catalog.nextId(),
        catalog.tables(),
        List.of(view.withIdentity(view.id(), VIEW.formatted(storedCondition))),
        List.of());
  }
}
