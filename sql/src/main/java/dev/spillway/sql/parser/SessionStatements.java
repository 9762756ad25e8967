package dev.spillway.sql.parser;

import dev.spillway.sql.diagnostic.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.flink.sql.parser.ddl.SqlAddJar;
import org.apache.flink.sql.parser.ddl.SqlReset;
import org.apache.flink.sql.parser.ddl.SqlSet;
import org.apache.flink.sql.parser.ddl.view.SqlAlterView;
import org.apache.flink.sql.parser.dml.RichSqlInsert;
import org.apache.flink.sql.parser.dml.SqlBeginStatementSet;
import org.apache.flink.sql.parser.dml.SqlEndStatementSet;
import org.apache.flink.sql.parser.dml.SqlExecute;
import org.apache.flink.sql.parser.dql.SqlRichExplain;

/**
 * The statements of a Flink session that define nothing: each is ignored, or refused with advice.
 */
public final class SessionStatements {
  /** These settings tune how Flink runs a job, and cannot change its rows. */
  private static final List<String> IGNORED_KEY_PREFIXES =
      List.of(
          "execution.checkpointing.",
          "parallelism.",
          "pipeline.max-parallelism",
          "pipeline.name",
          "pipeline.object-reuse",
          "pipeline.operator-chaining",
          "restart-strategy",
          "sql-client.",
          "state.",
          "table.dml-sync",
          "table.dynamic-table-options.",
          "table.exec.mini-batch.",
          "table.exec.resource.",
          "table.exec.state.ttl",
          "table.optimizer.");

  /** By setting, the values that state what Spillway does anyway, in lower case. */
  private static final Map<String, Set<String>> FIXED_VALUES =
      Map.of(
          "execution.runtime-mode", Set.of("streaming"),
          "table.local-time-zone", Set.of("utc", "gmt", "etc/utc"),
          "table.sql-dialect", Set.of("default"));

  private SessionStatements() {}

  /** Throws unless {@code statement} has no effect on any result. */
  public static void checkIgnorable(SqlNode statement) {
    switch (statement) {
      case SqlSet set when set.getKey() != null -> checkSetting(set);
      case SqlReset _, SqlBeginStatementSet _, SqlEndStatementSet _ -> {}
      default ->
          throw new SqlException(
              statement,
              "only CREATE and DROP of a TABLE, VIEW or FUNCTION, and ALTER TABLE, are supported; "
                  + getRemedy(statement));
    }
  }

  private static void checkSetting(SqlSet set) {
    String key = set.getKeyString();
    String value = set.getValueString();
    if (IGNORED_KEY_PREFIXES.stream().noneMatch(key::startsWith)
        && !FIXED_VALUES.getOrDefault(key, Set.of()).contains(value.toLowerCase(Locale.ROOT))) {
      throw new SqlException(
          set,
          "the setting '%s' = '%s' is not supported; remove it%s"
              .formatted(
                  key,
                  value,
                  key.equals("table.local-time-zone")
                      ? ", and convert times from UTC with CONVERT_TZ"
                      : ""));
    }
  }

  private static String getRemedy(SqlNode statement) {
    // Only MATERIALIZED makes every kind of query publish its rows.
    if (statement instanceof RichSqlInsert insert) {
      return (insert.getSource().getKind() == SqlKind.VALUES
              ? "send the rows as JSON with spillway produce %s, or with a Kafka or HTTP client"
              : "remove the sink table, write CREATE MATERIALIZED VIEW %s AS SELECT ..., and subscribe to the view")
          .formatted(insert.getTargetTableID());
    }
    if (statement instanceof SqlExecute) {
      return "remove the sink tables, write each INSERT as CREATE MATERIALIZED VIEW name AS SELECT ..., and subscribe to the views";
    }
    if (statement.isA(SqlKind.QUERY)) {
      return "write CREATE MATERIALIZED VIEW name AS SELECT ..., and follow it with spillway tail name";
    }
    if (statement instanceof SqlAlterView) {
      return "use CREATE OR REPLACE VIEW";
    }
    if (statement instanceof SqlAddJar) {
      return "pass the jar with --udf-jar";
    }
    if (statement instanceof SqlRichExplain) {
      return "use spillway explain";
    }
    // That package has the forms of SHOW and DESCRIBE, which share no class.
    return statement.getClass().getPackage().equals(SqlRichExplain.class.getPackage())
        ? "list the definitions with spillway status or GET /v1/catalog"
        : "remove this statement";
  }
}
