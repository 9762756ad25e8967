package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.simulator.Simulation.Summary;
import dev.spillway.simulator.cluster.Scenario;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 400;

  private static final int LONG_WINDOW_SEED_COUNT = 30;

  @Test
  void everyInvariantHoldsAndTheClusterRecovers() {
    int threadCount = Runtime.getRuntime().availableProcessors();

    Campaign.Result result = Campaign.run(0, SEED_COUNT, threadCount, (_, _) -> {});

    assertThat(result.failures()).as("failures by seed; see bin/simulate replay").isEmpty();
    Summary total = result.total();
    assertThat(total.faultCount()).isGreaterThan(5L * SEED_COUNT);
    assertThat(total.batchCount()).isGreaterThan(20L * SEED_COUNT);
    assertThat(total.refusalCount()).isPositive();
    assertThat(total.workerCount()).isPositive();
  }

  @Test
  void everyInvariantHoldsForLongWindows() {
    int threadCount = Runtime.getRuntime().availableProcessors();
    Campaign.Result result =
        Campaign.run(
            Scenario.FIRST_LONG_WINDOW_SEED, LONG_WINDOW_SEED_COUNT, threadCount, (_, _) -> {});

    assertThat(result.failures()).as("failures by seed; see bin/simulate replay").isEmpty();
    assertThat(result.total().faultCount()).isGreaterThan(5L * LONG_WINDOW_SEED_COUNT);
  }

  @Test
  void everyInvariantHoldsForDistinctCountsAndPercentiles() {
    runSeeds(Scenario.FIRST_VALUE_AGGREGATE_SEED, 8);
  }

  @Test
  void everyInvariantHoldsForKeyedTables() {
    runSeeds(Scenario.FIRST_KEYED_TABLE_SEED, 12);
  }

  @Test
  void everyInvariantHoldsForJoinsBeforeTheAggregate() {
    runSeeds(Scenario.FIRST_JOINED_EVENTS_SEED, 8);
  }

  @Test
  void everyInvariantHoldsForMaterializedViews() {
    runSeeds(Scenario.FIRST_ROW_STREAM_SEED, 4);
  }

  @Test
  void everyInvariantHoldsForJoinsOfAggregationsAndSecondAggregations() {
    runSeeds(Scenario.FIRST_DERIVED_VIEW_SEED, 4);
  }

  @Test
  void everyInvariantHoldsForUpdatingViews() {
    runSeeds(Scenario.FIRST_UPDATING_VIEW_SEED, 2);
  }

  @Test
  void everyInvariantHoldsForEventTime() {
    runSeeds(Scenario.FIRST_EVENT_TIME_SEED, 6);
  }

  @Test
  void everyInvariantHoldsInARollingUpgrade() {
    runSeeds(Scenario.FIRST_UPGRADE_SEED, 4);
    runSeeds(Scenario.FIRST_UPGRADE_SEED + Scenario.FIRST_LONG_WINDOW_SEED, 2);
  }

  private static void runSeeds(long firstSeed, int seedCount) {
    int threadCount = Runtime.getRuntime().availableProcessors();
    Campaign.Result result = Campaign.run(firstSeed, seedCount, threadCount, (_, _) -> {});

    assertThat(result.failures()).as("failures by seed; see bin/simulate replay").isEmpty();
    assertThat(result.total().faultCount()).isGreaterThan(5L * seedCount);
  }

  @Test
  void seedDeterminesEveryEvent() {
    LongStream.range(0, 30)
        .parallel()
        .forEach(
            seed ->
                assertThat(Simulation.runSeed(seed))
                    .as("seed %d", seed)
                    .isEqualTo(Simulation.runSeed(seed)));
    assertThat(Simulation.runSeed(1).fingerprint())
        .isNotEqualTo(Simulation.runSeed(2).fingerprint());
  }
}
