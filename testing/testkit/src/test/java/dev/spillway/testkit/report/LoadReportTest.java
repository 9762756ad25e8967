package dev.spillway.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.spillway.testkit.check.Violations.Kind;
import dev.spillway.testkit.generator.DelayHistograms;
import dev.spillway.testkit.generator.WindowTiming;
import dev.spillway.testkit.report.ClusterMonitor.ScrapeInterval;
import dev.spillway.testkit.report.ClusterMonitor.StatusSample;
import dev.spillway.testkit.report.LoadReport.Percentiles;
import dev.spillway.testkit.report.LoadReport.Phase;
import dev.spillway.testkit.report.LoadReport.ViewDelay;
import dev.spillway.testkit.report.LoadReport.WindowFigures;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Document;
import org.xml.sax.InputSource;

class LoadReportTest {
  /** Warm-up until second 2, burst from 5 to 20, end at 30. */
  private static final RateProfile RATES = new RateProfile(1, 15, 2, 3, 2, 13, 10, 1);

  private final LoadReport report = createReport(Map.of());

  @Test
  void assignsEachSecondToItsPhases() {
    assertThat(report.phases().get(Phase.ALL).eventCount()).isEqualTo(28);
    assertThat(report.phases().get(Phase.NORMAL).eventCount()).isEqualTo(13);
    assertThat(report.phases().get(Phase.BURST).worstWindowMillis()).isEqualTo(190);
    assertThat(report.phases().get(Phase.BURST).delay().p99())
        .isCloseTo(190, withinPercentage(0.2));
    assertThat(report.phases().get(Phase.BURST_FIRST_10_S).worstWindowMillis()).isEqualTo(140);
  }

  @Test
  void countsTheEventsOfAFaultsWindowAfterTheFault() {
    assertThat(report.phases().get(Phase.BURST_UNTIL_FAULT).eventCount()).isEqualTo(6);
    assertThat(report.phases().get(Phase.AFTER_FAULT).eventCount()).isEqualTo(19);
    assertThat(report.toString())
        .endsWith(" p99_until_fault_ms=100 worst_window_after_fault_ms=290");
  }

  @Test
  void addsEachViewsLastRowToTheTimeBeforeTheAcknowledgement() {
    DelayHistograms delays = DelayHistograms.createEmpty();
    delays.recordEvent(5_000_000, 5_030_000, new WindowTiming(5000, 6_000_000, 6_200_000));
    Map<String, ViewDelay> views =
        Map.of("early", new ViewDelay(10, 50), "late", new ViewDelay(10, 200));
    WindowFigures window = new WindowFigures("1970-01-01T00:00:05Z", 6, 1, 2, 200, views);

    Map<String, Percentiles> viewDelays =
        Figures.computePhases(
                new Phases(RATES, null), new TreeMap<>(Map.of(5, delays)), List.of(window))
            .get(Phase.BURST)
            .viewDelays();

    assertThat(viewDelays.get("early").p99()).isCloseTo(80, withinPercentage(0.5));
    assertThat(viewDelays.get("late").p99()).isCloseTo(230, withinPercentage(0.5));
  }

  @Test
  void integratesWorkersAndFindsTheCollapse() {
    assertThat(report.cluster().peakWorkerCount()).isEqualTo(4);
    assertThat(report.cluster().workerSeconds()).isEqualTo(4 * 17);
    assertThat(report.cluster().collapseSeconds()).isEqualTo(3);
  }

  @Test
  void sumsCountersAcrossNodesAndRestarts() {
    CounterTotals totals = new CounterTotals();
    totals.addScrape(0, "# HELP a_total\na_total{b=\"c d\"} 10.0\ngauge 5.0");
    totals.addScrape(1, "a_total{b=\"c d\"} 100.0");
    totals.addScrape(0, "a_total{b=\"c d\"} 15.0\ngauge 6.0");
    totals.addScrape(1, "a_total{b=\"c d\"} 2.0");

    assertThat(totals.getIncreases()).isEqualTo(Map.of("a_total{b=\"c d\"}", 7.0));
  }

  @Test
  void countsRefusalsAndBoundsStagesFromTheMetrics() {
    Map<String, Double> counters =
        Map.of(
            "spillway_kafka_produced_batches_total{error=\"NONE\"}", 50.0,
            "spillway_kafka_produced_batches_total{error=\"NOT_ENOUGH_REPLICAS\"}", 3.0,
            "spillway_http_responses_total{route=\"a\",status=\"429\"}", 4.0,
            "spillway_stage_seconds_bucket{stage=\"merge\",le=\"0.01\"}", 98.0,
            "spillway_stage_seconds_bucket{stage=\"merge\",le=\"0.02\"}", 99.0,
            "spillway_stage_seconds_bucket{stage=\"merge\",le=\"0.05\"}", 100.0,
            "spillway_stage_seconds_count{stage=\"merge\"}", 100.0);

    LoadReport.ClusterFigures cluster =
        Figures.computeCluster(RATES, List.of(new StatusSample(0, 0, false)), counters);

    assertThat(cluster.refusalCount()).isEqualTo(7);
    assertThat(cluster.stageP99Millis()).isEqualTo(Map.of("merge", 20.0));
  }

