package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.sql.RandomExpressions.Sql;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares random queries over random records and task splits with DuckDB. {@code -Dsql.firstSeed}
 * and {@code -Dsql.seedCount} select other seeds.
 */
class DuckDbComparisonTest {
  private static final int VIEWS_PER_PLAN = 6;
  private static final int WINDOWS_PER_QUERY = 4;

  private static final Catalog TWO_TABLES =
      Fixtures.applyScript(Fixtures.CATALOG, Fixtures.TABLE.replace("events", "orders"));

  private static Connection duckDb;

  @BeforeAll
  static void openDuckDb() throws SQLException {
    duckDb = DriverManager.getConnection("jdbc:duckdb:");
    // The optimizer rewrites "DATE_TRUNC(...) <> constant" to TRUE even for a NULL timestamp.
    execute("PRAGMA disable_optimizer");
    execute("SET threads = 1; SET default_null_order = 'NULLS_FIRST_ON_ASC_LAST_ON_DESC'");
  }

  @AfterAll
  static void closeDuckDb() throws SQLException {
    duckDb.close();
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("sql.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("sql.seedCount", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void viewsThatShareScanMatchDuckDb(long seed) throws SQLException, IOException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    RandomEvents events = new RandomEvents(random, 1 + random.nextInt(seed % 16 == 0 ? 5000 : 300));
    execute(events.getDuckDbScript());
    List<Sql> queries =
        Stream.generate(() -> RandomQuery.generate(random)).limit(VIEWS_PER_PLAN).toList();

    TablePlan plan = Fixtures.planViews(queries.stream().map(Sql::spillway).toArray(String[]::new));
    LocalPipeline pipeline =
        new LocalPipeline(plan, LocalPipeline.encode(events.getRecords()), random.nextLong());
    for (int index = 0; index < queries.size(); index++) {
      Sql query = queries.get(index);
      assertSameRows(pipeline.finishView(index), query.duckDb(), seed, query.spillway());
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void longWindowsMatchDuckDb(long seed) throws SQLException, IOException {
    Random random = new Random(new SplittableRandom(seed).split().nextLong());
    RandomEvents events = new RandomEvents(random, 1 + random.nextInt(150));
    execute(events.getDuckDbScript() + "; CREATE OR REPLACE TABLE all_events AS FROM events");
    Sql query = generateQuery(seed, random);
    String sql = query.spillway().replace("$windows", LongWindowPipeline.generateWindows(random));

    var windows =
        new LongWindowPipeline(sql, events.getRecords(), random.nextLong()).finishWindows();
    for (int count = 0; count < WINDOWS_PER_QUERY; count++) {
      LongWindowPipeline.WindowRows window = windows.get(random.nextInt(windows.size()));
      execute(
          "CREATE OR REPLACE TABLE events AS FROM all_events WHERE rowid >= %d AND rowid < %d"
              .formatted(window.firstRecord(), window.endRecord()));
      assertSameRows(new LocalPipeline.Result(window.rows(), 0), query.duckDb(), seed, sql);
    }
  }

  /**
   * The event time is a computed column from -20 to 99 s, in any order. It is NULL in some events.
   */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void eventTimeWindowsMatchDuckDb(long seed) throws SQLException, IOException {
    Random random = new Random(new SplittableRandom(~seed).split().nextLong());
    RandomEvents events = new RandomEvents(random, 1 + random.nextInt(200));
    execute(events.getDuckDbScript() + "; CREATE OR REPLACE TABLE all_events AS FROM events");
    Sql query = generateQuery(seed, random);
    int stepSeconds = 1 + random.nextInt(60);
    String sql =
        query
            .spillway()
            .replace(
                "$windows",
                "TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND))"
                    .formatted(stepSeconds))
            .replace("ORDER BY arrival", "ORDER BY event_time");
    Catalog catalog =
        Fixtures.applyScript(
            Fixtures.CATALOG,
            "ALTER TABLE events ADD (event_time AS TO_TIMESTAMP_LTZ(i, 0), WATERMARK FOR event_time AS event_time); CREATE VIEW v AS "
                + sql);
    // From the second slice on, the steps that end by the watermark are closed.
    int firstCount = 1 + random.nextInt(events.getRecords().size());
    int watermarkSeconds = random.nextInt(50);
    EventTimePipeline pipeline =
        new EventTimePipeline(catalog, random.nextLong())
            .addSlice(events.getRecords().subList(0, firstCount), 0)
            .addSlice(
                events.getRecords().subList(firstCount, events.getRecords().size()),
                1000L * watermarkSeconds);
    for (int count = 0; count < WINDOWS_PER_QUERY; count++) {
      int startSeconds = random.nextInt(100) / stepSeconds * stepSeconds;
      int endSeconds = startSeconds + stepSeconds;
      execute(
          "CREATE OR REPLACE TABLE events AS FROM all_events WHERE i >= %d AND i < %d AND (rowid < %d OR %b) ORDER BY i, rowid"
              .formatted(startSeconds, endSeconds, firstCount, endSeconds > watermarkSeconds));
      assertSameRows(
          new LocalPipeline.Result(pipeline.finishWindow(1000L * startSeconds), 0),
          query.duckDb(),
          seed,
          sql);
    }
    assertThat(
            pipeline.getCountsByStep().values().stream()
                .mapToLong(EventTimes.StepCount::recordCount)
                .sum())
        .isEqualTo(events.getRecords().size());
  }

  /** A subscriber that keeps the latest row of each key has the result of all input so far. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void updatingViewsMatchDuckDb(long seed) throws SQLException, IOException {
    Random random = new Random(new SplittableRandom(~seed).split().split().nextLong());
    RandomEvents events = new RandomEvents(random, 1 + random.nextInt(200));
    execute(events.getDuckDbScript() + "; CREATE OR REPLACE TABLE all_events AS FROM events");
    Sql query =
        random.nextInt(3) == 0
            ? RandomQuery.generateDeduplication(random)
            : RandomQuery.generateWithoutHaving(random);
    String sql = RandomQuery.removeWindows(query.spillway());
    var windows =
        new LongWindowPipeline(sql, events.getRecords(), random.nextLong()).finishWindows();
    Map<List<JsonNode>, String> rowsByKey = new HashMap<>();
    for (LongWindowPipeline.WindowRows window : windows) {
      List<JsonNode> rows = new LocalPipeline.Result(window.rows(), 0).parseRows();
      for (int index = 0; index < rows.size(); index++) {
        JsonNode row = rows.get(index);
        rowsByKey.put(
            Stream.of("key0", "key1", "key2").map(row::path).toList(), window.rows().get(index));
      }
      if (window.equals(windows.getLast()) || random.nextInt(windows.size()) < WINDOWS_PER_QUERY) {
        execute(
            "CREATE OR REPLACE TABLE events AS FROM all_events WHERE rowid < "
                + window.endRecord());
        assertSameRows(
            new LocalPipeline.Result(List.copyOf(rowsByKey.values()), 0),
            query.duckDb(),
            seed,
            sql);
      }
    }
    assertThat(windows.getLast().rows()).as("the rows of a step without input").isEmpty();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void viewsOverViewsMatchDuckDb(long seed) throws SQLException, IOException {
    Random random = new Random(new SplittableRandom(~seed).nextLong());
    RandomEvents events = new RandomEvents(random, 1 + random.nextInt(100));
    Sql script = RandomQuery.generateViewChain(random);
    execute(events.getDuckDbScript());
    execute(script.duckDb());

    Catalog catalog = Fixtures.applyScript(Fixtures.CATALOG, script.spillway());
    TablePlan plan = catalog.getTablePlan(catalog.tables().getFirst());
    LocalPipeline pipeline =
        new LocalPipeline(plan, LocalPipeline.encode(events.getRecords()), random.nextLong());
    assertSameRows(pipeline.finishView(0), "SELECT * FROM totals", seed, script.spillway());
    assertSameRows(pipeline.finishView(1), "SELECT * FROM reader", seed, script.spillway());
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void materializedViewsMatchDuckDbInOrder(long seed) throws SQLException, IOException {
    Random random = new Random(new SplittableRandom(seed).split().split().nextLong());
    RandomEvents events = new RandomEvents(random, 1 + random.nextInt(seed % 16 == 0 ? 3000 : 100));
    execute(events.getDuckDbScript());
    Sql stream = RandomQuery.generateRowStream(random);
    Sql grouped = RandomQuery.generate(random);
    String script =
        "CREATE MATERIALIZED VIEW s AS %s; CREATE VIEW g AS %s"
            .formatted(stream.spillway(), grouped.spillway());
    Catalog catalog = Fixtures.applyScript(Fixtures.CATALOG, script);
    TablePlan plan = catalog.getTablePlan(catalog.tables().getFirst());
    LocalPipeline pipeline =
        new LocalPipeline(plan, LocalPipeline.encode(events.getRecords()), random.nextLong());

    assertThat(pipeline.finishView(0).parseRows())
        .as("seed %d: %s", seed, script)
        .map(DuckDbComparisonTest::normalizeRow)
        .isEqualTo(queryDuckDb(stream.duckDb()));
    assertSameRows(pipeline.finishView(1), grouped.duckDb(), seed, script);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void joinsSecondAggregationsAndDeduplicationsMatchDuckDb(long seed)
      throws SQLException, IOException {
    Random random = new Random(new SplittableRandom(~seed).split().nextLong());
    Map<Integer, List<String>> records = loadTwoTables(random);

    for (Sql query :
        List.of(
            RandomQuery.generateJoin(random),
            RandomQuery.generateSecondAggregation(random),
            RandomQuery.generateDeduplication(random))) {
      assertSameRows(
          runView(query.spillway(), records, random), query.duckDb(), seed, query.spillway());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, a.k AS left_k, a.n, o.n AS m FROM $byKey a LEFT JOIN $orders o USING ($bounds k)",
        "SELECT k, o.k AS right_k, a.n FROM $byKey a RIGHT JOIN $orders o USING ($bounds k)",
        "SELECT k, tag, p.n, a.n AS total, o.n AS m FROM $byPair p JOIN $byKey a USING ($bounds k) LEFT JOIN $orders o USING ($bounds k)",
        "SELECT * FROM (SELECT $bounds k, n FROM $byKey a) AS l JOIN (SELECT $bounds k, n AS m FROM $orders o) AS r USING ($bounds k)",
        "SELECT k, a.k AS left_k, o.k AS right_k, a.n, o.n AS m FROM $byKey a FULL JOIN $orders o USING ($bounds k)",
        "SELECT a.n, COUNT(*) AS c, COUNT(k) AS known, SUM(o.n) AS m FROM $byKey a FULL JOIN $orders o USING ($bounds k) GROUP BY $bounds a.n",
        "SELECT COALESCE(a.k, o.k) AS k, a.n, o.n AS m FROM $byKey a FULL JOIN $orders o ON $sameWindow(a, o) AND (a.k IS NOT DISTINCT FROM o.k) ",
        "SELECT k, a.n, o.n AS m, c.n AS c FROM $byKey a FULL JOIN $orders o USING ($bounds k) FULL JOIN $byKey c USING ($bounds k)",
        "SELECT k, a.n, m FROM $byKey a LEFT JOIN $merged f USING ($bounds k)",
        "SELECT k, f.m, g.m AS other, o.n FROM $merged f FULL JOIN $merged g USING ($bounds k) LEFT JOIN $orders o USING ($bounds k) FULL JOIN $merged h USING ($bounds k)",
        // Nexmark's q5
        "SELECT a.k, a.n FROM $byKey a JOIN (SELECT $bounds MAX(n) AS most FROM $byKey c GROUP BY $bounds zero) m ON $sameWindow(a, m) AND a.n >= m.most",
        "SELECT a.k, m.most FROM (SELECT $bounds MAX(n) AS most FROM $byKey c GROUP BY $bounds zero) m JOIN $byKey a ON $sameWindow(a, m) AND a.n = m.most",
        "SELECT a.k, a.n FROM $byKey a LEFT JOIN $orders o ON $sameWindow(a, o) AND a.k = o.k WHERE o.zero IS NULL",
        "SELECT o.k, a.n FROM $byKey a RIGHT JOIN $orders o ON $sameWindow(a, o) AND o.k = a.k",
        "SELECT a.k, o.n FROM $byKey a JOIN $orders o ON $sameWindow(a, o) AND o.k = a.n",
        "SELECT a.k, o.k AS half FROM $byKey a LEFT JOIN $orders o ON $sameWindow(a, o) AND o.k = a.k * 0.5",
        "SELECT a.k, o.n FROM $byKey a LEFT JOIN $orders o ON $sameWindow(a, o) AND o.k = 1",
        "SELECT p.k, p.tag, p.n * 100 >= a.n * 50 AS is_major, o.n FROM $byPair p JOIN $byKey a ON $sameWindow(p, a) AND p.k = a.k LEFT JOIN $orders o ON $sameWindow(p, o) AND o.k = p.k",
        "SELECT p.tag, COUNT(o.k) AS match_count, MAX(o.n) AS most FROM $byPair p LEFT JOIN $orders o ON $sameWindow(p, o) AND o.k = p.k GROUP BY $bounds(p) p.tag",
        "SELECT o.k, t.tag FROM $orders o LEFT JOIN (SELECT * FROM $byPair p QUALIFY ROW_NUMBER() OVER (PARTITION BY $bounds k ORDER BY n DESC, tag) = 1) t ON $sameWindow(o, t) AND t.k = o.k",
        "SELECT m, COUNT(*) AS c FROM (SELECT $bounds k, MAX(n) AS m FROM $byPair p WHERE n > 1 GROUP BY $bounds k HAVING COUNT(*) > 1) t GROUP BY $bounds m",
      })
  void chainsOfAggregationsMatchDuckDb(String template) throws SQLException, IOException {
    String query =
        template
            .replace(
                "$merged",
                "(SELECT $bounds k, COALESCE(x.n, -y.n) AS m FROM $byKey x FULL JOIN $orders y USING ($bounds k))")
            .replace(
                "$byKey",
                "(SELECT $bounds 0 AS zero, k, COUNT(*) AS n FROM $events GROUP BY $bounds k)")
            .replace(
                "$byPair",
                "(SELECT $bounds k, tag, COUNT(*) AS n FROM $events GROUP BY $bounds k, tag)")
            .replace(
                "$orders",
                "(SELECT $bounds 0 AS zero, k, COUNT(*) AS n FROM $others WHERE flag GROUP BY $bounds k)");
    String sql =
        query
            .replaceAll(
                "\\$sameWindow\\((.), (.)\\)",
                "$1.window_start = $2.window_start AND $2.window_end = $1.window_end")
            .replaceAll("\\$bounds\\((.)\\)", "$1.window_end,")
            .replace("$bounds", "window_start, window_end,")
            .replace("$events", Fixtures.WINDOWS)
            .replace("$others", Fixtures.WINDOWS.replace("events", "orders"));
    String duckDbQuery =
        query
            .replaceAll("\\$sameWindow\\(.*?\\)", "TRUE")
            .replaceAll("\\$bounds(\\(.\\))?", "")
            .replace("$events", "events")
            .replace("$others", "orders");
    for (long seed = 0; seed < 5; seed++) {
      Random random = new Random(seed);
      assertSameRows(runView(sql, loadTwoTables(random), random), duckDbQuery, seed, sql);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void guardedFailuresAndExtremeTimesMatchDuckDb(long seed) throws SQLException, IOException {
    Random random = new Random(new SplittableRandom(seed).split().split().split().nextLong());
    RandomEvents events = new RandomEvents(random, 1 + random.nextInt(150), true);
    String createProducts = "CREATE OR REPLACE TABLE products " + RandomGuardedQuery.PRODUCTS;
    execute(events.getDuckDbScript() + ";" + createProducts);
    LocalTable products = new LocalTable(RandomGuardedQuery.PRODUCTS);
    for (int id = -7; id <= 12; id += 1 + random.nextInt(2)) {
      products.write("{'id':%d,'title':'t%d'}".formatted(id, id % 3));
      execute("INSERT INTO products VALUES (%d, 't%d')".formatted(id, id % 3));
    }
    Catalog tables = Fixtures.applyScript(Fixtures.CATALOG, createProducts);

    for (int count = 0; count < VIEWS_PER_PLAN; count++) {
      Sql query = RandomGuardedQuery.generate(random);
      Catalog catalog = Fixtures.applyScript(tables, "CREATE VIEW v AS " + query.spillway());
      LocalPipeline.Result result =
          LocalPipeline.runView(
              catalog,
              catalog.views().getFirst(),
              Map.of(catalog.tables().getFirst().id(), events.getRecords()),
              Map.of("products", products),
              random);
      assertSameRows(result, query.duckDb(), seed, query.spillway());
    }
  }

  private static Sql generateQuery(long seed, Random random) {
    return seed % 10 == 9
        ? RandomQuery.generateDeduplication(random)
        : RandomQuery.generate(random);
  }

  /** Fills DuckDB's tables events and orders, and returns their records by table id. */
  private static Map<Integer, List<String>> loadTwoTables(Random random) throws SQLException {
    Map<Integer, List<String>> recordsByTableId = new HashMap<>();
    for (TableDefinition table : TWO_TABLES.tables().reversed()) {
      RandomEvents events = new RandomEvents(random, 1 + random.nextInt(120));
      execute(events.getDuckDbScript());
      if (table.name().equals("orders")) {
        execute("CREATE OR REPLACE TABLE orders AS FROM events");
      }
      recordsByTableId.put(table.id(), events.getRecords());
    }
    return recordsByTableId;
  }

  private static LocalPipeline.Result runView(
      String query, Map<Integer, List<String>> records, Random random) {
    Catalog catalog = Fixtures.applyScript(TWO_TABLES, "CREATE VIEW v AS " + query);
    return LocalPipeline.runView(catalog, catalog.views().getFirst(), records, random);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT r.k, n, title, rate FROM $groups r LEFT JOIN products $asOf p ON r.k = p.id",
        "SELECT r.k, n * rate AS fee, UPPER(title) AS loud FROM $groups r JOIN products $asOf p ON p.id = r.k WHERE n > 1",
        "SELECT r.k, p.id, title FROM $groups r LEFT JOIN products $asOf p ON r.k = p.id AND rate > 0.3 AND n > 1",
        "SELECT r.k, n FROM $groups r LEFT JOIN products $asOf p ON r.k = p.id WHERE p.id IS NULL OR n > 3",
        "SELECT r.k, title FROM $groups r LEFT JOIN products $asOf p ON p.id = r.k * 0.5",
        "SELECT r.k, title FROM $groups r JOIN products $asOf p ON p.id = r.n",
        "SELECT r.k, p.title, q.title AS parent FROM $groups r LEFT JOIN products $asOf p ON r.k = p.id LEFT JOIN products $asOf q ON q.id = p.parent_id",
        "SELECT r.k, units FROM $groups r JOIN products $asOf p ON r.k = p.id LEFT JOIN stock $asOf s ON s.id = r.k AND s.title = p.title",
        "SELECT r.k, title FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY $bounds ORDER BY n DESC, k) AS position_ FROM $groups g) r JOIN products $asOf p ON r.k = p.id WHERE position_ <= 5",
        "SELECT r.k, title FROM $groups r JOIN products $asOf p ON r.k = p.id QUALIFY RANK() OVER (PARTITION BY $bounds ORDER BY n * rate DESC) <= 3",
        "SELECT title, COUNT(*) AS n, SUM(k * rate) AS fee FROM $records r LEFT JOIN products $asOf p ON r.k = p.id $groupBy title",
        "SELECT k, COUNT(*) AS n FROM $records r JOIN products $asOf p ON r.k = p.id $groupBy k",
        "SELECT title, COUNT(*) AS n FROM $records r JOIN products $asOf p ON p.id = 3 $groupBy title",
        "SELECT k, UPPER(title) AS loud, SUM(rate) AS fee FROM $records r LEFT JOIN products $asOf p ON p.id = 2 + 3 $groupBy k, title",
        "SELECT r.k, title FROM $groups r LEFT JOIN products $asOf p ON p.id = 3",
        "SELECT title, SUM(units) AS units, COUNT(s.title) AS n FROM $records r JOIN products $asOf p ON r.k = p.id LEFT JOIN stock $asOf s USING (id, title) $groupBy title",
        "SELECT p.id, COUNT(*) AS n, MAX(UPPER(title)) AS loud FROM $records r LEFT JOIN products $asOf p ON r.k = p.id AND rate > 0.3 AND k > 1 $groupBy p.id",
        "SELECT k, COUNT(*) AS n FROM $records r LEFT JOIN products $asOf p ON r.k = p.id WHERE p.id IS NULL OR rate < 0.5 $groupBy k",
        "SELECT title, COUNT(DISTINCT parent_id) AS n FROM $records r LEFT JOIN products $asOf p ON p.id = r.k * 0.5 $groupBy title",
        "SELECT q.title, COUNT(*) FILTER (WHERE p.rate > q.rate) AS n FROM $records r LEFT JOIN products $asOf p ON r.k = p.id AND p.title = 't1' LEFT JOIN products $asOf q ON q.id = p.parent_id $groupBy q.title",
        "SELECT k, SUM(units) AS units FROM $records r JOIN products $asOf p ON r.k = p.id LEFT JOIN stock $asOf s ON s.id = r.k AND s.title = p.title $groupBy k",
      })
  void lookupJoinsMatchDuckDb(String query) throws SQLException, IOException {
    String products = "(id BIGINT PRIMARY KEY, title STRING, rate DECIMAL(4, 3), parent_id INT)";
    String stock = "(title STRING, id INT, units INT, PRIMARY KEY (title, id))";
    String sql =
        query
            .replace(
                "$groups",
                "(SELECT window_start, window_end, window_time, k, COUNT(*) AS n FROM $windows $group, window_time, k)")
            .replace("$records", "$windows")
            .replace("$groupBy", "$group,")
            .replace(
                "$asOf",
                "FOR SYSTEM_TIME AS OF r.%s AS"
                    .formatted(query.contains("$records") ? "arrival" : "window_time"))
            .replace("$bounds", "window_start, window_end");
    Catalog catalog =
        Fixtures.applyScript(
            Fixtures.CATALOG,
            "CREATE TABLE products %s; CREATE TABLE stock %s; CREATE VIEW v AS %s"
                .formatted(products, stock, sql));
    for (long seed = 0; seed < 4; seed++) {
      Random random = new Random(seed);
      execute(
          "CREATE OR REPLACE TABLE products %s; CREATE OR REPLACE TABLE stock %s; CREATE OR REPLACE TABLE clicks (k INT)"
              .formatted(products, stock));
      LocalTable productRows = new LocalTable(products);
      LocalTable stockRows = new LocalTable(stock);
      List<String> events = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        Object[] values = {
          random.nextInt(-2, 16),
          "'t" + random.nextInt(2) + "'",
          index % 7 == 0 ? null : "0." + random.nextInt(10),
          random.nextInt(16)
        };
        productRows.write("{'id':%s,'title':%s,'rate':%s,'parent_id':%s}".formatted(values));
        stockRows.write("{'title':%s,'id':%s,'units':%s}".formatted(values[1], values[3], index));
        execute("INSERT OR REPLACE INTO products VALUES (%s, %s, %s, %s)".formatted(values));
        execute(
            "INSERT OR REPLACE INTO stock VALUES (%s, %s, %s)"
                .formatted(values[1], values[3], index));
        for (int count = 0; count < 2; count++) {
          String key = index == 0 ? "null" : Integer.toString(random.nextInt(-2, 16));
          events.add("{\"k\":" + key + "}");
          execute("INSERT INTO clicks VALUES (" + key + ")");
        }
      }
      LocalPipeline pipeline =
          new LocalPipeline(
              catalog.getTablePlan(catalog.tables().getFirst()),
              LocalPipeline.encode(events),
              Map.of("products", productRows, "stock", stockRows),
              seed);

      assertSameRows(
          pipeline.finishView(0),
          query
              .replace("$groups", "(SELECT k, COUNT(*) AS n FROM clicks GROUP BY k)")
              .replace("$records", "clicks")
              .replace("$groupBy", "GROUP BY")
              .replace("$asOf", "AS")
              .replace("PARTITION BY $bounds", ""),
          seed,
          sql);
      if (query.contains("$records")) {
        assertThat(productRows.getReadCount()).as("the lookups after the aggregate").isZero();
      }
    }
  }

  private static void assertSameRows(
      LocalPipeline.Result result, String duckDbQuery, long seed, String sql)
      throws SQLException, IOException {
    assertThat(result.deadLetterCount()).as("seed %d: %s", seed, sql).isZero();
    List<String> rows =
        result.parseRows().stream().map(DuckDbComparisonTest::normalizeRow).sorted().toList();
    List<String> expectedRows = queryDuckDb(duckDbQuery).stream().sorted().toList();
    for (int row = 0; row < Math.min(rows.size(), expectedRows.size()); row++) {
      assertThat(rows.get(row)).as("seed %d: %s", seed, sql).isEqualTo(expectedRows.get(row));
    }
    assertThat(rows.size()).as("row count, seed %d: %s", seed, sql).isEqualTo(expectedRows.size());
  }

  private static void execute(String script) throws SQLException {
    try (Statement statement = duckDb.createStatement()) {
      statement.execute(script);
    }
  }

  private static List<String> queryDuckDb(String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = duckDb.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      while (result.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          Object value = result.getObject(column);
          if (value instanceof Timestamp) {
            value =
                result.getObject(column, LocalDateTime.class).toInstant(ZoneOffset.UTC).toString();
          } else if (value instanceof LocalDate date) {
            value = date.toString();
          }
          values.add(result.getMetaData().getColumnLabel(column) + "=" + normalizeValue(value));
        }
        rows.add(values.toString());
      }
    }
    return rows;
  }

  private static String normalizeRow(JsonNode row) {
    List<String> values = new ArrayList<>();
    for (Map.Entry<String, JsonNode> member : row.properties()) {
      JsonNode node = member.getValue();
      Object value =
          switch (node.getNodeType()) {
            case NUMBER -> node.decimalValue();
            case BOOLEAN -> node.booleanValue();
            default -> node.textValue();
          };
      if (!member.getKey().startsWith("window_")) {
        values.add(member.getKey() + "=" + normalizeValue(value));
      }
    }
    return values.toString();
  }

  private static String normalizeValue(Object value) {
    return switch (value) {
      case Number number -> new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
      case String text -> "'" + text + "'";
      case null, default -> String.valueOf(value);
    };
  }
}
