package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.log.state.input.InputBatch;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.transport.Connection;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.WorkerMessage.Hello;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Task cutting, ordering and acceptance. All times are virtual. */
class DispatchTest {
  private final RouterFixture fixture = new RouterFixture(CONFIG.withMaxWorkers(0), 1);

  @Test
  void coversAnEmptyJobAfterTheCloseCallReturns() {
    fixture.openJob(0).close();
    assertThat(fixture.delaysMillis).isEmpty();
    fixture.time.runFor(0);
    assertThat(fixture.delaysMillis).hasSize(1);
  }

  @Test
  void sendsFewTasksAtLowRatesAndLeavesLittleWorkForTheClose() {
    fixture.runLoad(5_000, 10_000);
    assertThat(fixture.attemptCount).isLessThan(10 * 10);
    assertThat(fixture.getWorstDelayMillis()).isLessThan(20);
    fixture.assertExactCoverage();
  }

  @Test
  void splitsAHugeBatchIntoTasksOfAboutFortyMilliseconds() {
    fixture.submitJob(30_000);
    fixture.assertExactCoverage();
    assertThat(fixture.longestTaskNanos / Nanos.MILLISECOND).isBetween(30L, 60L);
  }

  @Test
  void boundsTheTaskCountOfABatchWithAnOverstatedRecordCount() {
    fixture.nanosPerRecord = 0;
    fixture.submitJob(100_000_000);
    fixture.assertExactCoverage();
    assertThat(fixture.attemptCount).isLessThanOrEqualTo(64);
  }

  @Test
  void estimatesTheBacklogFromTheRecordsThatABatchCanHold() {
    Job job = fixture.openJob(0);
    job.addChunk(InputChunk.create(1, 0, List.of(new InputBatch(0, 100, 0, 0, 1_000_000))));
    assertThat(fixture.router.getStatus().backlogRecordCount()).isEqualTo(100);
    assertThat(fixture.router.getStatus().backlogMillis()).isLessThan(10);
  }

  @Test
  void runsFlushedInputAtOnceAndLetsLaterInputWaitAgain() {
    Job job = fixture.openJob(fixture.time.getWallMillis() + 10_000);
    job.addChunk(fixture.createChunk(10));
    fixture.time.runFor(100);
    assertThat(fixture.attemptCount).isZero();
    job.flush();
    fixture.time.runFor(100);
    job.addChunk(fixture.createChunk(10));
    fixture.time.runFor(100);
    assertThat(fixture.attemptCount).isEqualTo(1);
  }

  @Test
  void closesAConnectionThatClaimsTheIdentityOfAnotherExecutor() {
    List<FakeExecutor> residents = fixture.getExecutors();
    long residentId = residents.getFirst().workerId;
    assertHelloIsRefused(new WorkerIdentity(77, false), new Hello(78, ExecutorRole.OWNED));
    assertHelloIsRefused(
        new WorkerIdentity(77, false), new Hello(residentId, ExecutorRole.RESIDENT));
    assertHelloIsRefused(
        new WorkerIdentity(residentId, false), new Hello(residentId, ExecutorRole.RESIDENT));
    assertThat(fixture.getExecutors()).isEqualTo(residents);
  }

  @Test
  void acceptsOneConnectionPerCredential() {
    long residentId = fixture.getExecutors().getFirst().workerId;
    assertHelloIsRefused(
        new WorkerIdentity(residentId, true), new Hello(residentId, ExecutorRole.RESIDENT));
  }

  private void assertHelloIsRefused(WorkerIdentity identity, Hello hello) {
    AtomicBoolean isClosed = new AtomicBoolean();
    Connection connection =
        new Connection() {
          @Override
          public void send(ByteBuffer... parts) {
            throw new AssertionError(identity + " received a message after " + hello);
          }

          @Override
          public void close() {
            isClosed.set(true);
          }
        };
    fixture.router.acceptWorker(connection, identity).onMessage(hello.encode()[0]);
    assertThat(isClosed).isTrue();
  }

  @Test
  void runsTheOldestJobFirstAndReadsInputOnlyWhenItIsNeeded() {
    long nowMillis = fixture.time.getWallMillis();
    for (long endMillis : List.of(nowMillis, nowMillis - 100_000)) {
      Job job = fixture.openJob(endMillis);
      for (int index = 0; index < 100; index++) {
        job.addChunk(fixture.createChunk(1_000));
      }
      job.close();
    }
    fixture.time.runFor(1);
    // Each executor has two credits, and one task is read ahead for it.
    assertThat(fixture.cluster.readCount).isBetween(1, 3 * fixture.getExecutors().size());
    fixture.time.runFor(1_100);
    assertThat(fixture.delaysMillis).hasSize(1).allMatch(delay -> delay > 100_000);
    fixture.assertExactCoverage();
  }

  @Test
  void reportsNothingForACancelledJob() {
    Job job = fixture.openJob(0);
    job.addChunk(fixture.createChunk(50_000));
    job.close();
    fixture.time.runFor(1);
    job.cancel();
    int attemptCount = fixture.attemptCount;
    fixture.time.runFor(2_000);
    assertThat(fixture.delaysMillis).isEmpty();
    assertThat(fixture.attemptCount).isEqualTo(attemptCount);
    assertThat(fixture.router.getStatus().backlogRecordCount()).isZero();
  }

  @Test
  void retriesAFailedRead() {
    fixture.cluster.failingReadCount = 3;
    fixture.submitJob(100);
    fixture.assertExactCoverage();
    assertThat(fixture.cluster.failingReadCount).isZero();
  }

  @Test
  void evictsAnExecutorWhoseResultHasTheWrongRecordCount() {
    List<FakeExecutor> faultyExecutors = fixture.getExecutors();
    faultyExecutors.forEach(executor -> executor.recordCountError = 1);
    fixture.submitJob(5_000);
    fixture.assertExactCoverage();
    assertThat(fixture.getExecutors()).doesNotContainAnyElementsOf(faultyExecutors);
  }

  @Test
  void malformedResultsAreNoEvidenceAgainstARecord() {
    fixture.submitJob(1);
    for (int round = 0; round < 400; round++) {
      fixture.getExecutors().forEach(executor -> executor.recordCountError = 1);
      fixture.time.runFor(round == 0 ? 0 : 25);
    }
    fixture.assertExactCoverage();
    assertThat(fixture.attemptCount).isGreaterThan(10);
    assertThat(fixture.cluster.proposedPoisonMarks).isEmpty();
  }

  @Test
  void keepsItsExecutorsAfterItsOwnPause() {
    List<FakeExecutor> executors = fixture.getExecutors();
    fixture.submitJob(5_000);
    fixture.time.runFor(0);
    fixture.time.pauseFor(30_000);
    fixture.assertExactCoverage();
    assertThat(fixture.getExecutors()).isEqualTo(executors);
  }
}
