package dev.spillway.dataflow.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.FakeExecutor.Poison;
import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Stall;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A view whose executors fail without evidence against a record. All times are virtual. */
class StallTest {
  private static final int TABLE_ID = 2;
  private static final TablePlan PLAN = SlowPlanTest.createUdfPlan(TABLE_ID);
  private static final int VIEW_ID = PLAN.views().getFirst().id();

  private final RouterFixture node = new RouterFixture(RouterFixture.CONFIG, 1);

  @BeforeEach
  void setCost() {
    node.otherNanosPerRecord = 10_000;
    node.poisonViewId = VIEW_ID;
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILED_INITIALIZER", "KILL"})
  void countsEveryRecordOnceTheCauseHasEnded(Poison cause) {
    for (long offset = 0; offset < 5_000; offset++) {
      node.poisonByOffset.put(offset, cause);
    }
    submitJob(5_000);
    node.time.runFor(120_000);
    assertThat(listStalls()).singleElement().extracting(Stall::viewIds).isEqualTo(List.of(VIEW_ID));

    node.poisonByOffset.clear();
    node.time.runFor(7_000);

    assertThat(listStalls()).isEmpty();
    node.assertExactCoverage();
    assertThat(node.deadLetterOffsets.isEmpty()).isTrue();
    node.time.runFor(20_000);
    assertThat(node.getExecutors()).hasSize(RouterFixture.CONFIG.residentCount());
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILED_INITIALIZER", "KILL"})
  void reportedMarkSkipsOnlyTheRecordThatFails(Poison cause) {
    node.poisonByOffset.put(3_210L, cause);
    submitJob(5_000);
    node.time.runFor(120_000);
    Command.MarkPoisonRecord mark = listStalls().getFirst().poisonMark().orElseThrow();
    assertThat(mark.offset()).isEqualTo(3_210);
    assertThat(mark.outputIds()).containsExactly(VIEW_ID);
    assertThat(node.cluster.proposedPoisonMarks).isEmpty();

    node.cluster.proposePoisonMark(mark);
    node.time.runFor(1_000);

    assertThat(listStalls()).isEmpty();
    node.assertExactCoverage();
    assertThat(node.deadLetterOffsets.stream()).containsExactly(3_210);
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILED_INITIALIZER", "KILL"})
  void lastingStallCostsFewExecutorsAndDelaysNoOtherPlan(Poison cause) {
    node.poisonByOffset.put(0L, cause);
    submitJob(50_000);
    node.runLoad(RouterFixture.NORMAL_RATE / 2.0, 90_000);
    int failedTaskCount = node.failedTaskCount;

    node.runLoad(RouterFixture.NORMAL_RATE / 2.0, 60_000);

    assertThat(node.failedTaskCount - failedTaskCount).isBetween(10, 12);
    assertThat(node.getWorkers()).isEmpty();
    assertThat(node.router.getStatus().backlogMillisByTableId().get(TABLE_ID)).isZero();
    assertThat(node.getWorstDelayMillis()).isLessThan(200);
  }

  @Test
  void shortStallsAreReportedWhileTheyRecur() {
    // As the next slice's job does, this keeps the plan registered.
    node.openJob(PLAN, Long.MAX_VALUE);
    for (long offset = 0; offset < 3; offset++) {
      assertThat(listStalls()).isEmpty();
      node.poisonByOffset.put(offset, Poison.FAILED_INITIALIZER);
      submitJob(1);
      node.time.runFor(1_000);
      node.poisonByOffset.clear();
      node.time.runFor(2_000);
    }

    assertThat(node.coveredOffsets.cardinality()).isEqualTo(3);
    assertThat(listStalls())
        .singleElement()
        .extracting(Stall::poisonMark)
        .isEqualTo(Optional.empty());
    node.time.runFor(10_000);
    assertThat(listStalls()).isEmpty();
  }

  @Test
  void cancelledJobEndsTheStall() {
    node.poisonByOffset.put(0L, Poison.FAILED_INITIALIZER);
    Job job = submitJob(1);
    node.time.runFor(10_000);
    assertThat(listStalls()).hasSize(1);

    job.cancel();
    node.time.runFor(100);

    assertThat(listStalls()).isEmpty();
  }

  /** Each executor hangs from its second task on, as after a call that has kept a lock. */
  @Test
  void failureThatNeedsAnEarlierCallMarksNoRecord() {
    node.maxUdfTaskCount = 1;

    for (int index = 0; index < 20; index++) {
      submitJob(1);
      node.time.runFor(100);
    }

    node.assertExactCoverage();
    assertThat(node.failedTaskCount).isPositive();
    assertThat(node.cluster.proposedPoisonMarks).isEmpty();
  }

  private Job submitJob(int recordCount) {
    Job job = node.openJob(PLAN, node.time.getWallMillis());
    job.addChunk(node.createChunk(recordCount));
    job.close();
    return job;
  }

  private List<Stall> listStalls() {
    return node.router.getStatus().stalls();
  }
}
