package dev.spillway.server.node;

import dev.spillway.dataflow.runtime.DelayTrace;
import dev.spillway.dataflow.runtime.WindowTimeline;
import dev.spillway.server.api.WindowTiming;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Converts the dataflow's timeline to the types of the endpoints. */
final class WindowTimings {
  private WindowTimings() {}

  static WindowTiming convertEntry(WindowTimeline.Entry entry) {
    Map<String, Long> stageEndMillis = new LinkedHashMap<>();
    entry.stepEndMillis().forEach((step, millis) -> stageEndMillis.put(step.getLabel(), millis));
    Map<String, List<WindowTiming.Span>> paths = new LinkedHashMap<>();
    entry.criticalPaths().forEach((view, trace) -> paths.put(view, convertSpans(trace)));
    return new WindowTiming(entry.endMillis(), stageEndMillis, paths);
  }

  private static List<WindowTiming.Span> convertSpans(DelayTrace trace) {
    return trace.spans().stream()
        .map(span -> new WindowTiming.Span(span.step().getLabel(), span.nodeId(), span.millis()))
        .toList();
  }
}
