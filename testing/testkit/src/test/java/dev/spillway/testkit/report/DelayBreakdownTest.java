package dev.spillway.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.testkit.generator.IngestTotals;
import dev.spillway.testkit.report.DelayBreakdown.Completion;
import dev.spillway.testkit.report.DelayBreakdown.NodeTimes;
import dev.spillway.testkit.report.DelayBreakdown.Part;
import dev.spillway.testkit.report.LoadReport.LateWindow;
import dev.spillway.testkit.report.LoadReport.ViewDelay;
import dev.spillway.testkit.report.LoadReport.WindowFigures;
import dev.spillway.testkit.report.NodeTimeline.Span;
import dev.spillway.testkit.workload.RateProfile;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DelayBreakdownTest {
  /** No node reported the first window. In the second, node 2 finished after its hedge had won. */
  static final List<NodeTimeline> TIMELINES =
      List.of(
          createTimeline(0, 20, new Span("last_tasks", 0, 20), new Span("merge", 0, 10)),
          createTimeline(1, 350, new Span("last_tasks", 1, 350), new Span("merge", 0, 30)),
          createTimeline(2, 900, new Span("last_tasks", 2, 900)));

  private static final List<WindowFigures> WINDOWS =
      List.of(createWindow(0, 80, 100), createWindow(1000, 400, 440));

  static final DelayBreakdown BREAKDOWN =
      DelayBreakdown.compute(
          List.of(
              new IngestTotals(0, 0, false, 3, 0, 60_000),
              new IngestTotals(1000, 2, true, 1, 8000, 100_000)),
          WINDOWS,
          new WindowTimelines(TIMELINES));

  @Test
  void splitsTheSlowestEventsAlongTheCriticalPath() {
    assertThat(BREAKDOWN.slowestEvents())
        .containsExactly(
            new Part("generator_lag", 8, Map.of(-1, 8.0)),
            new Part("acknowledgement", 100, Map.of(2, 100.0)),
            new Part("last_tasks", 350, Map.of(1, 350.0)),
            new Part("merge", 30, Map.of(0, 30.0)),
            new Part("delivery", 20, Map.of(-1, 20.0)),
            new Part("remaining_rows", 40, Map.of(-1, 40.0)));
  }

  @Test
  void partsAddUpToTheMeanDelay() {
    assertThat(BREAKDOWN.allEvents().stream().mapToDouble(Part::meanMillis).sum())
        .isEqualTo((3 * (20 + 100) + (8 + 100 + 440)) / 4.0);
  }

  @Test
  void reportsWhenTheNodesFinishedAStage() {
    NodeTimes times = new NodeTimes(20, 350, 900);

    assertThat(BREAKDOWN.completions())
        .containsExactly(new Completion("last_tasks", times, times, Map.of(2, 1)));
  }

  @Test
  void namesTheLongestStageOfALateWindowAndItsNode() {
    assertThat(
            BurstAnalysis.listLateWindows(
                RateProfile.constant(1, 2), WINDOWS, new WindowTimelines(TIMELINES)))
        .containsExactly(new LateWindow(2, 440, "last_tasks", 1));
  }

  private static NodeTimeline createTimeline(int nodeId, long taskEndMillis, Span... path) {
    return new NodeTimeline(
        nodeId, 2000, Map.of("last_tasks", taskEndMillis), Map.of("sales", List.of(path)));
  }

  private static WindowFigures createWindow(
      long startMillis, double firstMillis, double lastMillis) {
    return new WindowFigures(
        Instant.ofEpochMilli(startMillis).toString(),
        startMillis / 1e3 + 1,
        1,
        1,
        lastMillis,
        Map.of("top", new ViewDelay(10, 10), "sales", new ViewDelay(firstMillis, lastMillis)));
  }
}
