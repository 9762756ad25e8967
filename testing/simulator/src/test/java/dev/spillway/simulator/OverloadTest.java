package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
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

/** Offers twice the capacity of three nodes without workers, in virtual time. */
class OverloadTest implements Checker {
  private static final int NODE_COUNT = 3;
  private static final long NANOS_PER_RECORD = 5_000_000;
  private static final double CAPACITY_PER_SECOND = NODE_COUNT * 1e9 / NANOS_PER_RECORD;
  private static final long MAX_DELAY_MILLIS = 5000;
  private static final int SETTLED_SECOND = 15;
  private static final int END_SECOND = 55;

  private final Set<String> refusalReasons = new HashSet<>();
  private long settledRecordCount;
  private long maxDelayMillis;

  @Test
  void acceptsAtCapacityAndKeepsTheDelayLimit() {
    runAtTwiceCapacity(DataflowConfig.DEFAULT.withMaxDelayMillis(MAX_DELAY_MILLIS));

    double acceptedPerSecond = (double) settledRecordCount / (END_SECOND - SETTLED_SECOND);
    System.out.printf(
        "accepted %.0f of a capacity of %.0f records/s; worst window %d ms%n",
        acceptedPerSecond, CAPACITY_PER_SECOND, maxDelayMillis);
    assertThat(acceptedPerSecond / CAPACITY_PER_SECOND).isBetween(0.9, 1.05);
    assertThat(maxDelayMillis).isLessThanOrEqualTo(MAX_DELAY_MILLIS);
    assertThat(refusalReasons).anyMatch(reason -> reason.contains("limit of 5000 ms"));
  }

  @Test
  void memoryLimitRefusesAndLiftsByItself() {
    runAtTwiceCapacity(DataflowConfig.DEFAULT.withMaxMemoryBytes(1));

    assertThat(settledRecordCount).isPositive();
    assertThat(refusalReasons).isNotEmpty().allMatch(reason -> reason.contains("memory limit"));
  }

  @Test
  void keyLimitRefusesAndLiftsByItself() {
    runAtTwiceCapacity(DataflowConfig.DEFAULT.withMaxKeysPerWindow(5));

    assertThat(settledRecordCount).isPositive();
    assertThat(refusalReasons).isNotEmpty().allMatch(reason -> reason.contains("limit of 5 keys"));
  }

  /** 24 producers send 3.5 records every 70 ms on average, which is 1,200 records/s. */
  private void runAtTwiceCapacity(DataflowConfig config) {
    Scenario.Workers workers = new Scenario.Workers(NANOS_PER_RECORD, 0, 0, DelayDistribution.NONE);
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(NODE_COUNT, 24, 70, workers, config, END_SECOND * 1000));
    simulation.getWorld().history().addChecker(this);
    simulation.run(null);
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    long second = (answer.arrivalMillis() - SimulatedClock.EPOCH_MILLIS) / 1000;
    if (answer.status() == AppendResult.Status.REFUSED) {
      refusalReasons.add(answer.message());
    } else if (answer.status() == AppendResult.Status.COMMITTED
        && second >= SETTLED_SECOND
        && second < END_SECOND) {
      settledRecordCount += batch.events().size();
    }
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    maxDelayMillis = Math.max(maxDelayMillis, windows.publishedMillis() - windows.getEndMillis());
  }
}
