package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.simulator.checker.WorkCounter;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import dev.spillway.simulator.workload.OpenLoopProducer;
import org.junit.jupiter.api.Test;

/** Pauses the leader for less than the election timeout, in virtual time. */
class OverdueLeaderTest {
  private static final int PAUSE_MILLIS = 100;

  /** The pause lies inside the slice from 400 to 800 ms. */
  private static final int PAUSE_OFFSET_MILLIS = 650;

  private final Simulation simulation =
      new Simulation(
          Scenario.withoutFaults(
              0,
              Schema.ONE_SECOND_VIEWS,
              NetworkConditions.RELIABLE,
              4,
              0,
              1,
              new Scenario.Workers(4_000_000, 0, 0, DelayDistribution.NONE),
              DataflowConfig.DEFAULT,
              5_000));
  private final World world = simulation.getWorld();
  private final WorkCounter work = new WorkCounter();
  private long repeatedCountInPause;

  @Test
  void otherNodesComputeItsOpenUnitUntilItContinues() {
    simulation.addClient(new OpenLoopProducer(world, simulation.getCluster(), 100, 0));
    simulation.getCluster().getMachines().forEach(machine -> machine.getClock().setSkewMillis(0));
    world.history().addChecker(work);
    simulation.addStartAction(
        () ->
            world.runAt(
                Math.ceilDiv(world.getTrueWallMillis(), 1000) * 1000 + 2000 + PAUSE_OFFSET_MILLIS,
                this::pauseLeader));

    simulation.run(null);

    assertThat(repeatedCountInPause).isPositive();
    assertThat(
            NodeCounters.sumCounter(
                simulation.getCluster().listNodes(), "spillway_merge_recomputed_records"))
        .as("records of shards that were finished")
        .isZero();
  }

  private void pauseLeader() {
    NodeProcess leader = simulation.getCluster().pickMachine(true).findNode().orElseThrow();
    long previousCount = work.getRepeatedCount();
    leader.getProcess().pause();
    world.runAfter(
        PAUSE_MILLIS,
        PAUSE_MILLIS,
        () -> {
          repeatedCountInPause = work.getRepeatedCount() - previousCount;
          leader.getProcess().resume();
        });
  }
}
