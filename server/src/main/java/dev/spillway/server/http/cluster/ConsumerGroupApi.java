package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.RetentionService.Lag;
import dev.spillway.server.api.RetentionService.Subscription;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Shows how far each Kafka consumer group of the cluster is behind. */
public final class ConsumerGroupApi {
  private final NodeService node;

  public ConsumerGroupApi(NodeService node) {
    this.node = node;
  }

  public CompletableFuture<Response> getLags(Request request) {
    CatalogLookup.checkServing(node.getCluster());
    return node.loadGroupLags(request.getEventLoop()).thenApply(ConsumerGroupApi::describeLags);
  }

  private static Response describeLags(Map<Subscription, Lag> lags) {
    ObjectNode json = Json.createObject();
    ArrayNode array = json.putArray("lags");
    lags.forEach(
        (subscription, lag) ->
            array
                .addObject()
                .put("group", subscription.groupId())
                .put("topic", subscription.topicName())
                .put("lag_rows", lag.rowCount())
                .put("lost_rows", lag.lostCount())
                .put("retention_use", lag.retentionUse()));
    return Response.ofJson(200, json);
  }
}
