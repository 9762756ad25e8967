package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.engine.plan.Catalog;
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

/**
 * Compares random queries over random records and task splits with DuckDB. {@code -Dsql.firstSeed}
 * and {@code -Dsql.seedCount} select other seeds.
 */
class DuckDbComparisonTest {
  private static final int VIEWS_PER_PLAN = 6;
  private static final int WINDOWS_PER_QUERY = 4;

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
    Sql query = RandomQuery.generate(random);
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

  private static void assertSameRows(
      LocalPipeline.Result result, String duckDbQuery, long seed, String sql)
      throws SQLException, IOException {
    assertThat(result.deadLetterCount()).as("seed %d: %s", seed, sql).isZero();
    List<String> rows =
        result.parseRows().stream().map(DuckDbComparisonTest::normalizeRow).sorted().toList();
    List<String> expectedRows = queryDuckDb(duckDbQuery);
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
    return rows.stream().sorted().toList();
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
      if (!member.getKey().equals("window_end")) {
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
