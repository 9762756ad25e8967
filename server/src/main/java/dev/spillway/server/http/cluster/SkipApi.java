package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.LostInput.DamagedWindow;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives up input that a view waits for. */
public final class SkipApi {
  public static final int MAX_BODY_BYTES = 1024;

  private final NodeService node;

  public SkipApi(NodeService node) {
    this.node = node;
  }

  /** The request names its record, so a repeated or delayed one cannot skip another. */
  public CompletableFuture<Response> skipRecord(Request request, Precondition precondition) {
    ViewDefinition view = CatalogLookup.getView(node.getCluster(), request);
    JsonNode body = Json.decode(request.getBodyText());
    JsonNode partition = body.path("partition");
    JsonNode offset = body.path("offset");
    if (body.size() != 2 || !partition.isInt() || !(offset.isInt() || offset.isLong())) {
      throw ApiException.forInvalidRequest(
          "the body must be a JSON object with the integers partition and offset, and no other member");
    }
    return node.skipRecord(view, partition.asInt(), offset.asLong(), precondition)
        .thenApply(
            isSkipped -> {
              if (!isSkipped) {
                throw new ApiException(
                    409,
                    "not_waiting",
                    "view %s does not wait for the record at partition %s, offset %s; see waiting_views in /v1/status"
                        .formatted(view.name(), partition, offset));
              }
              return Response.ofJson(
                  200,
                  Json.createObject()
                      .put("view", view.name())
                      .put("partition", partition.asInt())
                      .put("offset", offset.asLong()));
            });
  }

  /** Gives up the table's windows that are damaged when the command is applied. */
  public CompletableFuture<Response> skipWindows(Request request, Precondition precondition) {
    ClusterView cluster = node.getCluster();
    TableDefinition table = CatalogLookup.getTable(cluster, request);
    precondition.checkDeletion("skipping windows of table " + table.name());
    return node.skipWindows(table.id(), precondition)
        .thenApply(
            windows -> {
              if (windows.isEmpty()) {
                throw new ApiException(
                    409,
                    "no_damaged_windows",
                    "no window of table %s needs lost data; see damaged_windows in /v1/status"
                        .formatted(table.name()));
              }
              return Response.ofJson(
                  200,
                  Json.createObject().set("windows", describeWindows(windows, cluster.catalog())));
            });
  }

  static ArrayNode describeWindows(List<DamagedWindow> windows, Catalog catalog) {
    ArrayNode json = Json.createObject().arrayNode();
    for (DamagedWindow window : windows) {
      json.addObject()
          .put("table", catalog.findTable(window.tableId()).map(TableDefinition::name).orElse(null))
          .put("output", window.outputName())
          .put("window_start", Json.formatTime(window.startMillis()))
          .put("window_end", Json.formatTime(window.endMillis()))
          .put("record_count", window.recordCount());
    }
    return json;
  }
}
