package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.SimulatedDisk;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory limit is so low that every table moves to a file. The checkers compare the rows. */
class SpillTest {
  private static final long SPILL_BYTES = 1_000;
  private static final int DAMAGE_INTERVAL_MILLIS = 2;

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

  /** A lost block of a contribution is computed again. A lost run of a merge ends its node. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedFilesChangeNoResult(boolean isUnreadable) {
    Simulation simulation = createSimulation();
    Set<NodeProcess> damagedNodes = new HashSet<>();
    AtomicInteger exitCount = new AtomicInteger();
    Runnable damageFiles =
        () -> {
          for (NodeProcess node : simulation.getCluster().listNodes()) {
            if (damagedNodes.add(node)) {
              node.getProcess().expectFailure(SpillTest::isFailedRead);
              node.getProcess().addExitListener(_ -> exitCount.incrementAndGet());
            }
            SimulatedDisk disk = node.getSpillDisk();
            if (isUnreadable) {
              disk.setUnreadablePaths(disk.listPaths()::contains);
            } else {
              disk.flipBit();
            }
          }
        };

    runAfterFirstWindow(
        simulation,
        () -> {
          for (int millis = 0; millis < 2500; millis += DAMAGE_INTERVAL_MILLIS) {
            simulation.getWorld().runAfter(millis, millis, damageFiles);
          }
        });

    // No merge gets far enough to write a run while all blocks are unreadable.
    if (!isUnreadable) {
      assertThat(exitCount.get()).isPositive();
    }
  }

  private static boolean isFailedRead(Throwable failure) {
    return failure instanceof UncheckedIOException
        && String.valueOf(failure.getMessage()).contains("of the temporary file");
  }

  private static void runWithFault(
      Consumer<List<NodeProcess>> startFault, Consumer<List<NodeProcess>> endFault) {
    Simulation simulation = createSimulation();
    runAfterFirstWindow(
        simulation,
        () -> {
          List<NodeProcess> nodes = simulation.getCluster().listNodes();
          simulation.getWorld().runAfter(980, 980, () -> startFault.accept(nodes));
          simulation.getWorld().runAfter(3500, 3500, () -> endFault.accept(nodes));
        });
  }

  private static Simulation createSimulation() {
    var workers = new Scenario.Workers(20_000, 0, 0, DelayDistribution.NONE);
    var config =
        new DataflowConfig(30_000, 1 << 30, 1_000_000, 1 << 30, SPILL_BYTES, 1 << 20, 400, 0);
    return new Simulation(Scenario.withoutFaults(3, 6, 35, workers, config, 6000));
  }

  private static void runAfterFirstWindow(Simulation simulation, Runnable scheduleFaults) {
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
                  scheduleFaults.run();
                }
              }
            });

    simulation.run(null);

    List<NodeProcess> nodes = simulation.getCluster().listNodes();
    assertThat(NodeCounters.sumCounter(nodes, "spillway_merge_spilled_bytes")).isPositive();
    assertThat(nodes).allSatisfy(node -> assertThat(node.getSpillDisk().listPaths()).isEmpty());
    assertThat(nodes).allSatisfy(node -> assertThat(readMemoryBytes(node)).isZero());
  }

  private static double readMemoryBytes(NodeProcess node) {
    var snapshots = node.getRegistry().scrape("spillway_merge_memory_bytes"::equals);
    return ((GaugeSnapshot) snapshots.get(0)).getDataPoints().getFirst().getValue();
  }
}
