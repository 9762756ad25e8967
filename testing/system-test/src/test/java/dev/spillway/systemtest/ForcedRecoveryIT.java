package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.testkit.LoadRun;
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
      cluster.killAll();

      List<String> arguments =
          List.of(
              "node",
              "--force-recovery",
              "--config=" + cluster.getDirectory().resolve("cluster.properties"),
              "--data-dir=" + cluster.getNode(0).getDirectory());
      try (CommandProcess _ = CommandProcess.start(directory, "", arguments)) {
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
}
