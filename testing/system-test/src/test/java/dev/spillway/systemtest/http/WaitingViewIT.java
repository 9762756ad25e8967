package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.UdfJar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A view whose executors fail waits without a dead letter, and the table's other views go on. */
class WaitingViewIT {
  private static final int MAX_DELAY_MILLIS = 12_000;
  private static final String FUNCTION = " FUNCTION get_build AS 'shop.Functions.getBuild';";
  private static final String VIEW =
      """
      CREATE VIEW %s AS SELECT %s AS build, COUNT(*) AS event_count
      FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '%d' SECOND))
      GROUP BY window_start, window_end, %2$s;
      """;
  private static final String SQL =
      "CREATE TABLE orders (item STRING, quantity INT, arrival AS PROCTIME());"
          + "CREATE FUNCTION get_sign AS 'shop.Functions.getSign';"
          + ("CREATE" + FUNCTION)
          + VIEW.formatted("builds", "get_build(quantity)", 1)
          + VIEW.formatted("long_builds", "get_build(quantity)", 3)
          + VIEW.formatted("other_udf", "get_sign(quantity)", 1)
          + VIEW.formatted("plain", "SIGN(quantity)", 1);

  @TempDir Path directory;

  @Test
  void countsEveryRecordOnceItsInitializerSucceeds() throws Exception {
    try (LocalCluster cluster = startCluster(MAX_DELAY_MILLIS);
        OrderStream orders = new OrderStream(cluster)) {
      JsonNode status =
          cluster.awaitStatus(json -> json.path("delay_ms").asInt() > MAX_DELAY_MILLIS + 3_000);
      assertThat(status.at("/tables/0/refusal_reason").isNull()).as(status::toString).isTrue();
      assertThat(status.path("waiting_views").findValuesAsText("view"))
          .containsOnly("builds", "long_builds");
      assertThat(runCommand(cluster, "status").output())
          .contains("view builds waits", "no model", "spillway skip record builds");
      assertThat(cluster.getNode(0).readLog()).contains("view builds waits");
      assertThat(countEventsByBuild(cluster, "other_udf")).containsOnlyKeys(1);
      assertThat(countEventsByBuild(cluster, "plain")).containsOnlyKeys(1);

      Files.createFile(directory.resolve("model"));

      cluster.awaitStatus(json -> json.path("waiting_views").isEmpty());
      assertAllCounted(cluster, orders.stop().size(), 1);
    }
  }

  @Test
  void replacedFunctionComputesTheWindowsThatWait() throws Exception {
    try (LocalCluster cluster = startCluster(MAX_DELAY_MILLIS);
        OrderStream orders = new OrderStream(cluster)) {
      awaitWaitingRecord(cluster);

      buildJar(2, directory);
      cluster.executeSql(0, "CREATE OR REPLACE" + FUNCTION);

      Orders.awaitWindows(cluster, 0, "builds");
      assertAllCounted(cluster, orders.stop().size(), 2);
    }
  }

  @Test
  void skippedRecordIsTheOnlyDeadLetter() throws Exception {
    Files.createFile(directory.resolve("model"));
    try (LocalCluster cluster = startCluster(60_000)) {
      String validEvents = Orders.formatEvent("a", 1).repeat(20);
      String events = validEvents + Orders.formatEvent("a", 9) + validEvents;
      Orders.sendEvents(cluster, 1, events, "Idempotency-Key", "orders");
      awaitWaitingRecord(cluster);

      assertThat(runCommand(cluster, "skip record builds --partition 0 --offset 19").output())
          .contains("does not wait for the record");
      assertThat(runCommand(cluster, "skip record plain").exitCode()).isOne();
      assertThat(runCommand(cluster, "skip record builds").output()).contains("offset 20");

      assertThat(countEventsByBuild(cluster, "builds")).isEqualTo(Map.of(1, 40));
      assertThat(countEventsByBuild(cluster, "long_builds")).isEqualTo(Map.of(1, 40));
      assertThat(countEventsByBuild(cluster, "other_udf")).isEqualTo(Map.of(1, 41));
      cluster.awaitStatus(json -> json.path("dead_letter_count").asInt() == 2);
      assertThat(cluster.getJson(0, "/v1/dead-letters").path("rows"))
          .hasSize(2)
          .allSatisfy(
              row -> {
                assertThat(row.path("payload").asText()).contains("\"quantity\":9");
                assertThat(row.path("reason").asText()).contains("skipped on request");
              });
    }
  }

  private LocalCluster startCluster(int maxDelayMillis) throws IOException {
    return LocalCluster.builder(directory)
        .withSetting("limits.max-delay-ms", maxDelayMillis)
        .withOptions("--udf-jar", buildJar(1, directory.resolve("model")).toString())
        .withSql(SQL)
        .start();
  }

  /** A quantity of 9 kills the process. */
  private Path buildJar(int build, Path model) throws IOException {
    return UdfJar.compile(
        directory,
        """
      package shop;
      public class Functions {
        public static int getSign(int quantity) { return Integer.signum(quantity); }
        public static int getBuild(int quantity) throws Exception {
          if (quantity == 9) {
            new ProcessBuilder("sh", "-c", "kill -9 $PPID").start().waitFor();
          }
          return Model.BUILD;
        }
        static class Model {
          static final int BUILD = loadModel();
          static int loadModel() {
            if (!new java.io.File("%2$s").exists()) throw new IllegalStateException("no model");
            return %1$d;
          }
        }
      }"""
            .formatted(build, model));
  }

  private static void awaitWaitingRecord(LocalCluster cluster) {
    cluster.awaitStatus(
        json ->
            json.path("waiting_views")
                .valueStream()
                .anyMatch(
                    entry ->
                        entry.path("view").asText().equals("builds")
                            && entry.hasNonNull("offset")));
  }

  private CommandProcess.Result runCommand(LocalCluster cluster, String arguments)
      throws IOException {
    return CommandProcess.run(
        directory, (arguments + " --url " + cluster.getHttpUri(2)).split(" ", -1));
  }

  private static void assertAllCounted(LocalCluster cluster, int eventCount, int expectedBuild) {
    for (String view : List.of("builds", "long_builds")) {
      assertThat(countEventsByBuild(cluster, view)).isEqualTo(Map.of(expectedBuild, eventCount));
    }
    for (String view : List.of("other_udf", "plain")) {
      assertThat(countEventsByBuild(cluster, view)).isEqualTo(Map.of(1, eventCount));
    }
    assertThat(cluster.getStatus().path("dead_letter_count").asInt()).isZero();
  }

  private static Map<Integer, Integer> countEventsByBuild(LocalCluster cluster, String view) {
    Map<Integer, Integer> counts = new TreeMap<>();
    for (JsonNode window : Orders.awaitWindows(cluster, 0, view)) {
      for (JsonNode row : window.path("rows")) {
        counts.merge(row.path("build").asInt(), row.path("event_count").asInt(), Integer::sum);
      }
    }
    return counts;
  }
}
