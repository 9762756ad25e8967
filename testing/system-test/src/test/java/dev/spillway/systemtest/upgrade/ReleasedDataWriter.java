package dev.spillway.systemtest.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.upgrade.Recording.Acknowledgement;
import dev.spillway.systemtest.upgrade.Recording.Protocol;
import dev.spillway.systemtest.upgrade.Recording.Row;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes the archives of {@link UpgradeIT} with a built checkout of a release:
 *
 * <pre>
 * mvn -pl testing/system-test -am verify -Dtest=none -Dit.test=ReleasedDataWriter -Dspillway.home=CHECKOUT -Dupgrade.release=0.2.0
 * </pre>
 *
 * <p>Every kind of state is written before a snapshot and again after it, and then all nodes are
 * killed inside the one-minute window that contains the snapshot, shortly before the next one is
 * due.
 */
class ReleasedDataWriter {
  private static final String SQL =
      """
      CREATE FUNCTION triple AS 'dev.spillway.systemtest.upgrade.OrderFunctions.triple';
      CREATE TABLE orders (source STRING, amount BIGINT, arrival AS PROCTIME());
      CREATE VIEW per_second AS
      SELECT window_start, source, COUNT(*) AS order_count, SUM(triple(amount)) AS tripled_amount
      FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, source;
      CREATE VIEW per_minute AS
      SELECT window_start, source, COUNT(*) AS order_count, SUM(triple(amount)) AS tripled_amount
      FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival), INTERVAL '1' MINUTE))
      GROUP BY window_start, window_end, source;
      """;

  private static final long MINUTE_MILLIS = 60_000;

  private static final String CLICK_SQL =
      """
      CREATE TABLE clicks (page STRING, price DECIMAL(10, 2), tags ARRAY<STRING>, arrival AS PROCTIME());
      CREATE VIEW per_page AS
      SELECT window_start, page, COUNT(*) AS click_count
      FROM TABLE(TUMBLE(TABLE clicks, DESCRIPTOR(arrival), INTERVAL '0.1' SECOND))
      GROUP BY window_start, window_end, page;
      CREATE VIEW click_totals AS
      SELECT window_start, COUNT(page) AS page_count, SUM(price) AS total_price,
        AVG(price) AS mean_price, MAX(page) AS last_page
      FROM TABLE(TUMBLE(TABLE clicks, DESCRIPTOR(arrival), INTERVAL '1' MINUTE))
      WHERE price > 0
      GROUP BY window_start, window_end;
      """;

  /** Each is formatted with a number that differs before and after the snapshot. */
  private static final List<String> CATALOG_CHANGES =
      List.of(
          "ALTER TABLE clicks ADD column_%d STRING",
          """
          CREATE OR REPLACE VIEW per_page AS
          SELECT window_start, page, COUNT(*) + %d AS click_count
          FROM TABLE(TUMBLE(TABLE clicks, DESCRIPTOR(arrival), INTERVAL '0.1' SECOND))
          GROUP BY window_start, window_end, page
          """,
          "CREATE FUNCTION triple_%d AS 'dev.spillway.systemtest.upgrade.OrderFunctions.triple'",
          "CREATE TABLE dropped_%d (id INT, arrival AS PROCTIME())",
          "DROP TABLE dropped_%d");

  private final String release = Objects.requireNonNull(System.getProperty("upgrade.release"));

  /** The first release has no archives, and cannot replace a definition. */
  private final boolean isFirstRelease = release.equals("0.1.0");

  private final int snapshotInterval = isFirstRelease ? 8_192 : 2_048;

  @TempDir private Path directory;

