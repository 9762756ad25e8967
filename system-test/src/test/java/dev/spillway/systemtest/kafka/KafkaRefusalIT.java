package dev.spillway.systemtest.kafka;

import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Admission control refuses pipelined batches, and their retries are counted once. */
class KafkaRefusalIT {
  private static final String REFUSAL_METRIC =
      "spillway_kafka_produced_batches_total{error=\"NOT_ENOUGH_REPLICAS\"}";

  @TempDir private Path directory;

  @Test
  void producerRetriesRefusedBatchesUntilTheyAreCounted() throws Exception {
    var eventCount = new AtomicInteger();
    try (LocalCluster cluster =
        EventTable.defineCluster(directory)
            .withSetting("limits.max-keys-per-window", 500)
            .start()) {
      try (var producer =
          EventTable.createProducer(cluster.getBootstrapServers(), Map.of("batch.size", 1024))) {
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
      EventTable.assertCountedOnce(cluster, "refusal", eventCount.get());
    }
  }
}
