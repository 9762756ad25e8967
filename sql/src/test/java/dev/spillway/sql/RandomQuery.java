package dev.spillway.sql;

import dev.spillway.engine.plan.RankFunction;
import dev.spillway.sql.RandomExpressions.Sql;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A random windowed aggregation, optionally with WHERE, HAVING and top-k, in both dialects. */
final class RandomQuery {
  /**
   * {@code leaves} are the joined columns by type, as in {@link RandomExpressions}. In DuckDB, the
   * columns rowid and n give the order of the rows.
   */
  private record Source(String spillway, String duckDb, Map<Character, String> leaves) {}

  private static final List<Source> UNNESTING_SOURCES =
      List.of(
          new Source(
              "$windows CROSS JOIN UNNEST(items)",
              "(SELECT *, rowid, UNNEST(items, recursive := true), GENERATE_SUBSCRIPTS(items, 1) AS n FROM events)",
              Map.of('I', "quantity", 'S', "sku")),
          new Source(
              "$windows, UNNEST(sizes) WITH ORDINALITY AS u (size, n)",
              "(SELECT *, rowid, UNNEST(sizes) AS size, GENERATE_SUBSCRIPTS(sizes, 1) AS n FROM events)",
              Map.of('I', "u.size => size; n")),
          new Source(
              "$windows LEFT JOIN UNNEST(sizes) AS size ON TRUE",
              "(SELECT *, rowid, UNNEST(IF(LEN(sizes) > 0, sizes, [NULL])) AS size, GENERATE_SUBSCRIPTS(sizes, 1) AS n FROM events)",
              Map.of('I', "size")),
          new Source(
              "$windows, UNNEST(labels) AS u (name, label)",
              "(SELECT *, rowid, UNNEST(MAP_KEYS(labels)) AS name, UNNEST(MAP_VALUES(labels)) AS label, GENERATE_SUBSCRIPTS(MAP_KEYS(labels), 1) AS n FROM events)",
              Map.of('S', "name; label")));

  private final Source source;
  private final Random random;
  private final RandomExpressions expressions;
  private final List<Sql> keys = new ArrayList<>();
  private final List<Sql> aggregates = new ArrayList<>();

  private RandomQuery(Random random) {
    this(
        random,
        random.nextInt(3) == 0
            ? UNNESTING_SOURCES.get(random.nextInt(UNNESTING_SOURCES.size()))
            : new Source("$windows", "(SELECT *, rowid, 0 AS n FROM events)", Map.of()));
  }

  private RandomQuery(Random random, Source source) {
    this.random = random;
    this.source = source;
    expressions = new RandomExpressions(random, source.leaves());
    for (int count = random.nextInt(4); count > 0; count--) {
      keys.add(
          expressions.generate(
              expressions.pickType("IISS" + RandomExpressions.TYPES), random.nextInt(3)));
    }
    for (int count = random.nextInt(keys.isEmpty() ? 1 : 0, 6); count > 0; count--) {
      aggregates.add(generateAggregate());
    }
  }

  static Sql generate(Random random) {
    RandomQuery query = new RandomQuery(random);
    Sql grouped = query.printAggregation();
    return random.nextInt(3) == 0 ? query.addTopK(grouped) : grouped;
  }

  /**
   * Returns CREATE VIEW statements: two named queries, {@code totals} over them, and {@code reader}
   * over {@code totals}.
   */
  static Sql generateViewChain(Random random) {
    RandomExpressions scalars = new RandomExpressions(random, Map.of());
    RandomQuery query = new RandomQuery(random);
    Sql grouped = query.printAggregation();
    String column = query.aggregates.isEmpty() ? "key0" : "value0";
    String condition =
        List.of("IS NOT NULL", "IS NULL", "IS NOT DISTINCT FROM " + column).get(random.nextInt(3));
    Sql filtered = Sql.format("SELECT t.* FROM totals AS t WHERE t." + column + " " + condition);
    return Sql.format(
        """
        CREATE OR REPLACE VIEW selected AS SELECT *, %s AS label2%s FROM events WHERE %s;
        CREATE OR REPLACE VIEW renamed AS SELECT k, e.label2 AS tag, i, b, d, amount, wide, s,
          %s AS flag, ts, device, items, sizes, labels, document, due%s FROM selected AS e;
        CREATE OR REPLACE VIEW totals AS %s;
        CREATE OR REPLACE VIEW reader AS %s""",
        scalars.generate('S', 1),
        new Sql("", ", rowid"),
        Sql.format("(%s) IS NOT FALSE", scalars.generate('B', 2)),
        scalars.generate('B', 1),
        new Sql(", arrival", ", rowid"),
        new Sql(
            Fixtures.expand(grouped.spillway()).replace("TABLE events", "TABLE renamed"),
            grouped.duckDb().replace("FROM events", "FROM renamed")),
        random.nextBoolean() ? query.addTopK(filtered) : filtered);
  }

