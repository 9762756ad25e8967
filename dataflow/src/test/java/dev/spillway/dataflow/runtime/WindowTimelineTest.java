package dev.spillway.dataflow.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.runtime.DelayTrace.Step;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WindowTimelineTest {
  private final WindowTimeline timeline = new WindowTimeline();

  private static DelayTrace createTrace(long endMillis, long delayMillis) {
    return DelayTrace.startAt(endMillis).append(Step.MERGE, 0, endMillis + delayMillis);
  }

  @Test
  void keepsTheLatestEndOfEachStep() {
    timeline.recordStep(Step.MERGE, createTrace(1000, 70));
    timeline.recordStep(Step.MERGE, createTrace(1000, 20));
    timeline.recordResult("sales", createTrace(1000, 90));

    assertThat(timeline.listLatestEntries(5))
        .containsExactly(
            new WindowTimeline.Entry(
                1000,
                Map.of(Step.MERGE, 70L, Step.RESULT_COMMIT, 90L),
                Map.of("sales", createTrace(1000, 90))));
  }

  @Test
  void discardsTheOldestWindowsAndTheFastestViews() {
    int endCount = WindowTimeline.MAX_WINDOW_END_COUNT + 1;
    for (long second = 1; second <= endCount; second++) {
      for (int view = WindowTimeline.MAX_VIEW_COUNT; view >= 0; view--) {
        timeline.recordResult("view_" + view, createTrace(second * 1000, view));
      }
    }

    assertThat(timeline.listLatestEntries(endCount).getFirst().endMillis()).isEqualTo(2000);
    assertThat(timeline.listLatestEntries(1).getFirst().criticalPaths())
        .hasSize(WindowTimeline.MAX_VIEW_COUNT)
        .doesNotContainKey("view_0");
  }
}
