package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import dev.spillway.sql.SqlException;
import java.util.concurrent.CompletableFuture;

/** Reads and changes the catalog. */
public final class CatalogApi {
  public static final int MAX_SQL_BYTES = 1 << 20;

  private final NodeService node;

  public CatalogApi(NodeService node) {
    this.node = node;
  }

  public Response getCatalog(Request request) {
    return Response.ofJson(
        200, CatalogJson.describeCatalog(getCurrentCatalog(), request.getUser()));
  }

  public Response getTable(Request request) {
    TableDefinition table = CatalogLookup.getTable(node.getCluster(), request);
    return Response.ofJson(200, CatalogJson.describeTable(table));
  }

  public CompletableFuture<Response> executeSql(Request request) {
    CatalogLookup.checkServing(node.getCluster());
    return node.executeSql(readSql(request), request.getSentAfterMillis())
        .thenApplyAsync(
            result -> {
              ObjectNode json =
                  Json.createObject()
                      .put("effective_time", Json.formatTime(result.effectiveMillis()));
              CatalogJson.describeChanges(result, json.putArray("changes"));
              return Response.ofJson(200, json);
            },
            request.getEventLoop())
        .exceptionally(CatalogApi::createErrorResponse);
  }

  public CompletableFuture<Response> explain(Request request) {
    CatalogLookup.checkServing(node.getCluster());
    return node.explain(readSql(request))
        .thenApply(plan -> Response.ofJson(200, Json.createObject().put("plan", plan)))
        .exceptionally(CatalogApi::createErrorResponse);
  }

  private Catalog getCurrentCatalog() {
    ClusterView cluster = node.getCluster();
    CatalogLookup.checkServing(cluster);
    return cluster.catalog();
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

  private static Response createErrorResponse(Throwable failure) {
    if (ApiException.unwrap(failure) instanceof SqlException invalid) {
      ApiException error =
          new ApiException(400, "invalid_sql", String.valueOf(invalid.getMessage()));
      error.getBody().put("line", invalid.getLine()).put("column", invalid.getColumn());
      return error.toResponse();
    }
    return ApiException.from(failure).toResponse();
  }
}
