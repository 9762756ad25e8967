package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each change must give the plan that creating the final definitions would, with the same ids. */
public class ReplacementTest {
  private static final String FUNCTION = "FUNCTION f AS 'dev.spillway.sql.ReplacementTest.%s';";
  private static final String TABLE = "TABLE t (%s, arrival AS PROCTIME());";
  private static final String VIEW =
      """
      VIEW v AS SELECT %s FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end;""";
  private static final String COLUMNS = "a BIGINT, b BIGINT, c AS f(a)";
  private static final String OUTPUTS = "MAX(b), MAX(c), MIN(f(b))";

  private List<String> jarHashes = List.of("old");
  private final SqlPlanner planner =
      new SqlPlanner(_ -> getClass().getClassLoader(), () -> jarHashes);
  private final Catalog catalog = plan("negate", COLUMNS, OUTPUTS);

  public static long negate(long value) {
    return -value;
  }

  public static double halve(double value) {
    return value / 2;
  }

  @ParameterizedTest
  @ValueSource(strings = {"create or replace ", "DROP VIEW v; CREATE "})
  void replacedViewKeepsItsId(String prefix) {
    assertSamePlans(
        planner.apply(catalog, prefix + VIEW.formatted("COUNT(*)")),
        plan("negate", COLUMNS, "COUNT(*)"));
    assertThat(planner.apply(catalog, prefix + VIEW.formatted(OUTPUTS))).isEqualTo(catalog);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD d ROW<e INT>",
        "alter table if exists t add column d ROW<e INT>",
        "ALTER TABLE t ADD (d ROW<e INT>, g AS d.e + a)"
      })
  void addedColumnLeavesViewsUnchanged(String script) {
    Catalog altered = planner.apply(catalog, script);

    assertThat(altered.tables().getFirst().columns())
        .extracting(Column::getName)
        .containsExactly("a", "b", "d", "d.e");
    assertThat(altered.views()).isEqualTo(catalog.views());
    assertThat(planner.applyIdempotently(altered, script)).isEqualTo(altered);
  }

  @Test
  void deliveryChangesBothWays() {
    Catalog altered = planner.apply(catalog, "ALTER TABLE t SET ('delivery' = 'at-least-once')");
    assertThat(planner.apply(altered, "ALTER TABLE t ADD d INT").tables())
        .allMatch(TableDefinition::atLeastOnce);
    assertSamePlans(
        planner.apply(altered, "ALTER TABLE t SET ('delivery' = 'exactly-once')"), catalog);
  }

  @Test
  void replacedTableRecompilesItsViews() {
    String columns = "x STRING, b INT, a BIGINT, c AS a + 1";
    assertSamePlans(
        planner.apply(catalog, "CREATE OR REPLACE " + TABLE.formatted(columns)),
        plan("negate", columns, OUTPUTS));
  }

  @Test
  void replacedFunctionMovesEveryCallToTheNewJars() {
    jarHashes = List.of("new");
    assertThat(planner.apply(catalog, "CREATE OR REPLACE " + VIEW.formatted(OUTPUTS)))
        .isEqualTo(catalog);

    Catalog replaced = planner.apply(catalog, "CREATE OR REPLACE " + FUNCTION.formatted("negate"));

    assertSamePlans(replaced, plan("negate", COLUMNS, OUTPUTS));
    assertThat(replaced.views().getFirst().listFunctions().map(FunctionDefinition::jarHashes))
        .containsExactly(List.of("new"), List.of("new"));
  }

  @Test
  void pinsFunctionWithoutJars() {
    jarHashes = List.of();
    Catalog unpinned = plan("negate", COLUMNS, OUTPUTS);
    jarHashes = List.of("old");

    assertThat(planner.pinFunction(unpinned, unpinned.functions().getFirst())).isEqualTo(catalog);
  }

  @Test
  void editedStartupScriptReplacesItsDefinitions() {
    String columns = "z STRING, a DOUBLE, c AS f(a)";
    assertSamePlans(
        planner.applyIdempotently(catalog, formatScript("halve", columns, "MAX(z), MAX(c)")),
        plan("halve", columns, "MAX(z), MAX(c)"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER TABLE t ADD a BIGINT | column a is declared twice
          ALTER TABLE t ADD d INT FIRST | ADD appends a top-level column
          ALTER TABLE t DROP b | ALTER TABLE can ADD columns and SET options
          ALTER TABLE t SET ('delivery' = 'never') | option 'delivery' is 'never'
          ALTER TABLE v ADD d INT | table v does not exist
          CREATE OR REPLACE TABLE v (a INT) | view v already exists
          CREATE OR REPLACE TABLE t (a BIGINT, arrival AS PROCTIME()) | view v would become invalid
          CREATE OR REPLACE FUNCTION f AS 'dev.spillway.sql.ReplacementTest.halve' | replace the table too
          """)
  void refusesChange(String script, String expectedMessage) {
    assertThatThrownBy(() -> planner.apply(catalog, script))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void viewKeepsItsLatestQueryThroughRandomScripts(long seed) {
    Random random = new Random(seed);
    Catalog current = Catalog.EMPTY;
    Map<String, String> queriesByName = new HashMap<>();
    for (int step = 0; step < 1_000; step++) {
      List<String> statements =
          Stream.generate(() -> RandomDdl.createStatement(random))
              .filter(text -> !text.contains("IF NOT"))
              .limit(1 + random.nextInt(3))
              .toList();
      try {
        current = planner.apply(current, String.join("", statements));
      } catch (SqlException e) {
        continue;
      }
      for (String statement : statements) {
        if (statement.contains("SELECT")) {
          String name =
              statement.substring("CREATE OR REPLACE VIEW ".length(), statement.indexOf(" AS"));
          queriesByName.put(name, RandomDdl.getQuery(statement));
        }
      }
      current
          .views()
          .forEach(
              view ->
                  assertThat(queriesByName)
                      .containsEntry(view.name(), RandomDdl.getQuery(view.sql())));
      RandomDdl.assertTextsMatchPlans(current);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD parity INT",
        "ALTER TABLE t ADD parity AS b + 1",
        "ALTER TABLE t ADD B BIGINT",
        "CREATE OR REPLACE TABLE t (parity INT, a BIGINT, b BIGINT, arrival AS PROCTIME())"
      })
  void refusesColumnThatTakesOverANameOfAView(String script) {
    String view = VIEW.formatted("MOD(a, 2) AS parity, MAX(B)").replace(";", ", a, parity");
    Catalog grouped = planner.apply(catalog, "CREATE OR REPLACE " + view);

    assertThatThrownBy(() -> planner.apply(grouped, script))
        .hasMessageContaining("would take over a name");
    assertThat(planner.apply(grouped, script + "; CREATE OR REPLACE " + view).views()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "MAX(a), reads other columns than its running plan",
    "MAX(renamed), no longer compiles: "
  })
  void refusesToRecompileATextThatDiffersFromItsPlan(String output, String expectedCause) {
    ViewDefinition view = catalog.views().getFirst();
    List<ViewDefinition> views =
        List.of(view.withIdentity(view.id(), "CREATE " + VIEW.formatted(output)));
    Catalog inconsistent =
        new Catalog(catalog.nextId(), catalog.tables(), views, catalog.functions());

    assertThatThrownBy(
            () ->
                planner.apply(
                    inconsistent, "CREATE OR REPLACE " + TABLE.formatted("a INT, renamed INT")))
        .hasMessageContaining("its stored text " + expectedCause);
    assertThat(
            planner.apply(inconsistent, "ALTER TABLE t SET ('timestamp-unit' = 'seconds')").views())
        .isEqualTo(views);
  }

  @Test
  void repeatedStatementNamesItsTargets() {
    int viewId = catalog.views().getFirst().id();
    for (String definition :
        List.of(VIEW.formatted(OUTPUTS), TABLE.formatted(COLUMNS), FUNCTION.formatted("negate"))) {
      assertThat(planner.planScript(catalog, "CREATE OR REPLACE " + definition).targetIds())
          .contains(viewId);
    }
    assertThat(planner.planScript(catalog, "ALTER TABLE t ADD d INT").targetIds())
        .doesNotContain(viewId);
  }

  private Catalog plan(String method, String columns, String outputs) {
    return planner.apply(Catalog.EMPTY, formatScript(method, columns, outputs));
  }

  private static String formatScript(String method, String columns, String outputs) {
    return ("CREATE " + FUNCTION + "CREATE " + TABLE + "CREATE " + VIEW)
        .formatted(method, columns, outputs);
  }

  private static void assertSamePlans(Catalog actual, Catalog expected) {
    assertThat(removeStatements(actual)).isEqualTo(removeStatements(expected));
  }

  private static Catalog removeStatements(Catalog source) {
    List<TableDefinition> tables =
        source.tables().stream().map(table -> table.withIdentity(table.id(), "")).toList();
    List<ViewDefinition> views =
        source.views().stream().map(view -> view.withIdentity(view.id(), "")).toList();
    return new Catalog(source.nextId(), tables, views, source.functions());
  }
}
