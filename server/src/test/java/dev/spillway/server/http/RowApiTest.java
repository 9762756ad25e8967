package dev.spillway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ProducerBatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RowApiTest extends EndpointFixture {
  private static final String ROW = "/v1/tables/stock/rows?key.shop=a%20b&key.id=007";
  private static final String DELETIONS = "/v1/tables/stock/deletions";

  @BeforeEach
  void createTable() {
    node.executeSqlElsewhere(
        "CREATE TABLE stock (id INT, shop STRING, units INT, PRIMARY KEY (shop, id) NOT ENFORCED)");
    node.rowsByKey.put("\"a b\",7", "{\"id\":7,\"shop\":\"a b\"}");
  }

  @Test
  void rowIsNamedByAllColumnsOfItsKey() throws Exception {
    assertThat(sendGet(ROW).body()).isEqualTo("{\"id\":7,\"shop\":\"a b\",\"units\":null}\n");
    assertError(sendGet(ROW + "1"), 404, "unknown_row", "stock");
    assertError(sendGet(ROW + "x"), 400, "invalid_request", "column id");
    assertError(sendGet(ROW + "&key.id=8"), 400, "invalid_request", "[key.shop, key.id]");
    assertError(sendGet("/v1/tables/stock/rows?key.id=7"), 400, "invalid_request", "key.shop");
    assertError(sendGet("/v1/tables/logs/rows?key.line=7"), 404, "unknown_table", "PRIMARY KEY");
  }

  @Test
  void readingAndDeletingNeedTheirOwnRights() throws Exception {
    restartEndpoint(SETTINGS, new TokenSecurity(false, true));

    assertError(sendGet(ROW, "Authorization", "Bearer PRODUCE"), 403, "forbidden", "read");
    assertError(
        send(createRequest(ROW, "Authorization", "Bearer READ").DELETE()),
        403,
        "forbidden",
        "produce");
    assertError(
        sendPost(DELETIONS, "{}", "Authorization", "Bearer READ"), 403, "forbidden", "produce");
    assertThat(node.appended).isEmpty();
    parseSuccess(sendGet(ROW, "Authorization", "Bearer READ"));
    parseSuccess(
        send(
            createRequest(ROW, "Authorization", "Bearer PRODUCE", "Idempotency-Key", "k")
                .DELETE()));
  }

  @Test
  void deletionWithoutAProducerKeyIsRefused() throws Exception {
    assertError(send(createRequest(ROW).DELETE()), 400, "idempotency_required", "Idempotency-Key");
    assertThat(node.appended).isEmpty();
  }

  @Test
  void deletionIsNoRetryOfAnUpsertWithTheSameBody() throws Exception {
    String body = "{\"id\":7,\"shop\":\"a\"}";
    parseSuccess(sendPost("/v1/tables/stock/events", body, "Idempotency-Key", "same"));
    parseSuccess(sendPost(DELETIONS, body, "Idempotency-Key", "same"));

    assertThat(node.appended).map(ProducerBatch::digest).hasSize(2).doesNotHaveDuplicates();
  }
}
