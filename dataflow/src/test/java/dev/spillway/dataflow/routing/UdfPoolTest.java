package dev.spillway.dataflow.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.TablePlan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two views of one table call different versions of a UDF. */
class UdfPoolTest {
  private static final int TABLE_ID = 2;
  private static final TablePlan OLD_PLAN = createPlan("a", "score");
  private static final TablePlan NEW_PLAN = createPlan("b", "score");
  private static final TablePlan OTHER_TABLE_PLAN = SlowPlanTest.createUdfPlan(3);

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 16})
  void versionsNeverShareAnExecutor(int nodeCores) {
    RouterFixture node = createNode(nodeCores);
    int executorCount = node.getExecutors().size();
    node.maxVersionCount = 1;

    runLoad(node, 5, OLD_PLAN);
    runLoad(node, 10, OLD_PLAN, NEW_PLAN);
    runLoad(node, 30, NEW_PLAN);

    node.assertExactCoverage();
    assertThat(node.failedTaskCount).isZero();
    assertThat(node.getExecutors()).hasSize(executorCount + 1);
  }

  /** They share a pool, so each costs the other an executor now and then. */
  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void modelsOfOneJarThatFitOneAtATimeCostNoRecord(int modelCount) {
    RouterFixture node = createNode(1);
    node.maxVersionCount = 1;
    TablePlan[] plans =
        IntStream.range(0, modelCount)
            .mapToObj(index -> createPlan("a", "score" + index))
            .toArray(TablePlan[]::new);

    runLoad(node, 20, plans);

    node.assertExactCoverage();
    assertThat(node.failedTaskCount).isPositive();
    assertThat(node.cluster.proposedPoisonMarks).isEmpty();
  }

  /** A large node has executors that no table has reserved. */
  @Test
  void tablesShareNoResidentExecutor() {
    assertNoTaskFails(16, OLD_PLAN, OLD_PLAN, OLD_PLAN, OTHER_TABLE_PLAN, OTHER_TABLE_PLAN);
  }

  @Test
  void tenJarsWhoseModelsFitOneAtATimeCostNoExecutor() {
    TablePlan[] plans =
        IntStream.range(0, 10)
            .mapToObj(index -> createPlan(Integer.toString(index), "score"))
            .toArray(TablePlan[]::new);

    assertNoTaskFails(1, plans);
  }

  @Test
  void eachVersionHasItsOwnWorkers() {
    RouterFixture node = new RouterFixture(RouterConfig.forNodeCores(1).withMaxWorkers(64), 1);
    node.otherNanosPerRecord = 50 * Nanos.MILLISECOND;
    node.maxVersionCount = 1;

    runLoad(node, 30, OLD_PLAN, NEW_PLAN);

    assertThat(node.failedTaskCount).isZero();
    assertThat(node.getWorkers()).anyMatch(worker -> worker.taskCount > 0);
  }

  @Test
  void recordThatFillsAHeapByItselfIsStillMarked() {
    RouterFixture node = createNode(1);
    node.poisonByOffset.put(100L, FakeExecutor.Poison.OUT_OF_MEMORY);

    runLoad(node, 20, OLD_PLAN, NEW_PLAN);

    node.assertExactCoverage();
    assertThat(node.deadLetterOffsets.stream()).containsExactly(100);
  }

  private static void assertNoTaskFails(int nodeCores, TablePlan... plans) {
    RouterFixture node = createNode(nodeCores);
    node.maxVersionCount = 1;

    runLoad(node, 20, plans);

    assertThat(node.failedTaskCount).isZero();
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
