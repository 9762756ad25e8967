package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.SimulatedClock;
import dev.spillway.simulator.workload.Batch;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Checks the delay limit across power losses of all nodes, in virtual time. */
class OutageAdmissionTest implements Checker {
  private static final int MAX_DELAY_MILLIS = 10_000;
  private static final int OUTAGE_START_MILLIS = 5_500;
  private static final int OUTAGE_END_MILLIS = 20_000;

  private final Set<String> refusalReasons = new HashSet<>();
  private long maxDelayMillis;
  private long lastArrivalMillis;
  private long maxPendingInputMillis;

  @Test
  void windowsThatTheOutageDelayedCauseNoRefusal() {
    var workers = new Scenario.Workers(4_000_000, 0, 0, DelayDistribution.NONE);
    DataflowConfig config = DataflowConfig.DEFAULT.withMaxDelayMillis(MAX_DELAY_MILLIS);
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(3, 8, 70, workers, config, OUTAGE_END_MILLIS + 10_000));
    for (int millis = OUTAGE_START_MILLIS; millis < OUTAGE_END_MILLIS; millis += 10) {
      schedulePowerLoss(simulation, millis);
    }
    simulation.getWorld().history().addChecker(this);

    simulation.run(null);

    assertThat(maxDelayMillis).isGreaterThan(MAX_DELAY_MILLIS);
    assertThat(lastArrivalMillis - SimulatedClock.EPOCH_MILLIS).isGreaterThan(OUTAGE_END_MILLIS);
    assertThat(refusalReasons).noneMatch(reason -> reason.contains("limit"));
  }

  /**
   * Offers twice the capacity. Pending input also includes the oldest window and the open slice.
   */
  @Test
  void repeatedOutagesDoNotLetTheBacklogGrow() {
    int limitMillis = 4000;
    var workers = new Scenario.Workers(20_000_000, 0, 0, DelayDistribution.NONE);
    DataflowConfig config = DataflowConfig.DEFAULT.withMaxDelayMillis(limitMillis);
    Scenario scenario = Scenario.withoutFaults(3, 6, 70, workers, config, 90_000);
    Simulation simulation = new Simulation(scenario);
    for (int millis = 8000; millis < scenario.loadMillis(); millis += 6000) {
      schedulePowerLoss(simulation, millis);
    }
    simulation.getWorld().history().addChecker(this);
    simulation.run(null);

    assertThat(maxPendingInputMillis).isBetween((long) limitMillis, limitMillis + 3000L);
  }

  private static void schedulePowerLoss(Simulation simulation, int millis) {
    simulation
        .getWorld()
        .runAfter(
            millis,
            millis,
            () ->
                simulation.getCluster().listNodes().forEach(node -> node.getProcess().cutPower()));
  }

  @Override
  public void onNewState(SequencerState state) {
    long pendingMillis =
        state.getWindows().getSlices().stream()
            .mapToLong(slice -> slice.endMillis() - slice.startMillis())
            .sum();
    maxPendingInputMillis = Math.max(maxPendingInputMillis, pendingMillis);
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    lastArrivalMillis = Math.max(lastArrivalMillis, answer.arrivalMillis());
    if (answer.status() == AppendResult.Status.REFUSED) {
      refusalReasons.add(answer.message());
    }
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    maxDelayMillis = Math.max(maxDelayMillis, windows.publishedMillis() - windows.getEndMillis());
  }
}
