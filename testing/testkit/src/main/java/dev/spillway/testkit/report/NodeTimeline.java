package dev.spillway.testkit.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What {@code /v1/timeline} of one node says about the windows that end at one time.
 *
 * @param stageEndMillis the time from the window's end until the node last finished each stage
 * @param criticalPaths by view, the stages for which the node's last result waited
 */
public record NodeTimeline(
    int nodeId,
    long windowEndMillis,
    Map<String, Long> stageEndMillis,
    Map<String, List<Span>> criticalPaths) {

  /** The node of a stage for which no single node is responsible. */
  public static final int NO_NODE_ID = -1;

  /** The duration of one stage, and the node that is responsible for it. */
  public record Span(String stage, int nodeId, double millis) {}

  static List<NodeTimeline> parseResponse(JsonNode response) {
    int nodeId = response.required("node").asInt();
    return response
        .required("windows")
        .valueStream()
        .map(window -> parseWindow(nodeId, window))
        .toList();
  }

  private static NodeTimeline parseWindow(int nodeId, JsonNode window) {
    return new NodeTimeline(
        nodeId,
        Instant.parse(window.required("window_end").asText()).toEpochMilli(),
        window
            .required("stage_end_ms")
            .propertyStream()
            .collect(Collectors.toMap(Map.Entry::getKey, stage -> stage.getValue().asLong())),
        window
            .required("critical_paths")
            .propertyStream()
            .collect(Collectors.toMap(Map.Entry::getKey, path -> parsePath(path.getValue()))));
  }

  private static List<Span> parsePath(JsonNode path) {
    return path.valueStream()
        .map(
            span ->
                new Span(
                    span.required("stage").asText(),
                    span.required("node").asInt(),
                    span.required("ms").asDouble()))
        .toList();
  }
}
