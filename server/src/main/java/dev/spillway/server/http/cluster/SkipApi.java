package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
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
}
