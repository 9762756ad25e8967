package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import dev.spillway.transport.PeerChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node sends its heartbeats, but the copies of its results do not arrive. */
class StuckOwnerTest implements Checker {
  private static final int FAULT_MILLIS = 15_000;

  private long maxDelayMillis;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void standbyMergesForAnOwnerThatCannotStoreItsResults(int nodeId) {
    var network = new NetworkConditions(DelayDistribution.uniform(200_000, 300_000), 0, 0, 0, 0);
    var workers = new Scenario.Workers(20_000, 0, 0, DelayDistribution.NONE);
    var config = new DataflowConfig(30_000, 1 << 30, 1_000_000, 1 << 30, 1 << 30, 128, 1 << 20, 0);
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(
                0, Schema.VALUE_AGGREGATES, network, 3, 4, 10, workers, config, FAULT_MILLIS));
    simulation.getWorld().history().addChecker(this);
    simulation.addStartAction(
        () -> {
          setCopyDelay(simulation, nodeId, FAULT_MILLIS);
          simulation
              .getWorld()
              .runAfter(FAULT_MILLIS, FAULT_MILLIS, () -> setCopyDelay(simulation, nodeId, 0));
        });

    simulation.run(null);

    assertThat(maxDelayMillis).isBetween(1_000L, 8_000L);
  }

  private static void setCopyDelay(Simulation simulation, int nodeId, long millis) {
    simulation
        .getWorld()
        .network()
        .setChannelDelayNanos(
            nodeId, PeerChannel.RESULT_COPIES, TimeUnit.MILLISECONDS.toNanos(millis));
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    if (windows.outputName().equals("by_product") && windows.getRowCount() > 0) {
      maxDelayMillis = Math.max(maxDelayMillis, windows.publishedMillis() - windows.getEndMillis());
    }
  }
}
