package dev.spillway.sql;

import static dev.spillway.sql.Fixtures.PLANNER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SqlFilesTest {
  private static final String TABLE = "CREATE TABLE t (a BIGINT, arrival AS PROCTIME());";

  private Catalog catalog = Catalog.EMPTY;
  private List<String> appliedTexts = List.of();
  private Set<String> statementKeys = Set.of();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("catalog.seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void editedFilesGiveTheDefinitionsOfANewCluster(long seed) {
    Random random = new Random(seed);
    List<List<String>> files = List.of(List.of(), List.of(), List.of());
    for (int step = 0; step < 150; step++) {
      List<List<String>> edited = editRandomFile(files, random);
      List<String> texts = new ArrayList<>();
      edited.forEach(file -> texts.add("-- " + texts.size() + "\n" + String.join("", file)));
      Catalog expected = Catalog.EMPTY;
      try {
        for (String text : texts) {
          expected = PLANNER.applyIdempotently(expected, text);
        }
      } catch (SqlException e) {
        continue;
      }
      files = edited;
      dropUnnamedDefinitions(String.join("", texts));
      Catalog before = catalog;

      applyFiles(texts);

      assertThat(describeCatalog(catalog)).as("%s", texts).isEqualTo(describeCatalog(expected));
      RandomDdl.assertTextsMatchPlans(catalog);
      for (ViewDefinition view : catalog.views()) {
        assertThat(before.findView(view.name()).orElse(view).id()).isEqualTo(view.id());
      }
    }
  }

  @Test
  void editKeepsLaterChangesOfDefinitionsThatItDoesNotName() {
    String first = TABLE + "CREATE " + RandomDdl.formatView("v", "t", "a");
    applyFiles(List.of(first));
    catalog = PLANNER.apply(catalog, "DROP VIEW v; ALTER TABLE t ADD b INT");

    applyFiles(List.of(first, "ALTER TABLE t ADD c INT"));

    assertThat(catalog.views()).isEmpty();
    assertThat(catalog.tables().getFirst().columns())
        .extracting(Column::getName)
        .containsExactly("a", "b", "c");
  }

  @Test
  void editedIfNotExistsKeepsADefinitionThatAScriptHasReplaced() {
    String file = TABLE + "CREATE " + RandomDdl.formatView("IF NOT EXISTS v", "t", "a");
    applyFiles(List.of(file));
    catalog =
        PLANNER.apply(catalog, "CREATE OR REPLACE " + RandomDdl.formatView("v", "t", "a + 1"));
    Catalog expected = catalog;

    applyFiles(List.of("-- A comment.\n" + file));
    assertThatThrownBy(() -> applyFiles(List.of(file.replace("FROM", " FROM"))))
        .hasMessageContaining("VIEW v was changed outside the files");
    applyFiles(List.of(TABLE + "CREATE " + RandomDdl.formatView("IF NOT EXISTS v", "t", "a+1")));

    assertThat(catalog).isEqualTo(expected);
  }

  @Test
  void editedIfNotExistsOfATableThatAScriptHasAlteredIsNotIgnored() {
    String file = "CREATE TABLE IF NOT EXISTS t (%s, arrival AS PROCTIME())";
    applyFiles(List.of(file.formatted("a INT")));
    catalog = PLANNER.apply(catalog, "ALTER TABLE t ADD (b INT, c INT)");
    Catalog expected = catalog;

    applyFiles(List.of(file.formatted("b INT, a INT")));
    assertThatThrownBy(() -> applyFiles(List.of(file.formatted("b INT, a DOUBLE"))))
        .hasMessageContainingAll("0.sql: TABLE t was changed outside the files", "OR REPLACE");

    assertThat(catalog).isEqualTo(expected);
  }

  @Test
  void editedIfNotExistsReplacesAFunctionThatTheFilesCreated() {
    String file =
        "CREATE FUNCTION IF NOT EXISTS f AS 'dev.spillway.sql.%s';"
            + TABLE
            + "CREATE "
            + RandomDdl.formatView("IF NOT EXISTS v", "t", "f(a)");
    applyFiles(List.of(file.formatted("SampleFunctions.requirePositive")));

    applyFiles(List.of(file.formatted("ReplacementTest.negate")));

    assertThat(catalog.views().getFirst().listFunctions())
        .extracting(FunctionDefinition::methodName)
        .containsExactly("negate");
  }

  @Test
  void dropAndCreateInTwoNewFilesStartANewView() {
    String view = "CREATE " + RandomDdl.formatView("v", "t", "a");
    applyFiles(List.of(TABLE + view));
    int oldId = catalog.views().getFirst().id();

    applyFiles(List.of(TABLE + view, "DROP VIEW v", view));

    assertThat(catalog.views().getFirst().id()).isGreaterThan(oldId);
  }

  @Test
  void refusalNamesTheFileOrTheRemainingUser() {
    applyFiles(List.of(TABLE));
    catalog = PLANNER.apply(catalog, "CREATE " + RandomDdl.formatView("v", "t", "a"));

    assertThatThrownBy(() -> applyFiles(List.of(TABLE, "DROP TABLE t")))
        .hasMessageContaining("t is used by v");
    assertThatThrownBy(() -> applyFiles(List.of(TABLE, "\nSELECT 1")))
        .hasMessageContaining("1.sql, line 2");
  }

  private static List<List<String>> editRandomFile(List<List<String>> files, Random random) {
    int fileIndex = random.nextInt(files.size());
    List<String> statements = new ArrayList<>(files.get(fileIndex));
    int index = random.nextInt(statements.size() + 1);
    if (index < statements.size() && random.nextBoolean()) {
      statements.remove(index);
    }
    if (random.nextInt(4) > 0) {
      statements.add(index, RandomDdl.createStatement(random));
    }
    List<List<String>> edited = new ArrayList<>(files);
    edited.set(fileIndex, statements);
    return edited;
  }

  /** An edit deletes no definition without a DROP, so the operator has to. */
  private void dropUnnamedDefinitions(String sql) {
    catalog =
        new Catalog(
            catalog.nextId(),
            catalog.tables().stream().filter(table -> isNamed(sql, "TABLE", table.name())).toList(),
            catalog.views().stream()
                .filter(
                    view ->
                        isNamed(sql, "VIEW", view.name())
                            && isNamed(
                                sql,
                                "TABLE",
                                catalog.findTable(view.tableId()).orElseThrow().name()))
                .toList(),
            List.of());
  }

  private static boolean isNamed(String sql, String kind, String name) {
    return sql.replace("IF NOT EXISTS ", "")
        .replace("IF EXISTS ", "")
        .contains(" " + kind + " " + name);
  }

  private void applyFiles(List<String> texts) {
    SqlFiles files =
        new SqlFiles(
            texts.stream()
                .map(
                    text ->
                        new SqlFiles.File(
                            texts.indexOf(text) + ".sql", text, !appliedTexts.contains(text)))
                .toList());
    catalog =
        files.applyTo(catalog, new SqlFiles.History(statementKeys, Set.of(), true, true), PLANNER);
    appliedTexts = texts;
    statementKeys = files.listStatementKeys();
  }

  private static Map<String, Object> describeCatalog(Catalog source) {
    Map<String, Object> definitions = new HashMap<>();
    source.tables().forEach(table -> definitions.put(table.name(), table.columns()));
    source.views().forEach(view -> definitions.put(view.name(), RandomDdl.getQuery(view.sql())));
    return definitions;
  }
}
