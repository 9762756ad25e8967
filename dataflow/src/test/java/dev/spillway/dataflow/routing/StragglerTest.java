package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static dev.spillway.dataflow.routing.RouterFixture.PEAK_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.runtime.Nanos;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that are killed, paused or slow during a burst. All times are virtual. */
class StragglerTest {
  private final RouterFixture fixture = new RouterFixture(CONFIG, 1);

  @Test
  void hedgingHidesAPausedWorker() {
    assertThat(measureDelayWithPausedWorker(CONFIG)).isLessThan(80);
    assertThat(measureDelayWithPausedWorker(CONFIG.withHedging(false))).isGreaterThan(900);
  }

  @Test
  void ignoresTheLateResultOfAResumedWorker() {
    fixture.enterBurst();
    FakeExecutor worker = fixture.getWorkers().getFirst();
    worker.setPaused(true);
    fixture.runLoad(PEAK_RATE, 1_500);
    worker.setPaused(false);
    fixture.runLoad(PEAK_RATE, 1_000);
    fixture.assertExactCoverage();
  }

  @Test
  void recoversFromTheLossOfEveryWorker() {
    fixture.enterBurst();
    fixture.getWorkers().forEach(FakeExecutor::close);
    fixture.runLoad(PEAK_RATE, 3_500);
    assertThat(fixture.getWorstDelayMillis()).isLessThan(500);
    assertThat(fixture.delaysMillis.getLast()).isLessThan(60);
    fixture.assertExactCoverage();
  }

  @Test
  void replacesASlowWorker() {
    fixture.enterBurst();
    FakeExecutor worker = fixture.getWorkers().getFirst();
    worker.slowdown = 5;
    fixture.runLoad(PEAK_RATE, 4_000);
    assertThat(fixture.getWorkers()).doesNotContain(worker).hasSizeGreaterThanOrEqualTo(9);
  }

  @Test
  void takesALongRoundTripForNoStraggler() {
    fixture.workerRoundTripNanos = 30 * Nanos.MILLISECOND;
    fixture.enterBurst();
    long startCpuNanos = fixture.workerCpuNanos + fixture.residentCpuNanos;
    int launchCount = fixture.launcher.launchMillis.size();

    fixture.runLoad(PEAK_RATE, 5_000);

    assertThat((double) (fixture.workerCpuNanos + fixture.residentCpuNanos - startCpuNanos))
        .isLessThan(1.03 * 5 * PEAK_RATE * fixture.nanosPerRecord);
    assertThat(fixture.launcher.launchMillis).hasSize(launchCount);
    assertThat(fixture.getWorstDelayMillis()).isLessThan(120);
  }

  @Test
  void limitsHedgesWhenEveryExecutorIsSlow() {
    fixture.enterBurst();
    fixture.getExecutors().forEach(executor -> executor.slowdown = 1.4);
    long startCpuNanos = fixture.workerCpuNanos;
    fixture.runLoad(PEAK_RATE, 10_000);
    assertThat((double) (fixture.workerCpuNanos - startCpuNanos))
        .isLessThan(1.1 * 10 * PEAK_RATE * fixture.nanosPerRecord);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void countsEachRecordOnceAndMarksNoneUnderRandomKillsAndPauses(long seed) {
    RouterFixture node = new RouterFixture(CONFIG.withHedging(seed % 2 == 0), seed);
    node.enterBurst();
    for (int round = 0; round < 300; round++) {
      for (FakeExecutor executor : node.getExecutors()) {
        switch (node.random.nextInt(12)) {
          case 0 -> executor.close();
          case 1 -> executor.setPaused(true);
          case 2 -> executor.setPaused(false);
          default -> {}
        }
      }
      node.runLoad(PEAK_RATE / 3.0, 50);
    }
    node.assertExactCoverage();
    assertThat(node.cluster.proposedPoisonMarks).isEmpty();
  }

  private static long measureDelayWithPausedWorker(RouterConfig config) {
    RouterFixture node = new RouterFixture(config, 1);
    node.enterBurst();
    node.runLoad(PEAK_RATE, 950);
    FakeExecutor worker = node.getWorkers().getFirst();
    worker.setPaused(true);
    node.runLoad(PEAK_RATE, 5_000);
    node.assertExactCoverage();
    assertThat(node.getWorkers()).doesNotContain(worker);
    return node.getWorstDelayMillis();
  }
}
