package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.RetentionService.Lag;
import dev.spillway.server.api.RetentionService.Subscription;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.Executor;

/** Shows how far each Kafka consumer group of the cluster is behind. */
public final class ConsumerGroupApi {
  private final NodeService node;
  private final Executor executor;

  /** Shared by the responses that are being written. */
  private WeakReference<LagTable> sharedLags = new WeakReference<>(null);

  public ConsumerGroupApi(NodeService node, Executor executor) {
    this.node = node;
    this.executor = executor;
  }

  /** Blocks. One call at a time. */
  public Response getLags(Request request) {
    CatalogLookup.checkServing(node.getCluster());
    LagTable lags = Objects.requireNonNullElseGet(sharedLags.get(), LagTable::new);
    sharedLags = new WeakReference<>(lags);
    lags.replaceAll(node.loadGroupLags(false, executor).join());
    return lags.createResponse(
        Response.JSON_TYPE,
        output -> {
          output.write("{\"lags\":[");
          lags.writeEntries(output, ",", ConsumerGroupApi::formatLag);
          output.write("]}\n");
        });
  }

  private static String formatLag(Subscription subscription, Lag lag) {
    ObjectNode json =
        Json.createObject()
            .put("group", subscription.groupId())
            .put("topic", subscription.topicName())
            .put("lag_rows", lag.rowCount())
            .put("lost_rows", lag.lostCount())
            .put("retention_use", lag.retentionUse());
    return new String(Json.encode(json), StandardCharsets.UTF_8);
  }
}
