package dev.spillway.systemtest.kafka;

import static dev.spillway.systemtest.kafka.EventTable.TABLE;
import static dev.spillway.systemtest.kafka.EventTable.assertCountedOnce;
import static dev.spillway.systemtest.kafka.EventTable.createEvent;
import static dev.spillway.systemtest.kafka.EventTable.createEvents;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.kafka.FaultProxy.Fault;
import dev.spillway.systemtest.kafka.FaultProxy.FaultPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stock clients retry through a lossy proxy, and each event is counted once. */
class KafkaRetryIT {
  private static final List<Fault> TRANSIENT_FAULTS =
      List.of(
          Fault.LOSE_REQUEST,
          Fault.LOSE_RESPONSE,
          Fault.REFUSE,
          Fault.TIME_OUT,
          Fault.NONE,
          Fault.NONE);

  /** Runs its arguments with about 200 lines of standard input per second. */
  private static final String PACED_INPUT_SCRIPT =
      "while read -r line; do echo \"$line\"; sleep 0.005; done | \"$@\"";

  @TempDir private static Path directory;
  @AutoClose private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = EventTable.defineCluster(directory).start();
  }

  @ParameterizedTest
  @CsvSource({"JAVA_4, 100000", "JAVA_3, 100000", "KCAT, 100000", "KAFKAJS, 2000"})
  void lostRequestsLostAcknowledgementsAndRefusals(StockClient client, int eventCount)
      throws Exception {
    List<Fault> faults = new ArrayList<>();
    Collections.nCopies(6, TRANSIENT_FAULTS).forEach(faults::addAll);
    Collections.shuffle(faults, new Random(client.name().hashCode()));
    String run = "lossy-" + client;
    try (var proxy = new FaultProxy(cluster, createPlan(faults))) {
      ClientProcess.run(
          directory,
          client.createProduceCommand(proxy.getBootstrapServers()),
          createEvents(run, eventCount));
      assertThat(proxy.countRepeatedAttempts()).isPositive();
    }
    assertCountedOnce(cluster, run, eventCount);
  }

  /** The first batch fails, and the client renumbers the two behind it, which are stored. */
  @Test
  void javaClientRenumbersStoredBatchesAfterAFailure() throws Exception {
    var faults = List.of(Fault.WITHHOLD_RESPONSE, Fault.WITHHOLD_RESPONSE, Fault.REJECT_WITHHELD);
    try (var proxy = new FaultProxy(cluster, createPlan(faults));
        var producer = EventTable.createProducer(proxy.getBootstrapServers(), Map.of())) {
      List<Future<RecordMetadata>> acks = new ArrayList<>();
      for (String event : createEvents("java-bump", 4)) {
        acks.add(producer.send(new ProducerRecord<>(TABLE, 5, null, event)));
        await()
            .atMost(LocalCluster.TIMEOUT)
            .until(() -> proxy.acknowledgedAttempts.size() >= acks.size());
        if (acks.size() == 3) {
          producer.flush();
        }
      }
      assertThatThrownBy(acks.getFirst()::get).hasMessageContaining("Policy");
      assertThatThrownBy(acks.get(1)::get).hasMessageContaining("perhaps stored");
      assertThatThrownBy(acks.get(2)::get).hasMessageContaining("perhaps stored");
      assertThat(acks.get(3).get().hasOffset()).isTrue();
      assertThat(proxy.acknowledgedAttempts)
          .map(attempt -> attempt.batch().producerEpoch() + "/" + attempt.batch().baseSequence())
          .containsExactly("0/0", "0/1", "0/2", "3/0");
    }
    assertCountedOnce(cluster, "java-bump", 4);
  }

  /**
   * A failure in partition 0 makes librdkafka renumber the stored batches of another partition,
   * while later events are queued behind them.
   */
  @Test
  void librdkafkaRenumbersAnotherPartitionAfterAFailure() throws Exception {
    var timeoutCount = new AtomicInteger();
    FaultPlan plan =
        attempt -> {
          if (attempt.partition() == 0) {
            return timeoutCount.get() < 5 ? Fault.REFUSE : Fault.REJECT;
          }
          if (attempt.batch().producerEpoch() > 0) {
            return Fault.NONE;
          }
          timeoutCount.incrementAndGet();
          return Fault.TIME_OUT;
        };
    // Of 12 partitions, the CRC-32 partitioner maps key "d" to 0 and key "a" to 3.
    List<String> lines = new ArrayList<>(List.of("d|" + createEvent("kcat-bump", -1)));
    createEvents("kcat-bump", 400).forEach(event -> lines.add("a|" + event));
    try (var proxy = new FaultProxy(cluster, plan)) {
      List<String> command = new ArrayList<>(List.of("sh", "-c", PACED_INPUT_SCRIPT, "sh"));
      command.addAll(StockClient.KCAT.createProduceCommand(proxy.getBootstrapServers(), "-K|"));
      try (var producer = ClientProcess.start(directory, command, lines)) {
        var result = producer.awaitResult();
        assertThat(result.exitCode()).isNotZero();
        assertThat(result.errors()).contains("Unknown broker error");
      }
      assertThat(proxy.acknowledgedAttempts)
          .map(attempt -> (int) attempt.batch().producerEpoch())
          .contains(0)
          .doesNotContain(1)
          .anyMatch(epoch -> epoch > 1);
    }
    assertCountedOnce(cluster, "kcat-bump", 400);
  }

  /** Applies {@code faults} to the first requests, in order, and none afterwards. */
  private static FaultPlan createPlan(List<Fault> faults) {
    Queue<Fault> remaining = new ArrayDeque<>(faults);
    return _ -> Objects.requireNonNullElse(remaining.poll(), Fault.NONE);
  }
}
