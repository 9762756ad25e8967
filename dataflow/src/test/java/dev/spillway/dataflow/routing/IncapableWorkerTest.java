package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static dev.spillway.dataflow.routing.RouterFixture.NORMAL_RATE;
import static dev.spillway.dataflow.routing.RouterFixture.PEAK_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.runtime.Nanos;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Workers that answer, but whose host lacks a table, a jar or a fast link. All times are virtual.
 */
class IncapableWorkerTest {
  private final RouterFixture fixture = new RouterFixture(CONFIG, 1);

  @ParameterizedTest
  @ValueSource(ints = {12, 50})
  void workersWithAStaleMirrorAreReplaced(int maxWorkersPerNode) {
    RouterFixture node =
        new RouterFixture(CONFIG.withMaxWorkers(maxWorkersPerNode * FakeCluster.NODE_COUNT), 1);
    node.enterBurst();
    List<FakeExecutor> staleWorkers = node.getWorkers();

    staleWorkers.forEach(worker -> worker.lacksMirror = true);
    node.runLoad(PEAK_RATE, 8_000);
    node.delaysMillis.clear();
    int launchCount = node.launcher.launchMillis.size();
    node.runLoad(PEAK_RATE, 10_000);

    assertThat(node.getWorkers()).doesNotContainAnyElementsOf(staleWorkers);
    assertThat(node.getWorstDelayMillis()).isLessThan(100);
    assertThat(node.launcher.launchMillis).hasSize(launchCount);
    node.assertExactCoverage();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherHostReplacesOneWithAFullDisk(boolean lacksJar) {
    FakeLauncher fullHost = new FakeLauncher(fixture);
    fullHost.id = 1;
    fullHost.coreCount = 3 * fixture.launcher.coreCount;
    fullHost.lacksJar = lacksJar;
    fullHost.lacksMirror = !lacksJar;
    fixture.router.addLauncher(fullHost);

    fixture.enterBurst();
    fixture.runLoad(PEAK_RATE, 20_000);

    assertThat(fullHost.launchMillis).isNotEmpty();
    assertThat(fixture.getWorstDelayMillis()).isLessThan(200);
    fixture.runLoad(NORMAL_RATE, 10_000);
    assertThat(fixture.getWorkers()).isEmpty();
    fixture.assertExactCoverage();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 250, 600})
  void anotherHostReplacesOneWithASlowLink(int roundTripMillis) {
    FakeLauncher distantHost = new FakeLauncher(fixture);
    distantHost.id = 1;
    fixture.router.addLauncher(distantHost);
    fixture.enterBurst();
    assertThat(distantHost.getWorkerCount()).isGreaterThan(3);

    distantHost.extraRoundTripNanos = roundTripMillis * Nanos.MILLISECOND;
    fixture.runLoad(PEAK_RATE, 15_000);
    fixture.delaysMillis.clear();
    fixture.runLoad(PEAK_RATE, 10_000);

    assertThat(distantHost.getWorkerCount()).isZero();
    assertThat(fixture.getWorstDelayMillis()).isLessThan(100);
    fixture.assertExactCoverage();
  }

  @Test
  void workersThatStillLoadTheirMirrorAreKept() {
    fixture.launcher.lacksMirror = true;
    fixture.runLoad(NORMAL_RATE, 6_000);
    fixture.runLoad(PEAK_RATE, 1_000);
    List<FakeExecutor> loadingWorkers = fixture.getWorkers();

    fixture.runLoad(PEAK_RATE, 15_000);

    assertThat(loadingWorkers).isNotEmpty().isSubsetOf(fixture.getWorkers());
    assertThat(fixture.peakWorkerCount).isLessThan(3 * loadingWorkers.size());
    fixture.launcher.lacksMirror = false;
    fixture.assertExactCoverage();
  }
}
