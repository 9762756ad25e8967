package dev.spillway.dataflow.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.task.PartialSizes;
import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.engine.TaskLimits;
import org.junit.jupiter.api.Test;

/** The router keeps the partials in flight within the node's heap. */
class PartialSizesTest {
  private final RouterFixture fixture =
      new RouterFixture(RouterConfig.forNodeCores(8).withMaxWorkers(0), 1);

  @Test
  void tasksAreCutSmallerAfterTheFirstOnesWereDeclined() {
    fixture.partialBytesPerRecord = 100_000;
    fixture.submitJob(500, 500);
    fixture.time.runFor(5_000);
    int firstDeclineCount = fixture.declinedTaskCount;

    fixture.submitJob(500, 500);

    fixture.assertExactCoverage();
    assertThat(fixture.declinedTaskCount).isPositive().isEqualTo(firstDeclineCount);
  }

  @Test
  void tasksGrowAgainWhenTheirPartialsAreSmall() {
    PartialSizes sizes = new PartialSizes();
    sizes.recordDecline(1);

    for (int index = 0; index < 20; index++) {
      sizes.recordPartial(sizes.getMaxRecordCount(), 1_000, TaskLimits.MAX_ORDINARY_PARTIAL_BYTES);
    }

    assertThat(sizes.getMaxRecordCount()).isGreaterThan(1_000_000);
  }

  @Test
  void largeRecordsRunOneAtATime() {
    fixture.partialBytesPerRecord = TaskLimits.MAX_ORDINARY_PARTIAL_BYTES + 1;
    fixture.nanosPerRecord = 20 * Nanos.MILLISECOND;
    fixture.submitJob(3);
    fixture.submitJob(3);

    long peakCount = 0;
    for (int millis = 0; millis < 2_000; millis++) {
      fixture.time.runFor(1);
      long count =
          fixture.getExecutors().stream().filter(FakeExecutor::isRunningLargeRecord).count();
      peakCount = Math.max(peakCount, count);
    }

    fixture.assertExactCoverage();
    assertThat(peakCount).isOne();
    assertThat(fixture.cluster.proposedPoisonMarks).isEmpty();
  }

  @Test
  void thePiecesOfADeclinedTaskWaitWhileTheJobTakesNoPartials() {
    fixture.partialBytesPerRecord = 100_000;
    fixture.submitJob(500);
    while (fixture.declinedTaskCount == 0) {
      fixture.time.runFor(1);
    }

    fixture.canAcceptPartials = false;
    fixture.time.runFor(5_000);
    assertThat(fixture.delaysMillis).isEmpty();

    fixture.canAcceptPartials = true;
    fixture.assertExactCoverage();
  }
}
