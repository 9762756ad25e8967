package dev.spillway.server.http;

import static dev.spillway.server.http.ingest.Bodies.compressGzip;
import static dev.spillway.server.http.ingest.Bodies.decodeEvents;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.server.http.ingest.IngestApi;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IngestTest extends EndpointFixture {
  private static final String PATH = "/v1/tables/events/events";
  private static final String LINES = "{\"product\":1}\n{\"product\":2}\n";

  private HttpResponse<String> sendEvents(byte[] body, String encoding) throws Exception {
    return sendPost(PATH, body, "Idempotency-Key", "k", "Content-Encoding", encoding);
  }

  private HttpResponse<String> sendEvents(String body) throws Exception {
    return sendPost(PATH, body, "Idempotency-Key", "k");
  }

  private static List<String> decodeBatch(ProducerBatch appended) {
    return decodeEvents(appended.batch(), appended.recordCount());
  }

  @Test
  void acknowledgesWithCountAndArrivalTime() throws Exception {
    assertThat(sendEvents(LINES).body())
        .isEqualTo(
            "{\"event_count\":2,\"arrival_time\":\"2030-01-01T00:00:00.250Z\",\"base_offset\":5,\"duplicate\":false,\"retry_until\":\"2030-01-01T00:10:00.250Z\"}\n");
    assertThat(decodeBatch(node.appended.getFirst()))
        .containsExactly("{\"product\":1}", "{\"product\":2}");
    assertThat(node.appended.getFirst().key()).isEqualTo(ProducerKey.forIdempotencyKey("k"));
  }

  @Test
  void largeRequestBecomesOneBatch() throws Exception {
    List<String> events =
        IntStream.range(0, 200_000).mapToObj(i -> "{\"product\":" + i + "}").toList();
    parseSuccess(sendEvents(String.join("\n", events)));
    assertThat(decodeBatch(node.appended.getFirst())).isEqualTo(events);
  }

  @Test
  void digestCoversOnlyTheEvents() throws Exception {
    sendEvents(LINES);
    sendEvents("\uFEFF{\"product\":1}\r\n\r\n  {\"product\":2}");
    sendEvents("[{\"product\": 1},\n {\"product\": 2}]");
    sendEvents(compressGzip(LINES.getBytes(UTF_8)), "gzip");
    sendEvents(Zstd.compress(LINES.getBytes(UTF_8)), "ZSTD");
    long digest = node.appended.getFirst().digest();
    assertThat(node.appended).hasSize(5).allMatch(batch -> batch.digest() == digest);

    sendEvents("{\"product\":2}\n{\"product\":1}\n");
    sendEvents("{\"prod\nuct\":1}{\"product\":2}\n");
    assertThat(node.appended.subList(5, 7)).noneMatch(batch -> batch.digest() == digest);
  }

  @Test
  void malformedLineIsStoredWithItsNeighbors() throws Exception {
    parseSuccess(sendEvents("{\"product\":\nnot json\n{\"product\":2}"));
    parseSuccess(
        sendPost(PATH, "[1\n{}", "Idempotency-Key", "k", "Content-Type", "application/x-ndjson"));
    assertThat(decodeBatch(node.appended.get(0)))
        .containsExactly("{\"product\":", "not json", "{\"product\":2}");
    assertThat(decodeBatch(node.appended.get(1))).containsExactly("[1", "{}");
  }

  @Test
  void unreadableBodyStoresNothing() throws Exception {
    byte[] gzip = compressGzip(LINES.getBytes(UTF_8));
    byte[] zstd = Zstd.compress(LINES.getBytes(UTF_8));
    assertError(sendEvents("[{\"product\":1},\n{\"product\":}]"), 400, "invalid_body", "line 2");
    assertError(sendEvents(" \r\n"), 400, "invalid_request", "no events");
    assertError(sendEvents(LINES.getBytes(UTF_16), "identity"), 400, "invalid_body", "UTF-16");
    assertError(sendEvents(gzip, "identity"), 400, "invalid_body", "compressed");
    assertError(
        sendEvents(Arrays.copyOf(gzip, gzip.length - 9), "gzip"),
        400,
        "invalid_body",
        "nothing was stored");
    assertError(
        sendEvents(Arrays.copyOf(zstd, zstd.length - 3), "zstd"),
        400,
        "invalid_body",
        "nothing was stored");
    assertError(sendEvents(gzip, "br"), 415, "unsupported_encoding", "gzip or zstd");
    assertThat(node.appended).isEmpty();
  }

  @Test
  void oversizedInputIsRejected() throws Exception {
    byte[] blankLines = "\n".repeat(IngestApi.MAX_BODY_BYTES + 1).getBytes(UTF_8);
    assertError(sendEvents(blankLines, "identity"), 413, "too_large", "16777216");
    assertError(sendEvents(compressGzip(blankLines), "gzip"), 413, "too_large", "decompressed");
    assertError(sendEvents(Zstd.compress(blankLines), "zstd"), 413, "too_large", "decompressed");
    assertError(sendEvents("{}\n".repeat(1_000_001)), 413, "too_large", "1000000 events");
    assertError(sendEvents("{}\n" + "x".repeat(9 << 20)), 413, "too_large", "line 2");
    assertError(sendEvents("[".repeat(5000)), 400, "invalid_body", "nesting depth");
    assertThat(node.appended).isEmpty();
  }

  @Test
  void retryIdentityIsRequiredUnlessAtLeastOnce() throws Exception {
    assertError(sendPost(PATH, LINES), 400, "idempotency_required", "Idempotency-Key");
    assertError(sendPost(PATH, LINES, "Producer-Id", "p"), 400, "invalid_request", "together");
    assertError(
        sendPost(PATH, LINES, "Producer-Id", "p", "Producer-Sequence", "2147483648"),
        400,
        "invalid_request",
        "Producer-Sequence");
    parseSuccess(sendPost(PATH, LINES, "Producer-Id", "p", "Producer-Sequence", "7"));
    parseSuccess(sendPost("/v1/tables/logs/events", LINES));
    assertThat(node.appended)
        .extracting(ProducerBatch::key)
        .containsExactly(ProducerKey.forSequence("p", 7), ProducerKey.ANONYMOUS);
  }

  @ParameterizedTest
  @CsvSource({
    "REFUSED, 429, overloaded, true",
    "UNAVAILABLE, 503, unavailable, true",
    "CONFLICT, 409, content_mismatch, false",
    "SEQUENCE_GAP, 409, sequence_gap, false",
    "PAST_SEQUENCE, 409, sequence_too_old, false",
    "EXPIRED_KEY, 409, key_expired, false",
    "UNKNOWN_TABLE, 404, unknown_table, false"
  })
  void outcomeSelectsTheStatus(
      AppendResult.Status outcome, int status, String code, boolean isRetriable) throws Exception {
    node.outcome = CompletableFuture.completedFuture(AppendResult.reject(outcome, "the cause"));
    HttpResponse<String> response = sendEvents(LINES);
    assertError(response, status, code, "the cause");
    assertThat(response.headers().firstValue("Retry-After").isPresent()).isEqualTo(isRetriable);
  }

  @Test
  void unknownOutcomeStatesHowLongARetryIsRecognized() throws Exception {
    node.outcome =
        CompletableFuture.completedFuture(AppendResult.reject(AppendResult.Status.UNAVAILABLE, ""));
    assertThat(sendEvents(LINES).body()).contains("\"retry_until\":\"2030-01-01T00:10:00Z\"");
  }

  @Test
  void retryAfterStatesHowLongARefusalLasts() throws Exception {
    node.outcome = CompletableFuture.completedFuture(AppendResult.refuseFor(412_300, "the cause"));
    assertThat(sendEvents(LINES).headers().firstValue("Retry-After")).contains("413");
  }

  @Test
  void unknownTableIsNotReportedFromAStaleCatalog() throws Exception {
    assertError(sendPost("/v1/tables/event/events", LINES), 404, "unknown_table", "events, logs");
    node.isServing = false;
    assertError(sendPost("/v1/tables/event/events", LINES), 503, "unavailable", "node 4");
  }
}
