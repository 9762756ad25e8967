package dev.spillway.systemtest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a window that starts late, the aggregates read the window_start that the row has. */
class LateWindowStartIT {
  private static final String TABLE =
      """
      CREATE TABLE sales (sold_at TIMESTAMP(3), arrival AS PROCTIME(), WATERMARK FOR sold_at AS sold_at - INTERVAL '1' SECOND)
      WITH ('scan.watermark.idle-timeout' = '1h')""";
  private static final String VIEW =
      """
      CREATE VIEW %s AS SELECT window_start, MIN(window_start) AS min_start, MAX(window_start) AS max_start
      FROM TABLE(CUMULATE(TABLE %s, DESCRIPTOR(%s), INTERVAL '1' SECOND, INTERVAL '7' DAY))
      GROUP BY window_start, window_end;
      """;
  private static final String COUNTS =
      """
      (SELECT window_time, COUNT(*) FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, window_time)""";

  private final Instant firstEventTime = Instant.now().minusSeconds(3600);

  /** Constant while the views start, because a later time would postpone that by a minute. */
  private Instant eventTime = firstEventTime;

  @Test
  void aggregatesReadTheLateStart(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .withNodes(1)
                .withSql(TABLE)
                .withOptions("--max-workers", "0")
                .start();
        KafkaProducer<String, String> producer =
            EventTable.createProducer(cluster.getBootstrapServers(), Map.of())) {
      sendSale(producer);
      cluster.executeSql(
          0,
          VIEW.formatted("by_arrival", "sales", "arrival")
              + VIEW.formatted("derived", COUNTS, "window_time"));
      checkRows(cluster, producer, "by_arrival", 0);
      checkRows(cluster, producer, "derived", 0);
      // The cluster now knows the event time. Otherwise by_event would start a minute from now.
      cluster.executeSql(
          0,
          VIEW.formatted("by_event", "sales", "sold_at")
              + "CREATE VIEW reader AS SELECT * FROM by_arrival");
      checkRows(cluster, producer, "reader", 0);
      checkRows(cluster, producer, "by_event", 1);
    }
  }

  private void checkRows(
      LocalCluster cluster,
      KafkaProducer<String, String> producer,
      String view,
      int secondsPerSale) {
    List<JsonNode> rows =
        await()
            .atMost(LocalCluster.TIMEOUT)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(
                () -> {
                  eventTime = eventTime.plusSeconds(secondsPerSale);
                  sendSale(producer);
                  return cluster
                      .getAllWindows(0, view)
                      .path("windows")
                      .valueStream()
                      .flatMap(window -> window.path("rows").valueStream())
                      .toList();
                },
                received -> received.size() >= 3);

    for (JsonNode row : rows) {
      JsonNode start = row.path("window_start");
      assertThat(Instant.parse(start.asText())).as(view).isAfter(firstEventTime);
      assertThat(List.of(row.path("min_start"), row.path("max_start")))
          .as(view)
          .containsOnly(start);
    }
  }

  private void sendSale(KafkaProducer<String, String> producer) throws Exception {
    String event = "{\"sold_at\":\"%s\"}".formatted(eventTime);
    producer.send(new ProducerRecord<>("sales", event)).get();
  }
}
