package dev.spillway.dataflow.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.spillway.dataflow.routing.task.RoutedPlan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The estimate of the cost per record. */
class RoutedPlanTest {
  private final RoutedPlan plan = new RoutedPlan(1, FakeCluster.PLAN);

  /** At 5,000 records/s, 100 us per record is the capacity of a node with one core. */
  @ParameterizedTest
  @CsvSource({"16, 386000", "400, 386000", "1000, 150000"})
  void staysNearTheWarmUpCostAfterAColdFirstTask(long recordCount, long nanosPerRecord) {
    plan.recordWarmUp(21_000);
    plan.recordTaskCost(recordCount * nanosPerRecord, recordCount);
    assertThat(plan.getNanosPerRecord()).isBetween(21_000.0, 42_000.0);
  }

  @Test
  void dropsTheWarmUpCostAfterOneLongTask() {
    plan.recordWarmUp(1_000);
    plan.recordTaskCost(10_000 * 100_000L, 10_000);
    assertThat(plan.getNanosPerRecord()).isCloseTo(100_000, withinPercentage(1));
  }

  @Test
  void dropsTheWarmUpCostAfterManyShortTasks() {
    plan.recordWarmUp(100_000);
    for (int index = 0; index < 30; index++) {
      plan.recordTaskCost(500 * 20_000L, 500);
    }
    assertThat(plan.getNanosPerRecord()).isCloseTo(20_000, withinPercentage(1));
  }
}
