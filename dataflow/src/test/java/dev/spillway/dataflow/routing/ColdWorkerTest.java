package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static dev.spillway.dataflow.routing.RouterFixture.NORMAL_RATE;
import static dev.spillway.dataflow.routing.RouterFixture.PEAK_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans whose cost is in the engine, which a new worker runs many times slower. */
class ColdWorkerTest {
  private static final int SEED_COUNT = 20;
  private static final int COLD_SLOWDOWN = 30;

  /** The peak needs 1.7 to 3.4 cores, of which the resident executors have 2. */
  @ParameterizedTest
  @CsvSource({"4500, 5", "5200, 15", "6000, -150", "9000, -1500"})
  void coldWorkersAddNoDelay(long nanosPerRecord, long maxAddedMillis) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      long localMillis = measureWorstDelay(CONFIG.withMaxWorkers(0), nanosPerRecord, seed);
      assertThat(measureWorstDelay(CONFIG, nanosPerRecord, seed) - localMillis)
          .as("seed %d", seed)
          .isLessThanOrEqualTo(maxAddedMillis);
    }
  }

  /** The seed also sets the position of the burst within a window. */
  private static long measureWorstDelay(RouterConfig config, long nanosPerRecord, int seed) {
    RouterFixture node = new RouterFixture(config, seed);
    node.nanosPerRecord = nanosPerRecord;
    node.coldSlowdown = COLD_SLOWDOWN;
    node.runLoad(NORMAL_RATE, 6_000 + 1_000L * seed / SEED_COUNT);
    node.delaysMillis.clear();
    node.runRamp();
    node.runLoad(PEAK_RATE, 3_000);
    node.assertExactCoverage();
    return node.getWorstDelayMillis();
  }
}
