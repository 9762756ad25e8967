package dev.spillway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ExecutorSchedulerTest {
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private final ExecutorScheduler scheduler =
      ExecutorScheduler.startThread("test", error -> events.add(error.getMessage()));

  @AfterEach
  void stopThread() {
    scheduler.getExecutor().shutdown();
  }

  @Test
  void urgentTasksRunInOrderBetweenTheCurrentTaskAndTheQueuedOnes() throws Exception {
    scheduler.execute(
        () -> {
          scheduler.execute(() -> events.add("queued"));
          scheduler.execute(() -> finished.complete(null));
          scheduler.executeUrgently(
              () -> {
                throw new IllegalStateException("first urgent");
              });
          scheduler.executeUrgently(() -> events.add("second urgent"));
          scheduler.runGuarded(() -> events.add("nested"));
          events.add("current");
        });
    finished.get();

    assertThat(events)
        .containsExactly("nested", "current", "first urgent", "second urgent", "queued");
  }

  @Test
  void urgentTaskWakesAnIdleThread() throws Exception {
    CompletableFuture<String> threadName = new CompletableFuture<>();

    scheduler.executeUrgently(() -> threadName.complete(Thread.currentThread().getName()));

    assertThat(threadName.get()).isEqualTo("test");
  }
}
