package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import dev.spillway.sql.SqlFile;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads and changes the catalog. */
public final class CatalogApi {
  public static final int MAX_SQL_BYTES = 1 << 20;
  public static final int MAX_FILES_BYTES = 16 << 20;

  private final NodeService node;

  public CatalogApi(NodeService node) {
    this.node = node;
  }

  public Response getCatalog(Request request) {
    ClusterView cluster = node.getCluster();
    CatalogLookup.checkServing(cluster);
    return Response.ofJson(200, CatalogJson.describeCatalog(cluster, request.getUser()));
  }

  public Response getTable(Request request) {
    TableDefinition table = CatalogLookup.getTable(node.getCluster(), request);
    return Response.ofJson(200, CatalogJson.describeTable(table));
  }

  public CompletableFuture<Response> executeSql(Request request, Precondition precondition) {
    CatalogLookup.checkServing(node.getCluster());
    return describeResult(node.executeSql(readSql(request), precondition), request);
  }

  public CompletableFuture<Response> executeFiles(Request request, Precondition precondition) {
    CatalogLookup.checkServing(node.getCluster());
    JsonNode body = Json.decode(request.getBodyText());
    boolean isChangedOnly = body.path("changed_only").asBoolean();
    return describeResult(node.executeFiles(readFiles(body), isChangedOnly, precondition), request);
  }

  private static CompletableFuture<Response> describeResult(
      CompletableFuture<NodeService.SqlResult> outcome, Request request) {
    return outcome
        .thenApplyAsync(
            result -> {
              ObjectNode json =
                  Json.createObject()
                      .put("effective_time", Json.formatTime(result.effectiveMillis()));
              CatalogJson.describeChanges(result, json.putArray("changes"));
              ArrayNode differences = json.putArray("differences");
              result.differences().forEach(differences::add);
              return Response.ofJson(200, json);
            },
            request.getEventLoop())
        .exceptionally(CatalogApi::throwApiException);
  }

  public CompletableFuture<Response> explain(Request request) {
    CatalogLookup.checkServing(node.getCluster());
    return node.explain(readSql(request))
        .thenApply(plan -> Response.ofJson(200, Json.createObject().put("plan", plan)))
        .exceptionally(CatalogApi::throwApiException);
  }

  /** SQL never starts with a brace, so such a body is the JSON form, whatever its content type. */
  private static String readSql(Request request) {
    String text = request.getBodyText();
    String sql =
        text.stripLeading().startsWith("{") ? Json.decode(text).path("sql").asText("") : text;
    if (sql.isBlank()) {
      throw ApiException.forInvalidRequest("the body must be SQL text, or {\"sql\": \"...\"}");
    }
    return sql;
  }

  private static List<SqlFile> readFiles(JsonNode body) {
    JsonNode files = body.path("files");
    if (!files.isArray()
        || files.isEmpty()
        || !files
            .valueStream()
            .allMatch(file -> file.path("name").isTextual() && file.path("sql").isTextual())) {
      throw ApiException.forInvalidRequest(
          "files must be a non-empty array of {\"name\": \"...\", \"sql\": \"...\"}");
    }
    return files
        .valueStream()
        .map(file -> new SqlFile(file.path("name").asText(), file.path("sql").asText()))
        .toList();
  }

  private static Response throwApiException(Throwable failure) {
    if (ApiException.unwrap(failure) instanceof SqlException invalid) {
      ApiException error =
          new ApiException(400, "invalid_sql", String.valueOf(invalid.getMessage()));
      error.getBody().put("line", invalid.getLine()).put("column", invalid.getColumn());
      ArrayNode errors = error.getBody().putArray("errors");
      for (SqlException single : invalid.getErrors()) {
        errors
            .addObject()
            .put("line", single.getLine())
            .put("column", single.getColumn())
            .put("reason", single.getReason());
      }
      throw error;
    }
    throw ApiException.from(failure);
  }
}
