package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static dev.spillway.dataflow.routing.RouterFixture.NORMAL_RATE;
import static dev.spillway.dataflow.routing.RouterFixture.PEAK_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.scaling.NodeHeadroom;
import dev.spillway.worker.protocol.CpuSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A plan that the resident executors could run alone, on a node that lacks CPU time. */
class SaturatedRouterTest {
  private static final CpuSet NODE_CPUS = new CpuSet("node", List.of(0, 1, 2, 3));
  private static final double SATURATED_SHARE = 0.75;

  private final RouterFixture fixture = new RouterFixture(CONFIG, 1);

  @BeforeEach
  void reachPeakWithoutWorkers() {
    fixture.nanosPerRecord = 1_500;
    fixture.launcher.cpus = new CpuSet("worker host", NODE_CPUS.cpus());
    runLoad(PEAK_RATE, 0.5, 6_000);
    assertThat(fixture.launcher.launchMillis).isEmpty();
  }

  @Test
  void movesThePlanToWorkersUntilTheNodeHasHeadroom() {
    runLoad(PEAK_RATE, SATURATED_SHARE, 4_000);
    int launchCount = fixture.launcher.launchMillis.size();
    long residentCpuNanos = fixture.residentCpuNanos;
    runLoad(PEAK_RATE, SATURATED_SHARE, 10_000);
    assertThat(fixture.residentCpuNanos).isEqualTo(residentCpuNanos);
    assertThat(fixture.launcher.launchMillis).hasSize(launchCount);
    assertThat(fixture.getWorstDelayMillis()).isLessThan(100);

    runLoad(PEAK_RATE, 0.5, 5_000);
    assertThat(fixture.launcher.getWorkerCount()).isZero();
    fixture.assertExactCoverage();
  }

  @Test
  void launchesNothingForASmallDemand() {
    runLoad(NORMAL_RATE, 0.5, 3_000);
    runLoad(NORMAL_RATE, 1, 10_000);
    assertThat(fixture.launcher.launchMillis).isEmpty();
  }

  @Test
  void launchesNothingOnTheCpusOfTheNode() {
    fixture.launcher.cpus = new CpuSet("node", List.of(3, 4));
    runLoad(PEAK_RATE, SATURATED_SHARE, 5_000);
    assertThat(fixture.launcher.launchMillis).isEmpty();

    fixture.launcher.cpus = new CpuSet("node", List.of(4, 5));
    runLoad(PEAK_RATE, SATURATED_SHARE, 200);
    assertThat(fixture.launcher.launchMillis).isNotEmpty();
  }

  private void runLoad(double rate, double busyShare, long durationMillis) {
    for (long millis = 0; millis < durationMillis; millis += NodeHeadroom.SAMPLE_MILLIS) {
      fixture.router.recordCpuLoad(NODE_CPUS, busyShare);
      fixture.runLoad(rate, NodeHeadroom.SAMPLE_MILLIS);
    }
  }
}
