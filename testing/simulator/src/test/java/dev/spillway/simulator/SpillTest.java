package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.environment.DelayDistribution;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The memory limit is so low that every table moves to a file. The checkers compare the rows. */
class SpillTest {
  private static final long SPILL_BYTES = 1_000;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("spill.seedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyInvariantHoldsUnderRandomFaults(long seed) {
    var summary = new Simulation(Scenario.fromSeed(seed).withSpillBytes(SPILL_BYTES)).run(null);

    assertThat(summary.batchCount()).isPositive();
  }

  @Test
  void mergesStartAgainWhenTheHolderOfTheirBlocksDies() {
    runWithFault(nodes -> nodes.getFirst().getProcess().kill(), _ -> {});
  }

  @Test
  void windowsWaitWhileTheDisksAreFull() {
    runWithFault(
        nodes -> nodes.forEach(node -> node.getSpillDisk().setCapacityBytes(0)),
        nodes -> nodes.forEach(node -> node.getSpillDisk().setCapacityBytes(1 << 30)));
  }

  private static void runWithFault(
      Consumer<List<NodeProcess>> startFault, Consumer<List<NodeProcess>> endFault) {
    var workers = new Scenario.Workers(20_000, 0, 0, DelayDistribution.NONE);
    var config =
        new DataflowConfig(30_000, 1 << 30, 1_000_000, 1 << 30, SPILL_BYTES, 1 << 20, 400, 0);
    Simulation simulation = new Simulation(Scenario.withoutFaults(3, 6, 35, workers, config, 6000));
    simulation
        .getWorld()
        .history()
        .addChecker(
            new Checker() {
              private boolean hasStarted;

              @Override
              public void onPublished(PublishedWindows windows) {
                if (!hasStarted && windows.acknowledgedCount() > 0) {
                  hasStarted = true;
                  List<NodeProcess> nodes = simulation.getCluster().listNodes();
                  simulation.getWorld().runAfter(980, 980, () -> startFault.accept(nodes));
                  simulation.getWorld().runAfter(3500, 3500, () -> endFault.accept(nodes));
                }
              }
            });

    simulation.run(null);

    List<NodeProcess> nodes = simulation.getCluster().listNodes();
    assertThat(NodeCounters.sumCounter(nodes, "spillway_merge_spilled_bytes")).isPositive();
    assertThat(nodes).allSatisfy(node -> assertThat(node.getSpillDisk().listPaths()).isEmpty());
  }
}
