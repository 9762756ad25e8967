package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.ExecutorDefect;
import dev.spillway.simulator.cluster.Machine;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.environment.DelayDistribution;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes whose resident executors do not work for a minute, in virtual time. Each run also checks
 * every row, and that all nodes are live at the end.
 */
class ExecutorDefectTest implements Checker {
  private static final int NODE_COUNT = 3;
  private static final int DEFECT_START_SECOND = 8;
  private static final int DEFECT_END_SECOND = 68;

  private long maxDelayMillis;
  private int liveCountDuringDefect;

  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "NONE")
  void nodeUsesWorkersAtLowLoad(ExecutorDefect defect) {
    run(NODE_COUNT, defect, 1, 3);

    assertThat(maxDelayMillis).isLessThan(5_000);
    assertThat(liveCountDuringDefect).isEqualTo(NODE_COUNT);
  }

  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "NONE")
  void otherNodesComputeTheInputOfANodeWithoutWorkers(ExecutorDefect defect) {
    run(NODE_COUNT, defect, 1, 0);

    assertThat(maxDelayMillis).isLessThan(5_000);
    assertThat(liveCountDuringDefect).isEqualTo(NODE_COUNT);
  }

  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "NONE")
  void oneOfTwoNodesComputesTheInputOfBoth(ExecutorDefect defect) {
    run(2, defect, 1, 0);

    assertThat(maxDelayMillis).isLessThan(5_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, NODE_COUNT})
  void allNodesStayIfNoneCanRunThePlan(int nodeCount) {
    run(nodeCount, ExecutorDefect.PLAN_FAILURE, nodeCount, 0);

    assertThat(liveCountDuringDefect).isEqualTo(nodeCount);
  }

  private void run(int nodeCount, ExecutorDefect defect, int defectiveCount, int slotsPerNode) {
    Scenario.Workers workers =
        new Scenario.Workers(20_000, slotsPerNode, 0, DelayDistribution.NONE);
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(
                nodeCount, 6, 200, workers, DataflowConfig.DEFAULT, DEFECT_END_SECOND * 1_000));
    List<Machine> machines = simulation.getCluster().getMachines();
    List<Machine> defective = machines.subList(0, defectiveCount);
    schedule(
        simulation,
        DEFECT_START_SECOND,
        () -> defective.forEach(machine -> machine.setExecutorDefect(defect)));
    schedule(
        simulation,
        DEFECT_END_SECOND,
        () -> {
          liveCountDuringDefect =
              (int)
                  simulation.getCluster().listNodes().stream()
                      .filter(node -> node.isServing())
                      .count();
          defective.forEach(machine -> machine.setExecutorDefect(ExecutorDefect.NONE));
        });
    simulation.getWorld().history().addChecker(this);
    simulation.run(null);
  }

  private static void schedule(Simulation simulation, int second, Runnable action) {
    simulation.getWorld().time().schedule(TimeUnit.SECONDS.toNanos(second), action);
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    maxDelayMillis = Math.max(maxDelayMillis, windows.publishedMillis() - windows.getEndMillis());
  }
}
