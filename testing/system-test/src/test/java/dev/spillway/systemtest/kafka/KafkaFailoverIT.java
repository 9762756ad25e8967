package dev.spillway.systemtest.kafka;

import static dev.spillway.systemtest.kafka.EventTable.TABLE;
import static dev.spillway.systemtest.kafka.EventTable.VIEW;
import static dev.spillway.systemtest.kafka.EventTable.assertCountedOnce;
import static dev.spillway.systemtest.kafka.EventTable.createEvents;
import static dev.spillway.systemtest.kafka.EventTable.pollRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.ClusterProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.kafka.FaultProxy.Attempt;
import dev.spillway.systemtest.kafka.FaultProxy.Fault;
import dev.spillway.systemtest.kafka.FaultProxy.FaultPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Producers and consumer groups move when a node fails, and producers move back. */
class KafkaFailoverIT {
  private static final int EVENT_COUNT = 500;
  private static final String GROUP = "sellers";

  @TempDir private static Path directory;
  @AutoClose private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = EventTable.defineCluster(directory).start();
  }

  @BeforeEach
  void awaitNodes() {
    cluster.awaitReady();
  }

  /** kafkajs asks only connected nodes for metadata, so it must have sent to another one before. */
  @ParameterizedTest
  @CsvSource({"JAVA_4, 0", "JAVA_3, 0", "KCAT, 0", "KAFKAJS, 3"})
  void anotherNodeRecognizesTheRetryOfAStoredBatch(StockClient client, int attemptIndex)
      throws Exception {
    var plan = new PauseAfterStoring(attemptIndex);
    String run = "failover-" + client;
    try (var proxy = new FaultProxy(cluster, plan)) {
      try {
        ClientProcess.run(
            directory,
            client.createProduceCommand(proxy.getBootstrapServers()),
            createEvents(run, EVENT_COUNT));
      } finally {
        cluster.getNode(plan.stored.nodeId()).resume();
      }
      assertThat(proxy.acknowledgedAttempts)
          .filteredOn(
              a -> a.partition() == plan.stored.partition() && a.batch().baseSequence() == 0)
          .map(Attempt::nodeId)
          .contains(plan.stored.nodeId())
          .anyMatch(nodeId -> nodeId != plan.stored.nodeId());
    }
    assertCountedOnce(cluster, run, EVENT_COUNT);
  }

  @Test
  void producerReturnsToARestartedNode() throws Exception {
    var eventCount = new AtomicInteger();
    try (var proxy = new FaultProxy(cluster, _ -> Fault.NONE);
        var producer = EventTable.createProducer(proxy.getBootstrapServers(), Map.of())) {
      Callable<Integer> sendEvent =
          () -> {
            String event = EventTable.createEvent("return", eventCount.getAndIncrement());
            producer.send(new ProducerRecord<>(TABLE, 1, null, event)).get();
            return proxy.acknowledgedAttempts.getLast().nodeId();
          };
      await().atMost(LocalCluster.TIMEOUT).until(sendEvent, nodeId -> nodeId == 1);

      // A paused supervisor cannot restart the node before the producer has moved.
      ProcessHandle supervisor = cluster.getSupervisor().getHandle();
      ClusterProcess.sendSignal(supervisor, "STOP");
      try {
        cluster.getNode(1).kill();
        await().atMost(LocalCluster.TIMEOUT).until(sendEvent, nodeId -> nodeId != 1);
      } finally {
        ClusterProcess.sendSignal(supervisor, "CONT");
      }
      await().atMost(LocalCluster.TIMEOUT).until(sendEvent, nodeId -> nodeId == 1);
    }
    assertCountedOnce(cluster, "return", eventCount.get());
  }

  @Test
  void groupKeepsItsGenerationAndOffsetsWhenItsCoordinatorIsKilled() throws Exception {
    try (var consumer = subscribe()) {
      exchangeEvents(consumer, "before-kill");
      int generation = consumer.groupMetadata().generationId();
      cluster.getNode(findCoordinator()).kill();
      assertThat(exchangeEvents(consumer, "after-kill")).hasSize(EVENT_COUNT);
      assertThat(consumer.groupMetadata().generationId()).isEqualTo(generation);
    }
    try (var consumer = subscribe()) {
      assertThat(exchangeEvents(consumer, "new-member")).hasSize(EVENT_COUNT);
    }
  }

  private static KafkaConsumer<String, String> subscribe() {
    var consumer =
        EventTable.createConsumer(
            cluster.getBootstrapServers(), Map.of("group.id", GROUP, "enable.auto.commit", false));
    consumer.subscribe(List.of(VIEW));
    return consumer;
  }

  /** Produces a run of events, and returns and commits all rows up to the last of that run. */
  private static List<JsonNode> exchangeEvents(KafkaConsumer<String, String> consumer, String run)
      throws Exception {
    ClientProcess.run(
        directory,
        StockClient.KCAT.createProduceCommand(cluster.getBootstrapServers()),
        createEvents(run, EVENT_COUNT));
    List<JsonNode> rows =
        pollRows(
            consumer,
            all ->
                all.stream().filter(r -> r.path("run").asText().equals(run)).count()
                    >= EVENT_COUNT);
    consumer.commitSync();
    EventTable.assertIds(rows, run, EVENT_COUNT);
    return rows;
  }

  private static int findCoordinator() throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
      return admin.describeConsumerGroups(List.of(GROUP)).all().get().get(GROUP).coordinator().id();
    }
  }

  /** The node that stores one chosen batch stops before the client has the acknowledgement. */
  private static final class PauseAfterStoring implements FaultPlan {
    private int remainingAttempts;
    private volatile Attempt stored;

    PauseAfterStoring(int attemptIndex) {
      remainingAttempts = attemptIndex;
    }

    @Override
    public Fault selectFault(Attempt attempt) {
      if (remainingAttempts-- != 0) {
        return Fault.NONE;
      }
      stored = attempt;
      return Fault.WITHHOLD_RESPONSE;
    }

    @Override
    public void onNodeResponse(Attempt attempt) throws Exception {
      if (attempt.equals(stored)) {
        cluster.getNode(attempt.nodeId()).pause();
      }
    }
  }
}
