package dev.spillway.systemtest.kafka;

import static dev.spillway.systemtest.kafka.EventTable.assertCountedOnce;
import static dev.spillway.systemtest.kafka.EventTable.createEvents;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.kafka.FaultProxy.Attempt;
import dev.spillway.systemtest.kafka.FaultProxy.Fault;
import dev.spillway.systemtest.kafka.FaultProxy.FaultPlan;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** kafkajs retries a {@code send()} whose messages name no partition. */
class KafkaJsIT {
  private static final String SCRIPT =
      """
      const [brokers, topic, hasKeys] = process.argv.slice(2);
      const { Kafka } = require(process.argv[1]);
      const retry = { retries: Number.MAX_SAFE_INTEGER, maxRetryTime: 500 };
      const producer = new Kafka({ brokers: brokers.split(','), requestTimeout: 5000, retry })
        .producer({ idempotent: true, metadataMaxAge: 2000, retry });
      const messages = require('node:fs').readFileSync(0, 'utf8').trim().split('\\n')
        .map((value) => ({ key: hasKeys === 'true' ? value : null, value }));
      producer.connect().then(() => producer.send({ topic, messages })).then(() => process.exit());
      """;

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
        sendEvents(proxy, true, createEvents("keyed", 100));
      } finally {
        cluster.getNode(pausedId.get()).resume();
      }
    }
    assertCountedOnce(cluster, "keyed", 100);
  }

  @Test
  void messageWithoutAKeyIsStoredOnceAfterALostResponse() throws Exception {
    var attemptCount = new AtomicInteger();
    try (var proxy =
        new FaultProxy(
            cluster, _ -> attemptCount.getAndIncrement() == 0 ? Fault.LOSE_RESPONSE : Fault.NONE)) {
      sendEvents(proxy, false, createEvents("unkeyed", 1));

      assertThat(proxy.acknowledgedAttempts.stream().map(Attempt::partition).distinct()).hasSize(1);
    }
    assertCountedOnce(cluster, "unkeyed", 1);
  }

  @Test
  void messagesWithoutKeysAreCountedOnceAfterALostResponse() throws Exception {
    var attemptCount = new AtomicInteger();
    try (var proxy =
        new FaultProxy(
            cluster, _ -> attemptCount.getAndIncrement() == 0 ? Fault.LOSE_RESPONSE : Fault.NONE)) {
      sendEvents(proxy, false, createEvents("rotated", 29));
    }
    assertCountedOnce(cluster, "rotated", 29);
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

  private static void sendEvents(FaultProxy proxy, boolean hasKeys, List<String> events)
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
            Boolean.toString(hasKeys)),
        events);
  }
}
