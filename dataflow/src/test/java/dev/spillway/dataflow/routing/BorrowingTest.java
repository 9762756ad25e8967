package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static dev.spillway.dataflow.routing.RouterFixture.NORMAL_RATE;
import static dev.spillway.dataflow.routing.RouterFixture.PEAK_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.worker.protocol.ExecutorRole;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router at the peak of a burst, among other routers' idle workers. All times are virtual. */
class BorrowingTest {
  private final RouterFixture fixture = new RouterFixture(CONFIG, 1);
  private List<FakeExecutor> otherWorkers;

  @BeforeEach
  void enterBurst() {
    fixture.enterBurst();
    fixture.fixedPeerRate = PEAK_RATE;
    otherWorkers =
        LongStream.range(100, 130)
            .mapToObj(workerId -> fixture.connectExecutor(workerId, ExecutorRole.BORROWED))
            .toList();
    fixture.runLoad(PEAK_RATE, 1_000);
  }

  @Test
  void borrowsForThreeTimesItsShareAndReturnsTheWorkers() {
    fixture.runLoad(3 * PEAK_RATE, 3_000);
    assertThat(fixture.getWorstDelayMillis()).isLessThan(80);

    fixture.runLoad(NORMAL_RATE, 500);
    assertThat(otherWorkers).noneMatch(worker -> worker.isRetired || worker.hasLease);
    fixture.assertExactCoverage();
  }

  @Test
  void spreadsAnotherNodesLateSliceOverAllWorkersWithoutALaunch() {
    int launchCount = fixture.launcher.launchMillis.size();
    fixture.runLoad(PEAK_RATE, 100);
    fixture.delaysMillis.clear();
    fixture.submitJob(IntStream.generate(() -> PEAK_RATE / 100).limit(100).toArray());
    fixture.runLoad(PEAK_RATE, 2_000);

    // 6.75 CPU-seconds on 41 workers.
    assertThat(fixture.delaysMillis.getFirst()).isLessThan(220);
    assertThat(fixture.launcher.launchMillis).hasSize(launchCount);
    fixture.assertExactCoverage();
  }

  @Test
  void recallsItsOwnWorkersFromAStalledBorrower() {
    fixture.runLoad(0, 200);
    fixture.getWorkers().forEach(FakeExecutor::requestLeaseForStalledRouter);
    fixture.runLoad(0, 5);
    assertThat(fixture.getWorkers()).noneMatch(worker -> worker.hasLease);

    fixture.runLoad(PEAK_RATE, 2_000);
    assertThat(fixture.getWorkers()).allMatch(worker -> worker.hasLease);
    assertThat(fixture.getWorstDelayMillis()).isLessThan(60);
  }

  @Test
  void adoptsABorrowedWorkerWhoseOwnerHasFailed() {
    int workerCount = fixture.router.getStatus().workerCount();
    fixture.connectExecutor(otherWorkers.getFirst().workerId, ExecutorRole.OWNED);
    fixture.runLoad(PEAK_RATE, 100);

    assertThat(fixture.router.getStatus().workerCount()).isEqualTo(workerCount + 1);
    assertThat(fixture.getExecutors()).doesNotContain(otherWorkers.getFirst());
  }
}
