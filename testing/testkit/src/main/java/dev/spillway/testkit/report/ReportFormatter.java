package dev.spillway.testkit.report;

import dev.spillway.testkit.report.LoadReport.BurstFigures;
import dev.spillway.testkit.report.LoadReport.ClusterFigures;
import dev.spillway.testkit.report.LoadReport.LateWindow;
import dev.spillway.testkit.report.LoadReport.Phase;
import dev.spillway.testkit.report.LoadReport.PhaseFigures;
import dev.spillway.testkit.report.LoadReport.WindowFigures;
import dev.spillway.testkit.workload.ProducerSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/** Formats a {@link LoadReport} as text. The last line is the summary. */
final class ReportFormatter {
  private static final int WINDOWS_PER_LINE = 20;
  private static final int MAX_LATE_WINDOW_LINES = 10;
  private static final String TASK_CPU_SERIES = "spillway_router_task_cpu_seconds_total";
  private static final String WORKER_TASK_CPU_SERIES = TASK_CPU_SERIES + "{executor=\"worker\"}";

  private final LoadReport report;
  private final List<String> lines = new ArrayList<>();

  private ReportFormatter(LoadReport report) {
    this.report = report;
  }

  static String formatReport(LoadReport report) {
    ReportFormatter formatter = new ReportFormatter(report);
    formatter.addSetUp();
    formatter.addWindows();
    formatter.addLateWindows();
    formatter.addPhases();
    formatter.addViewDelays();
    if (report.breakdown() != null) {
      formatter.lines.addAll(BreakdownFormatter.formatLines(report.breakdown()));
    }
    formatter.addBurst();
    if (report.keyed() != null && report.check().exact()) {
      formatter.lines.addAll(report.keyed().formatLines());
    }
    formatter.addCosts();
    formatter.lines.addAll(report.check().violationExamples());
    formatter.addSummary();
    return String.join("\n", formatter.lines);
  }

  private void addSetUp() {
    addLine("command:  %s", report.command());
    addLine("hardware: %s", report.hardware());
    addLine("start:    %s, seed %d", report.startTime(), report.spec().seed());
    if (report.spec().producers().protocol() == ProducerSettings.Protocol.PRE_ENCODED) {
      addLine("batches:  pre-encoded; each producer repeats 1 s of its events, on one partition");
    }
    ClockOffsets offsets = report.clockOffsets();
    addLine(
        "clock:    server ahead by %.1f to %.1f ms, corrected by %.1f ms; %d inconsistent windows",
        offsets.minMicros() / 1e3,
        offsets.maxMicros() / 1e3,
        offsets.computeTypicalMicros() / 1e3,
        offsets.inconsistentWindowCount());
  }

  private void addWindows() {
    addLine("%nFrom the end of each window to its last row (ms), by the first window's end:");
    List<WindowFigures> windows = report.windows();
    for (int first = 0; first < windows.size(); first += WINDOWS_PER_LINE) {
      StringBuilder delays = new StringBuilder();
      windows.stream()
          .skip(first)
          .limit(WINDOWS_PER_LINE)
          .forEach(
              window -> delays.append(String.format(Locale.ROOT, " %4.0f", window.delayMillis())));
      addLine("%6.1f s:%s", windows.get(first).endSeconds(), delays);
    }
  }

  private void addLateWindows() {
    List<LateWindow> windows = report.lateWindows();
    if (windows.isEmpty()) {
      return;
    }
    addLine(
        "%n%d windows were later than %d ms; end, delay and longest stage of the worst:",
        windows.size(), BurstAnalysis.LATE_MILLIS);
    windows.stream()
        .sorted(Comparator.comparingDouble(LateWindow::delayMillis).reversed())
        .limit(MAX_LATE_WINDOW_LINES)
        .sorted(Comparator.comparingDouble(LateWindow::endSeconds))
        .forEach(
            window ->
                addLine(
                    "%6.1f s: %6.0f ms %s%s",
                    window.endSeconds(),
                    window.delayMillis(),
                    window.longestStage(),
                    window.nodeId() == NodeTimeline.NO_NODE_ID
                        ? ""
                        : " on node " + window.nodeId()));
  }

  private void addBurst() {
    if (report.unsentCount() > 0) {
      addLine(
          "%,d events were never sent. They count with their wait until the stop, so the delays"
              + " above are lower bounds.",
          report.unsentCount());
    }
    BurstFigures burst = report.burst();
    if (burst == null || !report.check().exact()) {
      return;
    }
    addLine(
        "%npeak:      %,.0f events/s offered, %,.0f accepted, %,.0f delivered",
        report.spec().rates().burstRate(), burst.acceptedRate(), burst.deliveredRate());
    StringJoiner views = new StringJoiner(", ");
    burst
        .viewMeans()
        .forEach(
            (topic, delay) ->
                views.add(
                    topic
                        + " "
                        + Math.round(delay.firstRowMillis())
                        + " to "
                        + Math.round(delay.lastRowMillis())));
    addLine("           mean first and last row (ms) %s", views);
    if (!burst.stageMeanMillis().isEmpty()) {
      addLine("           mean stages (ms) %s", formatStages(burst.stageMeanMillis()));
      addLine(
          "           close to commit %.0f ms, %.1f contributions per owner and window",
          burst.stageMeanMillis().getOrDefault("publication", Double.NaN),
          burst.contributionsPerOwner());
    }
  }

  private static String formatStages(Map<String, Double> millisByStage) {
    StringJoiner stages = new StringJoiner(", ");
    millisByStage.forEach((stage, millis) -> stages.add(stage + " " + Math.round(millis)));
    return stages.toString();
  }

