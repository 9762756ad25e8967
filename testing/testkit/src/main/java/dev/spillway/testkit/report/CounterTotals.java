package dev.spillway.testkit.report;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sums the increases of Prometheus counters and histograms over nodes and their restarts. */
final class CounterTotals {
  private static final Pattern SAMPLE =
      Pattern.compile(
          "^(\\w+_(?:total|bucket|sum|count)(?:\\{.*})?) ([-+.\\dEe]+)$", Pattern.MULTILINE);
  private static final String CPU_SERIES = "process_cpu_seconds_total";

  private final Map<String, Double> increases = new HashMap<>();
  private final Map<Integer, Map<String, Double>> lastValuesByNode = new HashMap<>();

  /** Adds a response of {@code /metrics}. A node's first one is its baseline. */
  void addScrape(int nodeIndex, String text) {
    Map<String, Double> values = new HashMap<>();
    for (Matcher sample = SAMPLE.matcher(text); sample.find(); ) {
      values.put(sample.group(1), Double.valueOf(sample.group(2)));
    }
    Map<String, Double> lastValues = lastValuesByNode.put(nodeIndex, values);
    if (lastValues == null) {
      return;
    }
    boolean hasRestarted =
        values.getOrDefault(CPU_SERIES, 0.0) < lastValues.getOrDefault(CPU_SERIES, 0.0);
    values.forEach(
        (series, value) -> {
          double last = lastValues.getOrDefault(series, 0.0);
          increases.merge(series, hasRestarted || value < last ? value : value - last, Double::sum);
        });
  }

  SortedMap<String, Double> getIncreases() {
    return new TreeMap<>(increases);
  }
}
