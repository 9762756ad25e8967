package dev.spillway.testkit.report;

import dev.spillway.testkit.report.LoadReport.ClusterFigures;
import dev.spillway.testkit.report.LoadReport.Phase;
import dev.spillway.testkit.report.LoadReport.PhaseFigures;
import dev.spillway.testkit.report.LoadReport.WindowFigures;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** Formats a {@link LoadReport} as text. The last line is the summary. */
final class ReportFormatter {
  private static final int WINDOWS_PER_LINE = 20;
  private static final String WORKER_TASK_CPU_SERIES =
      "spillway_router_task_cpu_seconds_total{executor=\"worker\"}";

  private final LoadReport report;
  private final List<String> lines = new ArrayList<>();

  private ReportFormatter(LoadReport report) {
    this.report = report;
  }

  static String formatReport(LoadReport report) {
    ReportFormatter formatter = new ReportFormatter(report);
    formatter.addSetUp();
    formatter.addWindows();
    formatter.addPhases();
    formatter.addCosts();
    formatter.lines.addAll(report.check().violationExamples());
    formatter.addSummary();
    return String.join("\n", formatter.lines);
  }

  private void addSetUp() {
    addLine("command:  %s", report.command());
    addLine("hardware: %s", report.hardware());
    addLine("start:    %s, seed %d", report.startTime(), report.spec().seed());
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
                    phase.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                    figures.eventCount(),
                    figures.delay().p50(),
                    figures.delay().p99(),
                    figures.delay().max(),
                    figures.worstWindowMillis(),
                    figures.rawDelay().p99(),
                    figures.ackLatency().p50(),
                    figures.ackLatency().p99()));
  }

  private void addCosts() {
    addLine(
        "%nproducers: %,d events retried; the generator was at most %.0f ms behind its schedule",
        report.retryCount(), report.generatorLagMillis());
    ClusterFigures cluster = report.cluster();
    if (cluster == null) {
      return;
    }
    addLine(
        "nodes:     %.1f CPU-seconds, %.0f refusals",
        cluster.nodeCpuSeconds(), cluster.refusalCount());
    StringJoiner stages = new StringJoiner(", ");
    cluster
        .stageP99Millis()
        .forEach((stage, millis) -> stages.add(stage + " " + Math.round(millis)));
    addLine("stages:    p99 at most (ms) %s", stages);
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
  }

  private void addSummary() {
    LoadReport.Check check = report.check();
    Phase phase = report.phases().containsKey(Phase.BURST) ? Phase.BURST : Phase.ALL;
    PhaseFigures figures = report.phases().get(phase);
    if (!check.exact()) {
      addLine("FAILED events=%d violations=%s", check.eventCount(), check.violationCounts());
    } else if (figures == null) {
      addLine("EXACT events=%d rows=%d", check.eventCount(), check.rowCount());
    } else {
      addLine(
          "EXACT events=%d rows=%d phase=%s p50_ms=%.0f p99_ms=%.0f worst_window_ms=%.0f"
              + " raw_p99_ms=%.0f%s",
          check.eventCount(),
          check.rowCount(),
          phase.name().toLowerCase(Locale.ROOT),
          figures.delay().p50(),
          figures.delay().p99(),
          figures.worstWindowMillis(),
          figures.rawDelay().p99(),
          report.cluster() == null ? "" : " peak_workers=" + report.cluster().peakWorkerCount());
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // Avoids a dependency for one annotation.
  private void addLine(String format, Object... arguments) {
    lines.add(String.format(Locale.ROOT, format, arguments));
  }
}
