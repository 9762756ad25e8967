package dev.spillway.systemtest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A table of events with distinct ids, and a view that shows how often each was counted. */
final class EventTable {
  static final String TABLE = "events";
  static final String VIEW = "event_counts";

  private static final ObjectMapper JSON = new ObjectMapper();

  private EventTable() {}

  static LocalCluster.Builder defineCluster(Path directory) throws IOException {
    return LocalCluster.builder(directory).withSql(createSql()).withOptions("--max-workers", "0");
  }

  static String createSql() {
    return """
      CREATE TABLE events (run STRING, id INT, arrival AS PROCTIME());
      CREATE VIEW event_counts AS SELECT window_start, run, id, COUNT(*) AS event_count
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, run, id;
      """;
  }

  static String createEvent(String run, int id) {
    return "{\"run\":\"" + run + "\",\"id\":" + id + "}";
  }

  static List<String> createEvents(String run, int count) {
    return IntStream.range(0, count).mapToObj(id -> createEvent(run, id)).toList();
  }

  static KafkaProducer<String, String> createProducer(String brokers, Map<String, ?> settings) {
    Map<String, Object> config = new HashMap<>(settings);
    config.put("bootstrap.servers", brokers);
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }

  static KafkaConsumer<String, String> createConsumer(String brokers, Map<String, ?> settings) {
    Map<String, Object> config = new HashMap<>(settings);
    config.put("bootstrap.servers", brokers);
    config.put("auto.offset.reset", "earliest");
    config.put("fetch.max.wait.ms", 50);
    return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  /** Asserts that the view counts the ids of {@code run} below {@code count} once, and no other. */
  static void assertCountedOnce(LocalCluster cluster, String run, int count) {
    assertIds(readView(cluster), run, count);
  }

  /** Returns the rows of every event that was acknowledged before this call. */
  static List<JsonNode> readView(LocalCluster cluster) {
    long rowCount = sumMember(readReceipts(cluster), "row_count");
    return readRows(cluster, VIEW, rows -> rows.size() >= rowCount);
  }

  static void assertIds(List<JsonNode> rows, String run, int count) {
    List<JsonNode> rowsOfRun =
        rows.stream().filter(r -> r.path("run").asText().equals(run)).toList();
    assertThat(sumMember(rowsOfRun, "event_count")).as("events counted").isEqualTo(count);
    assertThat(rowsOfRun.stream().map(row -> row.path("id").asInt()).sorted().toList())
        .isEqualTo(IntStream.range(0, count).boxed().toList());
  }

  /** Returns the view's receipts, up to a window that ends after this call. */
  static List<JsonNode> readReceipts(LocalCluster cluster) {
    Instant now = Instant.now();
    Predicate<JsonNode> isLater =
        row -> Instant.parse(row.path("window_end").asText()).isAfter(now);
    return readRows(cluster, "window_receipts", rows -> rows.stream().anyMatch(isLater));
  }

  static long sumMember(List<JsonNode> rows, String member) {
    return rows.stream().mapToLong(row -> row.required(member).asLong()).sum();
  }

  /** Reads a stream from its start until the rows meet {@code isComplete}. */
  static List<JsonNode> readRows(
      LocalCluster cluster, String stream, Predicate<List<JsonNode>> isComplete) {
    try (var consumer = createConsumer(cluster.getBootstrapServers(), Map.of())) {
      consumer.assign(
          consumer.partitionsFor(stream).stream()
              .map(info -> new TopicPartition(stream, info.partition()))
              .toList());
      return pollRows(consumer, isComplete);
    }
  }

  static List<JsonNode> pollRows(
      KafkaConsumer<String, String> consumer, Predicate<List<JsonNode>> isComplete) {
    Instant deadline = Instant.now().plus(LocalCluster.TIMEOUT);
    List<JsonNode> rows = new ArrayList<>();
    while (!isComplete.test(rows)) {
      assertThat(Instant.now()).as("time after %d rows", rows.size()).isBefore(deadline);
      consumer.poll(Duration.ofMillis(100)).forEach(row -> rows.add(parseRow(row.value())));
    }
    return rows;
  }

  static JsonNode parseRow(String text) {
    try {
      return JSON.readTree(text);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