  /** Returns a query without an aggregate. DuckDB's has the order of a materialized view. */
  static Sql generateRowStream(Random random) {
    RandomQuery query = new RandomQuery(random);
    Sql items = Sql.format("0 AS zero");
    for (int index = 0; index < query.keys.size(); index++) {
      items = Sql.format("%s, %s AS key" + index, items, query.keys.get(index));
    }
    String source = query.source.spillway();
    return Sql.format(
        "SELECT %s FROM %s WHERE %s%s",
        items,
        new Sql(
            random.nextBoolean() ? source : source.replace("$windows", "events"),
            query.source.duckDb()),
        query.expressions.generate(query.expressions.pickType("BBBG"), 2),
        new Sql("", " ORDER BY rowid, n"));
  }

  /**
   * Returns a join of two random aggregations on some keys. The right one reads the table {@code
   * orders}, and has only the keys of the join.
   */
  static Sql generateJoin(Random random) {
    RandomQuery left = new RandomQuery(random);
    RandomQuery right = new RandomQuery(random, left.source);
    right.keys.clear();
    right.keys.addAll(left.keys.subList(0, random.nextInt(left.keys.size() + 1)));
    right.aggregates.add(Sql.format("COUNT(*)"));
    left.aggregates.add(Sql.format("COUNT(*)"));
    StringBuilder condition = new StringBuilder();
    for (int index = 0; index < right.keys.size(); index++) {
      String operator = random.nextInt(4) == 0 ? "IS NOT DISTINCT FROM" : "=";
      condition.append(" AND (l.key%1$d %2$s r.key%1$d)".formatted(index, operator));
    }
    // The equality of a constant or repeated key would be a further condition.
    boolean canBeFull =
        right.keys.size() == left.keys.size()
            && Fixtures.planView(left.printAggregation().spillway()).groupKeys().size()
                == left.keys.size();
    if (random.nextInt(3) == 0) {
      canBeFull = false;
      condition.append(
          " AND l.value%d <= r.value%d"
              .formatted(left.aggregates.size() - 1, right.aggregates.size() - 1));
    }
    StringBuilder items = new StringBuilder("l.*, r.zero AS right_zero");
    IntStream.range(0, right.keys.size())
        .forEach(index -> items.append(", r.key%1$d AS right_key%1$d".formatted(index)));
    IntStream.range(0, right.aggregates.size())
        .forEach(index -> items.append(", r.value%1$d AS right_value%1$d".formatted(index)));
    String joinType =
        canBeFull && random.nextBoolean() ? "FULL " : random.nextBoolean() ? "LEFT " : "";
    Sql rightQuery = right.printAggregation();
    Sql joined =
        Sql.format(
            "SELECT " + items + " FROM (%s) AS l " + joinType + "JOIN (%s) AS r ON %s" + condition,
            left.printAggregation(),
            new Sql(
                Fixtures.expand(rightQuery.spillway()).replace("TABLE events", "TABLE orders"),
                rightQuery.duckDb().replace("FROM events", "FROM orders")),
            new Sql("l.window_end = r.window_end", "TRUE"));
    // The bounds of a FULL JOIN can be NULL, so they cannot partition a top-k.
    return random.nextInt(3) == 0 && !joinType.equals("FULL ") ? left.addTopK(joined) : joined;
  }

  static Sql generateWithoutHaving(Random random) {
    Sql query = new RandomQuery(random).printAggregation();
    return new Sql(
        query.spillway().replaceFirst(" HAVING .*", ""),
        query.duckDb().replaceFirst(" HAVING .*", ""));
  }

  /** Returns the form of an aggregation or a deduplication that has no windows. */
  static String removeWindows(String query) {
    return query
        .replace("$windows", "events")
        .replaceFirst("^(SELECT|SELECT DISTINCT) window_end,", "$1")
        .replace("window_start, window_end", "'all'");
  }

