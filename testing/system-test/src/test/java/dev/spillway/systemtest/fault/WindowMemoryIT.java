package dev.spillway.systemtest.fault;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.systemtest.UdfJar;
import java.io.IOException;
import java.math.BigInteger;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers send more window state than fits a node's 384 MiB heap. All of it is published. */
@SuppressWarnings("InlineFormatString") // The scripts are too long to read inside their calls.
class WindowMemoryIT {
  private static final String VIEW = "by_content";
  private static final String SCRIPT =
      """
      CREATE TABLE documents (id INT, content STRING, arrival AS PROCTIME());
      CREATE FUNCTION create_key AS 'dev.spillway.systemtest.fault.LongKeyFunction.createKey';
      CREATE VIEW by_content AS SELECT window_start, id, %2$s AS long_key, COUNT(*) AS copy_count
      FROM TABLE(TUMBLE(TABLE documents, DESCRIPTOR(arrival), INTERVAL '%1$d' SECOND))
      GROUP BY window_start, window_end, id, %2$s %3$s;
      """;
  private static final String MINUTE_VIEW =
      """
      CREATE VIEW by_minute AS SELECT window_start, id, content, COUNT(*) AS copy_count
      FROM TABLE(TUMBLE(TABLE documents, DESCRIPTOR(arrival), INTERVAL '1' MINUTE))
      GROUP BY window_start, window_end, id, content
      """;
  private static final String TOP_K_SCRIPT =
      """
      CREATE TABLE documents (id INT, content STRING, arrival AS PROCTIME());
      CREATE VIEW by_content AS SELECT * FROM (
        SELECT *, ROW_NUMBER() OVER (
          PARTITION BY window_start, window_end, id ORDER BY sum_0 DESC) AS row_rank
        FROM (
          SELECT window_start, window_end, id, content, %s
          FROM TABLE(TUMBLE(TABLE documents, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
          GROUP BY window_start, window_end, id, content))
      WHERE row_rank <= 2;
      """;
  private static final String FAILING_VIEW =
      """
      CREATE VIEW failing_%1$d AS SELECT window_start, SUM(%1$d / id) AS total
      FROM TABLE(TUMBLE(TABLE documents, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end;
      """;
  private static final String MAXIMUM_VIEW =
      """
      CREATE VIEW maximum_%1$d AS SELECT window_start, CHAR_LENGTH(MAX(content)) AS content_length
      FROM TABLE(TUMBLE(TABLE documents, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      WHERE id <> %1$d + 1 GROUP BY window_start, window_end;
      """;
  private static final String SPILLED_BYTES = "spillway_merge_spilled_bytes_total";
  private static final int BATCH_BYTES = 16 << 10;

  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir Path directory;
  private FaultRun run;
  private KafkaProducer<String, String> producer;

  @AfterEach
  void stopCluster() throws IOException {
    try (var _ = run) {
      if (producer != null) {
        producer.close(Duration.ZERO);
      }
    }
  }

  @ParameterizedTest(name = "{0} keys with {1} repeated and {2} random bytes")
  @CsvSource({"15000, 0, 7500", "40000, 10000, 0"})
  void longKeysAreSpilledInsteadOfExhaustingTheHeap(
      int recordCount, int repeatedLength, int randomLength) throws Exception {
    // A slow machine may not fill a window of 2 s, so a longer one holds the keys too.
    startCluster(SCRIPT.formatted(2, "content", "") + MINUTE_VIEW, BATCH_BYTES);

    sendDocuments(recordCount, () -> "x".repeat(repeatedLength) + createRandomText(randomLength));

    awaitRows(recordCount);
    run.awaitValue("spilled state", () -> readMetric(SPILLED_BYTES), byteCount -> byteCount > 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"LPAD(content, 20000, 'padding-padding-')", "LEFT(create_key(id), 20000)"})
  void computedKeysMayBeFarLongerThanTheirEvents(String key) throws Exception {
    startCluster(SCRIPT.formatted(1, key, ""), BATCH_BYTES);
    sendDocuments(8000, () -> "");

    awaitRows(8000);
  }

  @Test
  void longIntermediateValuesAreComputedForFewGroupsAtOnce() throws Exception {
    String having = "HAVING STARTSWITH(RPAD(content, 1000000, content), content)";
    startCluster(SCRIPT.formatted(2, "content", having), BATCH_BYTES);
    sendDocuments(1200, () -> "x".repeat(1000));

    awaitRows(1200);
  }

  @Test
  void aKafkaBatchMayHaveMoreStateThanTheMemoryLimit() throws Exception {
    startCluster(SCRIPT.formatted(1, "content", ", REVERSE(content), LOWER(content)"), 30 << 20);
    sendDocuments(600, () -> "x".repeat(100_000));

    awaitRows(600);
  }

