package dev.spillway.systemtest.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.upgrade.Recording.Acknowledgement;
import dev.spillway.systemtest.upgrade.Recording.Protocol;
import dev.spillway.systemtest.upgrade.Recording.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data directories that {@link ReleasedDataWriter} archived. Their age does not matter,
 * because nothing expires in the first minutes after an outage.
 */
class UpgradeIT {
  private record GroupKey(Instant windowStart, String source) {}

  private record Totals(long orderCount, long tripledAmount) {
    Totals add(Totals other) {
      return new Totals(orderCount + other.orderCount, tripledAmount + other.tripledAmount);
    }
  }

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"})
  void opensTheDataOfARelease(String release) throws Exception {
    extractArchive(release);
    Recording recording =
        OrderClient.JSON.readValue(
            directory.resolve(OrderClient.RECORDING_FILE).toFile(), Recording.class);
    try (LocalCluster cluster = OrderClient.defineCluster(directory).start()) {
      OrderClient client = new OrderClient(cluster);
      assertRecording(client, recording);
      assertThat(cluster.getJson(0, "/v1/catalog").path("functions"))
          .as("functions, which the upgrade pins to the configured jar")
          .isNotEmpty()
          .allMatch(function -> function.path("jars").size() == 1);
      assertTotals(client, "per_minute", 60_000, recording.acknowledgements());
      recording.pendingRows().forEach((view, rows) -> awaitRows(client, view, rows));

      List<Acknowledgement> acknowledgements = new ArrayList<>(recording.acknowledgements());
      int nextSequence = acknowledgements.getLast().sequence() + 1;
      for (Protocol protocol : Protocol.values()) {
        acknowledgements.add(client.sendOrder(protocol, nextSequence));
      }
      assertTotals(client, "per_second", 1_000, acknowledgements);
      assertThat(client.readRows("dead_letters")).isEqualTo(recording.rows().get("dead_letters"));

      // The Raft log now has entries of both builds.
      cluster.killAll();
      cluster.resume();
      assertRecording(client, recording);
      assertTotals(client, "per_second", 1_000, acknowledgements);
    }
  }

