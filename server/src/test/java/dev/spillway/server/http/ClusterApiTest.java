package dev.spillway.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.server.http.protocol.Route;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.yaml.snakeyaml.Yaml;

class ClusterApiTest extends EndpointFixture {
  private JsonNode loadOpenApi() throws Exception {
    return JSON.valueToTree(new Yaml().load(sendGet("/openapi.yaml").body()));
  }

  @Test
  void timelineNamesTheStagesOfEachWindow() throws Exception {
    assertThat(getJson("/v1/timeline?limit=1").at("/windows/0"))
        .isEqualTo(
            JSON.readTree(
                """
                {"window_end": "1970-01-01T00:00:01Z", "stage_end_ms": {"merge": 7},
                 "critical_paths": {"sales": [{"stage": "merge", "node": 0, "ms": 7}]}}
                """));
    assertError(sendGet("/v1/timeline?limit=0"), 400, "invalid_request", "limit");
  }

  @Test
  void statusAndProbesFollowTheNode() throws Exception {
    JsonNode status = getJson("/v1/status");
    assertThat(status.toString())
        .contains("\"sequencer_leader\":4,\"plan\":\"burst\",\"plan_epoch\":3,\"worker_count\":12");
    assertThat(status.at("/nodes/0/state").asText()).isEqualTo("live");
    await().until(() -> getMetric("spillway_cluster_result_delay_seconds") == 0.15);

    node.isServing = false;
    assertThat(getJson("/v1/status").path("sequencer_leader").isNull()).isTrue();
    assertThat(sendGet("/healthz").statusCode()).isEqualTo(200);
    assertThat(sendGet("/readyz"))
        .returns(503, HttpResponse::statusCode)
        .returns("no leader\n", HttpResponse::body);
    await().until(() -> Double.isNaN(getMetric("spillway_cluster_result_delay_seconds")));
    assertThat(getMetric("spillway_ready")).isZero();
  }

  @Test
  void sqlReportsItsChanges() throws Exception {
    String script =
        "\uFEFFdrop view sales;\r\ncreate table t (a int) with ('format' = 'json');\r\n";
    assertThat(parseSuccess(sendPost("/v1/sql", script)).path("changes").toString())
        .isEqualTo(
            "[{\"action\":\"dropped\",\"type\":\"view\",\"name\":\"sales\"},{\"action\":\"created\",\"type\":\"table\",\"name\":\"t\"}]");
    parseSuccess(sendPost("/v1/sql", "{\"sql\": \"DROP TABLE t\"}"));
    assertThat(getJson("/v1/catalog").path("tables"))
        .extracting(table -> table.path("name").asText())
        .containsExactly("events", "logs");
  }

  @Test
  void nodeKnowsAChangeThatAnotherNodeHasAcknowledged() throws Exception {
    node.executeSqlElsewhere("CREATE TABLE orders (a INT)");
    assertThat(
            sendPost("/v1/tables/orders/events", "{\"a\": 1}", "Idempotency-Key", "1").statusCode())
        .isEqualTo(200);

    node.executeSqlElsewhere("DROP TABLE orders");
    assertThat(getJson("/v1/catalog").path("tables").findValuesAsText("name"))
        .doesNotContain("orders");
  }

  @ParameterizedTest
  @ValueSource(strings = {"windows", "windows/latest", "stream"})
  void nodeServesNoViewThatAnotherNodeHasDropped(String path) throws Exception {
    node.results.publishWindow(List.of());
    node.executeSqlElsewhere("DROP VIEW sales");

    var request = createRequest("/v1/views/sales/" + path).build();
    assertThat(client.send(request, HttpResponse.BodyHandlers.ofInputStream()).statusCode())
        .isEqualTo(404);
  }

  @Test
  void nodeResumesAStreamOfAViewThatAnotherNodeHasRecreated() throws Exception {
    int newId = node.catalog.nextId();
    node.results.setViewId(newId);
    node.executeSqlElsewhere("DROP VIEW sales");
    node.executeSqlElsewhere(node.catalog.findView("sales").orElseThrow().sql());

    var request =
        createRequest(
                "/v1/views/sales/stream", "Last-Event-ID", newId + ":" + FakeResults.ORIGIN_MILLIS)
            .build();
    assertThat(client.send(request, HttpResponse.BodyHandlers.ofInputStream()).statusCode())
        .isEqualTo(200);
  }

  @Test
  void upgradeShowsEachReleaseAndRefusesALevelWithTheReason() throws Exception {
    JsonNode upgrade = getJson("/v1/upgrade");

    assertThat(upgrade.path("next_feature_level").asInt()).isEqualTo(2);
    assertThat(upgrade.path("refusal_reason").asText()).isEqualTo("a launcher is old");
    assertThat(upgrade.findValuesAsText("name")).containsExactly("4", "10.0.0.7");
    assertThat(sendPost("/v1/upgrade", "{\"feature_level\": 1}").statusCode()).isEqualTo(200);
    assertThat(sendPost("/v1/upgrade", "{\"feature_level\": 2}").body())
        .contains("upgrade_refused", "a launcher is old");
    assertThat(sendPost("/v1/upgrade", "{\"feature_level\": \"2\"}").statusCode()).isEqualTo(400);
  }

