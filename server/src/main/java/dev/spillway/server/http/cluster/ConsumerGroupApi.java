package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.RetentionService.Lag;
import dev.spillway.server.api.RetentionService.Subscription;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** Shows how far each Kafka consumer group of the cluster is behind. */
public final class ConsumerGroupApi {
  private final NodeService node;

  public ConsumerGroupApi(NodeService node) {
    this.node = node;
  }

  /** Blocks. Writes no JSON tree, which would take several times the memory of the text. */
  public Response getLags(Request request) {
    CatalogLookup.checkServing(node.getCluster());
    ByteArrayBuilder text = new ByteArrayBuilder();
    try (JsonGenerator json = Json.FACTORY.createGenerator(text)) {
      writeLags(json, node.loadGroupLags(request.getEventLoop()).join());
      json.writeRaw('\n');
      json.flush();
      return Response.ofBytes(Response.JSON_TYPE, text.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeLags(JsonGenerator json, Map<Subscription, Lag> lags)
      throws IOException {
    json.writeStartObject();
    json.writeArrayFieldStart("lags");
    for (Map.Entry<Subscription, Lag> entry : lags.entrySet()) {
      json.writeStartObject();
      json.writeStringField("group", entry.getKey().groupId());
      json.writeStringField("topic", entry.getKey().topicName());
      json.writeNumberField("lag_rows", entry.getValue().rowCount());
      json.writeNumberField("lost_rows", entry.getValue().lostCount());
      json.writeNumberField("retention_use", entry.getValue().retentionUse());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }
}
