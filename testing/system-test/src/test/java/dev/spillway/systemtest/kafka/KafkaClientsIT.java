package dev.spillway.systemtest.kafka;

import static dev.spillway.systemtest.kafka.EventTable.assertCountedOnce;
import static dev.spillway.systemtest.kafka.EventTable.createEvents;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.kafka.FaultProxy.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The documented examples of each client, against three nodes. */
class KafkaClientsIT {
  private static final int EVENT_COUNT = 2000;
  private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");

  @TempDir private static Path directory;
  @AutoClose private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = EventTable.defineCluster(directory).start();
  }

  @ParameterizedTest
  @EnumSource
  void producesAndConsumesInAGroup(StockClient client) throws Exception {
    String run = client.name();
    String brokers = cluster.getBootstrapServers();
    try (var consumer =
        ClientProcess.start(directory, client.createConsumeCommand(brokers, run), List.of())) {
      ClientProcess.run(
          directory, client.createProduceCommand(brokers), createEvents(run, EVENT_COUNT));
      List<String> rows =
          await()
              .atMost(LocalCluster.TIMEOUT)
              .until(
                  () ->
                      consumer.readLines().stream()
                          .filter(line -> line.contains(run) && line.endsWith("}"))
                          .toList(),
                  lines -> lines.size() >= EVENT_COUNT);
      EventTable.assertIds(rows.stream().map(EventTable::parseRow).toList(), run, EVENT_COUNT);
    }
  }

  @Test
  void countsEveryCodecOfTheJavaClient() {
    for (String codec : CODECS) {
      try (var producer =
          EventTable.createProducer(
              cluster.getBootstrapServers(), Map.of("compression.type", codec))) {
        for (String event : createEvents("java-" + codec, EVENT_COUNT)) {
          var _ = producer.send(new ProducerRecord<>(EventTable.TABLE, event));
        }
      }
    }
    assertCodecsCountedOnce("java-");
  }

  /** librdkafka silently stops compressing if the advertised versions do not suit a codec. */
  @Test
  void librdkafkaUsesEveryCodec() throws Exception {
    for (String codec : CODECS) {
      try (var proxy = new FaultProxy(cluster, _ -> Fault.NONE)) {
        ClientProcess.run(
            directory,
            List.of(
                "kcat",
                "-P",
                "-b" + proxy.getBootstrapServers(),
                "-t" + EventTable.TABLE,
                "-Xenable.idempotence=true",
                "-z" + codec),
            createEvents("kcat-" + codec, EVENT_COUNT));
        assertThat(proxy.acknowledgedAttempts)
            .map(attempt -> attempt.batch().compressionType().name)
            .contains(codec);
      }
    }
    assertCodecsCountedOnce("kcat-");
  }

  @Test
  void refusesLibrdkafkaWithoutIdempotenceAndLogsTheSetting() throws Exception {
    List<String> command =
        List.of(
            "kcat", "-P", "-b", cluster.getBootstrapServers(), "-t", EventTable.TABLE, "-p", "0");
    try (var producer = ClientProcess.start(directory, command, createEvents("refused", 1))) {
      var result = producer.awaitResult();
      assertThat(result.exitCode()).isNotZero();
      assertThat(result.errors()).containsIgnoringCase("policy violation");
    }
    // Partition 0 leaves node 0 while that node counts as slow.
    assertThat(IntStream.range(0, cluster.getNodeCount()).mapToObj(cluster::getNode))
        .anySatisfy(node -> assertThat(node.readLog()).contains("enable.idempotence=true"));
    assertCountedOnce(cluster, "refused", 0);
  }

  private static void assertCodecsCountedOnce(String runPrefix) {
    var rows = EventTable.readView(cluster);
    CODECS.forEach(codec -> EventTable.assertIds(rows, runPrefix + codec, EVENT_COUNT));
  }
}
