package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A producer sends more distinct keys than fit the 384 MiB heap, under the default limits. */
class WindowMemoryIT {
  private static final String SCRIPT =
      """
      CREATE TABLE documents (id INT, content STRING, arrival AS PROCTIME());
      CREATE VIEW by_content AS SELECT window_start, id, content, COUNT(*) AS copy_count
      FROM TABLE(TUMBLE(TABLE documents, DESCRIPTOR(arrival), INTERVAL '2' SECOND))
      GROUP BY window_start, window_end, id, content;
      """;

  @TempDir Path directory;

  @ParameterizedTest(name = "{0} keys with {1} repeated and {2} random bytes")
  @CsvSource({"15000, 0, 7500", "40000, 10000, 0"})
  void longKeysAreRefusedInsteadOfExhaustingTheHeap(
      int recordCount, int repeatedLength, int randomLength) throws Exception {
    try (FaultRun run = new FaultRun(directory, 1)) {
      run.addSql(SCRIPT);
      run.startSeeds();
      String servers = run.getCluster().getBootstrapServers();
      KafkaProducer<String, String> producer = createProducer(servers);
      try {
        SplittableRandom random = new SplittableRandom(1);
        byte[] randomBytes = new byte[randomLength];
        for (int id = 0; id < recordCount; id++) {
          random.nextBytes(randomBytes);
          String content =
              "x".repeat(repeatedLength) + Base64.getEncoder().encodeToString(randomBytes);
          String event = "{\"id\":" + id + ",\"content\":\"" + content + "\"}";
          var _ = producer.send(new ProducerRecord<>("documents", event));
          run.assertNoExit();
        }
        awaitRows(run, servers, recordCount);
        assertThat(producer.metrics())
            .anySatisfy(
                (name, metric) -> {
                  assertThat(name.name()).isEqualTo("record-retry-total");
                  assertThat((double) metric.metricValue()).isPositive();
                });
      } finally {
        producer.close(Duration.ZERO);
      }
    }
  }

  private static KafkaProducer<String, String> createProducer(String servers) {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers", servers, "compression.type", "zstd", "retry.backoff.max.ms", 100),
        new StringSerializer(),
        new StringSerializer());
  }

  private static void awaitRows(FaultRun run, String servers, int recordCount) {
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                servers,
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                5000),
            new StringDeserializer(),
            new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor("by_content").stream()
              .map(info -> new TopicPartition(info.topic(), info.partition()))
              .toList();
      consumer.assign(partitions);
      BitSet ids = new BitSet();
      run.awaitValue("a row for each key", () -> readRows(consumer, ids), n -> n == recordCount);
    }
  }

  /** Returns the number of ids seen so far. */
  private static int readRows(KafkaConsumer<String, String> consumer, BitSet ids)
      throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    for (var record : consumer.poll(Duration.ofMillis(100))) {
      JsonNode row = mapper.readTree(record.value());
      int id = row.path("id").asInt();
      assertThat(ids.get(id)).as("id %d has an earlier row", id).isFalse();
      assertThat(row.path("copy_count").asInt()).isOne();
      ids.set(id);
    }
    return ids.cardinality();
  }
}