  @Test
  void separatesAcceptedFromDeliveredEventsAndAveragesTheMetricsOfTheHold() {
    List<WindowFigures> windows =
        List.of(
            new WindowFigures("", 7.5, 1000, 1, 100, Map.of()),
            new WindowFigures("", 10.5, 120, 1, 100, Map.of()),
            new WindowFigures("", 19.5, 240, 1, 900, Map.of()));
    Map<String, Double> increases =
        Map.of(
            "spillway_stage_seconds_sum{stage=\"publication\"}", 0.5,
            "spillway_stage_seconds_count{stage=\"publication\"}", 4.0,
            "spillway_merge_contributions_total{outcome=\"accepted\"}", 18.0);
    List<ScrapeInterval> intervals =
        List.of(
            new ScrapeInterval(
                2, 3, 3, Map.of("spillway_stage_seconds_sum{stage=\"publication\"}", 9.0)),
            new ScrapeInterval(10, 12, 3, increases));

    assertThat(BurstAnalysis.computeFigures(RATES, windows, intervals))
        .isEqualTo(new LoadReport.BurstFigures(30, 10, Map.of("publication", 125.0), 3, Map.of()));
  }

  @Test
  void endsWithASummaryThatHasNoFiguresAfterAViolation() {
    assertThat(report.toString().lines().toList().getLast())
        .startsWith("EXACT")
        .contains("p99_ms=190");
    assertThat(createReport(Map.of(Kind.WRONG_ROW, 1L)).toString().lines().toList().getLast())
        .isEqualTo("FAILED events=30 violations={WRONG_ROW=1}");
  }

  @Test
  void survivesAJsonRoundTrip(@TempDir Path directory) throws IOException {
    report.writeTo(directory.resolve("report.json"));

    assertThat(LoadReport.readFrom(directory.resolve("report.json"))).isEqualTo(report);
  }

  @Test
  void plotsThreeLinesPerReportAndKeepsLabelsAsText() throws Exception {
    String svg = ReportPlot.drawSvg(new TreeMap<>(Map.of("a <b> & c", report, "d", report)));

    Document document =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(new InputSource(new StringReader(svg)));
    assertThat(document.getElementsByTagName("polyline").getLength()).isEqualTo(6);
    assertThat(document.getDocumentElement().getTextContent()).contains("a <b> & c");
  }

  @Test
  void refusesToPlotARunThatIsNotExact() {
    LoadReport failed = createReport(Map.of(Kind.MISSING_ROW, 1L));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ReportPlot.drawSvg(new TreeMap<>(Map.of("a", failed))));
  }

  /** Second {@code n} has one event, with a delay of {@code 10 n} ms. Workers run from 6 to 23. */
  private static LoadReport createReport(Map<Kind, Long> violations) {
    SortedMap<Integer, DelayHistograms> delays = new TreeMap<>();
    List<WindowFigures> windows = new ArrayList<>();
    List<StatusSample> samples = new ArrayList<>();
    for (int second = 0; second < 30; second++) {
      long micros = second * 1_000_000L;
      long endMicros = micros + 1_000_000;
      delays.put(second, DelayHistograms.createEmpty());
      delays
          .get(second)
          .recordEvent(
              micros, micros, new WindowTiming(0, endMicros, endMicros + second * 10_000L));
      windows.add(new WindowFigures("", second + 1, 1, 1, second * 10.0, Map.of()));
      boolean hasWorkers = second >= 6 && second < 23;
      samples.add(new StatusSample(micros, hasWorkers ? 4 : 0, hasWorkers));
    }
    return new LoadReport(
        LoadReport.FORMAT_VERSION,
        "command",
        "hardware",
        "start",
        LoadSpec.of(Workload.COUNTS, 1, RATES),
        new LoadReport.Check(violations.isEmpty(), 30, 30, violations, List.of()),
        0,
        0,
        0,
        0,
        new ClockOffsets(0, 0, 0),
        Figures.computePhases(new Phases(RATES, 12.0), delays, windows),
        Figures.computeCluster(RATES, samples, Map.of()),
        BurstAnalysis.computeFigures(RATES, windows, List.of()),
        DelayBreakdownTest.BREAKDOWN,
        List.of(),
        Figures.computeSeconds(delays, Map.of(), samples),
        windows,
        DelayBreakdownTest.TIMELINES,
        null);
  }
}
