package dev.spillway.systemtest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.ManualCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Admission control refuses pipelined batches, and their retries are counted once. */
class KafkaRefusalIT {
  private static final String REFUSAL_METRIC =
      "spillway_kafka_produced_batches_total{error=\"NOT_ENOUGH_REPLICAS\"}";

  @TempDir private Path directory;

  /** Its state is 600 MB. The client could not split it, if a node rejected it as too large. */
  @Test
  void aBatchOfJavaClient3IsCountedWhateverItsState() throws Exception {
    String script =
        """
        CREATE TABLE events (run STRING, id INT, arrival AS PROCTIME());
        CREATE VIEW padded_runs AS SELECT window_start, id, COUNT(*) AS event_count
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
        GROUP BY window_start, window_end, id, LPAD(run, 200000, '-');
        """;
    try (var cluster = new ManualCluster(directory, 1)) {
      cluster.setSetting("sql.files", Files.writeString(directory.resolve("script.sql"), script));
      cluster.startNode(0);
      cluster.awaitReady();
      var command = StockClient.JAVA_3.createProduceCommand(cluster.getBootstrapServers());
      try (var producer =
          ClientProcess.start(directory, command, EventTable.createEvents("large", 3_000))) {
        ClientProcess.Result result = producer.awaitResult();

        assertThat(result.exitCode()).as(result.errors()).isZero();
      }
      await()
          .atMost(LocalCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(
                          cluster.getAllWindows(0, "padded_runs").findValuesAsText("event_count"))
                      .hasSize(3_000)
                      .containsOnly("1"));
    }
  }

  /** With {@code acks=0} the node retries them, and the producer disconnects before that ends. */
  @ParameterizedTest
  @CsvSource({"all, true", "0, false"})
  void refusedBatchesAreRetriedUntilTheyAreCounted(String acks, boolean isIdempotent)
      throws Exception {
    Map<String, Object> settings =
        Map.of("batch.size", 1024, "acks", acks, "enable.idempotence", isIdempotent);
    var eventCount = new AtomicInteger();
    try (LocalCluster cluster =
        EventTable.defineCluster(directory)
            .withSetting("limits.max-keys-per-window", 500)
            .start()) {
      try (var producer = EventTable.createProducer(cluster.getBootstrapServers(), settings)) {
        await()
            .atMost(LocalCluster.TIMEOUT)
            .pollInterval(Duration.ofMillis(20))
            .until(
                () -> {
                  for (int count = 0; count < 200; count++) {
                    String event = EventTable.createEvent("refusal", eventCount.getAndIncrement());
                    var _ = producer.send(new ProducerRecord<>(EventTable.TABLE, 0, null, event));
                  }
                  return cluster
                      .send(cluster.createRequest(0, "/metrics"))
                      .body()
                      .contains(REFUSAL_METRIC);
                });
      }
      cluster.awaitStatus(status -> status.required("event_count").asLong() >= eventCount.get());
      EventTable.assertCountedOnce(cluster, "refusal", eventCount.get());
    }
  }
}