  /** Returns a query that keeps the first or last row of each key. */
  static Sql generateDeduplication(Random random) {
    RandomQuery query = new RandomQuery(random);
    Sql source = new Sql(query.source.spillway(), query.source.duckDb());
    Sql items = Sql.format("0 AS zero");
    Sql partition = new Sql("window_start, window_end", "0");
    for (int index = 0; index < query.keys.size(); index++) {
      items = Sql.format("%s, %s AS key" + index, items, query.keys.get(index));
      partition = Sql.format("%s, %s", partition, query.keys.get(index));
    }
    if (random.nextInt(4) == 0) {
      return Sql.format("SELECT DISTINCT %s%s FROM %s", new Sql("window_end, ", ""), items, source);
    }
    for (int index = random.nextInt(4); index > 0; index--) {
      items =
          Sql.format(
              "%s, %s AS value" + index,
              items,
              query.expressions.generate(query.expressions.pickType(RandomExpressions.TYPES), 1));
    }
    return Sql.format(
        "SELECT * FROM (SELECT %s, ROW_NUMBER() OVER (PARTITION BY %s ORDER BY %s) AS row_num FROM %s) AS t WHERE row_num <= 1",
        items,
        partition,
        random.nextBoolean()
            ? new Sql("arrival", "rowid, n")
            : new Sql("arrival DESC", "rowid DESC, n DESC"),
        source);
  }

  /** Returns an aggregation of the rows of a random one, by at most one of its columns. */
  static Sql generateSecondAggregation(Random random) {
    RandomQuery query = new RandomQuery(random);
    Sql grouped = query.printAggregation();
    List<String> columns = new ArrayList<>();
    IntStream.range(0, query.keys.size()).forEach(index -> columns.add("key" + index));
    IntStream.range(0, query.aggregates.size()).forEach(index -> columns.add("value" + index));
    Collections.shuffle(columns, random);
    String key = random.nextBoolean() ? "zero" : columns.getFirst();
    return Sql.format(
        "SELECT %1$s, COUNT(*) AS n, COUNT(%2$s) AS present, COUNT(DISTINCT %2$s) AS different, MIN(%2$s) AS lowest, MAX(%2$s) AS highest FROM (%%s) AS t GROUP BY %%s%1$s"
            .formatted(key, columns.getLast()),
        random.nextInt(3) == 0 ? query.addTopK(grouped) : grouped,
        new Sql("window_end, ", ""));
  }

  private Sql generateAggregate() {
    Sql filter =
        random.nextInt(3) == 0
            ? Sql.format(
                " FILTER (WHERE %s)", expressions.generate(expressions.pickType("BBBG"), 2))
            : Sql.format("");
    Sql anyValue = expressions.generate(expressions.pickType(RandomExpressions.TYPES), 3);
    return switch (random.nextInt(13)) {
      case 0 -> Sql.format("COUNT(*)%s", filter);
      case 1 -> Sql.format("COUNT(%s)%s", anyValue, filter);
      case 2 -> Sql.format("MIN(%s)%s", anyValue, filter);
      case 3 -> Sql.format("MAX(%s)%s", anyValue, filter);
      case 4 -> generateAverage(filter);
      case 5 -> Sql.format("COUNT(DISTINCT %s)%s", anyValue, filter);
      case 6 -> generatePairCount(anyValue, filter);
      case 7 -> generatePercentile(filter);
      case 8 -> generateVariance(filter);
      case 9, 10 -> generateFirstOrLast(anyValue, filter);
      default ->
          Sql.format(
              "SUM(%s%s)%s",
              pickQuantifier(), expressions.generate(expressions.pickType("ILFDW"), 3), filter);
    };
  }

  private Sql pickQuantifier() {
    return Sql.format(random.nextInt(3) == 0 ? "DISTINCT " : "");
  }

  private Sql generatePairCount(Sql first, Sql filter) {
    Sql second = expressions.generate(expressions.pickType(RandomExpressions.TYPES), 1);
    return new Sql(
        Sql.format("COUNT(DISTINCT %s, %s)%s", first, second, filter).spillway(),
        "COUNT(DISTINCT IF(%1$s IS NULL OR %2$s IS NULL, NULL, ROW(%1$s, %2$s)))%3$s"
            .formatted(first.duckDb(), second.duckDb(), filter.duckDb()));
  }

  /** With these values and fractions, each step of an interpolation is exact. */
  private Sql generatePercentile(Sql filter) {
    Sql value = expressions.generate(expressions.pickType("IF"), 1);
    double fraction = random.nextInt(9) / 8.0;
    return new Sql(
        "PERCENTILE(%s, %s)%s".formatted(value.spillway(), fraction, filter.spillway()),
        "QUANTILE_CONT(%s::DOUBLE, %s)%s".formatted(value.duckDb(), fraction, filter.duckDb()));
  }

