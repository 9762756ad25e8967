package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.testkit.LoadRun;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The procedure of docs/operations.md for a cluster that has lost most of its voters. */
class ForcedRecoveryIT {
  @TempDir Path directory;

  /** Returns whether node 2 has been down for so long that its replicas no longer count. */
  private static boolean isLastNodeLost(JsonNode status) {
    JsonNode node = status.path("nodes").path(2);
    return node.path("state").asText().equals("down")
        && Instant.parse(node.path("since").asText())
            .plusSeconds(11)
            .isBefore(Instant.parse(status.path("time").asText()));
  }

  @Test
  void oneSurvivorContinuesWithItsCatalogAndResults() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withCurio().start()) {
      try (LoadRun run = ClusterLifecycleIT.startLoad(cluster)) {
        ClusterLifecycleIT.assertExactAfterMoreInput(cluster, run);
      }
      JsonNode windows = cluster.getJson(0, "/v1/views/top_products/windows").path("windows");
      assertThat(windows.findValues("product_id")).isNotEmpty();
      // Three nodes commit with two copies, and the survivor's may be the third.
      Instant readTime = Instant.parse(cluster.getJson(0, "/v1/status").path("time").asText());
      await("the survivor's replicas of those windows")
          .atMost(LocalCluster.TIMEOUT)
          .until(
              () -> cluster.getJson(0, "/v1/status").path("replicated_until").asText(),
              time -> Instant.parse(time).isAfter(readTime));
      cluster.killAll();

      try (CommandProcess _ = forceRecovery(cluster)) {
        cluster.awaitStatus(status -> status.path("sequencer_leader").asInt(-1) == 0);
        cluster.awaitStatus(ForcedRecoveryIT::isLastNodeLost);
        for (String lostNodeId : List.of("1", "2")) {
          CommandProcess.Result result =
              CommandProcess.run(directory, "drain", lostNodeId, "--url=" + cluster.getHttpUri(0));
          assertThat(result.exitCode()).as(result.output()).isZero();
        }
        cluster.awaitReady(0);

        assertThat(cluster.getJson(0, "/v1/views/top_products/windows").path("windows"))
            .containsAll(windows);
        try (LoadRun run = ClusterLifecycleIT.startLoad(cluster)) {
          ClusterLifecycleIT.assertExactAfterMoreInput(cluster, run);
        }
      }
    }
  }

  /** The survivor is a listed replica of every chunk, but has none. */
  @Test
  void lostDataIsNamedAndCanBeDeleted() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withCurio().start()) {
      try (LoadRun _ = ClusterLifecycleIT.startLoad(cluster)) {
        await("published rows")
            .atMost(LocalCluster.TIMEOUT)
            .until(
                () -> cluster.getAllWindows(0, "top_products"),
                windows -> !windows.findValues("product_id").isEmpty());
        cluster.killAll();
      }
      Files.move(cluster.getNode(0).getDirectory().resolve("chunks"), directory.resolve("lost"));

      try (CommandProcess _ = forceRecovery(cluster)) {
        cluster.awaitStatus(status -> status.at("/unavailable_data/node_ids").size() == 2);
        String urlOption = "--url=" + cluster.getHttpUri(0);
        assertThat(CommandProcess.run(directory, "status", urlOption).output())
            .contains("unavailable: ", "[1, 2]", "published windows of top_products");
        assertThat(CommandProcess.run(directory, "drain", "2", "--no-wait", urlOption).exitCode())
            .isZero();
        try (CommandProcess drain =
            CommandProcess.start(directory, "", List.of("drain", "1", urlOption))) {
          await("the cause of the wait")
              .atMost(LocalCluster.TIMEOUT)
              .until(drain::readOutput, output -> output.contains("windows of top_products"));
          cluster.executeSql(
              0,
              "DROP VIEW top_products; DROP VIEW top_sellers; DROP VIEW product_stats;"
                  + " DROP TABLE events");
          setRetention(cluster, 1000);
          assertThat(drain.awaitResult().exitCode()).isZero();
        }
        cluster.awaitStatus(
            status -> status.path("nodes").size() == 1 && status.path("unavailable_data").isNull());
        cluster.awaitReady(0);

        setRetention(cluster, 3_600_000);
        cluster.executeSql(
            0, Files.readString(CommandProcess.INSTALLATION.getExampleFile("curio.sql")));
        try (LoadRun run = ClusterLifecycleIT.startLoad(cluster)) {
          ClusterLifecycleIT.assertExactAfterMoreInput(cluster, run);
        }
      }
    }
  }

  private CommandProcess forceRecovery(LocalCluster cluster) throws IOException {
    return CommandProcess.start(
        directory,
        "",
        List.of(
            "node",
            "--force-recovery",
            "--config=" + cluster.getDirectory().resolve("cluster.properties"),
            "--data-dir=" + cluster.getNode(0).getDirectory()));
  }

  private static void setRetention(LocalCluster cluster, long millis) {
    HttpRequest.Builder request =
        cluster
            .createRequest(0, "/v1/retention")
            .header("If-Match", "*")
            .POST(HttpRequest.BodyPublishers.ofString("{\"retention_ms\": " + millis + "}"));
    assertThat(cluster.sendWithRetries(request).statusCode()).isEqualTo(200);
  }
}
