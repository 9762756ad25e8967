package dev.spillway.dataflow.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanLoadingTest {
  @Test
  void idleResidentBecomesReadyWhileNewPlansKeepArriving() {
    RouterFixture node = new RouterFixture(RouterConfig.forNodeCores(2), 1);
    int lastReadyTableId = 0;

    for (int tableId = 2; tableId < 100; tableId++) {
      var table = new TableDefinition(tableId, "table_" + tableId, "", false, List.of(), List.of());
      Job job = node.openJob(new TablePlan(table, List.of()), Long.MAX_VALUE);
      for (int millis = 0; millis < 120; millis++) {
        node.time.runFor(1);
        if (node.router.getStatus().readyResidentCount() > 0) {
          lastReadyTableId = tableId;
        }
      }
      job.close();
    }

    assertThat(lastReadyTableId).isGreaterThan(90);
  }
}
