package dev.spillway.systemtest.kafka;

import static dev.spillway.systemtest.kafka.EventTable.assertCountedOnce;
import static dev.spillway.systemtest.kafka.EventTable.createEvents;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.kafka.FaultProxy.Fault;
import dev.spillway.systemtest.kafka.FaultProxy.FaultPlan;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** kafkajs assigns the partitions of a {@code send()} again at each attempt. */
class KafkaJsIT {
  private static final String SCRIPT =
      """
      const [brokers, topic, assignment] = process.argv.slice(2);
      const { Kafka } = require(process.argv[1]);
      const retry = { retries: Number.MAX_SAFE_INTEGER, maxRetryTime: 500 };
      const producer = new Kafka({ brokers: brokers.split(','), requestTimeout: 5000, retry })
        .producer({ idempotent: true, metadataMaxAge: 2000, retry });
      const messages = require('node:fs').readFileSync(0, 'utf8').trim().split('\\n')
        .map((value) => ({ value, ...{ KEY: { key: value }, PARTITION: { partition: 3 } }[assignment] }));
      producer.connect().then(() => producer.send({ topic, messages })).then(() => process.exit());
      """;

  enum Assignment {
    KEY,
    PARTITION,
    NONE
  }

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

  @Test
  void messagesWithKeysAreCountedOnceWhenTheirPartitionsMove() throws Exception {
    var pausedId = new AtomicInteger(-1);
    FaultPlan plan =
        attempt -> {
          if (!pausedId.compareAndSet(-1, attempt.nodeId())) {
            return attempt.nodeId() == pausedId.get() ? Fault.LOSE_REQUEST : Fault.NONE;
          }
          assertThatCode(() -> cluster.getNode(attempt.nodeId()).pause())
              .doesNotThrowAnyException();
          return Fault.LOSE_REQUEST;
        };
    try (var proxy = new FaultProxy(cluster, plan)) {
      try {
        sendEvents(proxy, Assignment.KEY, createEvents("keyed", 100));
      } finally {
        cluster.getNode(pausedId.get()).resume();
      }
    }
    assertCountedOnce(cluster, "keyed", 100);
  }

  @ParameterizedTest
  @CsvSource({"PARTITION, 1, 1", "PARTITION, 29, 0", "NONE, 24, 1"})
  void messagesThatKeepTheirPartitionsAreCountedOnceAfterLostResponses(
      Assignment assignment, int eventCount, int firstStoredAttempt) throws Exception {
    var attemptCount = new AtomicInteger();
    String run = "stable-" + eventCount;
    FaultPlan plan =
        _ ->
            attemptCount.getAndIncrement() == firstStoredAttempt ? Fault.LOSE_RESPONSE : Fault.NONE;
    try (var proxy = new FaultProxy(cluster, plan)) {
      sendEvents(proxy, assignment, createEvents(run, eventCount));
      assertThat(proxy.countRepeatedAttempts()).isPositive();
    }
    assertCountedOnce(cluster, run, eventCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6, 29})
  void messagesThatMoveAreRefused(int eventCount) throws Exception {
    try (var proxy = new FaultProxy(cluster, _ -> Fault.NONE)) {
      assertThatThrownBy(
              () -> sendEvents(proxy, Assignment.NONE, createEvents("moved", eventCount)))
          .hasMessageContaining("POLICY_VIOLATION");
      assertThat(proxy.acknowledgedAttempts).isEmpty();
    }
  }

  /** By default, kafkajs gives up after 6 attempts to connect. */
  @Test
  void exampleKeepsConnectingDuringAnOutage() throws Exception {
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        ClientProcess _ =
            ClientProcess.start(
                directory,
                StockClient.KAFKAJS.createProduceCommand("127.0.0.1:" + server.getLocalPort()),
                List.of())) {
      server.setSoTimeout(Math.toIntExact(LocalCluster.TIMEOUT.toMillis()));
      for (int attempt = 0; attempt < 10; attempt++) {
        assertThatCode(() -> server.accept().close())
            .as("attempt %d", attempt)
            .doesNotThrowAnyException();
      }
    }
  }

  /** In an outage, this error depends on timing, so a preloaded module injects it. */
  @Test
  void exampleConsumerContinuesAfterNoNodeNamesItsCoordinator() throws Exception {
    Path injector =
        Files.writeString(
            directory.resolve("fail-coordinator-search.cjs"),
            """
            const { prototype } = require('%s/src/broker');
            const { findGroupCoordinator } = prototype;
            let attemptCount = 0;
            prototype.findGroupCoordinator = async function (options) {
              if (attemptCount++ < 6) throw new Error('injected timeout');
              return findGroupCoordinator.call(this, options);
            };
            """
                .formatted(StockClient.installKafkaJs()));
    String brokers = cluster.getBootstrapServers();
    ClientProcess.run(
        directory, StockClient.KAFKAJS.createProduceCommand(brokers), createEvents("restart", 1));
    List<String> command =
        new ArrayList<>(StockClient.KAFKAJS.createConsumeCommand(brokers, "restarting"));
    command.addAll(1, List.of("--require", injector.toString()));

    try (ClientProcess consumer = ClientProcess.start(directory, command, List.of())) {
      await()
          .atMost(LocalCluster.TIMEOUT)
          .untilAsserted(
              () -> assertThat(consumer.readLines()).anyMatch(row -> row.contains("restart")));
    }
  }

  private static void sendEvents(FaultProxy proxy, Assignment assignment, List<String> events)
      throws Exception {
    ClientProcess.run(
        directory,
        List.of(
            "node",
            "-e",
            SCRIPT,
            StockClient.installKafkaJs().toString(),
            proxy.getBootstrapServers(),
            EventTable.TABLE,
            assignment.name()),
        events);
  }
}
