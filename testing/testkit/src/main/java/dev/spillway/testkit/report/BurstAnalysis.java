package dev.spillway.testkit.report;

import dev.spillway.testkit.report.ClusterMonitor.ScrapeInterval;
import dev.spillway.testkit.report.LoadReport.BurstFigures;
import dev.spillway.testkit.report.LoadReport.LateWindow;
import dev.spillway.testkit.report.LoadReport.ViewDelay;
import dev.spillway.testkit.report.LoadReport.WindowFigures;
import dev.spillway.testkit.report.NodeTimeline.Span;
import dev.spillway.testkit.workload.RateProfile;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Relates the windows of a run to what the nodes' metrics counted at the same time. */
public final class BurstAnalysis {
  /** The threshold above which a node counts a window as late. */
  static final int LATE_MILLIS = 300;

  private static final String CONTRIBUTION_SERIES =
      "spillway_merge_contributions_total{outcome=\"accepted\"}";
  private static final Pattern STAGE_SUM_SERIES =
      Pattern.compile("spillway_stage_seconds_sum\\{stage=\"(\\w+)\"}");

  private BurstAnalysis() {}

  /** Returns whether this class reads the series from a {@link ScrapeInterval}. */
  static boolean isNeeded(String series) {
    return series.equals(CONTRIBUTION_SERIES)
        || series.startsWith("spillway_stage_seconds_sum")
        || series.startsWith("spillway_stage_seconds_count");
  }

  public static @Nullable BurstFigures computeFigures(
      RateProfile rates, List<WindowFigures> windows, List<ScrapeInterval> intervals) {
    if (rates.burstCount() == 0 || countMeasuredSeconds(rates) < 1) {
      return null;
    }
    Map<String, Double> increases = new HashMap<>();
    double nodeSeconds = 0;
    for (ScrapeInterval interval : intervals) {
      if (isMeasured(rates, interval.endSeconds())) {
        interval.increases().forEach((key, value) -> increases.merge(key, value, Double::sum));
        nodeSeconds += interval.nodeCount() * (interval.endSeconds() - interval.startSeconds());
      }
    }
    return new BurstFigures(
        computeRate(rates, windows, WindowFigures::endSeconds),
        computeRate(rates, windows, BurstAnalysis::getLastRowSeconds),
        computeStageMeans(increases),
        nodeSeconds == 0 ? 0 : increases.getOrDefault(CONTRIBUTION_SERIES, 0.0) / nodeSeconds,
        computeViewMeans(rates, windows));
  }

  private static Map<String, ViewDelay> computeViewMeans(
      RateProfile rates, List<WindowFigures> windows) {
    return windows.stream()
        .filter(window -> isMeasured(rates, window.endSeconds()))
        .flatMap(window -> window.views().entrySet().stream())
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey,
                TreeMap::new,
                Collectors.teeing(
                    Collectors.averagingDouble(entry -> entry.getValue().firstRowMillis()),
                    Collectors.averagingDouble(entry -> entry.getValue().lastRowMillis()),
                    ViewDelay::new)));
  }

  /** Returns the late windows after the warm-up. */
  public static List<LateWindow> listLateWindows(
      RateProfile rates, List<WindowFigures> windows, WindowTimelines timelines) {
    return windows.stream()
        .filter(window -> window.endSeconds() > rates.warmUpSeconds())
        .filter(window -> window.delayMillis() > LATE_MILLIS)
        .map(window -> createLateWindow(window, timelines.findCriticalPath(window)))
        .toList();
  }

  private static LateWindow createLateWindow(WindowFigures window, List<Span> path) {
    Span longest = Collections.max(path, Comparator.comparingDouble(Span::millis));
    return new LateWindow(
        window.endSeconds(), window.delayMillis(), longest.stage(), longest.nodeId());
  }

  private static Map<String, Double> computeStageMeans(Map<String, Double> increases) {
    Map<String, Double> meanMillis = new TreeMap<>();
    increases.forEach(
        (series, seconds) -> {
          Matcher sum = STAGE_SUM_SERIES.matcher(series);
          double count = increases.getOrDefault(series.replace("_sum{", "_count{"), 0.0);
          if (sum.matches() && count > 0) {
            meanMillis.put(sum.group(1), 1000 * seconds / count);
          }
        });
    return meanMillis;
  }

  private static double computeRate(
      RateProfile rates, List<WindowFigures> windows, ToDoubleFunction<WindowFigures> toSeconds) {
    return windows.stream()
            .filter(window -> isMeasured(rates, toSeconds.applyAsDouble(window)))
            .mapToDouble(WindowFigures::eventCount)
            .sum()
        / (rates.burstCount() * countMeasuredSeconds(rates));
  }

  /** Returns the number of windows that lie wholly within a hold, wherever it starts. */
  private static double countMeasuredSeconds(RateProfile rates) {
    return Math.floor(rates.holdSeconds()) - 1;
  }

  private static boolean isMeasured(RateProfile rates, double seconds) {
    return IntStream.range(0, rates.burstCount())
        .mapToDouble(rates::computeBurstEndSeconds)
        .anyMatch(end -> seconds <= end && seconds > end - countMeasuredSeconds(rates));
  }

  private static double getLastRowSeconds(WindowFigures window) {
    return window.endSeconds() + window.delayMillis() / 1000;
  }
}
