package dev.spillway.systemtest.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.upgrade.Recording.Acknowledgement;
import dev.spillway.systemtest.upgrade.Recording.Protocol;
import dev.spillway.systemtest.upgrade.Recording.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes the archive of {@link UpgradeIT} with a built checkout of the last release:
 *
 * <pre>
 * mvn -pl testing/system-test -am verify -Dtest=none -Dit.test=ReleasedDataWriter -Dspillway.home=CHECKOUT
 * </pre>
 *
 * <p>Every kind of state is written before a snapshot and again after it, and then all nodes are
 * killed inside the one-minute window that contains the snapshot.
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

  /** The release takes a snapshot every 8,192 entries. */
  private static final int PREPARED_ENTRY_COUNT = 5_000;

  @TempDir private Path directory;

  private final Recording recording =
      new Recording(new ArrayList<>(), new TreeMap<>(), new TreeMap<>());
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
      for (int count = 0; count < PREPARED_ENTRY_COUNT; count++) {
        appendEntry(admin);
      }
      long minuteStart = Math.ceilDiv(System.currentTimeMillis(), MINUTE_MILLIS) * MINUTE_MILLIS;
      await().atMost(LocalCluster.TIMEOUT).until(() -> System.currentTimeMillis() > minuteStart);
      writeState(client, admin, "in-snapshot");
      assertThat(countSnapshots(cluster)).as("snapshots before the open window").isZero();
      while (countSnapshots(cluster) < cluster.getNodeCount()) {
        appendEntry(admin);
      }
      // The file is written up to 256 entries before the log is cut.
      for (int count = 0; count < 300; count++) {
        appendEntry(admin);
      }
      writeState(client, admin, "in-tail");
      for (String stream : List.of("per_second", "per_minute", "dead_letters", "window_receipts")) {
        List<Row> rows = client.readRows(stream);
        assertThat(rows).as(stream).isNotEmpty();
        recording.rows().put(stream, rows);
      }
      sendOrders(client);
      cluster.killAll();
      assertThat(System.currentTimeMillis()).isLessThan(minuteStart + MINUTE_MILLIS);
      OrderClient.JSON.writeValue(
          directory.resolve(OrderClient.RECORDING_FILE).toFile(), recording);
      String command =
          "tar -czf \"$0\" --owner=0 --group=0 --exclude=pid --exclude=executor* cluster/node-? \"$1\"";
      Process tar =
          new ProcessBuilder(
                  "sh",
                  "-c",
                  command,
                  OrderClient.ARCHIVE.toAbsolutePath().toString(),
                  OrderClient.RECORDING_FILE)
              .directory(directory.toFile())
              .start();
      assertThat(tar.waitFor()).isZero();
    }
  }

  private void writeState(OrderClient client, Admin admin, String name) throws Exception {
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
  private static void appendEntry(Admin admin) throws Exception {
    OrderClient.readGroupOffsets(admin, "absent");
  }

  private static long countSnapshots(LocalCluster cluster) throws IOException {
    long count = 0;
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      try (Stream<Path> files = Files.walk(cluster.getNode(nodeId).getDirectory())) {
        count +=
            files.anyMatch(file -> file.getFileName().toString().startsWith("snapshot")) ? 1 : 0;
      }
    }
    return count;
  }
}
