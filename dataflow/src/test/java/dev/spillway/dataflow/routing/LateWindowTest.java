package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.task.Job;
import org.junit.jupiter.api.Test;

class LateWindowTest {
  @Test
  void spreadsItsLastInputOverColdWorkersAheadOfALargeBacklog() {
    RouterFixture fixture = new RouterFixture(CONFIG.withMinWorkers(8 * FakeCluster.NODE_COUNT), 1);
    fixture.time.runFor(1_000);
    assertThat(fixture.getWorkers()).hasSize(8);
    fixture.getWorkers().forEach(worker -> worker.slowdown = 4);
    fixture.submitJob(100);
    fixture.time.runFor(300);
    fixture.delaysMillis.clear();
    long nowMillis = fixture.time.getWallMillis();
    Job laterJob = fixture.openJob(nowMillis + 1_000);
    laterJob.addChunk(fixture.createChunk(40_000));
    laterJob.close();
    // 450 ms of CPU time. A full task takes a cold worker 160 ms.
    fixture.submitJob(25_000);
    fixture.assertExactCoverage();
    assertThat(fixture.delaysMillis.getFirst()).isLessThan(160);
  }
}
