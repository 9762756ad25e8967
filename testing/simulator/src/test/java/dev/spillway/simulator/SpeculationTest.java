package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.environment.DelayDistribution;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The simulation's checkers compare every row and dead letter with the acknowledgements. */
class SpeculationTest {
  private static final String COUNTER = "spillway_merge_speculative_chunks";

  @Test
  void resultsAreExactWhetherSpeculativePartialsAreUsedOrDiscarded() {
    Scenario.Workers workers = new Scenario.Workers(20_000, 0, 0, DelayDistribution.NONE);
    Simulation simulation =
        new Simulation(Scenario.withoutFaults(3, 6, 30, workers, DataflowConfig.DEFAULT, 20_000));

    simulation.run(null);

    List<NodeProcess> nodes = simulation.getCluster().listNodes();
    assertThat(NodeCounters.sumCounter(nodes, COUNTER, "used"))
        .isPositive()
        .isLessThan(NodeCounters.sumCounter(nodes, COUNTER, "started"));
  }
}
