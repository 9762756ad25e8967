package dev.spillway.testkit.report;

import dev.spillway.testkit.generator.IngestTotals;
import dev.spillway.testkit.report.LoadReport.WindowFigures;
import dev.spillway.testkit.report.NodeTimeline.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Where the delay of one phase went: of the burst, or of the whole run if it has none.
 *
 * @param allEvents the parts of the mean event's delay, which add up to it
 * @param slowestEvents the same for the events from the 99th percentile
 * @param completions when the nodes finished each stage of the phase's windows
 */
public record DelayBreakdown(
    List<Part> allEvents, List<Part> slowestEvents, List<Completion> completions) {

  private static final String LAG_STAGE = "generator_lag";
  private static final String ACK_STAGE = "acknowledgement";

  /** The order of the report. A stage that is not listed follows these. */
  private static final List<String> STAGE_ORDER =
      List.of(
          LAG_STAGE,
          ACK_STAGE,
          "closing_entry",
          "failover",
          "last_tasks",
          "split",
          "exchange",
          "merge",
          "result_commit",
          WindowTimelines.UNKNOWN_STAGE,
          WindowTimelines.DELIVERY_STAGE,
          WindowTimelines.ROWS_STAGE);

  /** One stage's mean per event, and how much of that each node is responsible for. */
  public record Part(String stage, double meanMillis, Map<Integer, Double> millisByNode) {}

  /**
   * The times from a window's end until half of the nodes, 90% of them (rounded down) and the last
   * one had finished a stage.
   *
   * @param median the median of each time over the windows
   * @param worst the times of the window whose last node was the latest
   * @param lastCountByNode in how many windows each node was the last
   */
  public record Completion(
      String stage, NodeTimes median, NodeTimes worst, Map<Integer, Integer> lastCountByNode) {}

  /** See {@link Completion}. */
  public record NodeTimes(long halfMillis, long ninetyPercentMillis, long lastMillis) {}

  private record NodeEnd(int nodeId, long millis) {}

  /** Computes the breakdown. {@code windows} must contain those of {@code totals}. */
  public static DelayBreakdown compute(
      List<IngestTotals> totals, List<WindowFigures> windows, WindowTimelines timelines) {
    Map<Long, WindowFigures> windowsByStart =
        windows.stream()
            .collect(Collectors.toMap(WindowTimelines::getStartMillis, window -> window));
    windowsByStart
        .keySet()
        .retainAll(totals.stream().map(IngestTotals::windowStart).collect(Collectors.toSet()));
    Map<Long, List<Span>> pathsByStart = new HashMap<>();
    windowsByStart.forEach(
        (start, window) -> pathsByStart.put(start, timelines.findCriticalPath(window)));
    return new DelayBreakdown(
        computeParts(totals, pathsByStart),
        computeParts(totals.stream().filter(IngestTotals::isLate).toList(), pathsByStart),
        computeCompletions(
            windowsByStart.values().stream().map(timelines::listTimelines).toList()));
  }

  private static List<Part> computeParts(
      List<IngestTotals> totals, Map<Long, List<Span>> pathsByStart) {
    double eventCount = totals.stream().mapToDouble(IngestTotals::eventCount).sum();
    List<Span> shares = new ArrayList<>();
    for (IngestTotals total : totals) {
      shares.add(
          new Span(LAG_STAGE, NodeTimeline.NO_NODE_ID, total.lagMicros() / 1e3 / eventCount));
      shares.add(new Span(ACK_STAGE, total.nodeId(), total.ackMicros() / 1e3 / eventCount));
      double weight = total.eventCount() / eventCount;
      for (Span span : pathsByStart.getOrDefault(total.windowStart(), List.of())) {
        shares.add(new Span(span.stage(), span.nodeId(), span.millis() * weight));
      }
    }
    Map<String, Map<Integer, Double>> millisByStage = createStageMap();
    shares.forEach(
        share ->
            millisByStage
                .computeIfAbsent(share.stage(), _ -> new TreeMap<>())
                .merge(share.nodeId(), share.millis(), Double::sum));
    return millisByStage.entrySet().stream()
        .map(
            stage ->
                new Part(
                    stage.getKey(),
                    stage.getValue().values().stream().mapToDouble(millis -> millis).sum(),
                    stage.getValue()))
        .toList();
  }

  private static List<Completion> computeCompletions(List<List<NodeTimeline>> timelinesByWindow) {
    Map<String, List<List<NodeEnd>>> endsByStage = createStageMap();
    for (List<NodeTimeline> timelines : timelinesByWindow) {
      Map<String, List<NodeEnd>> windowEnds = new LinkedHashMap<>();
      for (NodeTimeline timeline : timelines) {
        timeline
            .stageEndMillis()
            .forEach(
                (stage, millis) ->
                    windowEnds
                        .computeIfAbsent(stage, _ -> new ArrayList<>())
                        .add(new NodeEnd(timeline.nodeId(), millis)));
      }
      windowEnds.forEach(
          (stage, ends) ->
              endsByStage
                  .computeIfAbsent(stage, _ -> new ArrayList<>())
                  .add(ends.stream().sorted(Comparator.comparingLong(NodeEnd::millis)).toList()));
    }
    return endsByStage.entrySet().stream()
        .map(stage -> computeCompletion(stage.getKey(), stage.getValue()))
        .toList();
  }

  private static Completion computeCompletion(
      String stage, List<List<NodeEnd>> sortedEndsByWindow) {
    List<NodeTimes> times =
        sortedEndsByWindow.stream()
            .map(
                ends ->
                    new NodeTimes(
                        getEndMillis(ends, 50), getEndMillis(ends, 90), getEndMillis(ends, 100)))
            .toList();
    Map<Integer, Integer> lastCountByNode = new TreeMap<>();
    sortedEndsByWindow.forEach(
        ends -> lastCountByNode.merge(ends.getLast().nodeId, 1, Integer::sum));
    return new Completion(
        stage,
        new NodeTimes(
            computeMedian(times, NodeTimes::halfMillis),
            computeMedian(times, NodeTimes::ninetyPercentMillis),
            computeMedian(times, NodeTimes::lastMillis)),
        times.stream().max(Comparator.comparingLong(NodeTimes::lastMillis)).orElseThrow(),
        lastCountByNode);
  }

  private static long getEndMillis(List<NodeEnd> sortedEnds, int percent) {
    return sortedEnds.get(Math.max(1, sortedEnds.size() * percent / 100) - 1).millis;
  }

  private static long computeMedian(List<NodeTimes> times, ToLongFunction<NodeTimes> getMillis) {
    return times.stream().mapToLong(getMillis).sorted().toArray()[times.size() / 2];
  }

  private static <V> Map<String, V> createStageMap() {
    return new TreeMap<>(
        Comparator.comparing(STAGE_ORDER::indexOf, Integer::compareUnsigned)
            .thenComparing(Object::toString));
  }
}
