package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static dev.spillway.dataflow.routing.RouterFixture.NORMAL_RATE;
import static dev.spillway.dataflow.routing.RouterFixture.PEAK_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.dataflow.runtime.Nanos;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** UDFs whose first call on each executor takes 6 s. All times are virtual. */
class SlowInitializerTest {
  private static final int WARM_WORKER_COUNT = 2;
  private static final RouterConfig WARM_POOL =
      RouterConfig.forNodeCores(2).withMinWorkers(WARM_WORKER_COUNT * FakeCluster.NODE_COUNT);

  @ParameterizedTest
  @CsvSource({"true, 0, 1", "false, 0, 1", "true, 20, 1", "false, 20, 1", "true, 0, 3"})
  void replacementOfAWorkerDelaysNoWindow(boolean isStatic, int filteredTaskCount, int scanCount) {
    RouterFixture node = createNode(WARM_POOL, isStatic, scanCount);
    node.filteredTaskCount = filteredTaskCount;
    settle(node);
    int launchCount = node.launcher.launchMillis.size();

    node.getWorkers().getFirst().close();
    node.runLoad(NORMAL_RATE, 40_000);

    assertThat(node.getWorstDelayMillis()).isLessThan(300);
    assertThat(node.launcher.launchMillis).hasSize(launchCount + 1);
    node.assertExactCoverage();
  }

  @Test
  void replacementOfTheResidentExecutorDelaysNoWindowBesideWarmWorkers() {
    RouterFixture node = createNode(WARM_POOL, true, 1);
    settle(node);

    node.getExecutors().stream()
        .filter(executor -> executor.isResident)
        .forEach(FakeExecutor::close);
    node.runLoad(NORMAL_RATE, 500);
    node.getWorkers().getFirst().close();
    node.runLoad(NORMAL_RATE, 30_000);

    assertThat(node.getWorstDelayMillis()).isLessThan(300);
    node.assertExactCoverage();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void burstCatchesUpOnceItsWorkersAreInitializedAndThenCollapses(boolean isStatic) {
    RouterFixture node = createNode(CONFIG, isStatic, 1);
    settle(node);

    node.runRamp();
    node.runLoad(PEAK_RATE, 12_000);
    node.delaysMillis.clear();
    node.runLoad(PEAK_RATE, 10_000);
    int launchCount = node.launcher.launchMillis.size();
    node.runLoad(NORMAL_RATE, 20_000);

    assertThat(node.getWorstDelayMillis()).isLessThan(300);
    assertThat(node.launcher.launchMillis).hasSize(launchCount);
    assertThat(node.getWorkers()).isEmpty();
    node.assertExactCoverage();
  }

  /** Another node has computed the late unit. */
  @Test
  void cancelledJobEndsNoInitialization() {
    RouterFixture node = createNode(CONFIG.withMaxWorkers(0), true, 1);
    Job job = node.openJob(node.scanPlans.getFirst(), node.time.getWallMillis());
    job.addChunk(node.createChunk(1));
    job.close();
    node.runLoad(NORMAL_RATE, 500);

    job.cancel();
    node.runLoad(NORMAL_RATE, 3_000);

    assertThat(node.exitCodesByWorkerId).isEmpty();
  }

  private static RouterFixture createNode(RouterConfig config, boolean isStatic, int scanCount) {
    RouterFixture node = new RouterFixture(config, 1);
    node.scanPlans = SeparateScansTest.createScans(scanCount, 1);
    node.otherNanosPerRecord = node.nanosPerRecord / scanCount;
    node.initializerNanos = 6 * Nanos.SECOND;
    node.isInitializerStatic = isStatic;
    return node;
  }

  private static void settle(RouterFixture node) {
    node.runLoad(NORMAL_RATE, 60_000);
    node.delaysMillis.clear();
  }
}
