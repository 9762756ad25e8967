package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.simulator.checker.WorkCounter;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import dev.spillway.simulator.workload.OpenLoopProducer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds the aggregation that a fault repeats, with a 1-minute view, in virtual time. */
class RepeatedWorkTest {
  private static final int NODE_COUNT = 4;
  private static final int BATCHES_PER_SECOND = 80;
  private static final double RECORDS_PER_SECOND =
      OpenLoopProducer.RECORDS_PER_BATCH * BATCHES_PER_SECOND;

  /** The open second, and the one before it, whose pane may not have committed. */
  private static final double MAX_SECONDS_PER_FAULT = 2;

  /** The resident executors then need 2.5 s for each second of input. */
  private static final long OVERLOAD_NANOS_PER_RECORD =
      (long) (2.5e9 * NODE_COUNT / RECORDS_PER_SECOND);

  private final WorkCounter work = new WorkCounter();
  private OpenLoopProducer producer;

  /** Discarded speculations repeat about 1% of the records without any fault. */
  private long repeatedCountBeforeFaults = Long.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void killOfOneNodeLateInTheMinuteRepeatsLittleOfItsShare(boolean isLeader) {
    Simulation simulation = createSimulation(20_000, 55_000);
    schedule(
        simulation,
        50_000,
        cluster -> cluster.pickMachine(isLeader).findNode().orElseThrow().getProcess().kill());

    assertThat(runAndGetRepeatedSeconds(simulation)).isLessThan(MAX_SECONDS_PER_FAULT / NODE_COUNT);
  }

  @Test
  void powerLossLateInTheMinuteRepeatsLittle() {
    Simulation simulation = createSimulation(20_000, 55_000);
    schedule(simulation, 50_000, RepeatedWorkTest::cutAllPower);

    assertThat(runAndGetRepeatedSeconds(simulation)).isLessThan(MAX_SECONDS_PER_FAULT);
  }

  @Test
  void secondPowerLossInABacklogKeepsWhatWasFinished() {
    // The run must last until shortly before the end of the minute, although the input ends.
    Simulation simulation = createSimulation(OVERLOAD_NANOS_PER_RECORD, 30_000);
    schedule(simulation, 14_000, _ -> producer.stop());
    schedule(simulation, 13_000, RepeatedWorkTest::cutAllPower);
    schedule(simulation, 28_000, RepeatedWorkTest::cutAllPower);

    assertThat(runAndGetRepeatedSeconds(simulation)).isLessThan(2 * MAX_SECONDS_PER_FAULT);
  }

  private Simulation createSimulation(long nanosPerRecord, int loadMillis) {
    var workers = new Scenario.Workers(nanosPerRecord, 0, 0, DelayDistribution.NONE);
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(
                0,
                Schema.MINUTE_VIEW,
                NetworkConditions.RELIABLE,
                NODE_COUNT,
                0,
                1,
                workers,
                DataflowConfig.DEFAULT,
                loadMillis));
    producer =
        new OpenLoopProducer(simulation.getWorld(), simulation.getCluster(), BATCHES_PER_SECOND, 0);
    simulation.addClient(producer);
    return simulation;
  }

  /** A minute starts at time 0 of the simulation. */
  private void schedule(Simulation simulation, int millis, Consumer<Cluster> fault) {
    simulation
        .getWorld()
        .runAfter(
            millis,
            millis,
            () -> {
              repeatedCountBeforeFaults =
                  Math.min(repeatedCountBeforeFaults, work.getRepeatedCount());
              fault.accept(simulation.getCluster());
            });
  }

  private static void cutAllPower(Cluster cluster) {
    cluster.listNodes().forEach(node -> node.getProcess().cutPower());
  }

  /**
   * Returns the records that were computed again from the first fault on, in seconds of the
   * cluster's input.
   */
  private double runAndGetRepeatedSeconds(Simulation simulation) {
    simulation.getWorld().history().addChecker(work);
    simulation.run(null);
    assertThat(work.getDistinctCount()).isGreaterThan((long) (10 * RECORDS_PER_SECOND));
    assertThat(work.getRepeatedCount()).isGreaterThanOrEqualTo(repeatedCountBeforeFaults);
    return (work.getRepeatedCount() - repeatedCountBeforeFaults) / RECORDS_PER_SECOND;
  }
}
