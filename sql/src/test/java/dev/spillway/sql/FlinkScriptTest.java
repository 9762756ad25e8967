package dev.spillway.sql;

import static dev.spillway.sql.Fixtures.CATALOG;
import static dev.spillway.sql.Fixtures.PLANNER;
import static dev.spillway.sql.Fixtures.applyScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripts as they are written for Flink: what is harmless works, and all errors come at once. */
class FlinkScriptTest {
  @Test
  void harmlessFormsDoNotChangeThePlan() {
    Catalog plain =
        applyScript(
            Catalog.EMPTY,
            """
            CREATE TABLE events (price BIGINT, tags ARRAY<STRING>, arrival AS PROCTIME());
            CREATE VIEW bids AS SELECT * FROM events;
            CREATE VIEW totals AS SELECT SUM(price) AS total FROM $windows $group
            """);
    Catalog decorated =
        applyScript(
            Catalog.EMPTY,
            """
            SET 'pipeline.name' = 'bids'; SET 'table.local-time-zone' = 'UTC'; RESET 'x';;
            DROP TEMPORARY VIEW IF EXISTS bids; -- It's fine; really.
            CREATE TEMPORARY TABLE IF NOT EXISTS `events` (
              `price` BIGINT NOT NULL COMMENT 'cents', tags ARRAY<STRING NOT NULL> NULL,
              arrival AS PROCTIME() COMMENT 'processing time'
            ) COMMENT 'All bids' WITH ('value.format' = 'json', 'json.ignore-parse-errors' = 'true');
            CREATE TEMPORARY SYSTEM FUNCTION IF NOT EXISTS f
              AS 'dev.spillway.sql.SampleFunctions.addDay' LANGUAGE JAVA;
            CREATE TEMPORARY VIEW IF NOT EXISTS bids COMMENT 'A copy' AS
              SELECT ALL e.* FROM events /*+ OPTIONS('scan.startup.mode' = 'latest-offset') */ AS e;
            CREATE VIEW totals AS (
              SELECT /*+ STATE_TTL('bids' = '1d') */ SUM(price) AS total
              FROM TUMBLE(DATA => TABLE bids, TIMECOL => DESCRIPTOR(arrival), SIZE => INTERVAL '1' SECONDS)
              $group);
            DROP TEMPORARY SYSTEM FUNCTION f;
            """);

    ViewDefinition expected = plain.views().getFirst();
    assertThat(decorated.views().getFirst().withIdentity(expected.id(), expected.sql()))
        .isEqualTo(expected);
  }

  @Test
  void windowFunctionReadsASubqueryOrAWithItem() {
    String query =
        "SELECT SUM(i) AS total FROM TABLE(TUMBLE(%s, DESCRIPTOR(arrival), INTERVAL '1' SECOND)) $group";
    String input = "(SELECT i, arrival FROM events WHERE flag)";
    ViewDefinition expected =
        Fixtures.planView("SELECT SUM(i) AS total FROM $windows WHERE flag $group");
    for (String text :
        List.of(
            query.formatted(input),
            query.formatted("TABLE " + input),
            "WITH a AS " + input + ", b AS (SELECT * FROM a) " + query.formatted("TABLE b"))) {
      assertThat(Fixtures.planView(text).withIdentity(expected.id(), expected.sql()))
          .as(text)
          .isEqualTo(expected);
    }
  }

  @Test
  void reportsEveryErrorButNoneThatFollowsFromAnother() {
    String script =
        """
        SET 'table.local-time-zone' = 'Asia/Tokyo';
        CREATE TABLE bid (auction BIGINT, price BIGINT, placed TIMESTAMP(3), arrival AS PROCTIME(),
          local_time TIME,
          part INT METADATA FROM 'partition' VIRTUAL,
          UNIQUE (auction) NOT ENFORCED
        ) WITH ('connector' = 'kafka', 'topic' = 'bids', 'properties.group.id' = 'g',
          'format' = 'avro');
        CREATE VIEW broken AS SELECT auction FROM bid WHERE price >;
        CREATE VIEW follower AS SELECT * FROM broken;
        CREATE VIEW clock AS SELECT local_time, part FROM bid;
        CREATE VIEW stats AS SELECT
          frobnicate(auction),
          SUM(prize)
          FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(price), INTERVAL '1' SECOND))
          WHERE RAND() < 0.5
          GROUP BY window_start, window_end, auction;
        CREATE VIEW hours AS SELECT placed AT TIME ZONE 'Asia/Tokyo' FROM bid;
        CREATE VIEW sums AS SELECT SUM(price) OVER (ORDER BY arrival) FROM bid;
        INSERT INTO sink SELECT * FROM stats;
        SHOW VIEWS;
        SELECT 'unclosed
        """;
    List<String> expectedErrors =
        List.of(
            "line 1, .*CONVERT_TZ",
            "line 3, column 3: type TIME is not supported.*",
            "line 4, column 3: METADATA .* put the value into the event.*",
            "line 5, .*UNIQUE.*",
            "line 6, .*'connector', 'topic', 'properties.group.id'; remove the connector.*",
            "line 7, .*expected one of \\[.*json.*",
            "line 8, column 60: syntax error: unexpected ;",
            "line 12, column 3: .*FROBNICATE is unknown.*",
            "line 13, column 7: unknown column prize.*",
            "line 14, column 43: .*",
            "line 15, column 9: RAND is not deterministic.*",
            "line 17, column 36: AT TIME ZONE .*CONVERT_TZ.*",
            "line 18, column 28: OVER supports only .*HOP.*",
            "line 19, .*write CREATE MATERIALIZED VIEW sink AS.*",
            "line 20, .*spillway status.*",
            "line 21, column 8: .*no closing quote");

    SqlException refusal = refuse(script);
    assertThat(refusal.getMessage().lines())
        .zipSatisfy(expectedErrors, (error, pattern) -> assertThat(error).matches(pattern));
    assertThat(refusal.getErrors()).hasSameSizeAs(expectedErrors);
  }

  @Test
  void reportsTheErrorsOfAllFiles() {
    SqlFiles files =
        new SqlFiles(
            PLANNER,
            List.of(
                new SqlFile("a.sql", "CREATE TABLE t (a INT, b TIME);\nCREATE TABLE u (;"),
                new SqlFile("b.sql", "CREATE VIEW v AS SELECT b, c FROM t; DROP TABLE u")));
    assertThat(files.listDifferences(Catalog.EMPTY))
        .map(reason -> reason.substring(0, reason.indexOf(':')))
        .containsExactly(
            "a.sql, line 1, column 24", "a.sql, line 2, column 17", "b.sql, line 1, column 28");
  }

  @Test
  void limitsTheNumberOfErrors() {
    assertThat(refuse("CREATE x;\n".repeat(50_000)).getErrors()).hasSize(100);
    assertThat(refuse("DROP VIEW x;\n".repeat(5_000)).getErrors()).hasSize(100);
  }

  private static SqlException refuse(String script) {
    return catchThrowableOfType(SqlException.class, () -> PLANNER.apply(CATALOG, script));
  }
}