  /** DuckDB rounds each step of a variance, so the exact value comes from its sums. */
  private Sql generateVariance(Sql filter) {
    Sql value = expressions.generate(expressions.pickType("IF"), 0);
    String name =
        List.of("VAR_POP", "VAR_SAMP", "VARIANCE", "STDDEV_POP", "STDDEV_SAMP", "STDDEV")
            .get(random.nextInt(6));
    String variance =
        ("(COUNT(%1$s)%2$s * SUM(%1$s * %1$s)%2$s - SUM(%1$s)%2$s * SUM(%1$s)%2$s)::DOUBLE"
                + " / NULLIF(COUNT(%1$s)%2$s * (COUNT(%1$s)%2$s - %3$d), 0)")
            .formatted(value.duckDb(), filter.duckDb(), name.endsWith("POP") ? 0 : 1);
    return new Sql(
        Sql.format(name + "(%s)%s", value, filter).spillway(),
        name.startsWith("STDDEV") ? "SQRT(" + variance + ")" : variance);
  }

  private Sql generateFirstOrLast(Sql value, Sql filter) {
    boolean isFirst = random.nextBoolean();
    return Sql.format(
        "%s(%s%s)%s",
        new Sql(isFirst ? "FIRST_VALUE" : "LAST_VALUE", "ANY_VALUE"),
        value,
        new Sql("", isFirst ? " ORDER BY rowid, n" : " ORDER BY rowid DESC, n DESC"),
        filter);
  }

  /** DuckDB averages in floating point, so the exact value comes from integer division. */
  private Sql generateAverage(Sql filter) {
    Sql value =
        Sql.format("%s%s", pickQuantifier(), expressions.generate(expressions.pickType("ILD"), 2));
    String sum = "(SUM(%s)%s * 1000000)::HUGEINT".formatted(value.duckDb(), filter.duckDb());
    String count = "COUNT(%s)%s".formatted(value.duckDb(), filter.duckDb());
    return new Sql(
        Sql.format("AVG(%s)%s", value, filter).spillway(),
        "((2 * %1$s + SIGN(%1$s) * %2$s) // (2 * %2$s))::DECIMAL(30, 0) * 0.000001"
            .formatted(sum, count));
  }

  private Sql printAggregation() {
    Sql items = Sql.format("0 AS zero");
    Sql groupKeys = new Sql("window_start, window_end", "zero");
    for (int index = 0; index < keys.size(); index++) {
      items = Sql.format("%s, %s AS key" + index, items, keys.get(index));
      // A constant in GROUP BY would be a column number.
      String key = random.nextBoolean() ? keys.get(index).spillway() : "key" + index;
      groupKeys =
          new Sql(
              groupKeys.spillway() + (key.matches("[-.\\de()]+") ? "" : ", " + key),
              groupKeys.duckDb() + ", key" + index);
    }
    for (int index = 0; index < aggregates.size(); index++) {
      items = Sql.format("%s, %s AS value" + index, items, aggregates.get(index));
    }
    return Sql.format(
        "SELECT %s%s FROM %s WHERE %s GROUP BY %s HAVING %s",
        new Sql("window_end, ", ""),
        items,
        new Sql(source.spillway(), source.duckDb()),
        random.nextBoolean()
            ? expressions.generate(expressions.pickType("BBBG"), 3)
            : Sql.format("TRUE"),
        groupKeys,
        Sql.format(
            "COUNT(*) > "
                + random.nextInt(-3, 3)
                + (!aggregates.isEmpty() && random.nextInt(4) == 0
                    ? " AND value0 IS NOT NULL"
                    : "")));
  }

  /** Only DuckDB's query spells out that ROW_NUMBER breaks ties by group key. */
  private Sql addTopK(Sql grouped) {
    String partition =
        keys.size() > 1 && random.nextBoolean() ? ", key" + random.nextInt(keys.size()) : "";
    String measure = aggregates.isEmpty() ? "key0" : "value" + random.nextInt(aggregates.size());
    String order =
        measure + List.of("", " DESC", " NULLS LAST", " DESC NULLS FIRST").get(random.nextInt(4));
    String tieBreakers =
        IntStream.range(0, keys.size())
            .mapToObj(index -> ", key" + index)
            .collect(Collectors.joining());
    List<RankFunction> functions = List.of(RankFunction.values());
    RankFunction function = functions.get(random.nextInt(functions.size()));
    String condition = List.of("<= ", "< 1", "= ", "BETWEEN 2 AND ").get(random.nextInt(4));
    return Sql.format(
        "SELECT * FROM (SELECT *, "
            + function
            + "() OVER (PARTITION BY %s"
            + partition
            + " ORDER BY "
            + order
            + "%s) AS row_num FROM (%s)) WHERE row_num "
            + condition
            + (1 + random.nextInt(9)),
        new Sql("window_end", "zero"),
        new Sql("", function == RankFunction.ROW_NUMBER ? tieBreakers : ""),
        grouped);
  }
}
