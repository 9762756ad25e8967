package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.environment.DelayDistribution;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two of five nodes fail while a node may hold only one table and one shard. */
class FlowControlTest implements Checker {
  private final Simulation simulation = new Simulation(createScenario(5));
  private List<NodeProcess> nodes = List.of();

  /** Each node has memory for one table and one shard. */
  static Scenario createScenario(int nodeCount) {
    return Scenario.withoutFaults(
        nodeCount,
        10,
        35,
        new Scenario.Workers(20_000, 0, 0, DelayDistribution.NONE),
        new DataflowConfig(
            30_000, 1 << 30, 1_000_000, /* flowControlBytes= */ 1, 1 << 30, 1 << 20, 1 << 20, 0),
        6000);
  }

  @Test
  void windowsAreMergedOneAfterAnotherAndStayExact() {
    simulation.getWorld().history().addChecker(this);
    simulation.run(null);

    assertThat(NodeCounters.sumCounter(nodes, "spillway_merge_suspensions")).isPositive();
    assertThat(NodeCounters.sumCounter(nodes, "spillway_merge_recomputed_records")).isPositive();
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    if (nodes.isEmpty() && windows.acknowledgedCount() > 0) {
      nodes = simulation.getCluster().listNodes();
      nodes
          .subList(0, 2)
          .forEach(node -> simulation.getWorld().runAfter(1300, 1300, node.getProcess()::kill));
    }
  }
}
