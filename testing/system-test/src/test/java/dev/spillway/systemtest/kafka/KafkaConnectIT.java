package dev.spillway.systemtest.kafka;

import static dev.spillway.systemtest.kafka.EventTable.TABLE;
import static dev.spillway.systemtest.kafka.EventTable.VIEW;
import static dev.spillway.systemtest.kafka.KafkaPrograms.createJavaCommand;
import static dev.spillway.systemtest.kafka.KafkaPrograms.startBroker;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.ClusterProcess;
import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.PortBlock;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An Apache Kafka broker feeds a table through Kafka Connect and the example's connector. */
class KafkaConnectIT {
  private static final int SOURCE_PARTITION_COUNT = KafkaPrograms.PARTITION_COUNT;
  private static final int EVENT_COUNT = 1_200;
  private static final String EVENT_TIME_SCRIPT =
      """
        CREATE TABLE %s (millis BIGINT, event_time AS TO_TIMESTAMP_LTZ(millis, 3),
          WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND)
        WITH ('scan.watermark.idle-timeout' = '1s');
        CREATE VIEW %s AS SELECT window_start, COUNT(*) AS event_count
        FROM TABLE(TUMBLE(TABLE %1$s, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
        GROUP BY window_start, window_end;
        """
          .formatted(TABLE, VIEW);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void mirrorsMorePartitionsThanTheTableHasAndRepeatsNothingAfterAStop() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        ClientProcess _ = startBroker(directory, ports.getPort(0), ports.getPort(1));
        LocalCluster cluster =
            EventTable.defineCluster(directory)
                .withNodes(1)
                .withSetting("cluster.partitions", 2)
                .start()) {
      String broker = "127.0.0.1:" + ports.getPort(0);
      List<String> connectCommand = configureConnect(broker, cluster, ports.getPort(2));

      sendAbortedEvent(broker);
      try (var producer = EventTable.createProducer(broker, Map.of())) {
        producer.send(new ProducerRecord<>("heartbeats", EventTable.createEvent("other", 0))).get();
      }
      sendEvents(broker, "stopped");
      try (ClientProcess connect = ClientProcess.start(directory, connectCommand, List.of())) {
        awaitEventCount(cluster, EVENT_COUNT);
        connect.terminate();
      }

      sendEvents(broker, "killed");
      try (ClientProcess _ = ClientProcess.start(directory, connectCommand, List.of())) {
        List<JsonNode> rows = awaitEventCount(cluster, 2 * EVENT_COUNT);
        EventTable.assertIds(rows, "stopped", EVENT_COUNT);
        EventTable.assertIds(rows, "killed", EVENT_COUNT);
      }

      sendEvents(broker, "after");
      try (ClientProcess _ = ClientProcess.start(directory, connectCommand, List.of())) {
        awaitRun(cluster, "after");
        List<JsonNode> rows = EventTable.readView(cluster);
        List.of("stopped", "killed", "after")
            .forEach(run -> EventTable.assertIds(rows, run, EVENT_COUNT));
      }
    }
  }

  /** The table's idle timeout passes, and another producer goes on, while the task is stopped. */
  @Test
  void watermarkWaitsForATaskThatLags() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        ClientProcess _ = startBroker(directory, ports.getPort(0), ports.getPort(1));
        LocalCluster cluster =
            LocalCluster.builder(directory)
                .withNodes(1)
                .withSql(EVENT_TIME_SCRIPT)
                .withOptions("--max-workers", "0")
                .start()) {
      String broker = "127.0.0.1:" + ports.getPort(0);
      List<String> connectCommand = configureConnect(broker, cluster, ports.getPort(2));
      sendTimedEvents(broker);
      try (ClientProcess _ = ClientProcess.start(directory, connectCommand, List.of())) {
        EventTable.readRows(
            cluster, VIEW, rows -> EventTable.sumMember(rows, "event_count") == 100);
      }

      sendTimedEvents(broker);
      long resumeMillis = System.currentTimeMillis() + Long.getLong("connect.lagMillis", 4000);
      cluster.awaitStatus(status -> System.currentTimeMillis() > resumeMillis);
      sendTimedEvents(cluster.getBootstrapServers());
      cluster.awaitStatus(
          status -> status.at("/tables/0/watermark_mode").asText().equals("source"));

      try (ClientProcess _ = ClientProcess.start(directory, connectCommand, List.of())) {
        assertThat(
                EventTable.sumMember(
                    EventTable.readRows(
                        cluster, VIEW, rows -> EventTable.sumMember(rows, "event_count") >= 300),
                    "event_count"))
            .isEqualTo(300);
      }
    }
  }

  /** The old task has nothing to copy, so it goes on reporting that it has caught up. */
  @Test
  void watermarkOfATableThatIsCreatedAgainWaitsForTheRestartOfTheTask() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        ClientProcess _ = startBroker(directory, ports.getPort(0), ports.getPort(1));
        LocalCluster cluster =
            LocalCluster.builder(directory)
                .withNodes(1)
                .withSql(EVENT_TIME_SCRIPT)
                .withOptions("--max-workers", "0")
                .start()) {
      String broker = "127.0.0.1:" + ports.getPort(0);
      List<String> connectCommand = configureConnect(broker, cluster, ports.getPort(2));
      // The smaller partition is copied first, so its times are far ahead of the other's.
      try (var producer = EventTable.createProducer(broker, Map.of())) {
        long nowMillis = System.currentTimeMillis();
        for (int index = 0; index < 60_000; index++) {
          String event =
              "{\"millis\":%d,\"padding\":\"%s\"}"
                  .formatted(nowMillis - 120_000 + 2L * index, "x".repeat(1000));
          var _ = producer.send(new ProducerRecord<>(TABLE, index % 10 == 0 ? 0 : 1, null, event));
        }
      }
      Predicate<List<JsonNode>> hasAllEvents =
          rows -> EventTable.sumMember(rows, "event_count") == 60_000;
      try (ClientProcess _ = ClientProcess.start(directory, connectCommand, List.of())) {
        EventTable.readRows(cluster, VIEW, hasAllEvents);
        cluster.executeSql(0, "DROP VIEW %s; DROP TABLE %s".formatted(VIEW, TABLE));
        cluster.executeSql(0, EVENT_TIME_SCRIPT);
        // A task that has found no table reports again after 5 s.
        long reportedMillis = System.currentTimeMillis() + 6000;
        cluster.awaitStatus(_ -> System.currentTimeMillis() > reportedMillis);
      }

      try (ClientProcess _ = ClientProcess.start(directory, connectCommand, List.of())) {
        EventTable.readRows(cluster, VIEW, hasAllEvents);
      }
    }
  }

  @Test
  void watermarkWaitsForAPartitionThatIsAddedToTheTopic() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        ClientProcess _ = startBroker(directory, ports.getPort(0), ports.getPort(1));
        LocalCluster cluster =
            LocalCluster.builder(directory)
                .withNodes(1)
                .withSql(EVENT_TIME_SCRIPT)
                .withOptions("--max-workers", "0")
                .start();
        Admin admin = Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + ports.getPort(0)))) {
      String broker = "127.0.0.1:" + ports.getPort(0);
      List<String> connectCommand = configureConnect(broker, cluster, ports.getPort(2));
      sendTimedEvents(broker);
      try (ClientProcess _ = ClientProcess.start(directory, connectCommand, List.of())) {
        EventTable.readRows(
            cluster, VIEW, rows -> EventTable.sumMember(rows, "event_count") == 100);

        admin
            .createPartitions(Map.of(TABLE, NewPartitions.increaseTo(2 * SOURCE_PARTITION_COUNT)))
            .all()
            .get();
        cluster.awaitStatus(
            status -> status.at("/tables/0/watermark_mode").asText().equals("source"));
        sendTimedEvents(broker);

        EventTable.readRows(
            cluster, VIEW, rows -> EventTable.sumMember(rows, "event_count") == 200);
      }
    }
  }

  private static void sendTimedEvents(String brokers) {
    try (var producer =
        EventTable.createProducer(brokers, Map.of("max.in.flight.requests.per.connection", 1))) {
      for (int id = 0; id < 100; id++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    TABLE, "key-" + id, "{\"millis\":" + System.currentTimeMillis() + "}"));
      }
    }
  }

  @Test
  void copiedTombstoneDeletesItsRow() throws Exception {
    assertCopiedDeletions(
        "",
        List.of(
            createKeyedRecord(1, "{\"id\":1}"),
            createKeyedRecord(1, null),
            createKeyedRecord(2, "{\"id\":2}")),
        List.of(1));
  }

  @Test
  void copiedTombstoneOrDebeziumDeletionDeletesItsRow() throws Exception {
    String insertion = "{\"op\":\"c\",\"after\":{\"id\":%s}}";
    assertCopiedDeletions(
        " WITH ('format' = 'debezium-json')",
        List.of(
            createKeyedRecord(1, insertion.formatted(1)),
            createKeyedRecord(3, insertion.formatted(3)),
            createKeyedRecord(1, null),
            createKeyedRecord(3, "{\"op\":\"d\",\"before\":null}"),
            createKeyedRecord(2, insertion.formatted(2))),
        List.of(1, 3));
  }

  private static ProducerRecord<String, String> createKeyedRecord(int id, String value) {
    return new ProducerRecord<>(TABLE, 0, Integer.toString(id), value);
  }

  /** The last of {@code records} must insert the row with the id 2. */
  private void assertCopiedDeletions(
      String tableOptions, List<ProducerRecord<String, String>> records, List<Integer> deletedIds)
      throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        ClientProcess _ = startBroker(directory, ports.getPort(0), ports.getPort(1));
        LocalCluster cluster =
            LocalCluster.builder(directory)
                .withNodes(1)
                .withSql(
                    "CREATE TABLE " + TABLE + " (id INT PRIMARY KEY NOT ENFORCED)" + tableOptions)
                .withOptions("--max-workers", "0")
                .start()) {
      String broker = "127.0.0.1:" + ports.getPort(0);
      try (var producer = EventTable.createProducer(broker, Map.of())) {
        for (ProducerRecord<String, String> record : records) {
          producer.send(record).get();
        }
      }
      String path = "/v1/tables/" + TABLE + "/rows?key.id=";

      try (ClientProcess _ =
          ClientProcess.start(
              directory, configureConnect(broker, cluster, ports.getPort(2)), List.of())) {
        await()
            .atMost(LocalCluster.TIMEOUT)
            .until(() -> cluster.send(cluster.createRequest(0, path + 2)).statusCode() == 200);
      }
      for (int id : deletedIds) {
        assertThat(cluster.sendWithRetries(cluster.createRequest(0, path + id)).body())
            .contains("unknown_row");
      }
    }
  }

  @Test
  void crashRepeatsNothing() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        ClientProcess _ = startBroker(directory, ports.getPort(0), ports.getPort(1));
        LocalCluster cluster = EventTable.defineCluster(directory).withNodes(1).start()) {
      String broker = "127.0.0.1:" + ports.getPort(0);
      List<String> connectCommand = configureConnect(broker, cluster, ports.getPort(2));
      List<String> runs = List.of("killed", "after", "recreated");
      for (String run : runs) {
        if (run.equals("recreated")) {
          try (Admin admin = Admin.create(Map.of("bootstrap.servers", broker))) {
            admin.deleteTopics(List.of(TABLE)).all().get();
          }
        }
        sendEvents(broker, run);
        try (ClientProcess _ = ClientProcess.start(directory, connectCommand, List.of())) {
          awaitRun(cluster, run);
        }
      }
      List<JsonNode> rows = EventTable.readView(cluster);
      runs.forEach(run -> EventTable.assertIds(rows, run, EVENT_COUNT));
    }
  }

  @Test
  void copiesAllOfATopicThatWasCreatedAgainDuringAStop() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        ClientProcess _ = startBroker(directory, ports.getPort(0), ports.getPort(1));
        LocalCluster cluster = EventTable.defineCluster(directory).withNodes(1).start();
        Admin admin = Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + ports.getPort(0)))) {
      String broker = "127.0.0.1:" + ports.getPort(0);
      List<String> connectCommand = configureConnect(broker, cluster, ports.getPort(2));
      sendEvents(broker, "old");
      try (ClientProcess connect = ClientProcess.start(directory, connectCommand, List.of())) {
        awaitRun(cluster, "old");
        connect.terminate();
      }
      admin.deleteTopics(List.of(TABLE)).all().get();
      sendEvents(broker, "first");
      sendEvents(broker, "second");
      try (ClientProcess _ = ClientProcess.start(directory, connectCommand, List.of())) {
        awaitRun(cluster, "second");
      }
      EventTable.assertIds(EventTable.readView(cluster), "first", EVENT_COUNT);
    }
  }

  @Test
  void restoredTableGetsExactlyTheRecordsThatItHasLost() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        ClientProcess _ = startBroker(directory, ports.getPort(0), ports.getPort(1))) {
      String broker = "127.0.0.1:" + ports.getPort(0);
      String backup = directory.resolve("backup").toString();
      sendEvents(broker, "kept");
      try (LocalCluster cluster = EventTable.defineCluster(directory).withNodes(1).start();
          ClientProcess connect =
              ClientProcess.start(
                  directory, configureConnect(broker, cluster, ports.getPort(2)), List.of())) {
        awaitRun(cluster, "kept");
        runCommand("backup", backup, "--url=" + cluster.getHttpUri(0));
        sendEvents(broker, "lost");
        awaitRun(cluster, "lost");
        connect.terminate();
      }

      Path restoredDirectory = Files.createDirectory(directory.resolve("restored"));
      runCommand(
          "restore", backup, "--nodes=1", "--data-dir=" + restoredDirectory.resolve("cluster"));
      sendEvents(broker, "new");
      try (LocalCluster cluster =
              LocalCluster.builder(restoredDirectory)
                  .withNodes(1)
                  .withOptions("--max-workers", "0")
                  .start();
          ClientProcess _ =
              ClientProcess.start(
                  directory, configureConnect(broker, cluster, ports.getPort(2)), List.of())) {
        awaitRun(cluster, "new");
        List<JsonNode> rows = EventTable.readView(cluster);
        List.of("kept", "lost", "new").forEach(run -> EventTable.assertIds(rows, run, EVENT_COUNT));
      }
    }
  }

  @Test
  void cleanStopRepeatsNothingWhileANodeIsPaused() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        ClientProcess _ = startBroker(directory, ports.getPort(0), ports.getPort(1));
        LocalCluster cluster = EventTable.defineCluster(directory).withNodes(3).start()) {
      String broker = "127.0.0.1:" + ports.getPort(0);
      List<String> connectCommand = configureConnect(broker, cluster, ports.getPort(2));
      // Partitioning by key sends a part of these few events to every node.
      Files.writeString(
          directory.resolve("mirror.properties"),
          "producer.override.partitioner.ignore.keys=false\n",
          StandardOpenOption.APPEND);
      sendEvents(broker, "before");
      try (ClientProcess connect = ClientProcess.start(directory, connectCommand, List.of())) {
        awaitEventCount(cluster, EVENT_COUNT);
        int leaderId = cluster.getLeaderId();
        ClusterProcess follower = cluster.getNode((leaderId + 1) % 3);
        follower.pause();
        sendEvents(broker, "paused");
        await()
            .atMost(LocalCluster.TIMEOUT)
            .ignoreExceptions()
            .until(
                () ->
                    cluster
                        .getAllWindows(leaderId, VIEW)
                        .findValuesAsText("run")
                        .contains("paused"));
        connect.terminate();
        follower.resume();
      }
      sendEvents(broker, "after");
      try (ClientProcess _ = ClientProcess.start(directory, connectCommand, List.of())) {
        awaitRun(cluster, "after");
        EventTable.assertIds(EventTable.readView(cluster), "paused", EVENT_COUNT);
      }
    }
  }

  /** The proxy loses each batch that a link of 25 KB/s cannot carry within 2 s. */
  @Test
  void backlogPassesASlowLink() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        ClientProcess _ = startBroker(directory, ports.getPort(0), ports.getPort(1));
        LocalCluster cluster =
            EventTable.defineCluster(directory)
                .withNodes(1)
                .withSetting("cluster.partitions", 1)
                .start();
        var proxy =
            new FaultProxy(
                cluster,
                attempt ->
                    attempt.batch().sizeInBytes() > 50_000
                        ? FaultProxy.Fault.LOSE_REQUEST
                        : FaultProxy.Fault.NONE)) {
      String broker = "127.0.0.1:" + ports.getPort(0);
      List<String> connectCommand = configureConnect(broker, cluster, ports.getPort(2));
      Files.writeString(
          directory.resolve("mirror.properties"),
          "producer.override.bootstrap.servers=" + proxy.getBootstrapServers() + "\n",
          StandardOpenOption.APPEND);
      var random = new Random(1);
      try (var producer =
          EventTable.createProducer(broker, Map.of("max.in.flight.requests.per.connection", 1))) {
        for (int id = 0; id < 200; id++) {
          String run = new BigInteger(4000, random).toString(36);
          var _ = producer.send(new ProducerRecord<>(TABLE, EventTable.createEvent(run, id)));
        }
      }
      try (ClientProcess _ = ClientProcess.start(directory, connectCommand, List.of())) {
        awaitEventCount(cluster, 200);
      }
    }
  }

  private List<String> configureConnect(String broker, LocalCluster cluster, int httpPort)
      throws IOException {
    String workerSettings =
        """
        bootstrap.servers=%s
        listeners=http://127.0.0.1:%d
        key.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        offset.storage.file.filename=%s/offsets
        offset.flush.interval.ms=3600000
        plugin.discovery=service_load
        plugin.path=%s/examples
        """
            .formatted(broker, httpPort, directory, CommandProcess.INSTALLATION.libraryDirectory());
    String connectorSettings =
        Files.readString(
                CommandProcess.INSTALLATION
                    .home()
                    .resolve("examples/kafka-connect/mirror.properties"))
            .replace("kafka:9092", broker)
            .replace("spillway:9092", cluster.getBootstrapServers());
    return createJavaCommand(
        "org.apache.kafka.connect.cli.ConnectStandalone",
        writeFile("worker.properties", workerSettings),
        writeFile("mirror.properties", connectorSettings));
  }

  private void runCommand(String... arguments) throws Exception {
    CommandProcess.Result result = CommandProcess.run(directory, arguments);
    assertThat(result.exitCode()).as(result.output()).isZero();
  }

  private String writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content).toString();
  }

  private static void sendEvents(String broker, String run) {
    try (var producer =
        EventTable.createProducer(broker, Map.of("max.in.flight.requests.per.connection", 1))) {
      for (int id = 0; id < EVENT_COUNT; id++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    TABLE,
                    id % SOURCE_PARTITION_COUNT,
                    "key-" + id,
                    EventTable.createEvent(run, id)));
      }
    }
  }

  private static void sendAbortedEvent(String broker) {
    try (var producer = EventTable.createProducer(broker, Map.of("transactional.id", "shop"))) {
      producer.initTransactions();
      producer.beginTransaction();
      var _ = producer.send(new ProducerRecord<>(TABLE, EventTable.createEvent("aborted", 0)));
      producer.flush();
      producer.abortTransaction();
    }
  }

  private static List<JsonNode> awaitEventCount(LocalCluster cluster, int count) {
    EventTable.readRows(cluster, VIEW, rows -> EventTable.sumMember(rows, "event_count") >= count);
    return EventTable.readView(cluster);
  }

  private static void awaitRun(LocalCluster cluster, String run) {
    EventTable.readRows(
        cluster,
        VIEW,
        rows ->
            rows.stream().filter(row -> row.path("run").asText().equals(run)).count()
                >= EVENT_COUNT);
  }
}
