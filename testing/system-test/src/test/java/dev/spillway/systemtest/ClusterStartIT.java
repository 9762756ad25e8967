package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.spillway.cli.cluster.PortPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code cluster start} says about mistakes, and how its catalog changes. */
class ClusterStartIT {
  @TempDir Path directory;

  @Test
  void reportsAllInvalidOptionsTogether() throws Exception {
    CommandProcess.Result result =
        startCluster("--nodes=0", "--sql=missing.sql", "--node-cpus=3-1", "--set=kafka.prot=1");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.output())
        .contains(
            "4 problems",
            "--nodes is 0",
            "missing.sql is not a readable file",
            "--node-cpus is '3-1'",
            "did you mean kafka.port?");
    assertThat(directory.resolve("data")).doesNotExist();
  }

  @Test
  void stopsWithThePositionOfAnErrorInASqlFile() throws Exception {
    Path file =
        Files.writeString(directory.resolve("broken.sql"), "\n\nCREATE TABEL events (id INT);");

    CommandProcess.Result result = startCluster("--nodes=1", "--sql=" + file);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.output().lines().dropWhile(line -> line.startsWith("waiting for")))
        .first(STRING)
        .startsWith("error: ")
        .contains("broken.sql, line 3");
    assertThat(directory.resolve("data/node-0/pid")).doesNotExist();
  }

  @Test
  void refusesADirectoryOrPortOfARunningCluster() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withNodes(1).start()) {
      CommandProcess.Result sameDirectory = startCluster("--data-dir=" + cluster.getDirectory());
      CommandProcess.Result samePort =
          CommandProcess.run(
              directory,
              "cluster",
              "start",
              "--nodes=1",
              "--kafka-port=" + cluster.getKafkaPort(0),
              "--http-port=" + cluster.getHttpPort(0));

      assertThat(sameDirectory.exitCode()).isEqualTo(1);
      assertThat(sameDirectory.output()).contains("is in use by another process");
      assertThat(samePort.exitCode()).isEqualTo(1);
      assertThat(samePort.output())
          .contains("port " + cluster.getKafkaPort(0) + " is not available");
      cluster.awaitReady();
    }
  }

  @Test
  void concurrentScriptsOnDifferentNodesAllTakeEffect() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).start();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<String> names = IntStream.range(0, 12).mapToObj(index -> "table_" + index).toList();
      List<Callable<Object>> requests =
          names.stream()
              .<Callable<Object>>map(
                  name ->
                      () ->
                          cluster.executeSql(
                              names.indexOf(name) % 3,
                              "CREATE TABLE " + name + " (id INT) WITH ('format' = 'json')"))
              .toList();

      for (Future<Object> response : executor.invokeAll(requests)) {
        response.get();
      }

      cluster.executeSql(0, "DROP TABLE IF EXISTS absent"); // Brings node 0 up to date.
      assertThat(
              cluster
                  .getJson(0, "/v1/catalog")
                  .path("tables")
                  .valueStream()
                  .map(table -> table.path("name").asText()))
          .containsExactlyInAnyOrderElementsOf(names);
    }
  }

  private CommandProcess.Result startCluster(String... options) throws Exception {
    int port = PortPlan.findFreeRange(2);
    List<String> arguments =
        new ArrayList<>(
            List.of("cluster", "start", "--kafka-port=" + port, "--http-port=" + (port + 1)));
    arguments.addAll(List.of(options));
    return CommandProcess.run(directory, arguments.toArray(String[]::new));
  }

  @Test
  void nodesOnOneDiskRetainNoMoreThanItHolds() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory).withNodes(6).withOptions("--max-workers", "0").start()) {
      long limitBytes = cluster.getJson(0, "/v1/retention").path("limit_bytes").asLong();

      assertThat(3 * limitBytes)
          .isLessThanOrEqualTo(Files.getFileStore(directory).getTotalSpace() * 3 / 5);
    }
  }

  @Test
  void resumesAfterDrainsHaveLeftOnlyTheFirstNode() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory).withOptions("--max-workers", "0").start()) {
      for (String nodeId : List.of("1", "2")) {
        CommandProcess.Result result =
            CommandProcess.run(directory, "drain", nodeId, "--url=" + cluster.getHttpUri(0));
        assertThat(result.exitCode()).as(result.output()).isZero();
        cluster.getSupervisor().awaitLine("node-" + nodeId + " has left");
      }
      cluster.stop();

      cluster.resume();

      assertThat(cluster.getStatus().path("nodes")).hasSize(1);
    }
  }
}
