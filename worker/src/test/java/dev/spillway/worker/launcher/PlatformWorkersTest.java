package dev.spillway.worker.launcher;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.transport.Address;
import dev.spillway.worker.protocol.StartTimeouts;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PlatformWorkersTest {
  private static final Address OWNER = new Address("owner", 1);
  private static final Address SURVIVOR = new Address("survivor", 1);

  private long nowNanos;
  private final PlatformWorkers workers = new PlatformWorkers(30_000, () -> nowNanos);

  @Test
  void aDetachedWorkerEndsWhenItsLiveOwnerStopsListingIt() {
    CompletableFuture<?> exit = startWorker(WorkerHandle.DETACHED);
    advanceSeconds(20);
    workers.recordOwnedWorkers(OWNER, true, Set.of(1L));
    workers.recordOwnedWorkers(SURVIVOR, true, Set.of());
    assertRunning(exit);

    workers.recordOwnedWorkers(OWNER, true, Set.of());
    assertEnded(exit);
  }

  @Test
  void theWorkerOfAFencedOwnerCanMoveAndEndsOnceNoLiveNodeListsIt() {
    CompletableFuture<?> exit = startWorker(WorkerHandle.DETACHED);
    workers.recordOwnedWorkers(OWNER, true, Set.of(1L));
    workers.recordOwnedWorkers(OWNER, false, Set.of());
    advanceSeconds(4);
    workers.recordOwnedWorkers(SURVIVOR, true, Set.of(1L));
    advanceSeconds(4);
    assertRunning(exit);

    workers.recordOwnedWorkers(OWNER, false, Set.of(1L));
    advanceSeconds(2);
    assertEnded(exit);
  }

  @Test
  void aDetachedWorkerThatNeverConnectsEndsAtTheTimeout() {
    CompletableFuture<?> exit = startWorker(WorkerHandle.DETACHED);
    advanceSeconds(30);
    assertEnded(exit);
  }

  @Test
  void aLaunchIsLateAfterTwiceTheRecentStartTime() {
    assertThat(workers.getStartTimeouts()).isEqualTo(new StartTimeouts(15_000, 30_000));
    workers.addWorker(1, 0);
    advanceSeconds(4);
    workers.recordOwnedWorkers(OWNER, true, Set.of(1L));
    assertThat(workers.getStartTimeouts()).isEqualTo(new StartTimeouts(8_000, 30_000));
  }

  private CompletableFuture<?> startWorker(Object result) {
    workers.addWorker(1, 0);
    return workers
        .followWorker(1, new WorkerHandle(CompletableFuture.completedFuture(result), () -> {}))
        .exit();
  }

  private void advanceSeconds(int seconds) {
    nowNanos += SECONDS.toNanos(seconds);
    workers.checkDeadlines();
  }

  private static void assertRunning(CompletableFuture<?> exit) {
    assertThat(exit).failsWithin(Duration.ofMillis(100));
  }

  private static void assertEnded(CompletableFuture<?> exit) {
    assertThat(exit).succeedsWithin(30, SECONDS);
  }
}
