package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.RetentionService;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Shows and changes the retention of results. */
public final class RetentionApi {
  public static final int MAX_BODY_BYTES = 1024;

  private static final String MILLIS_MEMBER = "retention_ms";
  private static final String BYTES_MEMBER = "retention_bytes";
  private static final String FROM_DISKS = "auto";

  private final NodeService node;

  public RetentionApi(NodeService node) {
    this.node = node;
  }

  public CompletableFuture<Response> getRetention(Request request) {
    CatalogLookup.checkServing(node.getCluster());
    return node.getRetention()
        .getStatus()
        .thenApplyAsync(
            status -> Response.ofJson(200, describeStatus(status)), request.getEventLoop());
  }

  public CompletableFuture<Response> setRetention(Request request, Precondition precondition) {
    JsonNode body = Json.decode(request.getBodyText());
    if (!body.isObject()
        || body.isEmpty()
        || !body.propertyStream()
            .allMatch(member -> Set.of(MILLIS_MEMBER, BYTES_MEMBER).contains(member.getKey()))) {
      throw ApiException.forInvalidRequest(
          "the body must be a JSON object with "
              + MILLIS_MEMBER
              + ", "
              + BYTES_MEMBER
              + " or both, and no other member");
    }
    Optional<Long> millis =
        findLimit(
            body,
            MILLIS_MEMBER,
            ClusterSettings.MIN_RETENTION_MILLIS,
            ClusterSettings.MAX_RETENTION_MILLIS);
    Optional<Long> bytes =
        body.path(BYTES_MEMBER).asText().equalsIgnoreCase(FROM_DISKS)
            ? Optional.of(ClusterSettings.RETENTION_BYTES_FROM_DISKS)
            : findLimit(body, BYTES_MEMBER, 1, Long.MAX_VALUE);
    return node.getRetention()
        .setRetention(new Command.SetRetention(millis, bytes), precondition)
        .thenCompose(_ -> getRetention(request));
  }

  private static Optional<Long> findLimit(JsonNode body, String name, long minimum, long maximum) {
    JsonNode value = body.get(name);
    if (value == null) {
      return Optional.empty();
    }
    if (!value.isIntegralNumber()
        || !value.canConvertToLong()
        || value.asLong() < minimum
        || value.asLong() > maximum) {
      throw ApiException.forInvalidRequest(
          "%s must be an integer from %d to %d, but is %s"
              .formatted(name, minimum, maximum, value));
    }
    return Optional.of(value.asLong());
  }

  private static ObjectNode describeStatus(RetentionService.Status status) {
    ObjectNode json = Json.createObject().put(MILLIS_MEMBER, status.settings().retentionMillis());
    if (status.settings().retentionBytes() == ClusterSettings.RETENTION_BYTES_FROM_DISKS) {
      json.put(BYTES_MEMBER, FROM_DISKS);
    } else {
      json.put(BYTES_MEMBER, status.settings().retentionBytes());
    }
    ArrayNode streams = json.put("limit_bytes", status.limitBytes()).putArray("streams");
    for (RetentionService.Usage usage : status.usages()) {
      ObjectNode stream = streams.addObject();
      switch (usage.streamId()) {
        case ResultStreams.DEAD_LETTERS ->
            stream.put("stream", ResultStreams.DEAD_LETTERS_NAME).put("table", usage.name());
        case ResultStreams.WINDOW_RECEIPTS ->
            stream.put("stream", ResultStreams.WINDOW_RECEIPTS_NAME);
        default -> stream.put("stream", usage.name());
      }
      stream
          .put("retained_bytes", usage.byteCount())
          .put("limit_bytes", usage.limitBytes())
          .put("retained_from", Json.formatTime(usage.startMillis()));
    }
    return json;
  }
}
