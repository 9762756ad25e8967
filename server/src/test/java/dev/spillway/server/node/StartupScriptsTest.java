package dev.spillway.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.server.config.ConfigurationException;
import dev.spillway.sql.SqlPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StartupScriptsTest {
  @TempDir Path directory;

  private final Map<String, String> values = new HashMap<>();
  private Catalog catalog = Catalog.EMPTY;

  @Test
  void editOfTheFirstFileKeepsTheEffectOfTheSecond() throws IOException {
    Path second = writeFile("2.sql", "ALTER TABLE t ADD b INT", 1);
    startNode(writeFile("1.sql", "CREATE TABLE t (a INT)", 1), second);

    startNode(writeFile("1.sql", "CREATE TABLE t (a INT, c INT)", 2), second);

    assertThat(listColumnNames()).containsExactly("a", "c", "b");
  }

  @Test
  void nodeWithAnOlderFileRevertsNothing() throws IOException {
    startNode(writeFile("1.sql", "CREATE TABLE t (a INT)", 2));
    startNode(writeFile("1.sql", "CREATE TABLE t (b INT)", 3));

    Path applied = writeFile("1.sql", "CREATE TABLE t (a INT)", 2);
    startNode(applied);
    assertThatThrownBy(() -> startNode(applied, writeFile("2.sql", "CREATE TABLE u (a INT)", 4)))
        .isInstanceOf(ConfigurationException.class);
    assertThatThrownBy(() -> startNode(writeFile("1.sql", "CREATE TABLE t (c INT)", 1)))
        .hasMessageContaining("the cluster has applied another content from 1970-01-01T00:00:03Z");

    assertThat(listColumnNames()).containsExactly("b");
  }

  @Test
  void editedIfNotExistsAppliesAfterAnUpgradeFromRelease2() throws IOException {
    Path file =
        writeFile("1.sql", "CREATE TABLE IF NOT EXISTS t (a INT); ALTER TABLE t ADD c INT", 1);
    startAsRelease2(file);
    startNode(file);

    startNode(writeFile("1.sql", "CREATE TABLE IF NOT EXISTS t (b INT)", 2));

    assertThat(listColumnNames()).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firstEditAfterAnUpgradeKeepsTheTable(boolean startsUnchangedFirst) throws IOException {
    Path[] files = {
      writeFile("1.sql", "DROP TABLE IF EXISTS t", 1),
      writeFile("2.sql", "CREATE TABLE t (a INT)", 1)
    };
    startAsRelease2(files);
    int expectedId = catalog.tables().getFirst().id();
    if (startsUnchangedFirst) {
      startNode(files);
    }

    startNode(
        writeFile("1.sql", "DROP TABLE IF EXISTS t; -- edited", 2),
        writeFile("2.sql", "CREATE TABLE t (b INT)", 2));

    assertThat(listColumnNames()).containsExactly("b");
    assertThat(catalog.tables().getFirst().id()).isEqualTo(expectedId);
  }

  @Test
  void unrelatedEditKeepsTheEffectOfAFileThatIsNoLongerListed() throws IOException {
    Path base = writeFile("base.sql", "CREATE TABLE t (a INT)", 1);
    startNode(
        base,
        writeFile("fix.sql", "ALTER TABLE t ADD b INT", 1),
        writeFile("other.sql", "CREATE TABLE u (a INT)", 1));

    startNode(base, writeFile("other.sql", "CREATE TABLE u (b INT)", 2));
    startNode(base, writeFile("other.sql", "CREATE TABLE u (c INT)", 3));

    assertThat(listColumnNames()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE IF EXISTS t", "CREATE TABLE t (b INT)"})
  void fileThatReturnsToTheListDoesNotRunAgain(String statement) throws IOException {
    Path returning = writeFile("returning.sql", statement, 1);
    Path later = writeFile("later.sql", "CREATE TABLE IF NOT EXISTS t (c INT)", 1);
    startNode(writeFile("other.sql", "-- 1", 1), returning, later);
    catalog =
        new SqlPlanner(getClass().getClassLoader())
            .apply(catalog, "CREATE OR REPLACE TABLE t (a INT)");
    startNode(writeFile("other.sql", "-- 2", 2), later);

    startNode(writeFile("other.sql", "-- 3", 3), returning, later);
    startNode(writeFile("other.sql", "-- 4", 4), returning, later);

    assertThat(listColumnNames()).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void editedIfNotExistsAppliesInAFileThatHasLeftTheList(int unchangedStartCount)
      throws IOException {
    Path returning = writeFile("returning.sql", "CREATE TABLE IF NOT EXISTS t (a INT)", 1);
    startNode(returning, writeFile("other.sql", "-- 1", 1));
    startNode(writeFile("other.sql", "-- 2", 2));
    Path other = writeFile("other.sql", "-- 3", 3);
    startNode(other);
    for (int index = 0; index < unchangedStartCount; index++) {
      startNode(returning, writeFile("other.sql", "-- " + (3 + index), 3 + index));
    }

    startNode(writeFile("returning.sql", "CREATE TABLE IF NOT EXISTS t (b INT)", 5), other);

    assertThat(listColumnNames()).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "IF NOT EXISTS"})
  void ifNotExistsInANewFileKeepsTheTableOfAnUnlistedFile(String condition) throws IOException {
    startNode(writeFile("1.sql", "CREATE TABLE " + condition + " t (a INT)", 1));
    startNode(writeFile("2.sql", "-- Another file.", 2));

    startNode(writeFile("3.sql", "CREATE TABLE IF NOT EXISTS t (b INT)", 3));

    assertThat(listColumnNames()).containsExactly("a");
  }

  @Test
  @ExpectedToFail(
      value = "N346: earlier releases deleted their record of a file that left the list",
      withExceptions = AssertionError.class)
  void editedIfNotExistsAppliesInAFileThatLeftTheListUnderRelease5() throws IOException {
    startNode(writeFile("1.sql", "CREATE TABLE IF NOT EXISTS t (a INT)", 1));
    startNode(writeFile("2.sql", "-- Another file.", 2));
    values.keySet().removeIf(key -> key.matches("startup-sql/(statement|unlisted)/.*"));

    startNode(writeFile("1.sql", "CREATE TABLE IF NOT EXISTS t (b INT)", 3));

    assertThat(listColumnNames()).containsExactly("b");
  }

  @Test
  void statementThatAnEditRemovesIsUndone() throws IOException {
    Path base = writeFile("base.sql", "CREATE TABLE t (a INT)", 1);
    startNode(base, writeFile("fix.sql", "ALTER TABLE t ADD b INT", 1));

    startNode(base, writeFile("fix.sql", "CREATE TABLE u (a INT)", 2));

    assertThat(listColumnNames()).containsExactly("a");
  }

  @Test
  void ifNotExistsThatIsEditedTogetherWithAnUpgradeIsNotIgnored() throws IOException {
    String unedited = "; CREATE TABLE IF NOT EXISTS u (a INT)";
    startAsRelease2(writeFile("1.sql", "CREATE TABLE IF NOT EXISTS t (a INT)" + unedited, 1));

    assertThatThrownBy(
            () ->
                startNode(writeFile("1.sql", "CREATE TABLE IF NOT EXISTS t (b INT)" + unedited, 2)))
        .hasMessageContaining("TABLE t exists with another definition");
    startNode(writeFile("1.sql", "CREATE OR REPLACE TABLE t (b INT)" + unedited, 3));

    assertThat(listColumnNames()).containsExactly("b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE u (a INT) | CREATE TABLE IF NOT EXISTS t (a INT); | ALTER TABLE t ADD b INT
          CREATE TABLE t (a INT) | CREATE TABLE u (a INT);               | ALTER TABLE t ADD b INT
          CREATE TABLE t (a INT) | CREATE TABLE u (a INT);               | CREATE TABLE t (b INT)
          CREATE TABLE t (a INT) | CREATE TABLE u (a INT);               | DROP TABLE t
          """)
  void statementThatIsRemovedTogetherWithAnUpgradeIsNotIgnored(
      String unchanged, String kept, String removed) throws IOException {
    Path base = writeFile("1.sql", unchanged, 1);
    startAsRelease2(base, writeFile("2.sql", kept + removed, 1));

    assertThatThrownBy(() -> startNode(base, writeFile("2.sql", kept, 2)))
        .hasMessageContainingAll("TABLE t differs", "start once with the unchanged files");
    startNode(base, writeFile("2.sql", kept + removed, 1));
    startNode(base, writeFile("2.sql", kept, 2));

    assertThat(catalog.findTable("t").orElseThrow().columns())
        .extracting(Column::getName)
        .containsExactly("a");
  }

  @Test
  void statementThatIsAppendedTogetherWithAnUpgradeApplies() throws IOException {
    Path base = writeFile("1.sql", "CREATE TABLE t (a INT); CREATE TABLE u (a INT)", 1);
    String applied = "ALTER TABLE t ADD b INT; DROP TABLE u;";
    startAsRelease2(base, writeFile("2.sql", applied, 1));

    startNode(base, writeFile("2.sql", applied + "ALTER TABLE t ADD c INT", 2));

    assertThat(listColumnNames()).containsExactly("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fileThatLeftTheListUnderRelease3IsNotUndone(boolean isEdited) throws IOException {
    Path base = writeFile("base.sql", "CREATE TABLE t (a INT)", 1);
    Path other = writeFile("other.sql", "CREATE TABLE u (a INT)", 1);
    startNode(base, writeFile("fix.sql", "ALTER TABLE t ADD b INT", 1), other);
    values.keySet().removeIf(key -> key.matches("startup-sql/(target|format)/.*"));

    if (isEdited) {
      assertThatThrownBy(() -> startNode(base, writeFile("other.sql", "CREATE TABLE u (b INT)", 2)))
          .hasMessageContaining("TABLE t had a statement in an edited file or in one that is no");
      startNode(base, writeFile("other.sql", "ALTER TABLE t ADD b INT", 3));
    } else {
      startNode(base, other, writeFile("new.sql", "CREATE TABLE v (a INT)", 2));
    }

    assertThat(listColumnNames()).containsExactly("a", "b");
  }

  /** Release 0.2.0 recorded only the digests of the files. */
  private void startAsRelease2(Path... files) {
    startNode(files);
    values.keySet().removeIf(key -> !key.matches("startup-sql/[0-9a-f]{64}"));
  }

  private Path writeFile(String name, String text, long modifiedSeconds) throws IOException {
    return Files.setLastModifiedTime(
        Files.writeString(directory.resolve(name), text),
        FileTime.fromMillis(1_000 * modifiedSeconds));
  }

  private void startNode(Path... files) {
    CatalogService.Edit edit =
        new StartupScripts(List.of(files))
            .planEdit(
                new SqlPlanner(getClass().getClassLoader()), catalog, List.copyOf(values.keySet()));
    catalog = edit.script().catalog();
    values.putAll(edit.values());
    values.values().removeIf(String::isEmpty);
  }

  private List<String> listColumnNames() {
    return catalog.tables().getFirst().columns().stream().map(Column::getName).toList();
  }
}
