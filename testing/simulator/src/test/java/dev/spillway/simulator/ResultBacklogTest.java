package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** With one row per chunk, results are merged faster than they can commit, in virtual time. */
class ResultBacklogTest implements Checker {
  private final Map<String, Long> maxDelayMillisByOutput = new HashMap<>();

  @Test
  void backlogOfLargeResultsDoesNotStarveSmallOnes() {
    var network =
        new NetworkConditions(DelayDistribution.uniform(10_000_000, 20_000_000), 0, 0, 0, 0);
    var config =
        new DataflowConfig(
            30_000, 1 << 30, 1_000_000, 1 << 30, 1 << 30, 1 << 20, /* resultChunkBytes= */ 1, 0);
    var workers = new Scenario.Workers(20_000, 0, 0, DelayDistribution.NONE);
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(0, Schema.TWO_TABLES, network, 2, 4, 40, workers, config, 8000));
    simulation.getWorld().history().addChecker(this);
    simulation.run(null);

    assertThat(maxDelayMillisByOutput.get("by_product")).isGreaterThan(4000);
    assertThat(maxDelayMillisByOutput.get("order_totals")).isLessThan(1000);
    assertThat(maxDelayMillisByOutput.get("totals")).isLessThan(1000);
  }

  @Override
  public void onNewState(SequencerState state) {
    for (PendingInterval window : state.getWindows().listIncompleteIntervals()) {
      maxDelayMillisByOutput.merge(
          window.getWindow().getName(), state.getTimeMillis() - window.endMillis(), Math::max);
    }
  }
}
