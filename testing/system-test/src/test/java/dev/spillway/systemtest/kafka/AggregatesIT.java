package dev.spillway.systemtest.kafka;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.LocalCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares distinct counts, percentiles, variances and ranks with what a producer was acknowledged.
 */
@SuppressWarnings("InlineFormatString") // The script is too long to read inside its call.
class AggregatesIT {
  private static final String TABLE =
      "CREATE TABLE visits (page INT, visitor BIGINT, dwell INT, arrival AS PROCTIME());";
  private static final String VIEW =
      """
      CREATE VIEW %s AS SELECT page,
        COUNT(DISTINCT visitor) AS visitor_count,
        COUNT(DISTINCT CAST(visitor AS STRING), dwell) FILTER (WHERE dwell < 100) AS pair_count,
        APPROX_COUNT_DISTINCT(visitor) AS estimated_count,
        PERCENTILE(dwell, 0.5) AS median, APPROX_PERCENTILE(dwell, 0.5) AS estimated_median,
        STDDEV_POP(dwell) AS deviation,
        FIRST_VALUE(visitor) AS first_visitor, LAST_VALUE(visitor) AS last_visitor,
        DENSE_RANK() OVER (PARTITION BY window_start, window_end ORDER BY page / 2) AS page_rank
      FROM TABLE(%s(TABLE visits, DESCRIPTOR(arrival), %s))
      GROUP BY window_start, window_end, page QUALIFY page_rank <= 2;
      """;
  private static final Map<String, String> INTERVALS_BY_WINDOW =
      Map.of(
          "TUMBLE", "INTERVAL '2' SECOND",
          "HOP", "INTERVAL '0.5' SECOND, INTERVAL '2' SECOND",
          "CUMULATE", "INTERVAL '0.5' SECOND, INTERVAL '1' HOUR");

  private static final int PAGE_COUNT = 6;

  /** Pages 0 and 1 tie for the first rank, and pages 2 and 3 for the second. */
  private static final int RANKED_PAGE_COUNT = 4;

  private static final int ROUND_COUNT = 12;
  private static final int ROUND_VISIT_COUNT = 5_000;

  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir Path directory;

  private record Visit(int page, long visitor, int dwell, Future<RecordMetadata> answer) {
    RecordMetadata getPosition() {
      return answer.resultNow();
    }
  }

  @Test
  void rowsMatchTheAcknowledgedEventsAcrossANodeFailure() throws Exception {
    StringBuilder script = new StringBuilder(TABLE);
    INTERVALS_BY_WINDOW.forEach(
        (window, intervals) ->
            script.append(VIEW.formatted(getViewName(window), window, intervals)));
    try (LocalCluster cluster = LocalCluster.builder(directory).withSql(script.toString()).start();
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                new StringSerializer(),
                new StringSerializer())) {
      List<Visit> visits = new ArrayList<>();
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (int index = 0; index < ROUND_VISIT_COUNT; index++) {
          visits.add(sendVisit(producer));
        }
        if (round == ROUND_COUNT / 2) {
          cluster.getNode(0).kill();
        }
        producer.flush();
      }
      visits.sort(
          Comparator.comparing(
              Visit::getPosition,
              Comparator.comparingLong(RecordMetadata::timestamp)
                  .thenComparingInt(RecordMetadata::partition)
                  .thenComparingLong(RecordMetadata::offset)));

      for (String window : INTERVALS_BY_WINDOW.keySet()) {
        long lastMillis = visits.getLast().getPosition().timestamp();
        JsonNode windows =
            await()
                .atMost(LocalCluster.TIMEOUT)
                .until(
                    () -> cluster.getAllWindows(1, getViewName(window)),
                    page -> getMillis(page, "published_to") > lastMillis)
                .path("windows");
        assertThat(windows).anyMatch(published -> !published.path("rows").isEmpty());
        windows.forEach(published -> assertWindow(published, visits));
      }
    }
  }

  private static String getViewName(String window) {
    return "by_" + window.toLowerCase(Locale.ROOT);
  }

  private Visit sendVisit(KafkaProducer<String, String> producer) {
    int page = random.nextInt(1 + random.nextInt(PAGE_COUNT));
    long visitor = random.nextLong(20_000);
    int dwell = random.nextInt(1, 5_000);
    String event = "{\"page\":%d,\"visitor\":%d,\"dwell\":%d}".formatted(page, visitor, dwell);
    // The key spreads the visits of one page over all partitions.
    var record = new ProducerRecord<>("visits", Long.toString(visitor), event);
    return new Visit(page, visitor, dwell, producer.send(record));
  }

  private static long getMillis(JsonNode object, String member) {
    return Instant.parse(object.get(member).asText()).toEpochMilli();
  }

  private static void assertWindow(JsonNode window, List<Visit> allVisits) {
    long startMillis = getMillis(window, "window_start");
    long endMillis = getMillis(window, "window_end");
    Map<Integer, List<Visit>> visitsByPage =
        allVisits.stream()
            .filter(visit -> visit.page < RANKED_PAGE_COUNT)
            .filter(visit -> visit.getPosition().timestamp() >= startMillis)
            .filter(visit -> visit.getPosition().timestamp() < endMillis)
            .collect(groupingBy(Visit::page));
    // A window with a few visits can lack a rank, which the next pages then take.
    List<JsonNode> rows =
        window
            .path("rows")
            .valueStream()
            .filter(
                row ->
                    visitsByPage.size() == RANKED_PAGE_COUNT
                        || row.get("page").asInt() < RANKED_PAGE_COUNT)
            .toList();

    assertThat(rows.stream().map(row -> row.get("page").asInt()))
        .containsExactlyInAnyOrderElementsOf(visitsByPage.keySet());
    rows.forEach(row -> assertRow(row, visitsByPage.get(row.get("page").asInt())));
  }

  private static void assertRow(JsonNode row, List<Visit> visits) {
    long visitorCount = visits.stream().map(Visit::visitor).distinct().count();
    long pairCount =
        visits.stream()
            .filter(visit -> visit.dwell < 100)
            .map(visit -> Map.entry(visit.visitor, visit.dwell))
            .distinct()
            .count();
    int[] dwells = visits.stream().mapToInt(Visit::dwell).sorted().toArray();
    double median = (dwells[(dwells.length - 1) / 2] + dwells[dwells.length / 2]) / 2.0;
    double mean = visits.stream().mapToInt(Visit::dwell).average().orElseThrow();
    double squareSum = visits.stream().mapToDouble(visit -> Math.pow(visit.dwell - mean, 2)).sum();

    assertThat(row.get("visitor_count").asLong()).isEqualTo(visitorCount);
    assertThat(row.get("pair_count").asLong()).isEqualTo(pairCount);
    assertThat(row.get("estimated_count").asLong())
        .isCloseTo(visitorCount, within(2 + visitorCount / 20));
    assertThat(row.get("median").asDouble()).isEqualTo(median);
    assertThat(row.get("estimated_median").asDouble()).isCloseTo(median, within(0.008 * median));
    assertThat(row.get("deviation").asDouble())
        .isCloseTo(Math.sqrt(squareSum / visits.size()), within(1e-6));
    assertThat(row.get("first_visitor").asLong()).isEqualTo(visits.getFirst().visitor);
    assertThat(row.get("last_visitor").asLong()).isEqualTo(visits.getLast().visitor);
  }
}
