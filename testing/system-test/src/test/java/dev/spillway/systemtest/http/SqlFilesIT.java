package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.ManualCluster;
import dev.spillway.systemtest.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SQL files create the first catalog. Afterwards only clients of the API change it. */
class SqlFilesIT {
  private static final String EDITED_SQL =
      Orders.SQL.replace("SUM(quantity)", "SUM(quantity * 100)");

  @TempDir Path directory;

  @Test
  void nodeReportsAnEditedFileAndNamesTheCommandThatAppliesIt() throws Exception {
    Path file = Files.writeString(directory.resolve("orders.sql"), Orders.SQL);
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      cluster.setSetting("sql.files", file);
      restartNode(cluster);
      assertThat(cluster.getNode(0).readLog()).doesNotContain("differ");

      Files.writeString(file, EDITED_SQL);
      restartNode(cluster);
      assertThat(readViewSql(cluster)).contains("SUM(quantity)");
      assertThat(cluster.getNode(0).readLog())
          .containsPattern(
              "differ from the catalog in: view totals.*spillway sql --replace --file " + file);

      CommandProcess.Result result =
          CommandProcess.run(
              directory, "sql", "--url=" + cluster.getHttpUri(0), "--replace", "--file=" + file);
      assertThat(result.output()).startsWith("replaced view totals").doesNotContain("warning");
      assertThat(readViewSql(cluster)).contains("SUM(quantity * 100)");

      Files.writeString(file, "CREATE");
      restartNode(cluster);
      assertThat(cluster.getNode(0).readLog()).contains("in: orders.sql, line 1");
      assertThat(checkFile(file, cluster.getDataDirectory(0))).isZero();
      assertThat(checkFile(file, directory.resolve("new"))).isEqualTo(2);
    }
  }

  @Test
  void clusterStartAppliesAFileThatDiffersFromItsLastContent() throws Exception {
    Path file = Files.writeString(directory.resolve("orders.sql"), Orders.SQL);
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .withNodes(1)
            .withOptions("--sql", file.toString())
            .start()) {
      restartWithContent(cluster, file, EDITED_SQL);
      Orders.sendEvents(cluster, 0, Orders.formatEvent("edited", 5), "Idempotency-Key", "1");
      restartWithContent(cluster, file, Orders.SQL);
      Orders.sendEvents(cluster, 0, Orders.formatEvent("reverted", 5), "Idempotency-Key", "2");
      assertThat(Orders.awaitTotals(cluster, 0)).isEqualTo(Map.of("edited", 500L, "reverted", 5L));

      cluster.executeSql(0, "DROP VIEW totals");
      restartWithContent(cluster, file, Orders.SQL.replace("\n", "\r\n"));
      assertThat(cluster.getJson(0, "/v1/catalog").path("views")).isEmpty();
      assertThat(cluster.getSupervisor().readOutput())
          .contains("differ from the catalog in: view totals");

      assertThatThrownBy(() -> restartWithContent(cluster, file, "\nCREATE"))
          .hasMessageContaining("orders.sql, line 2");
    }
  }

  /** Returns once the definitions of {@code sql} are in effect. */
  private static void restartWithContent(LocalCluster cluster, Path file, String sql)
      throws Exception {
    cluster.stop();
    Files.writeString(file, sql);
    cluster.resume();
    if (!cluster.getJson(0, "/v1/catalog").path("views").isEmpty()) {
      Orders.awaitWindows(cluster, 0, "totals");
    }
  }

  private static void restartNode(ManualCluster cluster) throws Exception {
    cluster.killAll();
    cluster.startNode(0);
    cluster.awaitReady();
  }

  private int checkFile(Path file, Path dataDirectory) throws Exception {
    return CommandProcess.run(
            directory, "node", "--check", "--data-dir=" + dataDirectory, "--sql=" + file)
        .exitCode();
  }

  private static String readViewSql(TestCluster cluster) throws Exception {
    return cluster.getJson(0, "/v1/catalog").at("/views/0/sql").asText();
  }
}
