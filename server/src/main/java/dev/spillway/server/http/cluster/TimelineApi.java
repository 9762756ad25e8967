package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.WindowTiming;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import java.util.List;

/** {@code GET /v1/timeline}: where the time of this node's latest windows went. */
public final class TimelineApi {
  private static final int DEFAULT_LIMIT = 10;

  private final NodeService node;

  public TimelineApi(NodeService node) {
    this.node = node;
  }

  public Response getTimeline(Request request) {
    int limit = request.findIntParameter("limit", 1, Integer.MAX_VALUE).orElse(DEFAULT_LIMIT);
    ObjectNode body = Json.createObject().put("node", node.getCluster().nodeId());
    ArrayNode windows = body.putArray("windows");
    for (WindowTiming timing : node.listWindowTimings(limit)) {
      ObjectNode window =
          windows.addObject().put("window_end", Json.formatTime(timing.endMillis()));
      ObjectNode stages = window.putObject("stage_end_ms");
      timing.stageEndMillis().forEach(stages::put);
      ObjectNode paths = window.putObject("critical_paths");
      timing.criticalPaths().forEach((view, spans) -> addSpans(paths.putArray(view), spans));
    }
    return Response.ofJson(200, body);
  }

  private static void addSpans(ArrayNode path, List<WindowTiming.Span> spans) {
    for (WindowTiming.Span span : spans) {
      path.addObject()
          .put("stage", span.stage())
          .put("node", span.nodeId())
          .put("ms", span.millis());
    }
  }
}
