package dev.spillway.sql;

import static dev.spillway.sql.Fixtures.PLANNER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SqlFilesTest {
  private static final String TABLE = "CREATE TABLE t (a BIGINT, arrival AS PROCTIME());";

  private Catalog catalog = Catalog.EMPTY;
  private List<String> appliedTexts = List.of();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("catalog.seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void editedFilesGiveTheDefinitionsOfANewClusterOrReportADifference(long seed) {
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

      try {
        applyFiles(texts);
      } catch (SqlException e) {
        catalog = expected;
        appliedTexts = texts;
        continue;
      }

      if (createFiles(texts).listDifferences(catalog).isEmpty()) {
        assertThat(describeCatalog(catalog)).as("%s", texts).isEqualTo(describeCatalog(expected));
      }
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
  void editOfAnEarlierFileKeepsWhatALaterFileOverrides() {
    String first = TABLE + "CREATE " + RandomDdl.formatView("v", "t", "a") + "DROP VIEW w;";
    String second =
        "ALTER TABLE t ADD b INT; CREATE "
            + RandomDdl.formatView("v", "t", "b")
            + "CREATE "
            + RandomDdl.formatView("w", "t", "a")
            + "CREATE "
            + RandomDdl.formatView("dropped", "t", "a");
    applyFiles(List.of(first, second));
    catalog = PLANNER.apply(catalog, "DROP VIEW dropped");
    Catalog expected = catalog;
    List<String> edited = List.of("-- A comment.\n" + first, second);

    applyFiles(edited);

    assertThat(catalog).isEqualTo(expected);
    assertThat(createFiles(edited).listDifferences(catalog)).containsExactly("view dropped");
  }

  @Test
  void editedIfNotExistsKeepsTheDefinitionAndIsADifference() {
    String file =
        "CREATE FUNCTION IF NOT EXISTS f AS 'dev.spillway.sql.%s';"
            + TABLE
            + "CREATE "
            + RandomDdl.formatView("IF NOT EXISTS v", "t", "a + %d");
    List<String> original = List.of(file.formatted("SampleFunctions.requirePositive", 1));
    List<String> edited = List.of(file.formatted("ReplacementTest.negate", 2));
    applyFiles(original);
    Catalog expected = catalog;

    applyFiles(edited);

    assertThat(catalog).isEqualTo(expected);
    assertThat(createFiles(original).listDifferences(catalog)).isEmpty();
    assertThat(createFiles(edited).listDifferences(catalog))
        .containsExactly("view v", "function f");
  }

  @Test
  void otherSpellingAndFurtherDefinitionsAreNoDifference() {
    applyFiles(List.of(TABLE));
    catalog = PLANNER.apply(catalog, "CREATE " + RandomDdl.formatView("v", "t", "a"));

    assertThat(createFiles(List.of(TABLE.replace("CREATE", "create\r\n"))).listDifferences(catalog))
        .isEmpty();
    assertThat(createFiles(List.of("DROP VIEW v")).listDifferences(catalog))
        .containsExactly("view v");
    assertThat(createFiles(List.of("CREATE")).listDifferences(catalog))
        .singleElement()
        .asString()
        .startsWith("0.sql, line 1");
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
    catalog =
        createFiles(texts).applyTo(catalog, file -> !appliedTexts.contains(file.text())).catalog();
    appliedTexts = texts;
  }

  private static SqlFiles createFiles(List<String> texts) {
    return new SqlFiles(
        PLANNER,
        texts.stream().map(text -> new SqlFile(texts.indexOf(text) + ".sql", text)).toList());
  }

  private static Map<String, Object> describeCatalog(Catalog source) {
    Map<String, Object> definitions = new HashMap<>();
    source.tables().forEach(table -> definitions.put(table.name(), table.columns()));
    source.views().forEach(view -> definitions.put(view.name(), RandomDdl.getQuery(view.sql())));
    return definitions;
  }
}
