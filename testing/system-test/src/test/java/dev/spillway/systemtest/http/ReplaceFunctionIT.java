package dev.spillway.systemtest.http;

import static dev.spillway.systemtest.http.Orders.getTime;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.ClusterProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.UdfJar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplaceFunctionIT {
  private static final int MODEL_BYTES = 40 << 20;
  private static final String FUNCTION = " FUNCTION get_build AS 'shop.Functions.getBuild';";
  private static final String SQL =
      """
      CREATE TABLE orders (item STRING, quantity INT, arrival AS PROCTIME());
      CREATE VIEW builds AS SELECT get_build(quantity) AS build, COUNT(*) AS event_count
      FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, get_build(quantity);
      """;

  @TempDir Path directory;

  @Test
  void everyWindowComesFromThePinnedJar() throws Exception {
    Path jar = buildJar(1);
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .withOptions("--udf-jar", jar.toString())
            .withSql("CREATE" + FUNCTION + SQL)
            .start()) {
      Instant switchTime;
      List<Instant> arrivalTimes;
      buildJar(2);
      cluster.getNode(2).kill();
      cluster.awaitReady();
      try (OrderStream orders = new OrderStream(cluster)) {
        Orders.awaitWindows(cluster, 2, "builds");
        switchTime =
            getTime(cluster.executeSql(0, "CREATE OR REPLACE" + FUNCTION), "effective_time");
        await().atMost(LocalCluster.TIMEOUT).until(() -> Instant.now().isAfter(switchTime));
        Orders.awaitWindows(cluster, 0, "builds");
        arrivalTimes = orders.stop();
      }
      assertBuilds(cluster, switchTime, arrivalTimes.size());

      // Only the log still has build 2, and one node has lost its share.
      cluster.getNode(1).killAndWipe();
      cluster.awaitReady();
      cluster.stop();
      buildJar(3);
      deleteCachedJars(cluster);
      cluster.resume();
      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        Orders.sendEvents(
            cluster, nodeId, Orders.formatEvent("a", 1), "Idempotency-Key", "k" + nodeId);
      }
      assertBuilds(cluster, switchTime, arrivalTimes.size() + cluster.getNodeCount());
      assertThat(cluster.getNode(0).readLog()).contains("Function get_build keeps the jars");
    }
  }

  @Test
  void logsTheFirstFailureOnly() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .withNodes(1)
            .withSetting("node.cores", 1)
            .withOptions("--max-workers", "0", "--udf-jar", buildJar(1).toString())
            .withSql("CREATE" + FUNCTION + SQL)
            .start()) {
      ClusterProcess node = cluster.getNode(0);
      assertThat(node.readLog()).doesNotContain("Function get_build failed");

      Orders.sendEvents(cluster, 0, Orders.formatEvent("a", -7).repeat(5), "Idempotency-Key", "k");
      Orders.awaitWindows(cluster, 0, "builds");

      assertThat(node.readLog())
          .containsOnlyOnce("IllegalArgumentException: quantity -7")
          .contains("Function get_build failed", "at udf//shop.Functions.getBuild");
    }
  }

  private static void assertBuilds(LocalCluster cluster, Instant switchTime, int eventCount) {
    int[] countsByBuild = new int[3];
    for (JsonNode window : Orders.awaitWindows(cluster, 1, "builds")) {
      int expectedBuild = getTime(window, "window_start").isBefore(switchTime) ? 1 : 2;
      for (JsonNode row : window.path("rows")) {
        assertThat(row.path("build").asInt()).as(window::toString).isEqualTo(expectedBuild);
        countsByBuild[expectedBuild] += row.path("event_count").asInt();
      }
    }
    assertThat(countsByBuild[1]).isPositive();
    assertThat(countsByBuild[2]).isPositive().isEqualTo(eventCount - countsByBuild[1]);
  }

  private static void deleteCachedJars(LocalCluster cluster) throws IOException {
    try (Stream<Path> files = Files.list(cluster.getDirectory().resolve("cache/jars"))) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
  }

  /** Overwrites the jar. The function finds its build number as a library finds its resources. */
  private Path buildJar(int build) throws IOException {
    Path classes = Files.createDirectories(directory.resolve("classes"));
    String source =
        """
            package shop;
            public class Functions {
              private static final int BUILD =
                  Thread.currentThread().getContextClassLoader().getResource("build-%d") == null ? 0 : %d;
              public static int getBuild(int quantity) {
                if (quantity != 1) throw new IllegalArgumentException("quantity " + quantity);
                return BUILD;
              }
            }"""
            .formatted(build, build);
    byte[] model = new byte[MODEL_BYTES];
    new Random(build).nextBytes(model);
    Files.write(classes.resolve("model"), model);
    Files.write(classes.resolve("build-" + build), new byte[0]);
    return UdfJar.compile(directory, source);
  }
}
