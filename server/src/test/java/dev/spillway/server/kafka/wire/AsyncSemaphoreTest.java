package dev.spillway.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AsyncSemaphoreTest {
  private final AsyncSemaphore semaphore = new AsyncSemaphore(10);

  @Test
  void requestAboveTheCapacityRunsAloneAndIsNotOvertaken() {
    assertThat(semaphore.tryAcquire(1)).isTrue();
    var large = semaphore.acquire(50);
    var small = semaphore.acquire(1);
    assertThat(semaphore.tryAcquire(1)).isFalse();
    assertThat(large).isNotDone();

    semaphore.release(1);
    assertThat(large).isCompleted();
    assertThat(small).isNotDone();
    semaphore.release(50);
    assertThat(small).isCompleted();
  }

  @Test
  void cancelledRequestTakesNothingAndBlocksNobody() {
    assertThat(semaphore.tryAcquire(5)).isTrue();
    var cancelled = semaphore.acquire(10);
    var next = semaphore.acquire(5);

    cancelled.cancel(false);
    assertThat(next).isCompleted();
  }
}
