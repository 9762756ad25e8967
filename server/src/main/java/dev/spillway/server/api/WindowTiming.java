package dev.spillway.server.api;

import java.util.List;
import java.util.Map;

/**
 * Where the time went on one node, for the windows that end at {@code endMillis}.
 *
 * @param stageEndMillis the time from {@code endMillis} until the node last finished each stage
 * @param criticalPaths by view, the stages for which the node's last result waited
 */
public record WindowTiming(
    long endMillis, Map<String, Long> stageEndMillis, Map<String, List<Span>> criticalPaths) {

  /** The duration of one stage, and the node that is responsible for it, or -1. */
  public record Span(String stage, int nodeId, long millis) {}
}
