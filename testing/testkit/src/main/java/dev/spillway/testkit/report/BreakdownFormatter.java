package dev.spillway.testkit.report;

import dev.spillway.testkit.report.DelayBreakdown.Completion;
import dev.spillway.testkit.report.DelayBreakdown.NodeTimes;
import dev.spillway.testkit.report.DelayBreakdown.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Formats a {@link DelayBreakdown} as two tables of the text report. */
final class BreakdownFormatter {
  private static final int MAX_NODE_COUNT = 2;

  private BreakdownFormatter() {}

  static List<String> formatLines(DelayBreakdown breakdown) {
    List<String> lines = new ArrayList<>();
    lines.add("");
    lines.add("Mean part (ms)     all events  slowest 1%  nodes at fault in the slowest 1%");
    for (Part part : breakdown.allEvents()) {
      Part slowest =
          breakdown.slowestEvents().stream()
              .filter(other -> other.stage().equals(part.stage()))
              .findFirst()
              .orElse(new Part(part.stage(), 0, Map.of()));
      lines.add(
          String.format(
                  Locale.ROOT,
                  "%-17s %11.1f %11.1f  %s",
                  part.stage(),
                  part.meanMillis(),
                  slowest.meanMillis(),
                  formatShares(slowest.millisByNode()))
              .stripTrailing());
    }
    if (!breakdown.completions().isEmpty()) {
      lines.add("");
      lines.add("Nodes done (ms)     median window: half, 90%, last   worst window   last node");
    }
    for (Completion stage : breakdown.completions()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%-17s %32s %16s   %s",
              stage.stage(),
              formatTimes(stage.median()),
              formatTimes(stage.worst()),
              formatShares(stage.lastCountByNode())));
    }
    return lines;
  }

  private static String formatTimes(NodeTimes times) {
    return String.format(
        Locale.ROOT,
        "%4d %4d %4d",
        times.halfMillis(),
        times.ninetyPercentMillis(),
        times.lastMillis());
  }

  private static String formatShares(Map<Integer, ? extends Number> amountsByNode) {
    double total = amountsByNode.values().stream().mapToDouble(Number::doubleValue).sum();
    return amountsByNode.entrySet().stream()
        .filter(
            node -> node.getKey() != NodeTimeline.NO_NODE_ID && node.getValue().doubleValue() > 0)
        .sorted(Comparator.comparingDouble(node -> -node.getValue().doubleValue()))
        .limit(MAX_NODE_COUNT)
        .map(
            node ->
                "node "
                    + node.getKey()
                    + " "
                    + Math.round(100 * node.getValue().doubleValue() / total)
                    + "%")
        .collect(Collectors.joining(", "));
  }
}
