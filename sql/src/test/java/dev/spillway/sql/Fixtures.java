package dev.spillway.sql;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The table and the SQL fragments that the tests share. */
final class Fixtures {
  static final SqlPlanner PLANNER = new SqlPlanner(Fixtures.class.getClassLoader());

  static final String TABLE =
      """
      CREATE TABLE events (
        k INT, tag STRING, i INT, b BIGINT, d DOUBLE, amount DECIMAL(12, 2), wide DECIMAL(30, 4),
        s STRING, flag BOOLEAN, ts TIMESTAMP(3), device ROW<os STRING, screen ROW<width INT>>,
        items ARRAY<ROW<sku STRING, quantity INT>>, sizes ARRAY<INT>, labels MAP<STRING, STRING>,
        document STRING, due DATE, arrival AS PROCTIME())
      """;

  static final String WINDOWS =
      "TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND))";
  static final String GROUP_BY_WINDOW = "GROUP BY window_start, window_end";

  static final Catalog CATALOG =
      PLANNER.apply(
          Catalog.EMPTY,
          TABLE
              + Stream.of("addLength", "halveAmount", "addDay", "addMonth", "requirePositive")
                  .map(
                      name ->
                          "; CREATE FUNCTION %s AS '%s.%s'"
                              .formatted(name, SampleFunctions.class.getName(), name))
                  .collect(Collectors.joining()));

  private Fixtures() {}

  /** Expands {@code $windows} and {@code $group} in {@code sql}. */
  static String expand(String sql) {
    return sql.replace("$windows", WINDOWS).replace("$group", GROUP_BY_WINDOW);
  }

  /** Plans one view per query, named v0, v1 and so on. */
  static TablePlan planViews(String... queries) {
    Catalog catalog = CATALOG;
    for (int index = 0; index < queries.length; index++) {
      catalog = PLANNER.apply(catalog, "CREATE VIEW v" + index + " AS " + expand(queries[index]));
    }
    return catalog.getTablePlan(catalog.tables().getFirst());
  }

  static Catalog applyScript(Catalog catalog, String script) {
    return PLANNER.apply(catalog, expand(script));
  }

  static ViewDefinition planView(String query) {
    return planViews(query).views().getFirst();
  }
}