  @Test
  void nodeKnowsARetentionThatAnotherNodeHasAcknowledged() throws Exception {
    node.setRetentionElsewhere(5_000);

    assertThat(getJson("/v1/retention").path("retention_ms").asLong()).isEqualTo(5_000);
  }

  @Test
  void invalidSqlReportsItsPosition() throws Exception {
    HttpResponse<String> response = sendPost("/v1/sql", "\nDROP VIEW missing");
    assertError(response, 400, "invalid_sql", "missing");
    assertThat(JSON.readTree(response.body()).path("line").asInt()).isEqualTo(2);
    assertError(sendPost("/v1/explain", " "), 400, "invalid_request", "SQL text");
  }

  @Test
  void catalogAndExplainDescribeAView() throws Exception {
    assertThat(getJson("/v1/catalog").at("/views/0/key_columns").toString())
        .isEqualTo("[\"product\",\"country\"]");
    assertThat(parseSuccess(sendPost("/v1/explain", "sales")).path("plan").asText())
        .containsIgnoringCase("burst");
  }

  @Test
  void skipAcceptsOnlyTheRecordThatAViewWaitsFor() throws Exception {
    String path = "/v1/views/sales/skip-record";

    assertThat(getJson("/v1/status").at("/waiting_views/0/offset").asInt()).isEqualTo(17);
    parseSuccess(sendPost(path, "{\"partition\":3,\"offset\":17}"));
    assertError(sendPost(path, "{\"partition\":3,\"offset\":18}"), 409, "not_waiting", "18");
    for (String body : List.of("{}", "[3,17]", "{\"partition\":3,\"offset\":17.5}")) {
      assertError(sendPost(path, body), 400, "invalid_request", "partition and offset");
    }
  }

  @Test
  void drainRejectsAnUnknownOrLastNode() throws Exception {
    assertError(sendPost("/v1/nodes/5/drain", ""), 404, "unknown_node", "5");
    assertError(sendPost("/v1/nodes/4/drain", ""), 409, "last_node", "4");
  }

  @Test
  void openApiListsEveryRouteWithItsRightAndParameters() throws Exception {
    JsonNode openApi = loadOpenApi();
    try (HttpThreads threads = new HttpThreads(1)) {
      List<Route> routes =
          new RouteTable(SETTINGS, node, threads, new PrometheusRegistry()).listRoutes();
      assertThat(openApi.path("paths").valueStream().flatMap(JsonNode::valueStream))
          .hasSameSizeAs(routes);
      for (Route route : routes) {
        JsonNode operation =
            openApi
                .path("paths")
                .path(route.path())
                .path(route.method().name().toLowerCase(Locale.ROOT));
        assertThat(operation.has("operationId")).as(route.path()).isTrue();
        assertThat(operation.path("x-right").asText("null"))
            .isEqualTo(route.right() == null ? "null" : route.right().getName());
        assertThat(
                operation
                    .path("parameters")
                    .valueStream()
                    .map(
                        parameter ->
                            parameter.has("$ref")
                                ? openApi.at(parameter.path("$ref").asText().substring(1))
                                : parameter)
                    .filter(parameter -> parameter.path("in").asText().equals("query"))
                    .map(parameter -> parameter.path("name").asText()))
            .containsExactlyInAnyOrderElementsOf(route.parameters());
      }
    }
  }

  @Test
  void responsesHaveExactlyTheMembersOfTheirSchemas() throws Exception {
    node.results.publishWindow(List.of());
    Map<String, JsonNode> responses =
        Map.of(
            "Status", getJson("/v1/status"),
            "Node", getJson("/v1/status").at("/nodes/0"),
            "Catalog", getJson("/v1/catalog"),
            "View", getJson("/v1/catalog").at("/views/0"),
            "Table", getJson("/v1/tables/events"),
            "Window", getJson("/v1/views/sales/windows/latest"),
            "WindowPage", getJson("/v1/views/sales/windows"),
            "Rows", getJson("/v1/receipts"),
            "Acknowledgement",
                parseSuccess(sendPost("/v1/tables/logs/events", "{}", "Idempotency-Key", "k")),
            "SqlResult", parseSuccess(sendPost("/v1/sql", "DROP TABLE logs")));
    JsonNode schemas = loadOpenApi().at("/components/schemas");
    responses.forEach(
        (schema, response) ->
            assertThat(response.propertyStream().map(Map.Entry::getKey))
                .as(schema)
                .containsExactlyInAnyOrderElementsOf(
                    schemas
                        .path(schema)
                        .path("properties")
                        .propertyStream()
                        .map(Map.Entry::getKey)
                        // Only a window that lacks events has these members.
                        .filter(name -> !name.equals("skipped") && !name.equals("incomplete"))
                        .toList()));
  }
}
