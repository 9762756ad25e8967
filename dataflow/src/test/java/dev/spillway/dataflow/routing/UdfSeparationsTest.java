package dev.spillway.dataflow.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.worker.protocol.WorkerMessage.TaskFailed;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two views of one table call different versions of a UDF. */
class UdfSeparationsTest {
  private static final int TABLE_ID = 2;
  private static final TablePlan OLD_PLAN = createPlan("a", "score");
  private static final TablePlan NEW_PLAN = createPlan("b", "score");
  private static final TablePlan OTHER_TABLE_PLAN = SlowPlanTest.createUdfPlan(3);

  @ParameterizedTest
  @CsvSource({
    "1, java.lang.OutOfMemoryError",
    "4, java.lang.OutOfMemoryError",
    "16, java.lang.OutOfMemoryError",
    "1, " + TaskFailed.LIBRARY_CONFLICT,
    "16, " + TaskFailed.LIBRARY_CONFLICT
  })
  void conflictingVersionsGetTheirOwnExecutors(int nodeCores, String reason) {
    RouterFixture node = createNode(nodeCores);
    node.conflictReason = reason;
    node.maxVersionCount = 1;
    runLoad(node, 5, OLD_PLAN);
    runLoad(node, 10, OLD_PLAN, NEW_PLAN);
    int failedTaskCount = node.failedTaskCount;

    runLoad(node, 30, OLD_PLAN, NEW_PLAN);

    assertThat(node.failedTaskCount).isPositive().isEqualTo(failedTaskCount);
    assertThat(node.router.needsSeparateScans(TABLE_ID)).isTrue();
    runLoad(node, 30, NEW_PLAN);
    assertThat(node.router.needsSeparateScans(TABLE_ID)).isFalse();
    node.assertExactCoverage();
    assertThat(node.cluster.proposedPoisonMarks).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void methodsOfOneClassThatExceedOneHeapGetTheirOwnExecutors(String hexDigit) {
    assertNoRecordIsMarked(1, OLD_PLAN, createPlan("a", "classify"), createPlan(hexDigit, "rank"));
  }

  /** A large node has executors that no table has reserved. */
  @Test
  void tablesThatExceedOneHeapShareNoResidentExecutor() {
    assertNoRecordIsMarked(16, OLD_PLAN, OLD_PLAN, OLD_PLAN, OTHER_TABLE_PLAN, OTHER_TABLE_PLAN);
  }

  @Test
  @ExpectedToFail(
      value = "N363: a node separates at most eight sets of functions",
      withExceptions = AssertionError.class)
  void tenModelsThatFitOneAtATimeCostNoRecord() {
    TablePlan[] plans =
        IntStream.range(0, 10)
            .mapToObj(index -> createPlan("a", "score" + index))
            .toArray(TablePlan[]::new);

    assertNoRecordIsMarked(1, plans);
  }

  @Test
  void separatedVersionsKeepTheirWorkers() {
    RouterFixture node = new RouterFixture(RouterConfig.forNodeCores(1).withMaxWorkers(64), 1);
    node.otherNanosPerRecord = 50 * Nanos.MILLISECOND;
    node.maxVersionCount = 1;
    runLoad(node, 10, OLD_PLAN, NEW_PLAN);
    int failedTaskCount = node.failedTaskCount;

    runLoad(node, 20, OLD_PLAN, NEW_PLAN);

    assertThat(node.failedTaskCount).isPositive().isEqualTo(failedTaskCount);
    assertThat(node.getWorkers()).anyMatch(worker -> worker.taskCount > 0);
  }

  @Test
  void jobWhoseViewsNeedOneLibraryTwiceLearnsOfTheConflict() {
    RouterFixture node = createNode(1);
    node.maxVersionCount = 1;
    node.conflictReason = TaskFailed.LIBRARY_CONFLICT;
    runLoad(node, 2, OLD_PLAN, NEW_PLAN);
    assertThat(node.libraryConflictCount).isZero();

    runLoad(
        node,
        2,
        OLD_PLAN.withViews(List.of(OLD_PLAN.views().getFirst(), NEW_PLAN.views().getFirst())));

    assertThat(node.libraryConflictCount).isPositive();
  }

  @Test
  void versionsThatFitShareAnExecutor() {
    RouterFixture node = createNode(1);

    runLoad(node, 5, OLD_PLAN, NEW_PLAN);

    assertThat(node.router.needsSeparateScans(TABLE_ID)).isFalse();
    assertThat(node.getExecutors()).hasSize(2);
  }

  @Test
  void recordThatFillsAHeapByItselfIsStillMarked() {
    RouterFixture node = createNode(1);
    node.poisonByOffset.put(100L, FakeExecutor.Poison.OUT_OF_MEMORY);

    runLoad(node, 20, OLD_PLAN, NEW_PLAN);

    node.assertExactCoverage();
    assertThat(node.deadLetterOffsets.stream()).containsExactly(100);
  }

  private static void assertNoRecordIsMarked(int nodeCores, TablePlan... plans) {
    RouterFixture node = createNode(nodeCores);
    node.maxVersionCount = 1;
    runLoad(node, 10, plans);
    int failedTaskCount = node.failedTaskCount;

    runLoad(node, 10, plans);

    assertThat(node.failedTaskCount).isPositive().isEqualTo(failedTaskCount);
    assertThat(node.cluster.proposedPoisonMarks).isEmpty();
    node.assertExactCoverage();
  }

  private static RouterFixture createNode(int cores) {
    RouterFixture node = new RouterFixture(RouterConfig.forNodeCores(cores).withMaxWorkers(0), 1);
    node.otherNanosPerRecord = Nanos.MILLISECOND;
    return node;
  }

  private static TablePlan createPlan(String hexDigit, String methodName) {
    var function =
        new FunctionDefinition(methodName, "Models", methodName, List.of(hexDigit.repeat(64)));
    return SlowPlanTest.createUdfPlan(TABLE_ID, methodName, function);
  }

  private static void runLoad(RouterFixture node, int seconds, TablePlan... plans) {
    for (int step = 0; step < 10 * seconds; step++) {
      for (TablePlan plan : plans) {
        Job job = node.openJob(plan, node.time.getWallMillis());
        job.addChunk(node.createChunk(5));
        job.close();
        node.cluster.queuedRecordCount += 5;
      }
      node.time.runFor(100);
    }
  }
}
