package dev.spillway.systemtest;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seeds that behave as they do off loopback: only {@code spillway init} creates their cluster. */
class InitIT {
  @TempDir Path directory;

  @Test
  void onlySeedThatLosesItsDiskWaitsForItsCluster() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      cluster.setSetting("node.resume-alone", false);
      cluster.startNode(0);
      CommandProcess.Result creation = runInit(cluster);
      assertThat(creation.exitCode()).as(creation.output()).isZero();
      cluster.startNode(1);
      cluster.awaitReady(1);
      cluster.executeSql(1, "CREATE TABLE kept (a INT)");
      cluster.killAll();
      Files.move(cluster.getDataDirectory(0), directory.resolve("lost"));

      cluster.startNode(0);
      awaitUnreadyReason(cluster, 0, "spillway init");
      cluster.startNode(1);
      cluster.awaitReady(0);

      assertThat(cluster.getJson(0, "/v1/tables/kept").path("name").asText()).isEqualTo("kept");
      CommandProcess.Result repetition = runInit(cluster);
      assertThat(repetition.exitCode()).isOne();
      assertThat(repetition.output()).contains("already belongs to cluster");
    }
  }

  @Test
  void diskFromBeforeTheGrowthWaitsForItsCluster() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      cluster.startNode(0);
      cluster.awaitReady(0);
      cluster.startNode(1);
      awaitUnreadyReason(cluster, 1, "admits no other");
      cluster.killAll();
      Path oldDirectory = directory.resolve("old");
      try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(0))) {
        for (Path path : paths.toList()) {
          Files.copy(
              path,
              oldDirectory.resolve(cluster.getDataDirectory(0).relativize(path)),
              COPY_ATTRIBUTES);
        }
      }
      cluster.setSetting("node.resume-alone", false);
      cluster.startNode(0);
      cluster.startNode(1);
      cluster.awaitReady(1);
      cluster.executeSql(1, "CREATE TABLE kept (a INT)");
      cluster.killAll();
      Files.move(cluster.getDataDirectory(0), directory.resolve("lost"));
      Files.move(oldDirectory, cluster.getDataDirectory(0));

      cluster.startNode(0);
      awaitUnreadyReason(cluster, 0, "may be outdated");
      cluster.startNode(1);
      cluster.awaitReady(0);

      assertThat(cluster.getJson(0, "/v1/tables/kept").path("name").asText()).isEqualTo("kept");
    }
  }

  @Test
  void initWaitsForAllSeeds() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 2)) {
      cluster.setSetting("cluster.auto-init", false);
      cluster.startNode(1);
      awaitUnreadyReason(cluster, 1, "spillway init");

      try (CommandProcess init =
          CommandProcess.start(directory, "", List.of("init", "--url=" + cluster.getHttpUri(1)))) {
        await("the name of the absent seed")
            .atMost(TestCluster.TIMEOUT)
            .until(init::readOutput, output -> output.contains("the nodes {0="));
        cluster.startNode(0);

        assertThat(init.awaitResult().exitCode()).isZero();
      }
      cluster.awaitReady();
    }
  }

  private static void awaitUnreadyReason(ManualCluster cluster, int nodeId, String expectedText) {
    await("'" + expectedText + "' from node " + nodeId)
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> cluster.send(cluster.createRequest(nodeId, "/readyz")).body(),
            body -> body.contains(expectedText));
  }

  private CommandProcess.Result runInit(ManualCluster cluster) throws IOException {
    return CommandProcess.run(directory, "init", "--url=" + cluster.getHttpUri(0));
  }
}
