package dev.spillway.systemtest.kafka;

import static dev.spillway.systemtest.kafka.EventTable.TABLE;
import static dev.spillway.systemtest.kafka.EventTable.VIEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.PortBlock;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka Connect copies a view to Apache Kafka, as docs/kafka-connect.md describes. */
class KafkaExportIT {
  private static final int EVENT_COUNT = 30_000;

  /** Only what MirrorSourceConnector cannot work without. */
  private static final String DEFAULT_CONNECTOR =
      """
      {"connector.class": "org.apache.kafka.connect.mirror.MirrorSourceConnector",
       "topics": "product_stats", "source.cluster.alias": "default", "replication.factor": "1",
       "source.cluster.bootstrap.servers": "spillway:9092",
       "target.cluster.bootstrap.servers": "kafka:9092"}
      """;

  @TempDir private Path directory;

  @Test
  void crashOfConnectRepeatsNoRowAndDefaultSettingsDoNotStall() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        ClientProcess _ = KafkaPrograms.startBroker(directory, ports.getPort(0), ports.getPort(1));
        LocalCluster cluster = EventTable.defineCluster(directory).withNodes(1).start()) {
      String broker = "127.0.0.1:" + ports.getPort(0);
      List<String> command = configureWorker(broker, ports.getPort(2));
      String documented =
          Files.readString(
              CommandProcess.INSTALLATION.home().resolve("examples/kafka-connect/export.json"));
      CompletableFuture<Void> input;
      try (ClientProcess _ = ClientProcess.start(directory, command, List.of());
          var uncommitted = EventTable.createConsumer(broker, Map.of())) {
        createConnector(ports.getPort(2), "export", documented, broker, cluster);
        assignTopic(uncommitted, VIEW);
        input = CompletableFuture.runAsync(() -> sendEvents(cluster));
        // Connect is killed while it copies, with rows whose offsets it has not committed.
        EventTable.pollRows(uncommitted, rows -> rows.size() > EVENT_COUNT / 5);
      }
      input.join();
      try (ClientProcess _ = ClientProcess.start(directory, command, List.of())) {
        createConnector(ports.getPort(2), "default", DEFAULT_CONNECTOR, broker, cluster);
        for (String topic : List.of(VIEW, "default." + VIEW)) {
          EventTable.assertIds(readCommitted(broker, topic), "export", EVENT_COUNT);
        }
      }
    }
  }

  /** Reads until each id has appeared. A repeated row precedes the last one of its partition. */
  private static List<JsonNode> readCommitted(String broker, String topic) {
    try (var consumer =
        EventTable.createConsumer(broker, Map.of("isolation.level", "read_committed"))) {
      assignTopic(consumer, topic);
      return EventTable.pollRows(
          consumer,
          rows -> rows.stream().map(row -> row.path("id")).distinct().count() == EVENT_COUNT);
    }
  }

  private static void assignTopic(KafkaConsumer<String, String> consumer, String topic) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .pollInSameThread()
        .until(() -> consumer.listTopics().containsKey(topic));
    consumer.assign(
        consumer.partitionsFor(topic).stream()
            .map(info -> new TopicPartition(topic, info.partition()))
            .toList());
  }

  /** Spreads the events over several windows. */
  private static void sendEvents(LocalCluster cluster) {
    try (var producer = EventTable.createProducer(cluster.getBootstrapServers(), Map.of())) {
      for (int id = 0; id < EVENT_COUNT; id++) {
        var _ = producer.send(new ProducerRecord<>(TABLE, EventTable.createEvent("export", id)));
        if (id % 100 == 0) {
          LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
      }
    }
  }

  private List<String> configureWorker(String broker, int httpPort) throws IOException {
    String settings =
        """
        bootstrap.servers=%s
        listeners=http://127.0.0.1:%d
        group.id=connect
        exactly.once.source.support=enabled
        key.converter=org.apache.kafka.connect.converters.ByteArrayConverter
        value.converter=org.apache.kafka.connect.converters.ByteArrayConverter
        plugin.discovery=service_load
        session.timeout.ms=6000
        heartbeat.interval.ms=1000
        scheduled.rebalance.max.delay.ms=0
        offset.storage.partitions=1
        status.storage.partitions=1
        """
            .formatted(broker, httpPort);
    List<String> lines = new ArrayList<>(settings.lines().toList());
    for (String store : List.of("config", "offset", "status")) {
      lines.add(store + ".storage.topic=connect-" + store);
      lines.add(store + ".storage.replication.factor=1");
    }
    return KafkaPrograms.createJavaCommand(
        "org.apache.kafka.connect.cli.ConnectDistributed",
        Files.write(directory.resolve("worker.properties"), lines).toString());
  }

  private static void createConnector(
      int httpPort, String name, String template, String broker, LocalCluster cluster) {
    String settings =
        template
            .replace("product_stats", VIEW)
            .replace("kafka:9092", broker)
            .replace("spillway:9092", cluster.getBootstrapServers());
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + httpPort + "/connectors/" + name + "/config"))
            .header("Content-Type", "application/json")
            .PUT(HttpRequest.BodyPublishers.ofString(settings))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      await()
          .atMost(LocalCluster.TIMEOUT)
          .ignoreExceptionsInstanceOf(IOException.class)
          .untilAsserted(
              () -> {
                var response = client.send(request, HttpResponse.BodyHandlers.ofString());
                assertThat(response.statusCode()).as(response.body()).isBetween(200, 201);
              });
    }
  }
}
