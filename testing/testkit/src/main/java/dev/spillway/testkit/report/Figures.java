package dev.spillway.testkit.report;

import dev.spillway.testkit.generator.DelayHistograms;
import dev.spillway.testkit.report.ClusterMonitor.StatusSample;
import dev.spillway.testkit.report.LoadReport.ClusterFigures;
import dev.spillway.testkit.report.LoadReport.Percentiles;
import dev.spillway.testkit.report.LoadReport.Phase;
import dev.spillway.testkit.report.LoadReport.PhaseFigures;
import dev.spillway.testkit.report.LoadReport.SecondFigures;
import dev.spillway.testkit.report.LoadReport.WindowFigures;
import dev.spillway.testkit.workload.RateProfile;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Reduces the measurements of a run to the figures of a {@link LoadReport}. */
public final class Figures {
  private static final Pattern REFUSAL_SERIES =
      Pattern.compile(
          "spillway_kafka_produced_batches_total.*\"NOT_ENOUGH_REPLICAS\".*"
              + "|spillway_http_responses_total.*\"429\".*");
  private static final Pattern STAGE_BUCKET_SERIES =
      Pattern.compile("spillway_stage_seconds_bucket(\\{stage=\"(\\w+)\"),le=\"([\\d.]+)\"}");

  private Figures() {}

  /** Returns the figures of each phase that has events. */
  public static Map<Phase, PhaseFigures> computePhases(
      Phases runPhases, SortedMap<Integer, DelayHistograms> bySecond, List<WindowFigures> windows) {
    Map<Phase, PhaseFigures> phases = new EnumMap<>(Phase.class);
    for (Phase phase : Phase.values()) {
      DelayHistograms total = DelayHistograms.createEmpty();
      bySecond.forEach(
          (second, delays) -> {
            if (runPhases.contains(phase, second)) {
              total.addAll(delays);
            }
          });
      double worstWindowMillis =
          windows.stream()
              .filter(window -> runPhases.contains(phase, window.endSeconds() - 1))
              .mapToDouble(WindowFigures::delayMillis)
              .max()
              .orElse(0);
      if (total.delay().getTotalCount() > 0) {
        phases.put(
            phase,
            new PhaseFigures(
                total.delay().getTotalCount(),
                computePercentiles(total.delay()),
                computePercentiles(total.raw()),
                computePercentiles(total.ack()),
                worstWindowMillis,
                computeViewDelays(total, windows)));
      }
    }
    return phases;
  }

  /** Returns each view's delays, over the events in whose window the view has rows. */
  private static Map<String, Percentiles> computeViewDelays(
      DelayHistograms events, List<WindowFigures> windows) {
    Map<String, Histogram> delaysByTopic = new TreeMap<>();
    for (WindowFigures window : windows) {
      window
          .views()
          .forEach(
              (topic, delay) ->
                  events.addViewDelays(
                      WindowTimelines.getStartMillis(window),
                      Math.round(delay.lastRowMillis() * 1e3),
                      delaysByTopic.computeIfAbsent(topic, _ -> new Histogram(3))));
    }
    Map<String, Percentiles> percentilesByTopic = new TreeMap<>();
    delaysByTopic.values().removeIf(delays -> delays.getTotalCount() == 0);
    delaysByTopic.forEach(
        (topic, delays) -> percentilesByTopic.put(topic, computePercentiles(delays)));
    return percentilesByTopic;
  }

  /** Returns the phase of the summary and the breakdown. */
  public static Phase selectMainPhase(Map<Phase, PhaseFigures> phases) {
    return phases.containsKey(Phase.BURST) ? Phase.BURST : Phase.ALL;
  }

  static boolean overlapsBurst(RateProfile rates, double start, double maxBurstSeconds) {
    return IntStream.range(0, rates.burstCount())
        .anyMatch(
            index -> {
              double burstStart = rates.computeBurstStartSeconds(index);
              double burstEnd =
                  Math.min(rates.computeBurstEndSeconds(index), burstStart + maxBurstSeconds);
              return start + 1 > burstStart && start < burstEnd;
            });
  }

  public static List<SecondFigures> computeSeconds(
      SortedMap<Integer, DelayHistograms> bySecond,
      Map<Integer, Long> unsentBySecond,
      List<StatusSample> samples) {
    return bySecond.entrySet().stream()
        .map(
            entry ->
                new SecondFigures(
                    entry.getKey(),
                    entry.getValue().delay().getTotalCount(),
                    unsentBySecond.getOrDefault(entry.getKey(), 0L),
                    samples.stream()
                        .filter(sample -> sample.micros() / 1_000_000 == entry.getKey())
                        .map(StatusSample::workerCount)
                        .max(Integer::compare)
                        .orElse(null),
                    computePercentiles(entry.getValue().delay()),
                    computePercentiles(entry.getValue().ack())))
        .toList();
  }

  public static @Nullable ClusterFigures computeCluster(
      RateProfile rates, List<StatusSample> samples, Map<String, Double> counters) {
    if (samples.isEmpty()) {
      return null;
    }
    double workerSeconds = 0;
    Double firstWorkerSeconds = null;
    double idleSeconds = 0;
    for (int index = 1; index < samples.size(); index++) {
      StatusSample previous = samples.get(index - 1);
      StatusSample sample = samples.get(index);
      workerSeconds += previous.workerCount() * (sample.micros() - previous.micros()) / 1e6;
      if (previous.workerCount() > 0 || previous.isReshaped()) {
        idleSeconds = sample.micros() / 1e6;
      }
      if (firstWorkerSeconds == null && sample.workerCount() > 0) {
        firstWorkerSeconds = sample.micros() / 1e6;
      }
    }
    double burstEndSeconds =
        rates.burstCount() == 0 ? 0 : rates.computeBurstEndSeconds(rates.burstCount() - 1);
    return new ClusterFigures(
        samples.stream().mapToInt(StatusSample::workerCount).max().orElse(0),
        workerSeconds,
        firstWorkerSeconds,
        samples.getLast().workerCount() > 0 ? null : Math.max(0, idleSeconds - burstEndSeconds),
        sumCounters(counters, series -> series.startsWith("process_cpu_seconds_total")),
        sumCounters(counters, REFUSAL_SERIES.asMatchPredicate()),
        computeStageP99Millis(counters),
        counters);
  }

  private static Map<String, Double> computeStageP99Millis(Map<String, Double> counters) {
    Map<String, Double> bounds = new TreeMap<>();
    counters.forEach(
        (series, count) -> {
          Matcher bucket = STAGE_BUCKET_SERIES.matcher(series);
          if (bucket.matches() && count > 0) {
            String totalSeries = "spillway_stage_seconds_count" + bucket.group(1) + "}";
            if (count >= 0.99 * counters.getOrDefault(totalSeries, 0.0)) {
              bounds.merge(bucket.group(2), 1000 * Double.parseDouble(bucket.group(3)), Math::min);
            }
          }
        });
    return bounds;
  }

  static double sumCounters(Map<String, Double> counters, Predicate<String> isIncluded) {
    return counters.entrySet().stream()
        .filter(entry -> isIncluded.test(entry.getKey()))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  static Percentiles computePercentiles(Histogram micros) {
    return new Percentiles(
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3);
  }
}
