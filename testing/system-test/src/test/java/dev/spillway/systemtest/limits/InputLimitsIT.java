package dev.spillway.systemtest.limits;

import static dev.spillway.systemtest.limits.MinimumHeapNode.assertRefusal;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineQuery;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineTable;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineView;
import static dev.spillway.systemtest.limits.MinimumHeapNode.getArrivalTime;
import static dev.spillway.systemtest.limits.MinimumHeapNode.joinTexts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.Zstd;
import dev.spillway.systemtest.FrameSocket;
import dev.spillway.systemtest.TestCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each limit on events and batches: an exact result at the limit, and a refusal past it. */
class InputLimitsIT {
  private static final int MEBIBYTE = 1 << 20;

  @TempDir private Path directory;
  private MinimumHeapNode node;

  @BeforeEach
  void startNode() throws IOException {
    node = new MinimumHeapNode(directory);
    node.deployScript(
        defineTable("input", "content STRING")
            + "ALTER TABLE input SET ('delivery' = 'at-least-once');"
            + defineView(
                "totals",
                defineQuery(
                    "input", "COUNT(*) AS event_count, SUM(CHAR_LENGTH(content)) AS total", "")));
  }

  @AfterEach
  void stopNode() throws IOException {
    node.close();
  }

  @Test
  void httpBodyAndEventSize() throws IOException {
    String body = (createEvent(MEBIBYTE - 1) + "\n").repeat(16);
    assertRefusal(sendCompressed(body + "{}"), 413, "too_large");
    assertTotals(getArrivalTime(sendCompressed(body)), 16, MEBIBYTE - 1);
    assertTotals(getArrivalTime(node.sendEvents("input", body)), 16, MEBIBYTE - 1);

    assertRefusal(node.sendEvents("input", createEvent(8 * MEBIBYTE + 1)), 413, "too_large");
    assertTotals(
        getArrivalTime(node.sendEvents("input", createEvent(8 * MEBIBYTE))), 1, 8 * MEBIBYTE);
  }

  @Test
  void httpEventCount() throws IOException {
    String line = createEvent(15) + "\n";
    assertRefusal(node.sendEvents("input", line.repeat(1_000_001)), 413, "too_large");
    assertTotals(getArrivalTime(node.sendEvents("input", line.repeat(1_000_000))), 1_000_000, 15);
  }

  @Test
  void eventNesting() throws IOException {
    String events =
        joinTexts(2, "\n", extra -> "{\"a\":".repeat(128 + extra) + 1 + "}".repeat(128 + extra));

    JsonNode window = node.awaitWindow("totals", getArrivalTime(node.sendEvents("input", events)));

    assertThat(window.findValuesAsText("event_count")).containsExactly("1");
    assertThat(window.path("dead_letter_count").asInt()).isOne();
  }

  @Test
  void kafkaBatchSize() throws IOException {
    int eventBytes = MEBIBYTE - 32;
    assertTooLarge(sendBatch(Compression.NONE, 17, eventBytes));
    assertTotals(sendBatch(Compression.NONE, 16, eventBytes), 16, eventBytes);

    Compression zstd = Compression.zstd().build();
    assertTooLarge(sendBatch(zstd, 65, eventBytes));
    assertTotals(sendBatch(zstd, 64, eventBytes), 64, eventBytes);
    assertTotals(sendBatch(zstd, 1, 64 * MEBIBYTE - 32), 1, 64 * MEBIBYTE - 32);
  }

  @Test
  void kafkaRecordCount() throws IOException {
    Compression zstd = Compression.zstd().build();
    assertThat(Errors.forCode(sendBatch(zstd, 1_000_001, 15).errorCode()))
        .isIn(Errors.MESSAGE_TOO_LARGE, Errors.INVALID_RECORD);
    assertTotals(sendBatch(zstd, 1_000_000, 15), 1_000_000, 15);
  }

  private static String createEvent(int byteCount) {
    return "{\"content\":\"" + "x".repeat(getContentLength(byteCount)) + "\"}";
  }

  private static int getContentLength(int eventBytes) {
    return eventBytes - "{\"content\":\"\"}".length();
  }

  private HttpResponse<String> sendCompressed(String body) {
    return node.getCluster()
        .sendWithRetries(
            node.createEventRequest("input", Zstd.compress(body.getBytes(UTF_8)))
                .header("Content-Encoding", "zstd"));
  }

  private PartitionProduceResponse sendBatch(
      Compression compression, int recordCount, int eventBytes) throws IOException {
    var record = new SimpleRecord(0, createEvent(eventBytes).getBytes(UTF_8));
    SimpleRecord[] records =
        Stream.generate(() -> record).limit(recordCount).toArray(SimpleRecord[]::new);
    var partition =
        new ProduceRequestData.PartitionProduceData()
            .setRecords(MemoryRecords.withRecords(compression, records));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(90_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName("input")
                .setPartitionData(List.of(partition)));
    var header = new RequestHeader(ApiKeys.PRODUCE, (short) 9, "test", 0);
    try (var socket = FrameSocket.connect(node.getCluster().getKafkaPort(0))) {
      return await("an outcome that is not retriable")
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  ((ProduceResponseData) socket.exchange(header, request))
                      .responses()
                      .iterator()
                      .next()
                      .partitionResponses()
                      .getFirst(),
              response ->
                  !(Errors.forCode(response.errorCode()).exception()
                      instanceof RetriableException));
    }
  }

  private static void assertTooLarge(PartitionProduceResponse response) {
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  private void assertTotals(PartitionProduceResponse response, int eventCount, int eventBytes) {
    assertThat(Errors.forCode(response.errorCode())).as("%s", response).isEqualTo(Errors.NONE);
    assertTotals(Instant.ofEpochMilli(response.logAppendTimeMs()), eventCount, eventBytes);
  }

  private void assertTotals(Instant arrivalTime, int eventCount, int eventBytes) {
    JsonNode row = node.awaitWindow("totals", arrivalTime).path("rows").path(0);
    assertThat(row.path("event_count").asInt()).isEqualTo(eventCount);
    assertThat(row.path("total").asLong())
        .isEqualTo((long) eventCount * getContentLength(eventBytes));
  }
}
