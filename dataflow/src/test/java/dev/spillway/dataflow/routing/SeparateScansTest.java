package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static dev.spillway.dataflow.routing.RouterFixture.NORMAL_RATE;
import static dev.spillway.dataflow.routing.RouterFixture.PEAK_RATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.TablePlan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bursts on a table whose costly views each have a scan. All times are virtual. */
class SeparateScansTest {
  private final RouterFixture fixture = new RouterFixture(CONFIG, 1);

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1", "4, 1", "10, 1", "4, 2", "4, 4"})
  void demandIsTheWorkOfAllScans(int scanCount, int poolCount) {
    fixture.scanPlans = createScans(scanCount, poolCount);
    fixture.otherNanosPerRecord = fixture.nanosPerRecord / scanCount;

    fixture.enterBurst();
    fixture.runLoad(PEAK_RATE, 10_000);

    assertThat(fixture.router.getStatus().demandCores())
        .isCloseTo(PEAK_RATE * fixture.nanosPerRecord / 1e9, withinPercentage(10));
    assertThat(fixture.getWorstDelayMillis()).isLessThan(200);
    fixture.assertExactCoverage();
  }

  @Test
  void scansThatReplaceEachOtherCountOnce() {
    fixture.otherNanosPerRecord = fixture.nanosPerRecord;
    fixture.scanPlans = createScans(1, 1);
    fixture.enterBurst();
    int workerCount = fixture.peakWorkerCount;

    fixture.scanPlans = List.of(SlowPlanTest.createUdfPlan(1, 3, "replaced", createFunction(0, 1)));
    fixture.runLoad(PEAK_RATE, 5_000);

    assertThat(fixture.peakWorkerCount).isLessThanOrEqualTo(workerCount + 2);
  }

  @Test
  void growingBacklogGetsWorkersAlthoughTheDemandIsUnderestimated() {
    fixture.visibleLoadShare = 0.1;
    fixture.fixedPeerRate = NORMAL_RATE;

    fixture.enterBurst();
    fixture.runLoad(PEAK_RATE, 40_000);

    assertThat(fixture.peakWorkerCount).isBetween(7, 30);
    assertThat(fixture.delaysMillis.subList(20, 40)).allMatch(delay -> delay < 3_000);
    fixture.assertExactCoverage();
  }

  static List<TablePlan> createScans(int scanCount, int poolCount) {
    return IntStream.range(0, scanCount)
        .mapToObj(
            index ->
                SlowPlanTest.createUdfPlan(
                    1, 3 + index, "scores", createFunction(index, poolCount)))
        .toList();
  }

  private static FunctionDefinition createFunction(int index, int poolCount) {
    String jarHash = Integer.toString(index % poolCount).repeat(64);
    return new FunctionDefinition("score" + index, "Model" + index, "score", List.of(jarHash));
  }
}
