package dev.spillway.systemtest.kafka;

import static dev.spillway.systemtest.kafka.EventTable.TABLE;
import static dev.spillway.systemtest.kafka.EventTable.VIEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A group with {@code group.protocol=consumer} reads each row once while its members and its
 * coordinator change. The second member is librdkafka if {@code CONFLUENT_KAFKA_PYTHON} names a
 * Python that has confluent-kafka 2.12 or later, and otherwise Java.
 */
class ConsumerProtocolIT {
  private static final String GROUP = "readers";
  private static final int EVENT_COUNT = 2000;
  private static final String PYTHON_SCRIPT =
      """
      import signal, sys
      from confluent_kafka import Consumer
      stop_signals = []
      signal.signal(signal.SIGTERM, lambda number, _: stop_signals.append(number))
      consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": sys.argv[3],
          "group.protocol": "consumer", "auto.offset.reset": "earliest", "reconnect.backoff.max.ms": 500})
      consumer.subscribe(["^" + sys.argv[2][:-1] + ".*"])
      while not stop_signals:
          message = consumer.poll(0.1)
          if message is not None and not message.error():
              print(message.value().decode(), flush=True)
      consumer.close()
      """;

  @TempDir private Path directory;
  private final List<JsonNode> javaRows = new ArrayList<>();
  private final List<KafkaConsumer<String, String>> consumers = new ArrayList<>();

  @Test
  void groupReadsEachRowOnceThroughChangesOfMembersAndCoordinator() throws Exception {
    String python = System.getenv("CONFLUENT_KAFKA_PYTHON");
    try (LocalCluster cluster = EventTable.defineCluster(directory).start();
        Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
      String brokers = cluster.getBootstrapServers();
      addConsumer(brokers);
      sendEvents(brokers, "alone");
      pollUntil(() -> javaRows.size() == EVENT_COUNT);

      List<JsonNode> rows = new ArrayList<>();
      try (ClientProcess other =
          python == null
              ? null
              : ClientProcess.start(
                  directory,
                  List.of(python, "-c", PYTHON_SCRIPT, brokers, VIEW, GROUP),
                  List.of())) {
        if (other == null) {
          addConsumer(brokers);
        }
        pollUntil(() -> isShared(describeGroup(admin)));
        sendEvents(brokers, "shared");
        pollUntil(() -> javaRows.size() + readRows(other).size() >= 2 * EVENT_COUNT);

        cluster.getNode(describeGroup(admin).coordinator().id()).kill();
        sendEvents(brokers, "failover");
        pollUntil(() -> javaRows.size() + readRows(other).size() >= 3 * EVENT_COUNT);
        pollUntil(() -> isShared(describeGroup(admin)));
        if (other == null) {
          consumers.removeLast().close();
        } else {
          other.terminate();
          rows.addAll(readRows(other));
          assertThat(rows).isNotEmpty();
        }
      }
      sendEvents(brokers, "left");
      pollUntil(
          () ->
              javaRows.stream().filter(row -> row.path("run").asText().equals("left")).count()
                  >= EVENT_COUNT);
      rows.addAll(javaRows);
      consumers.removeLast().close();
      List.of("alone", "shared", "failover", "left")
          .forEach(run -> EventTable.assertIds(rows, run, EVENT_COUNT));
    } finally {
      consumers.forEach(KafkaConsumer::close);
    }
  }

  private static boolean isShared(ConsumerGroupDescription group) {
    return group.groupState() == GroupState.STABLE
        && group.members().size() == 2
        && group.members().stream()
            .noneMatch(member -> member.assignment().topicPartitions().isEmpty());
  }

  private static ConsumerGroupDescription describeGroup(Admin admin) throws Exception {
    return admin.describeConsumerGroups(List.of(GROUP)).all().get().get(GROUP);
  }

  private static List<JsonNode> readRows(ClientProcess process) throws Exception {
    return process == null
        ? List.of()
        : process.readLines().stream()
            .filter(line -> line.startsWith("{") && line.endsWith("}"))
            .map(EventTable::parseRow)
            .toList();
  }

  private void addConsumer(String brokers) {
    consumers.add(
        EventTable.createConsumer(
            brokers, Map.of("group.id", GROUP, "group.protocol", "consumer")));
    consumers.getLast().subscribe(List.of(VIEW));
  }

  private void pollUntil(Callable<Boolean> condition) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> {
              for (var consumer : consumers) {
                consumer
                    .poll(Duration.ofMillis(20))
                    .forEach(row -> javaRows.add(EventTable.parseRow(row.value())));
              }
              return condition.call();
            });
  }

  private static void sendEvents(String brokers, String run) {
    try (var producer = EventTable.createProducer(brokers, Map.of())) {
      for (String event : EventTable.createEvents(run, EVENT_COUNT)) {
        var _ = producer.send(new ProducerRecord<>(TABLE, event));
      }
    }
  }
}
