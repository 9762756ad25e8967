package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import dev.spillway.simulator.workload.OpenLoopProducer;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Overloads one node with a UDF that is too cheap for an early separation, in virtual time. */
class ViewIsolationTest implements Checker {
  private static final long NANOS_PER_RECORD = 48_000;

  /** Twice what the resident executor can compute. */
  private static final int BATCHES_PER_SECOND = 12_000;

  private final Map<String, Long> maxDelayMillisByView = new HashMap<>();

  @Test
  void otherViewsOfTheTableDoNotFallBehind() {
    var workers = new Scenario.Workers(NANOS_PER_RECORD, 0, 0, DelayDistribution.NONE);
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(
                0,
                Schema.UNRELIABLE_FUNCTION,
                NetworkConditions.RELIABLE,
                1,
                0,
                1,
                workers,
                DataflowConfig.DEFAULT,
                4000));
    simulation.addClient(
        new OpenLoopProducer(
            simulation.getWorld(), simulation.getCluster(), BATCHES_PER_SECOND, 0));
    simulation.getWorld().history().addChecker(this);
    simulation.run(null);

    assertThat(maxDelayMillisByView.get("unreliable_top_products")).isGreaterThan(3500);
    assertThat(maxDelayMillisByView.get("by_product")).isLessThan(2000);
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    maxDelayMillisByView.merge(
        windows.outputName(), windows.publishedMillis() - windows.getEndMillis(), Math::max);
  }
}