  /** Each window has input of the released build, of this one at level 1, and of level 2. */
  @Test
  void everyKindOfStateContinuesThroughTheCommitOfTheFeatureLevel() throws Exception {
    extractArchive("0.7.0-state");
    try (LocalCluster cluster = OrderClient.defineCluster(directory).start()) {
      SalesClient client = new SalesClient(cluster);
      int round = SalesClient.ARCHIVED_ROUND_COUNT;
      client.sendProduct(round);
      client.sendSales(round++);
      assertThat(CommandProcess.run(directory, "status", "--url=" + cluster.getHttpUri(0)).output())
          .contains("feature level 1", "apply only after 'spillway upgrade'");

      assertThat(
              CommandProcess.run(directory, "upgrade", "--url=" + cluster.getHttpUri(0)).output())
          .contains("committed feature level 2");
      client.sendProduct(round);
      client.sendSales(round++);
      cluster.killAll();
      cluster.resume();
      client.sendSales(round++);
      client.sendVisits(SalesClient.ARCHIVED_ROUND_COUNT, round);
      client.advanceWatermark();

      long expectedTotal = (long) round * SalesClient.EVENTS_PER_ROUND;
      for (JsonNode view : cluster.getJson(0, "/v1/catalog").path("views")) {
        String name = view.required("name").asText();
        await(name)
            .atMost(LocalCluster.TIMEOUT)
            .untilAsserted(() -> assertThat(client.readTotal(name)).isEqualTo(expectedTotal));
      }
      client.sendVisits(0, 1);
      await("the repeated visits")
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> client.readTotal("max_visits") > expectedTotal);
      assertThat(client.readTotal("sum_first_visits")).isEqualTo(expectedTotal);
    }
  }

  @Test
  void restoresCopiedDirectoriesOnAnotherNumberOfNodes() throws Exception {
    extractArchive("0.6.0");
    Path copy = Files.move(directory.resolve("cluster"), directory.resolve("copy"));
    Recording recording =
        OrderClient.JSON.readValue(
            directory.resolve(OrderClient.RECORDING_FILE).toFile(), Recording.class);

    assertThat(CommandProcess.run(directory, "restore", "--check", copy + "/node-0").output())
        .contains("logs of 1 of 3 voters");
    // The remains of an interrupted restore onto two nodes.
    Files.writeString(
        Files.createDirectories(directory.resolve("cluster/node-1/chunks")).resolve("result-0"),
        "x");
    Files.createFile(directory.resolve("cluster/unfinished-restore"));
    CommandProcess.Result result =
        CommandProcess.run(
            directory,
            "restore",
            copy.toString(),
            "--nodes=1",
            "--data-dir=" + directory.resolve("cluster"));

    assertThat(result.exitCode()).as(result.output()).isZero();
    try (LocalCluster cluster =
        LocalCluster.builder(directory).withNodes(1).withOptions("--max-workers", "0").start()) {
      OrderClient client = new OrderClient(cluster);
      assertRecording(client, recording);
      assertTotals(client, "per_minute", 60_000, recording.acknowledgements());
      recording.pendingRows().forEach((view, rows) -> awaitRows(client, view, rows));
    }
  }

  /**
   * One node of release 0.1.0 was killed just after it had published a window of 500,010 events.
   * Its {@code triple} threw for 500,000 of them, whose dead letters had not committed yet.
   */
  @Test
  void eventsWhoseUdfFailedOnlyBeforeTheUpgradeHaveADeadLetter() throws Exception {
    extractArchive("0.1.0-unpublished-dead-letters");
    try (LocalCluster cluster = OrderClient.defineCluster(directory).withNodes(1).start()) {
      cluster.awaitStatus(status -> status.path("dead_letter_count").asLong() > 0);
      cluster.killAll();
      cluster.resume();

      List<Row> rows = new OrderClient(cluster).readRows("dead_letters");
      assertThat(rows).hasSize(1);
      JsonNode row = OrderClient.JSON.readTree(rows.getFirst().json());
      assertThat(row.path("view").asText()).isEqualTo("totals");
      assertThat(row.path("record_count").asLong()).isEqualTo(500_000);
      assertThat(row.path("reason").asText()).startsWith("an earlier release left 500000 events");
    }
  }

  private void extractArchive(String release) throws Exception {
    ClientProcess.run(
        directory,
        List.of(
            "tar", "-xzf", OrderClient.getArchive(release).toString(), "-C", directory.toString()),
        List.of());
  }

  /** Ignores the offsets, because the order of a window's rows is not defined. */
  private static void awaitRows(OrderClient client, String view, List<Row> expected) {
    await(view)
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(client.readRows(view))
                    .map(Row::json)
                    .containsExactlyInAnyOrderElementsOf(
                        expected.stream().map(Row::json).toList()));
  }

  private static void assertRecording(OrderClient client, Recording recording) throws Exception {
    assertThat(client.readStatements()).isEqualTo(recording.statements());
    try (Admin admin = client.createAdmin()) {
      for (var group : recording.groupOffsets().entrySet()) {
        assertThat(OrderClient.readGroupOffsets(admin, group.getKey()))
            .as("offsets of group %s", group.getKey())
            .isEqualTo(group.getValue());
      }
    }
    recording
        .rows()
        .forEach(
            (stream, rows) ->
                assertThat(client.readRowsThrough(stream, rows)).as(stream).containsAll(rows));
    for (Acknowledgement expected : recording.acknowledgements()) {
      assertThat(client.sendOrder(expected.protocol(), expected.sequence()))
          .as("the answer to a retry")
          .isEqualTo(expected);
    }
  }

  /** Asserts that {@code view} counts each order once, in the window of its acknowledgement. */
  private static void assertTotals(
      OrderClient client, String view, long windowMillis, List<Acknowledgement> acknowledgements) {
    Map<GroupKey, Totals> expected = new HashMap<>();
    for (Acknowledgement order : acknowledgements) {
      Instant start = Instant.ofEpochMilli(order.arrivalMillis() / windowMillis * windowMillis);
      expected.merge(
          new GroupKey(start, order.protocol().name()),
          new Totals(1, OrderFunctions.triple(order.sequence())),
          Totals::add);
    }
    await(view)
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(readTotals(client, view)).isEqualTo(expected));
  }

  private static Map<GroupKey, Totals> readTotals(OrderClient client, String view)
      throws IOException {
    Map<GroupKey, Totals> totals = new HashMap<>();
    for (Row row : client.readRows(view)) {
      JsonNode json = OrderClient.JSON.readTree(row.json());
      totals.merge(
          new GroupKey(
              Instant.parse(json.required("window_start").asText()),
              json.required("source").asText()),
          new Totals(
              json.required("order_count").asLong(), json.required("tripled_amount").asLong()),
          Totals::add);
    }
    return totals;
  }
}
