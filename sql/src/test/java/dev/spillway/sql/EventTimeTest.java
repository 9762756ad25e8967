package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.WatermarkDefinition;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventTimeTest {
  private static final String TABLE =
      """
      CREATE TABLE clicks (k INT, ts TIMESTAMP(3), arrival AS PROCTIME(),
        WATERMARK FOR ts AS ts - INTERVAL '2' SECOND);
      CREATE TABLE products (k INT PRIMARY KEY NOT ENFORCED, title STRING);
      """;
  private static final String WINDOWS =
      "TABLE(TUMBLE(TABLE clicks, DESCRIPTOR(ts), INTERVAL '1' SECOND))";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          t TIMESTAMP(3), WATERMARK FOR t AS t | 0
          t TIMESTAMP_LTZ(3), watermark for t as t - interval '0.001' second | 1
          WATERMARK FOR `t` AS `t` - INTERVAL '5' MINUTES, `t` TIMESTAMP(3) | 300000
          t TIMESTAMP(0), WATERMARK FOR t AS (t - INTERVAL 2 SECOND) | 2000
          t TIMESTAMP(3), WATERMARK FOR t AS t + INTERVAL '-2' SECOND | 2000
          t TIMESTAMP(3), WATERMARK FOR t AS TIMESTAMPADD(SECOND, -3, t) | 3000
          m BIGINT, t AS TO_TIMESTAMP_LTZ(m, 3), WATERMARK FOR t AS t - INTERVAL '1' HOUR | 3600000
          m BIGINT, t AS TO_TIMESTAMP(FROM_UNIXTIME(m)), WATERMARK FOR t AS t | 0
          r ROW<t TIMESTAMP(3)>, WATERMARK FOR r.t AS r.t - INTERVAL '4' SECOND | 4000
          """)
  void watermarkHasFlinksForms(String columns, long delayMillis) {
    Catalog catalog =
        plan("CREATE TABLE a (" + columns + ") WITH ('scan.watermark.idle-timeout' = '1min')");

    WatermarkDefinition watermark = catalog.tables().getFirst().watermark().orElseThrow();
    assertThat(watermark.delayMillis()).isEqualTo(delayMillis);
    assertThat(watermark.idleTimeoutMillis()).isEqualTo(60_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT COUNT(*) AS n FROM $windows GROUP BY window_start, window_end",
        "SELECT MAX(n) AS n FROM (SELECT window_end, COUNT(*) AS n FROM $windows GROUP BY window_start, window_end, k) GROUP BY window_end"
      })
  void replacedTableMustKeepTheWatermarkColumnOfItsViews(String query) {
    String table = "CREATE OR REPLACE TABLE clicks (k INT, ts TIMESTAMP(3), other TIMESTAMP(3) %s)";
    Catalog catalog =
        plan(
            table.formatted(", WATERMARK FOR ts AS ts")
                + "; CREATE VIEW v AS "
                + query.replace("$windows", WINDOWS));

    for (String clause : List.of("", ", WATERMARK FOR other AS other")) {
      assertThatThrownBy(() -> Fixtures.applyScript(catalog, table.formatted(clause)))
          .hasMessageContaining("view v would become invalid");
    }
    String longerDelay = table.formatted(", WATERMARK FOR ts AS ts - INTERVAL '5' SECOND");
    assertThat(Fixtures.applyScript(catalog, longerDelay).views()).isEqualTo(catalog.views());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT TUMBLE_START(ts, INTERVAL '1' SECOND) AS s, COUNT(*) AS n FROM clicks GROUP BY TUMBLE(ts, INTERVAL '1' SECOND)",
        "SELECT HOP_END(ts, INTERVAL '1' SECOND, INTERVAL '5' SECOND) AS e, k FROM clicks GROUP BY k, HOP(ts, INTERVAL '1' SECOND, INTERVAL '5' SECOND)",
        "SELECT COUNT(*) AS n FROM TABLE(CUMULATE(TABLE renamed, DESCRIPTOR(click_time), INTERVAL '1' SECOND, INTERVAL '1' DAY)) $group",
        "SELECT title, COUNT(*) AS n FROM $windows c JOIN products FOR SYSTEM_TIME AS OF c.arrival AS p ON c.k = p.k $group, title",
      })
  void viewsUseTheEventTime(String query) {
    Catalog catalog =
        plan(
            TABLE
                + "CREATE VIEW renamed AS SELECT ts AS click_time FROM clicks WHERE k > 0; CREATE VIEW v AS "
                + query);

    assertThat(catalog.views().getFirst().window().isByEventTime()).isTrue();
    assertThat(Fixtures.PLANNER.explain(catalog, "v"))
        .contains("Event time ts", "AssignStep", "collector");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT title FROM $windows c JOIN products FOR SYSTEM_TIME AS OF c.ts AS p ON c.k = p.k $group, title | AS PROCTIME()
          SELECT title FROM (SELECT window_time, k FROM $windows $group, window_time, k) r JOIN products FOR SYSTEM_TIME AS OF r.window_time AS p ON r.k = p.k | cannot be AS OF an event time
          SELECT k FROM TABLE(TUMBLE(TABLE clicks, DESCRIPTOR(k), INTERVAL '1' SECOND)) $group, k | event time; that is ts
          """)
  void otherTimesAreRefused(String query, String reason) {
    assertThatThrownBy(() -> plan(TABLE + "CREATE VIEW v AS " + query))
        .hasMessageContaining(reason);
  }

  @Test
  void eventsWithoutAnOpenStepAreDeadLettersAndCountInTheWatermarksStep() {
    long stepMillis = LocalPipeline.WINDOW_START - 5000;
    Catalog catalog =
        plan(
            TABLE
                + "CREATE VIEW v AS SELECT COUNT(*) AS n, MIN(window_start) AS s, SUM(6 / k) AS q FROM $windows WHERE k < 9 $group");
    List<String> records =
        List.of(
            createClick(1, stepMillis),
            createClick(9, stepMillis + 999),
            createClick(0, stepMillis + 1000),
            createClick(9, stepMillis - 1),
            createClick(1, LocalPipeline.ARRIVAL_MILLIS + 60_001),
            "{\"k\":1}",
            "{");

    EventTimePipeline pipeline =
        new EventTimePipeline(catalog, 1).addSlice(records, stepMillis + 999);

    assertThat(pipeline.finishWindow(stepMillis))
        .containsExactly("{\"n\":1,\"s\":\"2027-01-08T23:59:54Z\",\"q\":6}");
    assertThat(pipeline.getCountsByStep().values())
        .containsExactly(
            new EventTimes.StepCount(stepMillis, 6, 4),
            new EventTimes.StepCount(stepMillis + 1000, 1, 1));
    assertThat(pipeline.getDeadLetters())
        .satisfiesExactly(
            row -> assertThat(row).contains("aggregate argument"),
            row ->
                assertThat(row)
                    .contains("late event: 2027-01-08T23:59:53.999Z is in a step that has closed"),
            row -> assertThat(row).contains("far in the future"),
            row -> assertThat(row).contains("NULL"));
  }

  private static String createClick(int key, long timeMillis) {
    return "{\"k\":%d,\"ts\":\"%s\"}".formatted(key, Instant.ofEpochMilli(timeMillis));
  }

  private static Catalog plan(String script) {
    return Fixtures.applyScript(Catalog.EMPTY, script.replace("$windows", WINDOWS));
  }
}