  private void addPhases() {
    if (report.phases().isEmpty()) {
      return;
    }
    addLine(
        "%n%-17s %13s %7s %7s %7s %12s %8s %8s %8s",
        "Delay (ms)",
        "events",
        "p50",
        "p99",
        "max",
        "worst window",
        "raw p99",
        "ack p50",
        "ack p99");
    report
        .phases()
        .forEach(
            (phase, figures) ->
                addLine(
                    "%-17s %,13d %7.0f %7.0f %7.0f %12.0f %8.0f %8.0f %8.0f",
                    phase.getLabel(),
                    figures.eventCount(),
                    figures.delay().p50(),
                    figures.delay().p99(),
                    figures.delay().max(),
                    figures.worstWindowMillis(),
                    figures.rawDelay().p99(),
                    figures.ackLatency().p50(),
                    figures.ackLatency().p99()));
  }

  private void addViewDelays() {
    PhaseFigures all = report.phases().get(Phase.ALL);
    if (all == null || all.viewDelays().size() < 2) {
      return;
    }
    StringBuilder header = new StringBuilder();
    report.phases().keySet().forEach(phase -> header.append(" %17s".formatted(phase.getLabel())));
    addLine("%n%-24s%s", "p50, p99 by view (ms)", header);
    for (String topic : all.viewDelays().keySet()) {
      StringBuilder cells = new StringBuilder();
      for (PhaseFigures figures : report.phases().values()) {
        LoadReport.Percentiles delay = figures.viewDelays().get(topic);
        cells.append(
            delay == null
                ? " ".repeat(18)
                : String.format(Locale.ROOT, " %11.0f %5.0f", delay.p50(), delay.p99()));
      }
      addLine("%-24s%s", topic, cells);
    }
  }

  private void addCosts() {
    addLine(
        "%nproducers: %,d events retried; the generator was at most %.0f ms behind its schedule",
        report.retryCount(), report.generatorLagMillis());
    if (report.subscriberBlockedMillis() > 0) {
      addLine(
          "consumers: one waited %.0f ms for its parser, which counts as delay; raise --consumers-per-view",
          report.subscriberBlockedMillis());
    }
    ClusterFigures cluster = report.cluster();
    if (cluster == null) {
      return;
    }
    addLine(
        "nodes:     %.1f CPU-seconds, %.0f refusals",
        cluster.nodeCpuSeconds(), cluster.refusalCount());
    addLine("stages:    p99 at most (ms) %s", formatStages(cluster.stageP99Millis()));
    if (cluster.firstWorkerSeconds() == null) {
      addLine("workers:   none");
      return;
    }
    addLine(
        "workers:   first at %.1f s, peak %d, %.0f worker-seconds for %.0f task CPU-seconds, %s",
        cluster.firstWorkerSeconds(),
        cluster.peakWorkerCount(),
        cluster.workerSeconds(),
        cluster.counters().getOrDefault(WORKER_TASK_CPU_SERIES, 0.0),
        cluster.collapseSeconds() == null
            ? "not collapsed at the end"
            : String.format(
                Locale.ROOT, "collapsed %.1f s after the burst", cluster.collapseSeconds()));
    Map<String, Double> counters = cluster.counters();
    addLine(
        "hedges:    %.0f, of which %.0f won; %.1f%% of the task CPU was wasted",
        counters.getOrDefault("spillway_router_hedges_total", 0.0),
        counters.getOrDefault("spillway_router_won_hedges_total", 0.0),
        100
            * counters.getOrDefault("spillway_router_wasted_cpu_seconds_total", 0.0)
            / Figures.sumCounters(counters, series -> series.startsWith(TASK_CPU_SERIES)));
  }

  private void addSummary() {
    LoadReport.Check check = report.check();
    Phase phase = Figures.selectMainPhase(report.phases());
    PhaseFigures figures = report.phases().get(phase);
    if (!check.exact()) {
      addLine("FAILED events=%d violations=%s", check.eventCount(), check.violationCounts());
    } else if (figures == null) {
      addLine("EXACT events=%d rows=%d", check.eventCount(), check.rowCount());
    } else {
      addLine(
          "EXACT events=%d rows=%d phase=%s p50_ms=%.0f p99_ms=%.0f worst_window_ms=%.0f"
              + " raw_p99_ms=%.0f%s%s%s",
          check.eventCount(),
          check.rowCount(),
          phase.name().toLowerCase(Locale.ROOT),
          figures.delay().p50(),
          figures.delay().p99(),
          figures.worstWindowMillis(),
          figures.rawDelay().p99(),
          report.cluster() == null ? "" : " peak_workers=" + report.cluster().peakWorkerCount(),
          report.unsentCount() == 0 ? "" : " unsent=" + report.unsentCount(),
          formatFaultSummary());
    }
  }

  private String formatFaultSummary() {
    PhaseFigures before = report.phases().get(Phase.BURST_UNTIL_FAULT);
    PhaseFigures after = report.phases().get(Phase.AFTER_FAULT);
    return (before == null ? "" : " p99_until_fault_ms=" + Math.round(before.delay().p99()))
        + (after == null
            ? ""
            : " worst_window_after_fault_ms=" + Math.round(after.worstWindowMillis()));
  }

  @SuppressWarnings("AnnotateFormatMethod") // Avoids a dependency for one annotation.
  private void addLine(String format, Object... arguments) {
    lines.add(String.format(Locale.ROOT, format, arguments));
  }
}
