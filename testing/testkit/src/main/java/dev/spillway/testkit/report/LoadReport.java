package dev.spillway.testkit.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.spillway.testkit.check.Violations;
import dev.spillway.testkit.workload.LoadSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a run. Times in seconds count from its start, and delays are in milliseconds.
 *
 * @param unsentCount the events that were never sent. Every percentile counts them with a lower
 *     bound of their delay
 * @param retryCount the events that a producer sent again, counted once per attempt
 * @param generatorLagMillis the longest time by which the generator fell behind its schedule
 * @param subscriberBlockedMillis the longest total time that one consumer waited for its parser
 * @param phases the delay figures; empty if the run is not exact
 * @param cluster null if no HTTP address answered
 * @param breakdown null if the run has no figures
 * @param burst null if no burst holds its rate for at least 2 s
 * @param keyed null if the run has no keyed subscribers
 */
public record LoadReport(
    int formatVersion,
    String command,
    String hardware,
    String startTime,
    LoadSpec spec,
    Check check,
    long unsentCount,
    long retryCount,
    double generatorLagMillis,
    double subscriberBlockedMillis,
    ClockOffsets clockOffsets,
    Map<Phase, PhaseFigures> phases,
    @Nullable ClusterFigures cluster,
    @Nullable BurstFigures burst,
    @Nullable DelayBreakdown breakdown,
    List<LateWindow> lateWindows,
    List<SecondFigures> seconds,
    List<WindowFigures> windows,
    List<NodeTimeline> timelines,
    @Nullable KeyedFigures keyed) {

  public static final int FORMAT_VERSION = 1;

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT);

  /** A set of events, by the second of their scheduled send. None includes the warm-up. */
  public enum Phase {
    NORMAL,
    BURST,
    BURST_FIRST_10_S,
    /** Only in a run with a fault. */
    BURST_UNTIL_FAULT,
    /** From the first fault's window to the end of the run. */
    AFTER_FAULT,
    ALL;

    String getLabel() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  /** What was compared with the oracle, and what differed. */
  public record Check(
      boolean exact,
      long eventCount,
      long rowCount,
      Map<Violations.Kind, Long> violationCounts,
      List<String> violationExamples) {}

  /** A distribution over events, in milliseconds. */
  public record Percentiles(double p50, double p99, double max) {}

  /**
   * The delays of one phase; see {@link dev.spillway.testkit.generator.DelayHistograms}.
   *
   * @param worstWindowMillis the longest time from the end of a window to its last row
   * @param viewDelays by topic, the delay if only that view's last row is awaited
   */
  public record PhaseFigures(
      long eventCount,
      Percentiles delay,
      Percentiles rawDelay,
      Percentiles ackLatency,
      double worstWindowMillis,
      Map<String, Percentiles> viewDelays) {}

  /**
   * What the cluster reported about itself. Metrics count from the end of the warm-up.
   *
   * @param collapseSeconds from the end of the last burst until no worker is left; null if one is
   *     left at the end of the run
   * @param refusalCount the refused Kafka batches and HTTP requests
   * @param stageP99Millis per stage of the delay budget, the histogram bucket that holds its p99
   * @param counters the increase of every counter and histogram series, summed over the nodes
   */
  public record ClusterFigures(
      int peakWorkerCount,
      double workerSeconds,
      @Nullable Double firstWorkerSeconds,
      @Nullable Double collapseSeconds,
      double nodeCpuSeconds,
      double refusalCount,
      Map<String, Double> stageP99Millis,
      Map<String, Double> counters) {}

  /**
   * The time at the full burst rate. Rates are in events per second.
   *
   * @param acceptedRate counts the events by their arrival time
   * @param deliveredRate counts the events by the time of their window's last row
   * @param stageMeanMillis the mean of each stage; {@code publication} is from a window's end to
   *     the commit of its last result
   * @param contributionsPerOwner the accepted contributions per node and window
   */
  public record BurstFigures(
      double acceptedRate,
      double deliveredRate,
      Map<String, Double> stageMeanMillis,
      double contributionsPerOwner,
      Map<String, ViewDelay> viewMeans) {}

  /** A window whose last row was late, and the longest stage on its critical path. */
  public record LateWindow(
      double endSeconds, double delayMillis, String longestStage, int nodeId) {}

  /** The events that were scheduled in one second, and the most workers during it. */
  public record SecondFigures(
      int second,
      long eventCount,
      long unsentCount,
      @Nullable Integer workerCount,
      Percentiles delay,
      Percentiles ackLatency) {}

  /** One window with rows. {@code delayMillis} is the time from its end to its last row. */
  public record WindowFigures(
      String windowStart,
      double endSeconds,
      long eventCount,
      long rowCount,
      double delayMillis,
      Map<String, ViewDelay> views) {}

  /**
   * The times from a window's end to the receipt of one view's rows. Their difference is the
   * consumer's decoding, and any further fetches.
   */
  public record ViewDelay(double firstRowMillis, double lastRowMillis) {}

  public void writeTo(Path file) throws IOException {
    JSON.writeValue(file.toFile(), this);
  }

  public static LoadReport readFrom(Path file) throws IOException {
    LoadReport report = JSON.readValue(file.toFile(), LoadReport.class);
    if (report.formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "%s has format_version %d, expected %d"
              .formatted(file, report.formatVersion, FORMAT_VERSION));
    }
    return report;
  }

  /** Returns the text report, which is also what a failed assertion should show. */
  @Override
  public String toString() {
    return ReportFormatter.formatReport(this);
  }
}
