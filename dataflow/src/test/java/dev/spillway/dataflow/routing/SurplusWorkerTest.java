package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static dev.spillway.dataflow.routing.RouterFixture.PEAK_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router that needs 11 workers, has 20 cores for them, and is forced to run 50. */
class SurplusWorkerTest {
  private final RouterFixture fixture = new RouterFixture(CONFIG.withForcedWorkers(400), 1);

  @BeforeEach
  void enterBurst() {
    fixture.launcher.coreCount = 160;
    fixture.enterBurst();
  }

  @Test
  void startsFiveSurplusWorkersAtATime() {
    List<Long> launchMillis = fixture.launcher.launchMillis;
    assertThat(launchMillis).hasSize(50);
    for (int index = 20; index < launchMillis.size(); index++) {
      assertThat(launchMillis.get(index) - launchMillis.get(index - 5)).isGreaterThan(200);
    }
  }

  @Test
  void usesSurplusWorkersOnlyWhenTheOthersAreBusyOrLost() {
    List<FakeExecutor> workers = fixture.getWorkers();
    assertThat(workers.subList(30, 50)).allMatch(worker -> worker.taskCount == 0);

    workers.subList(0, 30).forEach(FakeExecutor::close);
    fixture.runLoad(PEAK_RATE, 2_000);
    assertThat(workers.subList(30, 40)).allMatch(worker -> worker.taskCount > 0);
    assertThat(fixture.getWorstDelayMillis()).isLessThan(80);
    fixture.assertExactCoverage();
  }
}
