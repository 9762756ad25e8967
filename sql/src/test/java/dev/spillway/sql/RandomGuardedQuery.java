package dev.spillway.sql;

import dev.spillway.sql.RandomExpressions.Sql;
import java.util.List;
import java.util.Random;

/**
 * A random query with a value that fails unless its guard is TRUE. An operator may stand between
 * the two, across which the planner moves conditions. No row may fail. DuckDB evaluates conditions
 * in any order, so its spelling of the value is NULL instead of a failure.
 *
 * <p>In a template, {@code $guard} and {@code $value} read the columns k, i and s.
 */
final class RandomGuardedQuery {
  static final String PRODUCTS = "(id BIGINT PRIMARY KEY, title STRING)";

  private record GuardedValue(Sql guard, Sql value) {}

  private static final List<GuardedValue> VALUES =
      List.of(
          new GuardedValue(Sql.format("k <> 0"), new Sql("12 / k", "12 // NULLIF(k, 0)")),
          new GuardedValue(
              Sql.format("NULLIF(k, 0) > 0"), new Sql("MOD(7, k)", "MOD(7, NULLIF(k, 0))")),
          new GuardedValue(
              new Sql("s RLIKE '^-?[0-9]+$'", "REGEXP_MATCHES(s, '^-?[0-9]+$')"),
              new Sql("CAST(s AS BIGINT)", "TRY_CAST(s AS BIGINT)")),
          new GuardedValue(
              Sql.format("i >= -9 AND i <= 9"),
              new Sql("CAST(CAST(i AS DECIMAL(1, 0)) AS BIGINT)", "i")));

  private static final List<String> OTHER_TERMS =
      List.of("TRUE", "i IS NOT NULL", "s <> 'a'", "k + 1 < 400");

  /** Subqueries with the columns k, i, s and ts. */
  private static final List<String> GROUPS =
      List.of(
          "SELECT window_end, window_time, k, i, s, MAX(ts) AS ts FROM $windows GROUP BY window_end, window_time, k, i, s",
          "SELECT window_end, window_time, k, MIN(i) AS i, MAX(s) AS s, MIN(ts) AS ts FROM $windows GROUP BY window_end, window_time, k",
          """
          SELECT window_end, window_time, k, i, s, MAX(ts) AS ts FROM $windows GROUP BY window_end, window_time, k, i, s
          QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY i, k, s) <= 40""",
          """
          SELECT window_end, window_time, k, i, s, ts FROM $windows
          QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, k ORDER BY arrival) = 1""");

  private static final List<String> JOINS =
      List.of(
          "JOIN $right ON $sameWindow AND $guard AND $other AND id = $value",
          "LEFT JOIN $right ON $sameWindow AND $other AND $guard AND $value = id",
          "JOIN $right ON $sameWindow AND id = $value WHERE $other AND $guard",
          "LEFT JOIN $right ON $sameWindow AND id = $value WHERE $guard AND $value > 1",
          "LEFT JOIN $right ON $sameWindow AND id = $value WHERE title IS NULL AND $guard");

  private static final List<String> QUERIES =
      List.of(
          "SELECT k, i, ts, title FROM ($groups) AS r $lookup",
          "SELECT k, i, ts, title FROM ($groups) AS r $join",
          "SELECT title, COUNT(*) AS n, MAX(ts) AS ts FROM ($groups) AS r $join GROUP BY r.window_end, title",
          """
          SELECT k, ts, title FROM $counts AS c RIGHT JOIN ($groups) AS r
          ON $sameWindow AND $guard AND id = $value""",
          """
          SELECT k, ts, c.title, d.title AS other_title FROM ($groups) AS r
          LEFT JOIN $counts AS c ON $sameWindow AND c.id = $value
          JOIN $counts AS d ON r.window_end = d.window_end AND d.id = k WHERE $guard""",
          """
          SELECT COUNT(*) AS n, SUM($value) AS total, MIN(ts) AS ts FROM ($groups) AS r
          WHERE $other AND $guard AND $value > 1 GROUP BY window_end""",
          "SELECT title, COUNT(*) AS n, MAX(ts) AS ts FROM $windows AS r $eventLookup GROUP BY window_end, title",
          """
          SELECT k, i, s, ts, $value AS v FROM $windows
          QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, tag ORDER BY arrival) = 1
          AND $guard AND $other AND $value > 1""",
          """
          SELECT title, SUM(size) AS total FROM $windows AS r
          JOIN products $asOfArrival ON id = $value CROSS JOIN UNNEST(sizes) AS u (size)
          WHERE size > 0 AND $guard GROUP BY window_end, title""",
          """
          SELECT k, SUM(size) AS total FROM $windows CROSS JOIN UNNEST(sizes) AS u (size)
          WHERE $other AND 12 / CARDINALITY(sizes) >= 6 AND $guard AND $value > 1 GROUP BY window_end, k""");

  private RandomGuardedQuery() {}

  static Sql generate(Random random) {
    String join = pickElement(JOINS, random);
    String lookup = join.replace("$sameWindow AND ", "");
    String query =
        pickElement(QUERIES, random)
            .replace("$groups", pickElement(GROUPS, random))
            .replace("$join", join.replace("$right", "$counts AS c"))
            .replace("$lookup", lookup.replace("$right", "products $asOfWindow"))
            .replace("$eventLookup", lookup.replace("$right", "products $asOfArrival"))
            .replace(
                "$counts",
                "(SELECT window_end, CAST(i % 13 AS BIGINT) AS id, MAX(tag) AS title FROM $windows GROUP BY window_end, id)")
            .replace("$sameWindow", "r.window_end = c.window_end")
            .replace("$other", pickElement(OTHER_TERMS, random));
    GuardedValue guarded = pickElement(VALUES, random);
    return new Sql(
        query
            .replace("$guard", guarded.guard.spillway())
            .replace("$value", guarded.value.spillway())
            .replace("$asOfWindow", "FOR SYSTEM_TIME AS OF r.window_time")
            .replace("$asOfArrival", "FOR SYSTEM_TIME AS OF r.arrival"),
        query
            .replace("$guard", guarded.guard.duckDb())
            .replace("$value", guarded.value.duckDb())
            .replaceAll("\\$asOf\\w+", "")
            .replace("CARDINALITY(sizes)", "NULLIF(LEN(sizes), 0)")
            .replace(
                "$windows",
                "(SELECT *, rowid AS arrival, 0 AS window_end, 0 AS window_time FROM events)"));
  }

  private static <T> T pickElement(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
