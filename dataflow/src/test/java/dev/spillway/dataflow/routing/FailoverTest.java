package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static dev.spillway.dataflow.routing.RouterFixture.PEAK_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.log.state.input.InputChunk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router at the peak of a burst when a node or all workers fail. All times are virtual. */
class FailoverTest {
  private final RouterFixture fixture = new RouterFixture(CONFIG, 1);

  @BeforeEach
  void enterBurst() {
    fixture.enterBurst();
  }

  @Test
  void recomputesAClosedSliceFromOtherNodesBeforeNewInput() {
    fixture.runLoad(PEAK_RATE, 300);
    Job lanes = fixture.openJob(fixture.time.getWallMillis());
    for (int index = 0; index < 100 / (FakeCluster.NODE_COUNT - 1); index++) {
      InputChunk chunk = fixture.createChunk(PEAK_RATE / 100);
      fixture.cluster.remoteChunkIds.add(chunk.chunkId());
      lanes.addChunk(chunk);
    }
    lanes.close();
    fixture.delaysMillis.clear();
    fixture.runLoad(2 * PEAK_RATE, 500);
    assertThat(fixture.delaysMillis).singleElement().matches(delay -> delay < 160);
    fixture.assertExactCoverage();
  }

  @Test
  void usesTheResidentExecutorsBesideWorkersForABacklogWithoutArrivals() {
    RouterFixture restarted = new RouterFixture(CONFIG, 2);
    restarted.launcher.coreCount = 2 * FakeCluster.NODE_COUNT;

    restarted.submitJob(IntStream.generate(() -> 2_000).limit(200).toArray());
    restarted.runLoad(0, 500);
    long residentNanosAtLaunch = restarted.residentCpuNanos;
    restarted.runLoad(0, 300);

    assertThat(restarted.getWorkers()).isNotEmpty();
    assertThat(restarted.residentCpuNanos - residentNanosAtLaunch)
        .isGreaterThan(400 * Nanos.MILLISECOND);
  }

  @Test
  void launchesEnoughWorkersToDrainABacklogWithoutArrivalsInHalfASecond() {
    RouterFixture restarted = new RouterFixture(CONFIG, 3);
    Job lanes = restarted.openJob(restarted.time.getWallMillis());
    // 9 CPU-seconds.
    lanes.addChunk(restarted.createChunk(IntStream.generate(() -> 5_000).limit(100).toArray()));
    lanes.close();

    restarted.runLoad(0, 100);

    assertThat(restarted.launcher.getWorkerCount()).isGreaterThanOrEqualTo(18);
  }

  @Test
  void leavesItsWorkersToOtherNodesWhenFenced() {
    List<FakeExecutor> workers = fixture.getWorkers();
    fixture.cluster.incarnation = 0;
    fixture.runLoad(0, 50);
    assertThat(fixture.getWorkers()).isEmpty();
    assertThat(workers).isNotEmpty().noneMatch(worker -> worker.isRetired);
  }

  @Test
  void catchesUpWithinTwoWindowsAfterAllWorkersAreKilled() {
    fixture.runLoad(PEAK_RATE, 700);
    fixture.delaysMillis.clear();
    fixture.getWorkers().forEach(FakeExecutor::close);
    fixture.runLoad(PEAK_RATE, 5_000);
    assertThat(fixture.delaysMillis.getFirst()).isLessThan(500);
    assertThat(fixture.delaysMillis.subList(2, 5)).allMatch(delay -> delay < 60);
    fixture.assertExactCoverage();
  }
}
