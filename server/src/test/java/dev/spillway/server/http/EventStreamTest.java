package dev.spillway.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.http.protocol.HttpLimits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventStreamTest extends EndpointFixture {
  private static final String PATH = "/v1/views/sales/stream";
  private static final String DEAD_LETTERS = "/v1/views/dead_letters/stream";
  private static final String RAW_REQUEST = "GET " + PATH + " HTTP/1.0\r\n\r\n";

  private static final class Subscriber {
    private final BufferedReader reader;
    private String lastEventId;

    /** Returns once the stream has stated its position. */
    Subscriber(InputStream stream) throws IOException {
      reader = new BufferedReader(new InputStreamReader(stream, UTF_8));
      lastEventId = readField("id: ");
    }

    JsonNode readEvent() throws IOException {
      lastEventId = readField("id: ");
      return JSON.readTree(readField("data: "));
    }

    String readFinalError() throws IOException {
      assertThat(readField("event: ")).isEqualTo("error");
      String code = JSON.readTree(readField("data: ")).path("error").asText();
      assertThat(reader.lines()).containsExactly("");
      return code;
    }

    private String readField(String prefix) throws IOException {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (line.startsWith(prefix)) {
          return line.substring(prefix.length());
        }
      }
      throw new AssertionError("the stream ended before a line with " + prefix);
    }
  }

  private Subscriber subscribe(String path, String... headers) throws Exception {
    return new Subscriber(
        client
            .send(createRequest(path, headers).build(), HttpResponse.BodyHandlers.ofInputStream())
            .body());
  }

  private void dropView() {
    node.executeSql("DROP VIEW sales", Precondition.NONE).join();
    node.results.dropView();
  }

  private static List<String> createRows(int count, int revenue) {
    return IntStream.range(0, count)
        .mapToObj(i -> "{\"product\":" + i + ",\"country\":\"US\",\"revenue\":" + revenue + "}")
        .toList();
  }

  private static void assertRows(JsonNode window, int count, int revenue) {
    assertThat(window.path("rows").toString())
        .isEqualTo("[" + String.join(",", createRows(count, revenue)) + "]");
  }

  @Test
  void sendsEachNewWindowIncludingEmptyOnes() throws Exception {
    node.results.publishWindow(createRows(1, 0));
    Subscriber subscriber = subscribe(PATH);
    for (int rowCount : List.of(3, 0, 20_000)) {
      node.results.publishWindow(createRows(rowCount, 1));
      assertRows(subscriber.readEvent(), rowCount, 1);
    }
  }

  @Test
  void resumesAfterTheLastEventEvenBeforeTheFirst() throws Exception {
    Subscriber first = subscribe(PATH);
    String initialId = first.lastEventId;
    IntStream.range(0, 100).forEach(i -> node.results.publishWindow(createRows(2, i)));
    first.readEvent();

    assertRows(subscribe(PATH, "Last-Event-ID", initialId).readEvent(), 2, 0);
    Subscriber resumed = subscribe(PATH + "?from=earliest", "Last-Event-ID", first.lastEventId);
    for (int i = 1; i < 100; i++) {
      assertRows(resumed.readEvent(), 2, i);
    }
  }

  @Test
  void positionAheadOfThisNodeWaitsForIt() throws Exception {
    Subscriber subscriber =
        subscribe(PATH + "?key.product=0&from=" + (FakeResults.ORIGIN_MILLIS + 2500));
    IntStream.range(0, 3).forEach(i -> node.results.publishWindow(createRows(5, i)));
    assertRows(subscriber.readEvent(), 1, 2);
  }

  @Test
  void unusablePositionIsAnError() throws Exception {
    String initialId = subscribe(PATH).lastEventId;
    IntStream.range(0, 3).forEach(i -> node.results.publishWindow(createRows(1, i)));
    node.results.expireWindows(2);
    assertError(sendGet(PATH, "Last-Event-ID", initialId), 410, "expired", "2030-01-01T00:00:02Z");
    assertError(
        sendGet(PATH, "Last-Event-ID", "9" + initialId), 410, "view_dropped", "another view");
    assertError(sendGet(PATH, "Last-Event-ID", "17"), 400, "invalid_request", "'17'");
    assertRows(subscribe(PATH + "?from=earliest").readEvent(), 1, 2);
  }

  @Test
  void gapInAnOpenStreamEndsItWithAnError() throws Exception {
    Subscriber subscriber = subscribe(PATH);
    synchronized (node.results) {
      IntStream.range(0, 3).forEach(i -> node.results.publishWindow(createRows(1, i)));
      node.results.expireWindows(1);
    }
    assertThat(subscriber.readFinalError()).isEqualTo("expired");
  }

  @Test
  void windowThatExpiresWhileItIsReadIsNotReportedAsADrop() throws Exception {
    node.results.publishWindow(createRows(1, 0));
    node.results.expireRowsAfterListing();
    assertThat(subscribe(PATH + "?from=" + FakeResults.ORIGIN_MILLIS).readFinalError())
        .isEqualTo("expired");
    assertError(sendGet("/v1/views/sales/windows"), 410, "expired", "no longer retained");
  }

  @Test
  void streamFromEarliestPassesAWindowThatExpiresAfterItsListing() throws Exception {
    IntStream.range(0, 2).forEach(i -> node.results.publishWindow(createRows(1, i)));
    node.results.expireAtRead(0);

    assertRows(subscribe(PATH + "?from=earliest").readEvent(), 1, 1);
  }

  @Test
  void pageStartsAfterAWindowThatExpiresAfterItsListing() throws Exception {
    IntStream.range(0, 2).forEach(i -> node.results.publishWindow(createRows(1, i)));
    node.results.expireAtRead(0);

    JsonNode page = getJson("/v1/views/sales/windows");

    assertThat(page.findValuesAsText("revenue")).containsExactly("1");
    assertThat(page.path("retained_from").asText()).isEqualTo("2030-01-01T00:00:01Z");
  }

  @Test
  void pageEndsBeforeALaterWindowThatExpiresAfterItsListing() throws Exception {
    IntStream.range(0, 3).forEach(i -> node.results.publishWindow(createRows(1, i)));
    node.results.expireAtRead(1);

    JsonNode page = getJson("/v1/views/sales/windows");

    assertThat(page.findValuesAsText("revenue")).containsExactly("0");
    assertThat(page.path("next_from").asText()).isEqualTo("2030-01-01T00:00:01Z");
  }

  @Test
  void limitSelectsByRankAfterAReplacement() throws Exception {
    node.partitionCount = 3;
    Subscriber subscriber = subscribe(PATH + "?limit=2");

    node.executeSql(
            """
            CREATE OR REPLACE VIEW sales AS
            SELECT product, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY product) AS n
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end, product QUALIFY n <= 10""",
            Precondition.NONE)
        .join();
    node.results.publishWindow(Stream.of(3, 1, 4, 2).map("{\"n\":%d}"::formatted).toList());

    assertThat(subscriber.readEvent().findValuesAsText("n")).containsExactly("1", "2");
  }

  @Test
  void droppedViewEndsTheStream() throws Exception {
    Subscriber subscriber = subscribe(PATH);
    dropView();
    assertThat(subscriber.readFinalError()).isEqualTo("view_dropped");
  }

  @Test
  void isolatedNodeEndsTheStream() throws Exception {
    Subscriber subscriber = subscribe(PATH);
    node.isServing = false;
    assertThat(subscriber.readFinalError()).isEqualTo("unavailable");
  }

  @Test
  void subscribersShareOneEncodingOfAWindow() throws Exception {
    List<Subscriber> subscribers = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      subscribers.add(subscribe(PATH + "?key.product=" + i));
    }
    node.results.publishWindow(createRows(1000, 1));
    for (int i = 0; i < 30; i++) {
      assertThat(subscribers.get(i).readEvent().findValuesAsText("product"))
          .containsExactly("" + i);
    }
    assertThat(node.results.getReadCount()).isEqualTo(1);
  }

  @Test
  void stalledSubscriberBlocksNobodyAndContinuesInAnEvictedWindow() throws Exception {
    restartEndpoint(SETTINGS.withWindowCacheBytes(4 << 20), TokenSecurity.OPEN);
    try (Socket socket = sendRaw(RAW_REQUEST)) {
      Subscriber stalled = new Subscriber(socket.getInputStream());
      Subscriber healthy = subscribe(PATH);
      for (int i = 0; i < 10; i++) {
        node.results.publishWindow(createRows(30_000, i));
        assertRows(healthy.readEvent(), 30_000, i);
      }
      assertThat(getMetric("spillway_http_window_cache_bytes")).isLessThanOrEqualTo(4 << 20);
      int pageCount = 10 * 3;
      assertThat(node.results.getReadCount()).isEqualTo(pageCount);
      for (int i = 0; i < 10; i++) {
        assertRows(stalled.readEvent(), 30_000, i);
      }
      assertThat(node.results.getReadCount()).isGreaterThan(pageCount);
    }
  }

  @Test
  void subscriberThatStaysStalledIsDisconnected() throws Exception {
    restartEndpoint(
        SETTINGS.withLimits(new HttpLimits(10, 10, 1 << 20, 1 << 20, Duration.ofMillis(500))),
        TokenSecurity.OPEN);
    try (Socket socket = sendRaw(RAW_REQUEST)) {
      assertThat(new Subscriber(socket.getInputStream()).lastEventId).isNotEmpty();
      node.results.publishWindow(createRows(50_000, 1));
      await().until(() -> getMetric("spillway_http_stalled_clients_total") == 1);
      assertThat(getMetric("spillway_http_subscribers")).isZero();
    }
  }

  @Test
  void readerPastTheLimitIsRefusedUntilAnotherEnds() throws Exception {
    restartEndpoint(
        SETTINGS.withLimits(new HttpLimits(10, 1, 1 << 20, 1 << 20, Duration.ofMinutes(1))),
        TokenSecurity.OPEN);
    node.results.publishWindow(createRows(50_000, 1));
    try (Socket socket = sendRaw("GET /v1/views/sales/windows HTTP/1.0\r\n\r\n")) {
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      assertError(sendGet("/v1/receipts"), 429, "overloaded", "limit of 1 concurrent readers");
    }
    await().until(() -> sendGet("/v1/receipts").statusCode() == 200);
  }

  @Test
  void streamsLeaveAConnectionForOtherRequests() throws Exception {
    List<Subscriber> subscribers = fillStreamLimit();
    assertThat(sendGet("/v1/receipts").statusCode()).isEqualTo(200);
    assertError(sendGet(PATH), 429, "overloaded", "limit of 63 event streams");
    dropView();
    assertThat(subscribers.getFirst().readFinalError()).isEqualTo("view_dropped");
  }

  private List<Subscriber> fillStreamLimit() throws Exception {
    restartEndpoint(SETTINGS.withMaxConnections(64), TokenSecurity.OPEN);
    List<Subscriber> subscribers = new ArrayList<>();
    for (int i = 0; i < 63; i++) {
      subscribers.add(subscribe(PATH + "?key.product=" + i));
    }
    return subscribers;
  }

  @Test
  void keyedSubscribersGetEachWindowOnceWheneverTheyJoin() throws Exception {
    Subscriber first = subscribe(PATH + "?key.product=0");
    String initialId = first.lastEventId;
    List<Subscriber> subscribers = new ArrayList<>(List.of(first));
    Thread publisher =
        Thread.ofPlatform()
            .start(
                () -> {
                  for (int i = 0; i < 200; i++) {
                    node.results.publishWindow(createRows(i % 7 == 0 ? 0 : 50, i));
                    LockSupport.parkNanos(1_000_000);
                  }
                });
    for (int key = 1; key < 50; key++) {
      subscribers.add(subscribe(PATH + "?key.product=" + key, "Last-Event-ID", initialId));
    }
    publisher.join();
    for (int key = 0; key < 50; key++) {
      for (int i = 0; i < 200; i++) {
        JsonNode window = subscribers.get(key).readEvent();
        assertThat(window.path("rows").toString())
            .isEqualTo("[" + (i % 7 == 0 ? "" : createRows(50, i).get(key)) + "]");
        assertThat(window.path("row_count").asInt()).isEqualTo(i % 7 == 0 ? 0 : 1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"key.product=7&key.product=29999", "key.country=US&limit=3", "key.country=US"})
  void currentSubscriberGetsWhatAReadOfTheWindowGives(String query) throws Exception {
    Subscriber subscriber = subscribe(PATH + "?" + query);
    for (int rowCount : List.of(8, 200, 30_000, 0, 500, 8)) {
      node.results.publishWindow(createRows(rowCount, 1));
      assertThat(subscriber.readEvent())
          .isEqualTo(getJson("/v1/views/sales/windows/latest?" + query));
    }
  }

  @Test
  void windowLargerThanTheCacheReachesKeyedSubscribers() throws Exception {
    restartEndpoint(SETTINGS.withWindowCacheBytes(1 << 20), TokenSecurity.OPEN);
    Subscriber subscriber = subscribe(PATH + "?key.product=0");
    for (int rowCount : List.of(1, 50_000, 1)) {
      node.results.publishWindow(createRows(rowCount, rowCount));
      assertRows(subscriber.readEvent(), 1, rowCount);
    }
  }

  @Test
  void stalledKeyedSubscriberDelaysNobodyAndMissesNothing() throws Exception {
    // Without large buffers, too.
    restartEndpoint(
        SETTINGS.withLimits(new HttpLimits(10, 0, 1 << 20, 1 << 20, Duration.ofMinutes(1))),
        TokenSecurity.OPEN);
    try (Socket socket = sendRaw("GET " + PATH + "?key.country=US HTTP/1.0\r\n\r\n")) {
      Subscriber stalled = new Subscriber(socket.getInputStream());
      Subscriber healthy = subscribe(PATH + "?key.country=US");
      for (int i = 0; i < 300; i++) {
        node.results.publishWindow(createRows(i % 50 == 0 ? 400 : 60, i));
        assertRows(healthy.readEvent(), i % 50 == 0 ? 400 : 60, i);
      }
      for (int i = 0; i < 300; i++) {
        assertRows(stalled.readEvent(), i % 50 == 0 ? 400 : 60, i);
      }
    }
  }

  @Test
  void idleKeyedSubscriberGetsHeartbeatsUntilItsNodeIsIsolated() throws Exception {
    Subscriber subscriber = subscribe(PATH + "?key.product=1");
    assertThat(subscriber.readField(": ")).isEqualTo("heartbeat");
    node.isServing = false;
    assertThat(subscriber.readFinalError()).isEqualTo("unavailable");
  }

  @Test
  void keyedSubscriberThatDisconnectsIsForgotten() throws Exception {
    try (Socket socket = sendRaw("GET " + PATH + "?key.product=0 HTTP/1.0\r\n\r\n")) {
      Subscriber subscriber = new Subscriber(socket.getInputStream());
      node.results.publishWindow(createRows(3, 1));
      assertRows(subscriber.readEvent(), 1, 1);
    }
    await().until(() -> getMetric("spillway_http_subscribers") == 0);
  }

  @Test
  void systemStreamResumesInsideABatch() throws Exception {
    node.results.publishDeadLetter("{\"offset\":0}");
    String id = subscribe("/v1/views/dead_letters/stream").lastEventId;
    node.results.publishDeadLetter("{\"offset\":1}");
    Subscriber resumed = subscribe("/v1/views/dead_letters/stream", "Last-Event-ID", id);
    assertThat(resumed.readEvent().findValuesAsText("offset")).containsExactly("1");
    node.results.publishDeadLetter("{\"offset\":2}");
    assertThat(resumed.readEvent().findValuesAsText("offset")).containsExactly("2");
  }

  @Test
  void filterFollowsAChangeOfTypeAndEndsTheStreamWithoutItsColumn() throws Exception {
    Subscriber subscriber = subscribe(PATH + "?key.product=42");
    replaceView("CAST(product AS STRING) AS product");
    node.results.publishWindow(List.of("{\"product\":\"42\"}", "{\"product\":\"43\"}"));
    assertThat(subscriber.readEvent().findValuesAsText("product")).containsExactly("42");

    replaceView("country");
    node.results.publishWindow(List.of("{\"country\":\"US\"}"));
    assertThat(subscriber.readFinalError()).isEqualTo("invalid_request");
  }

  @Test
  void eventSourceGetsRetriableErrorsAsEventsAndKeepsItsPosition() throws Exception {
    String id = fillStreamLimit().getFirst().lastEventId;
    String[] headers = {"Accept", "text/event-stream", "Last-Event-ID", id};
    assertThat(subscribe(PATH, headers).readFinalError()).isEqualTo("overloaded");
    assertError(sendGet(PATH + "?limit=x", headers), 400, "invalid_request", "limit");

    node.isServing = false;
    HttpResponse<String> response = sendGet(PATH, headers);
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.headers().firstValue("Content-Type")).contains("text/event-stream");
    assertThat(response.body()).contains("id: " + id + "\nevent: error\n", "unavailable");
    assertError(sendGet(PATH), 503, "unavailable", "another node");
  }

  @Test
  void eventSourcePastTheConnectionLimitGetsAnEvent() throws Exception {
    restartEndpoint(SETTINGS.withMaxConnections(1), TokenSecurity.OPEN);
    try (Socket socket = sendRaw(RAW_REQUEST)) {
      assertThat(new Subscriber(socket.getInputStream()).lastEventId).isNotEmpty();
      assertThat(subscribe(PATH, "Accept", "text/event-stream").readFinalError())
          .isEqualTo("unavailable");
    }
  }

  @Test
  void systemStreamSkipsOnlyRowsThatWereDeletedBeforeItOpened() throws Exception {
    String idBeforeDeletion = subscribe(DEAD_LETTERS).lastEventId;
    Subscriber overtaken = subscribe(DEAD_LETTERS);
    synchronized (node.results) {
      IntStream.range(0, 7).forEach(i -> node.results.publishDeadLetter("{\"offset\":" + i + "}"));
      node.results.deleteSystemRows(3, 6, 5_000);
    }

    assertError(sendGet(DEAD_LETTERS + "?from=4999"), 410, "expired", "1970-01-01T00:00:05Z");
    assertError(sendGet(DEAD_LETTERS, "Last-Event-ID", idBeforeDeletion), 410, "expired", "and 6");
    assertThat(overtaken.readFinalError()).isEqualTo("expired");
    assertThat(subscribe(DEAD_LETTERS + "?from=5000").lastEventId).isEqualTo("-1:7");

    Subscriber later = subscribe(DEAD_LETTERS + "?from=earliest");
    assertThat(later.readEvent().findValuesAsText("offset")).containsExactly("0", "1", "2");
    Subscriber resumed = subscribe(DEAD_LETTERS, "Last-Event-ID", later.lastEventId);
    assertThat(resumed.readEvent().findValuesAsText("offset")).containsExactly("6");
  }

  @Test
  void subscribersShareOneCopyOfALargeDeadLetter() throws Exception {
    List<Subscriber> subscribers = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      subscribers.add(subscribe(DEAD_LETTERS));
    }
    node.results.publishDeadLetter("{\"payload\":\"" + "x".repeat(3 << 20) + "\"}");
    for (Subscriber subscriber : subscribers) {
      assertThat(subscriber.readEvent().at("/rows/0/payload").asText().length()).isEqualTo(3 << 20);
    }
    assertThat(node.results.getReadCount()).isEqualTo(1);
    assertThat(getMetric("spillway_http_window_cache_bytes")).isGreaterThan(3 << 20);
  }
}