  @Test
  void anHttpRequestMayHaveMoreStateThanTheHeap() throws Exception {
    startCluster(SCRIPT.formatted(1, "LEFT(create_key(id), 20000)", ""), BATCH_BYTES);

    assertThat(postDocuments(20_000).statusCode()).isEqualTo(200);

    awaitRows(20_000);
    assertThat(readMetric("spillway_router_lost_executors_total")).isZero();
  }

  /** Each sum overflows a long, and the top-k keeps every group: about 450 MB. */
  @Test
  void theRowsOfATopKMayExceedTheHeap() throws Exception {
    String sums =
        IntStream.range(0, 20)
            .mapToObj(
                index -> "SUM(9223372036854775807 - id - %d) AS sum_%d".formatted(index, index))
            .collect(joining(", "));
    startCluster(TOP_K_SCRIPT.formatted(sums), BATCH_BYTES);
    int keyCount = 150_000;
    IntStream ids = IntStream.range(0, 2 * keyCount).map(index -> index / 2);

    assertThat(postEvents("test", ids.mapToObj(id -> "{\"id\":" + id + "}")).statusCode())
        .isEqualTo(200);

    try (KafkaConsumer<String, String> consumer = createConsumer()) {
      BitSet seenIds = new BitSet();
      run.awaitValue(
          "a row for each key",
          () -> {
            for (JsonNode row : pollRows(consumer)) {
              int id = row.path("id").asInt();
              assertThat(row.path("sum_19").bigIntegerValue())
                  .isEqualTo(BigInteger.valueOf(Long.MAX_VALUE - id - 19).shiftLeft(1));
              seenIds.set(id);
            }
            return seenIds.cardinality();
          },
          count -> count == keyCount);
    }
  }

  /** Each of 60 views rejects each of 20 events of 500 kB, which do not compress: 450 MB. */
  @Test
  void theDeadLettersOfOneRequestMayExceedTheHeap() throws Exception {
    String views =
        IntStream.range(0, 60).mapToObj(index -> FAILING_VIEW.formatted(index)).collect(joining());
    startCluster(SCRIPT.formatted(1, "content IS NULL", "") + views, BATCH_BYTES);
    Stream<String> events =
        Stream.generate(() -> "{\"id\":0,\"content\":\"" + createRandomText(375_000) + "\"}");

    assertThat(postEvents("test", events.limit(20)).statusCode()).isEqualTo(200);

    String path = "/v1/dead-letters?max_payload_length=0&limit=2000";
    JsonNode rows =
        run.awaitValue(
            "a dead letter for each event and view",
            () -> run.getCluster().getJson(0, path).path("rows"),
            current -> current.size() == 60 * 20);
    assertThat(rows.valueStream().map(row -> List.of(row.path("view"), row.path("offset"))))
        .doesNotHaveDuplicates();
    assertThat(readMetric(SPILLED_BYTES)).isPositive();
  }

  /** The groups of all views exceed the limit of one task, and those of each view do not. */
  @Test
  void aLargeEventCountsInEveryView() throws Exception {
    String views =
        IntStream.range(0, 12).mapToObj(index -> MAXIMUM_VIEW.formatted(index)).collect(joining());
    startCluster(SCRIPT.formatted(1, "content IS NULL", "") + views, BATCH_BYTES);
    String content = "x".repeat(7 << 20);

    assertThat(
            postEvents("test", Stream.of("{\"id\":0,\"content\":\"" + content + "\"}"))
                .statusCode())
        .isEqualTo(200);

    awaitRows(1);
    for (int index = 0; index < 12; index++) {
      String view = "maximum_" + index;
      run.awaitValue(
          "the row of " + view,
          () -> run.getCluster().getAllWindows(0, view).findValuesAsText("content_length"),
          lengths -> lengths.equals(List.of(String.valueOf(content.length()))));
    }
  }

  @Test
  void aReplacedViewTakesAnyBatchUntilItsWindowEnds() throws Exception {
    String script = SCRIPT.formatted(10, "LEFT(create_key(id), 20000)", "");
    startCluster(script, BATCH_BYTES);
    run.awaitValue(
        "enough of a window", () -> Instant.now().getEpochSecond() % 10, second -> second < 3);
    assertThat(postEvents("first", Stream.of("{\"id\":20000}")).statusCode()).isEqualTo(200);

    run.getCluster()
        .executeSql(
            0,
            script
                .substring(script.indexOf("CREATE VIEW"))
                .replace("CREATE", "CREATE OR REPLACE")
                .replace("20000", "1"));

    assertThat(postDocuments(20_000).statusCode()).isEqualTo(200);
    awaitRows(20_001);
  }

