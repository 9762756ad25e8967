package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.log.state.input.InputChunk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two tables whose UDFs each need 2.5 cores. */
class PoolAssignmentsTest {
  private final RouterFixture fixture =
      new RouterFixture(RouterConfig.forNodeCores(1).withMaxWorkers(64), 1);

  @BeforeEach
  void setCost() {
    fixture.otherNanosPerRecord = MILLISECOND;
  }

  @Test
  void tablesWhoseModelsExceedOneHeapKeepTheirWorkers() {
    fixture.maxModelCount = 1;
    runLoad(20, 2, 3);

    List<Set<Integer>> samples = new ArrayList<>();
    for (int second = 0; second < 20; second++) {
      runLoad(1, 2, 3);
      fixture.getWorkers().forEach(worker -> samples.add(Set.copyOf(worker.modelTableIds)));
    }

    assertThat(fixture.failedTaskCount).isZero();
    assertThat(fixture.router.getStatus().backlogRecordCount()).isLessThan(10_000);
    assertThat(fixture.getWorkers())
        .map(worker -> worker.modelTableIds)
        .contains(Set.of(2), Set.of(3));
    for (int tableId : List.of(2, 3)) {
      assertThat(Collections.frequency(samples, Set.of(tableId))).isGreaterThan(samples.size() / 3);
    }
    fixture.assertExactCoverage();
    assertThat(fixture.cluster.proposedPoisonMarks).isEmpty();
  }

  @Test
  void workersOfAnIdleTableAreReplacedForTheOther() {
    fixture.maxModelCount = 1;
    // As the catalog does, this keeps the plan registered.
    fixture.openJob(SlowPlanTest.createUdfPlan(2), 0);
    runLoad(20, 2, 3);

    runLoad(20, 3, 3);

    assertThat(fixture.getWorkers())
        .map(worker -> worker.modelTableIds)
        .contains(Set.of(3))
        .doesNotContain(Set.of(2));
  }

  private void runLoad(int seconds, int... tableIds) {
    for (int step = 0; step < 10 * seconds; step++) {
      for (int tableId : tableIds) {
        Job job =
            fixture.openJob(SlowPlanTest.createUdfPlan(tableId), fixture.time.getWallMillis());
        InputChunk chunk = fixture.createChunk(250);
        fixture.cluster.queuedRecordCount += chunk.recordCount();
        fixture.cluster.inputListener.accept(tableId, chunk);
        job.addChunk(chunk);
        job.close();
      }
      fixture.time.runFor(100);
    }
  }
}
