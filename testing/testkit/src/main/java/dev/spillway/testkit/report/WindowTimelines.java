package dev.spillway.testkit.report;

import static java.util.stream.Collectors.groupingBy;

import dev.spillway.testkit.report.LoadReport.ViewDelay;
import dev.spillway.testkit.report.LoadReport.WindowFigures;
import dev.spillway.testkit.report.NodeTimeline.Span;
import dev.spillway.testkit.workload.View;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Relates the windows that the subscribers received to the timelines of all nodes. */
public final class WindowTimelines {
  /** From the commit of a view's last result until its first row is received. */
  static final String DELIVERY_STAGE = "delivery";

  /** From a view's first row to its last. */
  static final String ROWS_STAGE = "remaining_rows";

  /** Stands for all stages before the first row if no node reported the window. */
  static final String UNKNOWN_STAGE = "window";

  /** Allows for the error of the clock offset, and for an owner that learns of its commit late. */
  private static final double TOLERANCE_MILLIS = 10;

  private final Map<Long, List<NodeTimeline>> timelinesByEnd;

  public WindowTimelines(Collection<NodeTimeline> timelines) {
    timelinesByEnd = timelines.stream().collect(groupingBy(NodeTimeline::windowEndMillis));
  }

  static long getStartMillis(WindowFigures window) {
    return Instant.parse(window.windowStart()).toEpochMilli();
  }

  List<NodeTimeline> listTimelines(WindowFigures window) {
    return timelinesByEnd.getOrDefault(getStartMillis(window) + View.WINDOW_MILLIS, List.of());
  }

  /**
   * Returns the stages for which the window's last row waited. They add up to its delay. A result
   * that ended long after the view's first row was a hedge or was hedged, and delayed nothing.
   */
  List<Span> findCriticalPath(WindowFigures window) {
    Map.Entry<String, ViewDelay> lastView =
        window.views().entrySet().stream()
            .max(Comparator.comparingDouble(view -> view.getValue().lastRowMillis()))
            .orElse(Map.entry("", new ViewDelay(window.delayMillis(), window.delayMillis())));
    double firstRowMillis = lastView.getValue().firstRowMillis();
    List<Span> nodePath =
        listTimelines(window).stream()
            .map(timeline -> timeline.criticalPaths().get(lastView.getKey()))
            .filter(Objects::nonNull)
            .filter(spans -> sumMillis(spans) <= firstRowMillis + TOLERANCE_MILLIS)
            .max(Comparator.comparingDouble(WindowTimelines::sumMillis))
            .orElse(List.of(new Span(UNKNOWN_STAGE, NodeTimeline.NO_NODE_ID, firstRowMillis)));
    List<Span> path = new ArrayList<>();
    double remainingMillis = firstRowMillis;
    for (Span span : nodePath) {
      path.add(new Span(span.stage(), span.nodeId(), Math.min(span.millis(), remainingMillis)));
      remainingMillis -= path.getLast().millis();
    }
    path.add(new Span(DELIVERY_STAGE, NodeTimeline.NO_NODE_ID, remainingMillis));
    path.add(new Span(ROWS_STAGE, NodeTimeline.NO_NODE_ID, window.delayMillis() - firstRowMillis));
    return path;
  }

  private static double sumMillis(List<Span> spans) {
    return spans.stream().mapToDouble(Span::millis).sum();
  }
}