  @Test
  void aBatchOfShortKeysWithALongLimitIsPublished() throws Exception {
    startCluster(SCRIPT.formatted(1, "LEFT(REPLACE(content, 'a', 'b'), 20000)", ""), BATCH_BYTES);

    assertThat(postDocuments(100_000).statusCode()).isEqualTo(200);
    awaitRows(100_000);
  }

  /** Every lane of the recomputation holds every key. */
  @Test
  void aRestartedNodeRecomputesALongWindow() throws Exception {
    int windowSeconds = 12;
    startCluster(SCRIPT.formatted(windowSeconds, "content", ""), 2 << 20);
    long windowEnd =
        windowSeconds
            + run.awaitValue(
                "the start of a window",
                () -> Instant.now().getEpochSecond(),
                second -> second % windowSeconds == 0);
    String content = "x".repeat(100_000);
    int copyCount = 0;
    for (; copyCount == 0 || Instant.now().getEpochSecond() < windowEnd - 1; copyCount++) {
      sendDocuments(30, () -> content);
      producer.flush();
    }
    run.killNodes(List.of(0));
    run.startNodes(List.of(0));

    int expectedCount = 30 * copyCount;
    try (KafkaConsumer<String, String> consumer = createConsumer()) {
      AtomicInteger total = new AtomicInteger();
      run.awaitValue(
          "the count of every record",
          () ->
              total.addAndGet(
                  pollRows(consumer).stream()
                      .mapToInt(row -> row.path("copy_count").asInt())
                      .sum()),
          count -> count == expectedCount);
    }
  }

  private void startCluster(String script, int batchBytes) throws IOException {
    run = new FaultRun(directory, 1);
    run.getCluster().setSetting("sql.udf-jars", UdfJar.write(directory, LongKeyFunction.class));
    run.addSql(script);
    run.startSeeds();
    producer = createProducer(run.getCluster().getBootstrapServers(), batchBytes);
  }

  private void sendDocuments(int recordCount, Supplier<String> contents) {
    for (int id = 0; id < recordCount; id++) {
      var _ = sendDocument(id, contents.get());
      run.assertNoExit();
    }
  }

  private Future<?> sendDocument(int id, String content) {
    String event = "{\"id\":" + id + ",\"content\":\"" + content + "\"}";
    return producer.send(new ProducerRecord<>("documents", event));
  }

  private double readMetric(String name) throws Exception {
    String metrics = run.getCluster().send(run.getCluster().createRequest(0, "/metrics")).body();
    return metrics
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElseThrow();
  }

  private HttpResponse<String> postDocuments(int recordCount) throws Exception {
    return postEvents(
        "test", IntStream.range(0, recordCount).mapToObj(id -> "{\"id\":" + id + "}"));
  }

  private HttpResponse<String> postEvents(String producerId, Stream<String> events)
      throws Exception {
    String body = events.collect(joining("\n"));
    return run.getCluster()
        .sendWithRetries(
            run.getCluster()
                .createRequest(0, "/v1/tables/documents/events")
                .header("Producer-Id", producerId)
                .header("Producer-Sequence", "0")
                .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private String createRandomText(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static KafkaProducer<String, String> createProducer(String servers, int batchBytes) {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            servers,
            "compression.type",
            "zstd",
            "retry.backoff.max.ms",
            100,
            "batch.size",
            batchBytes),
        new StringSerializer(),
        new StringSerializer());
  }

  private KafkaConsumer<String, String> createConsumer() {
    var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                run.getCluster().getBootstrapServers(),
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                5000),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(
        consumer.partitionsFor(VIEW).stream()
            .map(info -> new TopicPartition(info.topic(), info.partition()))
            .toList());
    return consumer;
  }

  private void awaitRows(int recordCount) {
    try (KafkaConsumer<String, String> consumer = createConsumer()) {
      BitSet ids = new BitSet();
      run.awaitValue("a row for each key", () -> readRows(consumer, ids), n -> n == recordCount);
    }
  }

  /** Returns the number of ids seen so far. */
  private int readRows(KafkaConsumer<String, String> consumer, BitSet ids) throws Exception {
    assertThat(run.getCluster().getJson(0, "/v1/dead-letters").findValuesAsText("reason"))
        .isEmpty();
    for (JsonNode row : pollRows(consumer)) {
      int id = row.path("id").asInt();
      assertThat(ids.get(id)).as("id %d has an earlier row", id).isFalse();
      assertThat(row.path("copy_count").asInt()).isOne();
      ids.set(id);
    }
    return ids.cardinality();
  }

  private static List<JsonNode> pollRows(KafkaConsumer<String, String> consumer)
      throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    List<JsonNode> rows = new ArrayList<>();
    for (var record : consumer.poll(Duration.ofMillis(100))) {
      rows.add(mapper.readTree(record.value()));
    }
    return rows;
  }
}
