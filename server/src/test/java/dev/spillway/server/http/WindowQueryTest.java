package dev.spillway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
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
    assertError(sendGet(LATEST + "?key.product=abc"), 400, "invalid_request", "BIGINT");
    assertError(
        sendGet("/v1/views/sales/windows?from=yesterday"), 400, "invalid_request", "yesterday");
    assertError(sendGet("/v1/views/sale/windows"), 404, "unknown_view", "defined: sales");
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
  void nodeThatIsNotServingGivesNoResults() throws Exception {
    node.results.publishWindow(ROWS);
    node.isServing = false;
    assertError(sendGet(LATEST), 503, "unavailable", "another node");
  }
}
