package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.window.PendingStage;
import dev.spillway.log.state.window.StepWindow;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import dev.spillway.simulator.environment.SimulatedClock;
import dev.spillway.simulator.workload.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The delay and the admission of views with running state, in virtual time. */
class LongWindowTest implements Checker {
  private static final long MILLISECOND = 1_000_000;

  /** The time after which the nodes have reported their state. */
  private static final long SETTLED_MILLIS = SimulatedClock.EPOCH_MILLIS + 3000;

  private final Map<String, List<Long>> delaysByView = new HashMap<>();
  private final Set<String> refusalReasons = new HashSet<>();
  private int unloadedOwnerCount;

  @Test
  void stepPaysNoFurtherCommit() {
    // A commit takes more than two round trips of 20 ms.
    run(createSimulation(10, DataflowConfig.DEFAULT, 6000));

    assertThat(getMedianDelay("running_by_product")).isLessThan(getMedianDelay("by_product") + 20);
    assertThat(getMedianDelay("running_top_per_category"))
        .isLessThan(getMedianDelay("top_per_category") + 20);
  }

  @Test
  void stepsMoveOnlyToNodesThatHaveTheStateWhenOwnersFailInTurn() {
    Simulation simulation = createSimulation(1, DataflowConfig.DEFAULT, 12_000);
    // Each node must be back, with its state, before the next one fails.
    simulation.getCluster().limitRestartMillis(1000);
    for (int index = 0; index < 3; index++) {
      int nodeIndex = index;
      int millis = 4000 + 3000 * index;
      simulation
          .getWorld()
          .runAfter(
              millis,
              millis,
              () -> simulation.getCluster().listNodes().get(nodeIndex).getProcess().cutPower());
    }

    run(simulation);

    assertThat(unloadedOwnerCount).isZero();
    assertThat(
            NodeCounters.sumCounter(simulation.getCluster().listNodes(), "spillway_state_reloads"))
        .isZero();
  }

  @Test
  void rowsBeyondTheCapacityAreARefusalThatNamesTheView() {
    var oneRowPerChunk =
        new DataflowConfig(3000, 1 << 30, 1_000_000, 1 << 30, 1 << 30, 1 << 20, 1, 0);
    run(createSimulation(4, oneRowPerChunk, 9000));

    assertThat(refusalReasons)
        .anyMatch(reason -> reason.contains("view running_by_product cannot keep up"));
  }

  private static Simulation createSimulation(
      long delayMillis, DataflowConfig config, int loadMillis) {
    long nanos = delayMillis * MILLISECOND;
    var network =
        new NetworkConditions(DelayDistribution.uniform(nanos, nanos + nanos / 10), 0, 0, 0, 0);
    var workers = new Scenario.Workers(20_000, 0, 0, DelayDistribution.NONE);
    return new Simulation(
        Scenario.withoutFaults(
            0, Schema.RUNNING_TOTALS, network, 3, 4, 40, workers, config, loadMillis));
  }

  private void run(Simulation simulation) {
    simulation.getWorld().history().addChecker(this);
    simulation.run(null);
  }

  private long getMedianDelay(String view) {
    List<Long> delays = delaysByView.getOrDefault(view, List.of()).stream().sorted().toList();
    return delays.get(delays.size() / 2);
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    if (windows.getRowCount() > 0) {
      delaysByView
          .computeIfAbsent(windows.outputName(), _ -> new ArrayList<>())
          .add(windows.publishedMillis() - windows.getEndMillis());
    }
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (answer.status() == AppendResult.Status.REFUSED) {
      refusalReasons.add(answer.message());
    }
  }

  @Override
  public void onNewState(SequencerState state) {
    for (var interval : state.getWindows().listIncompleteIntervals()) {
      if (interval instanceof StepWindow step
          && step.startMillis() > SETTLED_MILLIS
          && step.endMillis() <= state.getTimeMillis()) {
        PendingStage stage = step.getStages().getFirst();
        for (int group = 0; group < stage.getGroupCount(); group++) {
          int owner = state.getKeyGroupOwners().getOwner(stage, group).incarnation();
          boolean isLoaded =
              step.getLog()
                  .getHolders()
                  .getLoadedRanges(owner)
                  .contains(step.getKeyGroups().getRange(group));
          unloadedOwnerCount += isLoaded ? 0 : 1;
        }
      }
    }
  }
}
