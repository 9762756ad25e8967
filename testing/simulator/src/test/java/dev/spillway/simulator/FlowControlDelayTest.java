package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The delay in virtual time, while each node has memory for one merge and one contribution. */
class FlowControlDelayTest implements Checker {
  private static final long MILLISECOND = 1_000_000;

  private long maxDelayMillis;

  @Test
  void droppedContributionsAreResentWithoutATimeout() {
    Simulation simulation = createSimulation(Schema.VALUE_AGGREGATES, 1, 3000);
    Runnable killNodes =
        () -> simulation.getCluster().listNodes().forEach(node -> node.getProcess().kill());
    simulation.addStartAction(() -> simulation.getWorld().runAfter(1500, 1500, killNodes));

    simulation.run(null);

    assertThat(maxDelayMillis).isBetween(1L, 10_000L);
  }

  @Test
  @ExpectedToFail("E1: the suspended merges of a table commit one after another")
  void mergesKeepUpOnSlowLinks() {
    createSimulation(Schema.EVENT_TIME, 25, 2000).run(null);

    assertThat(maxDelayMillis).isBetween(1L, 1000L);
  }

  private Simulation createSimulation(Schema schema, long linkDelayMillis, int loadMillis) {
    long nanos = linkDelayMillis * MILLISECOND;
    var network =
        new NetworkConditions(DelayDistribution.uniform(nanos, nanos + nanos / 10), 0, 0, 0, 0);
    var workers = new Scenario.Workers(20_000, 0, 0, DelayDistribution.NONE);
    var config =
        new DataflowConfig(
            30_000, 1 << 30, 1_000_000, /* flowControlBytes= */ 200, 1 << 30, 128, 1 << 20, 0);
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(0, schema, network, 3, 4, 40, workers, config, loadMillis));
    simulation.getWorld().history().addChecker(this);
    return simulation;
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    if (windows.outputName().equals("by_product") && windows.getRowCount() > 0) {
      maxDelayMillis = Math.max(maxDelayMillis, windows.publishedMillis() - windows.getEndMillis());
    }
  }
}
