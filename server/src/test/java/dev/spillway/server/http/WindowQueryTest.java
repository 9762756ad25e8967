package dev.spillway.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowQueryTest extends EndpointFixture {
  private static final String LATEST = "/v1/views/sales/windows/latest";
  private static final List<String> ROWS =
      List.of(
          "{\"product\":1,\"country\":\"Côte d'Ivoire\",\"revenue\":9.50}",
          "{\"product\":2,\"country\":\"US\",\"revenue\":10.00}",
          "{\"product\":9007199254740993,\"country\":null,\"revenue\":null}",
          "{\"product\":9007199254740992,\"country\":\"US\",\"revenue\":9.50}");

  @Test
  void latestWindowKeepsTheRowsText() throws Exception {
    assertError(sendGet(LATEST), 404, "no_window", "sales");
    node.results.publishWindow(List.of());
    node.results.publishWindow(ROWS);
    assertThat(sendGet(LATEST).body())
        .isEqualTo(
            "{\"view\":\"sales\",\"window_start\":\"2030-01-01T00:00:01Z\",\"window_end\":\"2030-01-01T00:00:02Z\","
                + "\"acknowledged_count\":7,\"dead_letter_count\":1,\"rows\":["
                + String.join(",", ROWS)
                + "],\"row_count\":4}\n");
  }

  @ParameterizedTest
  @CsvSource({
    "key.product=2, 1, 2",
    "key.product=3, 0, ''",
    "key.product=9007199254740993, 1, 9007199254740993",
    "key.product=2&key.product=1, 2, 1 2",
    "key.country=C%C3%B4te+d%27Ivoire, 1, 1",
    "key.country=null, 1, 9007199254740993",
    "key.country=US&key.revenue=9.5, 1, 9007199254740992",
    "order_by=-revenue&limit=3, 4, 2 1 9007199254740992",
    "order_by=revenue&limit=2, 4, 9007199254740993 1",
    "key.country=US&order_by=-product&limit=1, 2, 9007199254740992",
    "limit=0, 4, ''"
  })
  void querySelectsRows(String query, int matchedCount, String products) throws Exception {
    node.results.publishWindow(ROWS);
    assertSelection(query, matchedCount, products);
  }

  /** The rows stand for windows in which the column had other types. */
  @ParameterizedTest
  @CsvSource({
    "key.country=42, 2, 0 1",
    "key.country=null, 2, 2 3",
    "key.country=true, 2, 4 5",
    "key.country=TRUE, 1, 4",
    "key.country=42.0, 1, 0",
    "key_json.country=42, 1, 0",
    "key_json.country=%2242%22, 1, 1",
    "key_json.country=null, 1, 2",
    "key_json.country=%22null%22, 1, 3",
    "key_json.country=true, 1, 4",
    "key_json.country=%22%22&key.country=42, 3, 0 1 6"
  })
  void textMatchesEveryReadingAndJsonOnlyOne(String query, int matchedCount, String products)
      throws Exception {
    publishCountries("42", "\"42\"", "null", "\"null\"", "true", "\"true\"", "\"\"");
    assertSelection(query, matchedCount, products);
  }

  @Test
  void timestampsSortByTimeAndStringsByCodePoint() throws Exception {
    publishCountries(
        "\"2030-01-01T00:00:00.250Z\"",
        "\"2030-01-01T00:00:00Z\"",
        "null",
        "\"+10000-01-01T00:00:00Z\"");
    assertSelection("order_by=country", 4, "2 3 0 1");
    replaceView("product, window_end AS country");
    assertSelection("order_by=country", 4, "2 1 0 3");
    assertSelection("order_by=-country&limit=2", 4, "3 0");

    replaceView("product, country");
    publishCountries("\"😀\"", "\"ｱ\"");
    assertSelection("order_by=country", 2, "1 0");
  }

  /** Jackson refuses to read a string of this length. */
  @Test
  void largeRowIsSelectedWithoutACopyAndItsValueIsNotParsed() throws Exception {
    String largeValue = "\"" + "x".repeat(21_000_000) + "\"";
    publishCountries("\"US\"", largeValue, "\"US\"");
    assertSelection("key.country=US", 2, "0 2");
    for (int limit = 1; limit <= 3; limit++) {
      String body = sendGet(LATEST + "?key.product=1&limit=" + limit).body();
      assertThat(
              body.endsWith("[{\"product\":1,\"country\":" + largeValue + "}],\"row_count\":1}\n"))
          .isTrue();
    }
    assertThat(getMetric("spillway_http_window_cache_bytes")).isLessThan(22_000_000);
    assertError(sendGet(LATEST + "?order_by=country"), 422, "sort_too_large", "country");
  }

  @Test
  void readOfLostRowsDelaysNoOtherRead() throws Exception {
    node.results.publishWindow(ROWS);
    node.results.loseRows();
    IntStream.range(0, 5).forEach(_ -> node.results.publishWindow(ROWS));
    String path = "/v1/views/sales/windows?order_by=product";
    var lostRead = client.sendAsync(createRequest(path).build(), BodyHandlers.discarding());
    await().until(() -> node.results.getReadCount() == 1);

    assertThat(getJson(path + "&from=2030-01-01T00:00:01Z").path("windows")).hasSize(5);
    assertThat(lostRead).isNotDone();
  }

  private void publishCountries(String... values) {
    node.results.publishWindow(
        IntStream.range(0, values.length)
            .mapToObj(index -> "{\"product\":" + index + ",\"country\":" + values[index] + "}")
            .toList());
  }

  @Test
  void filterKeepsTheErrorRowsThatCouldHaveMatched() throws Exception {
    node.results.publishWindow(
        List.of(
            "{\"product\":1,\"revenue\":null,\"_error\":\"revenue overflows\"}",
            "{\"product\":null,\"revenue\":1}",
            "{\"product\":null,\"revenue\":1,\"_error\":\"product overflows\"}",
            "{\"_error\":\"division by zero\",\"_omitted_group_count\":2}"));
    for (String query : List.of("?key.product=2", "?key.product=2&order_by=revenue")) {
      assertThat(
              getJson(LATEST + query)
                  .path("rows")
                  .valueStream()
                  .map(row -> row.path("_error").asText()))
          .containsExactlyInAnyOrder("product overflows", "division by zero");
    }
  }

  private void assertSelection(String query, int matchedCount, String products) throws Exception {
    JsonNode window = getJson(LATEST + "?" + query);
    assertThat(window.path("row_count").asInt()).isEqualTo(matchedCount);
    assertThat(String.join(" ", window.findValuesAsText("product"))).isEqualTo(products);
  }

  @ParameterizedTest
  @CsvSource({
    "key.product=3&key.product=24999, 2, 3 24999",
    "key.product=10000, 1, 10000",
    "key.revenue=1, 4, 1 7001 14001 21001",
    "key.revenue=1&limit=3, 4, 1 7001 14001",
    "key.revenue=1&limit=0, 4, ''",
    "limit=2, 25000, 0 1",
    "order_by=-revenue&limit=4, 25000, 6999 13999 20999 6998",
    "order_by=revenue&limit=0, 25000, ''",
    "key.revenue=1&order_by=-product, 4, 21001 14001 7001 1"
  })
  void querySelectsRowsFromSeveralPages(String query, int matchedCount, String products)
      throws Exception {
    publishThreePages();
    assertSelection(query, matchedCount, products);
  }

  @Test
  void sortPastTheMemoryLimitIsRefused() throws Exception {
    restartEndpoint(SETTINGS.withWindowCacheBytes(1 << 20), TokenSecurity.OPEN);
    publishThreePages();
    assertError(sendGet(LATEST + "?order_by=product"), 422, "sort_too_large", "524288 bytes");
    assertError(
        sendGet("/v1/views/sales/windows?order_by=product"), 422, "sort_too_large", "limit");
    assertThat(sendGet("/v1/views/sales/stream?from=earliest&order_by=product").body())
        .contains("event: error", "sort_too_large");
    assertSelection("order_by=-product&limit=1", 25_000, "24999");
  }

  private void publishThreePages() {
    node.results.publishWindow(
        IntStream.range(0, 25_000)
            .mapToObj(id -> "{\"product\":" + id + ",\"revenue\":" + id % 7000 + "}")
            .toList());
  }

  @Test
  void invalidQueryNamesItsCause() throws Exception {
    assertError(sendGet(LATEST + "?product=1"), 400, "invalid_request", "key.COLUMN");
    assertError(
        sendGet(LATEST + "?key.prodct=1"), 400, "invalid_request", "[product, country, revenue]");
    for (String json : List.of("US", "", "1+2", "%5B1%5D")) {
      assertError(sendGet(LATEST + "?key_json.country=" + json), 400, "invalid_request", "JSON");
    }
    assertError(sendGet(LATEST + "?key.product=abc"), 400, "invalid_request", "BIGINT");
    assertError(
        sendGet("/v1/views/sales/windows?from=yesterday"), 400, "invalid_request", "yesterday");
    assertError(sendGet("/v1/views/sale/windows"), 404, "unknown_view", "defined: sales");
  }

  @Test
  void tableAndNestedColumnGetARemedy() throws Exception {
    assertThat(
            sendPost(
                    "/v1/sql",
                    "CREATE TABLE carts (ids ARRAY<INT>); CREATE MATERIALIZED VIEW copies AS SELECT * FROM carts")
                .statusCode())
        .isEqualTo(200);

    assertError(sendGet("/v1/views/carts/stream"), 404, "unknown_view", "SELECT * FROM carts");
    assertError(
        sendGet("/v1/views/copies/stream?key.ids=1"), 400, "invalid_request", "select its member");
  }

  @Test
  void rangeIsPagedAndStatesItsRetention() throws Exception {
    for (int i = 0; i < 6; i++) {
      node.results.publishWindow(i % 2 == 0 ? ROWS : List.of());
    }
    node.results.expireWindows(1);
    JsonNode first = getJson("/v1/views/sales/windows?to=2030-01-01T00:00:05Z&max_windows=3");
    assertThat(first.path("retained_from").asText()).isEqualTo("2030-01-01T00:00:01Z");
    assertThat(first.findValuesAsText("row_count")).containsExactly("0", "4", "0");
    assertThat(first.path("next_from").asText()).isEqualTo("2030-01-01T00:00:04Z");

    JsonNode second =
        getJson("/v1/views/sales/windows?from=2030-01-01T01:00:04.5+01:00&to=1893456005000");
    assertThat(second.findValuesAsText("window_start")).containsExactly("2030-01-01T00:00:04Z");
    assertThat(second.path("next_from").isNull()).isTrue();
  }

  @Test
  void recentRowsSpanSeveralBatches() throws Exception {
    assertThat(getJson("/v1/dead-letters").path("rows")).isEmpty();
    for (int offset = 0; offset < 8; offset++) {
      node.results.publishDeadLetter("{\"offset\":" + offset + "}");
    }
    assertThat(getJson("/v1/dead-letters?limit=6").findValuesAsText("offset"))
        .containsExactly("2", "3", "4", "5", "6", "7");
  }

  @Test
  void lostRecentRowsGetAnErrorStatus() throws Exception {
    node.results.publishDeadLetter("{}");
    node.results.loseSystemRows();
    assertThat(sendGet("/v1/dead-letters").statusCode()).isEqualTo(503);
  }

  @Test
  void recentRowsAreCountedAcrossAGap() throws Exception {
    for (int offset = 0; offset < 32; offset++) {
      node.results.publishDeadLetter("{\"offset\":" + offset + "}");
    }
    node.results.deleteSystemRows(3, 30, 0);
    assertThat(getJson("/v1/dead-letters?limit=4").findValuesAsText("offset"))
        .containsExactly("1", "2", "30", "31");
    assertThat(getJson("/v1/dead-letters?limit=9").path("rows")).hasSize(5);
  }

  @Test
  void payloadsAreCutAfterWholeCodePoints() throws Exception {
    String row = "{\"payload\":\"a\\\"é😀\\u0001\\ud83d\\ude00\\\\\",\"offset\":1}";
    node.results.publishDeadLetter("{\"payload\":null}");
    node.results.publishDeadLetter(row);
    String payload = JSON.readTree(row).path("payload").asText();
    for (int length = 0; length <= 7; length++) {
      JsonNode cut = getJson("/v1/dead-letters?max_payload_length=" + length).at("/rows/1");
      assertThat(cut.path("payload").asText())
          .isEqualTo(payload.substring(0, payload.offsetByCodePoints(0, length)));
      assertThat(cut.path("payload_truncated").asBoolean()).isEqualTo(length < 7);
      assertThat(cut.path("offset").asInt()).isEqualTo(1);
    }
  }

  @Test
  void nodeThatIsNotServingGivesNoResults() throws Exception {
    node.results.publishWindow(ROWS);
    node.isServing = false;
    assertError(sendGet(LATEST), 503, "unavailable", "another node");
  }
}