  private final Recording recording =
      new Recording(
          new ArrayList<>(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
  private int nextSequence;

  @Test
  void writeArchive() throws Exception {
    try (LocalCluster cluster =
            OrderClient.defineCluster(directory)
                .withSql(SQL)
                .withSetting("log.entry-interval-ms", 1)
                .start();
        Admin admin = new OrderClient(cluster).createAdmin()) {
      OrderClient client = new OrderClient(cluster);
      sendOrders(client);
      if (!isFirstRelease) {
        writeResultArchive(cluster);
      }
      appendUntilSnapshot(cluster, admin);
      appendEntries(admin, isFirstRelease ? 7_000 : 150);
      long minuteStart = Math.ceilDiv(System.currentTimeMillis(), MINUTE_MILLIS) * MINUTE_MILLIS;
      await().atMost(LocalCluster.TIMEOUT).until(() -> System.currentTimeMillis() > minuteStart);
      writeState(cluster, admin, "in-snapshot");
      appendUntilSnapshot(cluster, admin);
      appendEntries(admin, snapshotInterval - 1_200);
      writeState(cluster, admin, "in-tail");
      List<String> streams = new ArrayList<>(List.of("dead_letters", "window_receipts"));
      cluster
          .getJson(0, "/v1/catalog")
          .path("views")
          .forEach(view -> streams.add(view.required("name").asText()));
      recording.statements().addAll(client.readStatements());
      assertThat(recording.statements()).isNotEmpty();
      for (String stream : streams) {
        List<Row> rows = client.readRows(stream);
        assertThat(rows).as(stream).isNotEmpty();
        recording.rows().put(stream, rows);
      }
      sendOrders(client);
      cluster.killAll();
      assertThat(System.currentTimeMillis()).isLessThan(minuteStart + MINUTE_MILLIS);
      runShell("mkdir -p archive/cluster && cp -r cluster/node-? archive/cluster");

      cluster.resume();
      String view = isFirstRelease ? "per_minute" : "click_totals";
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> client.readRows(view).size() > recording.rows().get(view).size());
      recording.pendingRows().put(view, client.readRows(view));
      OrderClient.JSON.writeValue(
          directory.resolve("archive").resolve(OrderClient.RECORDING_FILE).toFile(), recording);
      packArchive(release);
    }
  }

  /** Needs release 0.7.0 or later, which has every kind of view in state.sql. */
  @Test
  void writeStateArchive() throws Exception {
    try (LocalCluster cluster =
            OrderClient.defineCluster(directory)
                .withSql(Files.readString(Path.of("src/test/resources/upgrade/state.sql")))
                .start();
        Admin admin = new OrderClient(cluster).createAdmin()) {
      SalesClient client = new SalesClient(cluster);
      client.sendProduct(-1);
      for (int round = 0; round < SalesClient.ARCHIVED_ROUND_COUNT; round++) {
        if (round > 0) {
          appendUntilSnapshot(cluster, admin);
        }
        client.sendProduct(round);
        client.sendVisits(round, round + 1);
        client.sendSales(round);
      }
      cluster.killAll();
      runShell("mkdir -p archive/cluster && cp -r cluster/node-? archive/cluster");
      packArchive(release + "-state");
    }
  }

  private void packArchive(String name) throws IOException, InterruptedException {
    runShell(
        "cd archive && tar -czf ../data.tar.gz --owner=0 --group=0 --exclude=pid --exclude='executor*' --exclude=mirrors *");
    Files.copy(
        directory.resolve("data.tar.gz"),
        OrderClient.getArchive(name),
        StandardCopyOption.REPLACE_EXISTING);
  }

  private void runShell(String command) throws IOException, InterruptedException {
    Process shell = new ProcessBuilder("sh", "-c", command).directory(directory.toFile()).start();
    assertThat(shell.waitFor()).as(command).isZero();
  }

  private static void writeResultArchive(LocalCluster cluster) throws Exception {
    cluster.executeSql(0, CLICK_SQL);
    await("an archive of per_page and one of window_receipts")
        .atMost(Duration.ofMinutes(5))
        .pollInterval(Duration.ofMillis(50))
        .until(
            () -> {
              sendClicks(cluster);
              return countResultArchives(cluster) >= 2;
            });
  }

  private static double countResultArchives(LocalCluster cluster) {
    double count = 0;
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      count +=
          cluster
              .sendWithRetries(cluster.createRequest(nodeId, "/metrics"))
              .body()
              .lines()
              .filter(line -> line.startsWith("spillway_result_archives_total "))
              .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
              .sum();
    }
    return count;
  }

  private static void sendClicks(LocalCluster cluster) {
    post(
        cluster,
        "/v1/tables/clicks/events",
        """
        [{"page": "home", "price": 1.25, "tags": ["new"]}, {"page": "cart", "price": 20.10}, {"page": "help", "price": 0.03}]
        """);
  }

  private static void post(LocalCluster cluster, String path, String body) {
    HttpResponse<String> response =
        cluster.sendWithRetries(
            cluster
                .createRequest(0, path)
                .header("Idempotency-Key", UUID.randomUUID().toString())
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  private void writeState(LocalCluster cluster, Admin admin, String name) throws Exception {
    OrderClient client = new OrderClient(cluster);
    if (!isFirstRelease) {
      for (String change : CATALOG_CHANGES) {
        cluster.executeSql(0, change.formatted(nextSequence));
        sendClicks(cluster);
      }
      post(
          cluster,
          "/v1/retention",
          "{\"retention_ms\": %d}".formatted(Duration.ofDays(30 + nextSequence).toMillis()));
    }
    client.post("malformed " + name, "Idempotency-Key", name);
    for (int count = 0; count < 2; count++) {
      long secondEnd = (sendOrders(client).arrivalMillis() / 1000 + 1) * 1000;
      await().atMost(Duration.ofSeconds(2)).until(() -> System.currentTimeMillis() > secondEnd);
    }
    Row row = client.readRows("per_second").getLast();
    var partition = new TopicPartition("per_second", row.partition());
    admin
        .alterConsumerGroupOffsets(name, Map.of(partition, new OffsetAndMetadata(row.offset())))
        .all()
        .get();
    recording.groupOffsets().put(name, OrderClient.readGroupOffsets(admin, name));
    String memberGroup = name + "-member";
    client.commitAsMember(memberGroup);
    recording.groupOffsets().put(memberGroup, OrderClient.readGroupOffsets(admin, memberGroup));
  }

  /** Sends one order with each protocol, and returns the last acknowledgement. */
  private Acknowledgement sendOrders(OrderClient client) throws IOException {
    for (Protocol protocol : Protocol.values()) {
      recording.acknowledgements().add(client.sendOrder(protocol, nextSequence));
    }
    nextSequence++;
    return recording.acknowledgements().getLast();
  }

  /** A read of group offsets commits a barrier, which adds nothing to the state. */
  private static void appendEntries(Admin admin, int count) throws Exception {
    for (int index = 0; index < count; index++) {
      OrderClient.readGroupOffsets(admin, "absent");
    }
  }

  private static void appendUntilSnapshot(LocalCluster cluster, Admin admin) throws Exception {
    List<Path> oldFiles = listSnapshotFiles(cluster);
    while (oldFiles.containsAll(listSnapshotFiles(cluster))) {
      appendEntries(admin, 10);
    }
    // The file is written up to 256 entries before the log is cut.
    appendEntries(admin, 300);
  }

  private static List<Path> listSnapshotFiles(LocalCluster cluster) throws IOException {
    try (Stream<Path> files = Files.list(cluster.getNode(0).getDirectory().resolve("raft"))) {
      return files.filter(file -> file.getFileName().toString().startsWith("snapshot")).toList();
    }
  }
}
